package daemon_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// A copy that is written back among newer files lacks the writes between the two. Here it has an undecodable header instead.
// See journal/bugs/lost-votes/written-back-orderer-cannot-start.md.
func TestKnownBugInconsistentCopyStopsOrdererAtEachStart(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	n, collection := provisionNodeOf(t, consortium, maker.Orderer(0)), consortium.GetDirectory(maker.Orderer(0)).Collections[0].ID
	n.stopProcess(n.startProcess(noFault))
	store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions()))
	var batch kv.Batch
	batch.Set(binary.BigEndian.AppendUint64([]byte{'c'}, uint64(collection)), 2, []byte("header"))
	require.NoError(t, errors.Join(store.Apply(&batch), store.Close(), os.Rename(n.getPath("data"), n.getPath("original"))))
	require.NoError(t, os.CopyFS(n.getPath("data"), os.DirFS(n.getPath("original"))))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0]) //nolint:gosec // The test binary itself.
	command.Env = n.buildCommand(noFault).Env
	output, _ := command.CombinedOutput()
	var violation error
	if ctx.Err() == nil && strings.Contains(string(output), daemon.CopiedStoreWarning) {
		violation = fmt.Errorf("the orderer has detected the copy, and exited: %s", output)
	}
	require.ExpectFailure(t, violation, kv.ErrInconsistent.Error())
}
