package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The releases take 0 to 30 ms, so the deadline leaves most of them time. The third share is always 3 ms behind the others.
func TestLastRowWaitsForLastShareBeforeDeadline(t *testing.T) {
	const blockCount = 400
	behaviors := map[ledger.NodeID]behavior{}
	for index, lag := range []time.Duration{0, 0, 3 * time.Millisecond} {
		behaviors[testCluster.Executor(index)] = delayReleases(func(sequence uint64) time.Duration {
			return lag + time.Duration(sequence*7%11)*3*time.Millisecond
		})
	}
	w := newPacedWorld(t, blockCount, behaviors)
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	w.requireCompletion(noTimeoutBound)
	if count := w.counts[testCluster.Filter(1, 0)].signatureCount; count > blockCount/4 {
		t.Errorf("the last row verified %d of %d releases with a pairing", count, blockCount)
	}
}

func TestFirstRowVerifiesAtOnceDespiteFalseHeight(t *testing.T) {
	w := newPacedWorld(t, 2, nil)
	for _, executor := range w.directory.ListExecutors(testCluster) {
		w.setHeightLimit(executor, 0, 0)
	}
	w.commitBlock(1)
	w.commitBlock(2)
	w.RunFor(2 * time.Millisecond)
	f, honest := w.getFilter(testCluster.Filter(0, 0)), w.logs[0].releases[0]
	f.HandleMessage(testCluster.Filter(1, 1), honest)
	entry := f.collections[0].releases.pending.getFirstEntry()

	forged := cloneMessage(honest)
	forged.GetRelease().Statement = wire.Encode(&wire.Statement{Collection: honest.Collection, Company: 1, Sequence: 1, Height: 2, ReplyCount: 1})
	f.HandleMessage(testCluster.Filter(1, 0), forged)
	if entry.copies[0] == nil || !f.verifier.batchAt.Equal(w.Now()) {
		t.Errorf("the verification is due at %v, expected %v", f.verifier.batchAt, w.Now())
	}
}
