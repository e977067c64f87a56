package sim

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/votelog"
)

// countBodies returns how often the segments in directory have each body.
func countBodies(directory files.Directory) map[string]int {
	counts := map[string]int{}
	for _, name := range require.Value(directory.List("batches-")) {
		require.Value(files.ScanFrames(require.Value(directory.Open(name)), 0, func(_ int64, body []byte) bool {
			counts[string(body)]++
			return true
		}))
	}
	return counts
}

func TestOrdererWritesNoAdoptedBodyAgain(t *testing.T) {
	require.SkipIfShort(t)
	w := startWorld(t, NewTopology(1, 1, 0, 0, "a"))
	n := listTiers(w, 0, 0)[0]
	for len(countBodies(n.Store.GetFiles())) < 50 {
		require.NoError(t, w.runLoad(MinTransactionCount))
	}
	require.NoError(t, w.AwaitConvergence())
	kept := n.CopyDisk().GetFiles()
	if !n.EraseDisk() {
		t.Fatal("the fault budget refused one empty disk")
	}
	require.NoError(t, votelog.AdoptSegments(n.Store, kept))
	w.restartNodes()
	require.NoError(t, w.runLoad(20))
	require.NoError(t, errors.Join(w.AwaitConvergence(), scrubBodies(n)))
	w.Network.RunFor(15 * time.Second)
	counts := countBodies(n.Store.GetFiles())
	for body, expected := range countBodies(kept) {
		if counts[body] != expected {
			t.Fatalf("the segments have %d copies of a body, expected %d", counts[body], expected)
		}
	}
	var script simnet.Script
	simnet.New(1, n.Directory.Parameters).AddHost(n.ID, script.Build)
	if require.Value(votelog.Open(script.Env, n.CopyDisk())).HasAdoptedBodies() {
		t.Error("a ready orderer would index its adopted segments at the next start")
	}
	replayFromOneOrderer(t, w, n)
}
