package mirror

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/require"
)

// VACUUM copies the database to a temporary file once that exceeds the cache. The file may never have a name, but inotify reports its writes.
func TestErasureKeepsItsTemporaryFileBesideTheDatabase(t *testing.T) {
	d, _, logPath := openWithPendingErasure(t)
	require.Value(d.connections.Exec("PRAGMA cache_size = 10; CREATE TABLE padding AS SELECT randomblob(1000000)"))
	watcher := require.Value(unix.InotifyInit1(unix.IN_NONBLOCK))
	defer unix.Close(watcher)
	require.Value(unix.InotifyAddWatch(watcher, filepath.Dir(logPath), unix.IN_MODIFY))
	require.Value(d.eraser.erasePurgedValues(t.Context(), true))
	events := make([]byte, 1<<20)
	for events = events[:require.Value(unix.Read(watcher, events))]; len(events) > 0; {
		end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(events[unix.SizeofInotifyEvent-4:])
		if name := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00")); !strings.HasPrefix(name, "mirror.db") {
			return
		}
		events = events[end:]
	}
	t.Errorf("the erasure wrote no temporary file in %s", filepath.Dir(logPath))
}
