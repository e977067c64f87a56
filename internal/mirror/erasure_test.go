package mirror

import (
	"bytes"
	"context"
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

const purgedValue = "purged-value"

// openWithPendingErasure returns a mirror whose log has purgedValue, and a reader's connections.
func openWithPendingErasure(t *testing.T) (d *Database, readers *sql.DB, logPath string) {
	path := filepath.Join(t.TempDir(), "mirror.db")
	d, readers = require.Value(OpenDatabase(t.Context(), path)), require.Value(sql.Open("sqlite", path))
	t.Cleanup(func() { _, _ = readers.Close(), d.Close() })
	require.Value(d.connections.Exec("CREATE TABLE sample (value TEXT); INSERT INTO sample VALUES ('" + purgedValue + "'); DELETE FROM sample; " + requestErasure))
	return d, readers, path + "-wal"
}

func startRead(readers *sql.DB) *sql.Tx {
	transaction := require.Value(readers.Begin())
	require.Value(transaction.Exec("SELECT count(*) FROM sample"))
	return transaction
}

func TestRepeatedReadsDoNotPreventErasure(t *testing.T) {
	t.Parallel()
	d, readers, logPath := openWithPendingErasure(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	read := startRead(readers)
	group.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(300 * time.Millisecond)
			next := startRead(readers)
			_, read = read.Rollback(), next
		}
		_ = read.Rollback()
	})
	for require.Value(d.eraser.erasePurgedValues(t.Context(), true)) != nil {
		require.NoError(t, ctx.Err())
		require.Value(d.connections.Exec("INSERT INTO sample VALUES ('kept')"))
		time.Sleep(10 * time.Millisecond)
	}
	if bytes.Contains(require.Value(os.ReadFile(logPath)), []byte(purgedValue)) {
		t.Error("the log has the purged value")
	}
}

func TestLastErasureFailsWhileAReadPreventsIt(t *testing.T) {
	t.Parallel()
	d, readers, _ := openWithPendingErasure(t)
	read := startRead(readers)
	if _, err := d.eraser.erasePurgedValues(t.Context(), false); err == nil || !strings.Contains(err.Error(), "purged values") {
		t.Errorf("the error is %v, expected one about purged values", err)
	}
	require.NoError(t, read.Rollback())
	if require.Value(d.eraser.erasePurgedValues(t.Context(), false)) != nil {
		t.Error("the erasure is still pending after the read")
	}
}
