package consensus_test

import (
	"testing"
	"time"
)

func TestSlowDisksDoNotReplaceEveryLeader(t *testing.T) {
	w := newWorld(t, newFixture(1))
	for _, voter := range w.voters {
		voter.syncDelay = time.Second
	}
	observer := w.getLeader(1)
	commitBlock := func() (term uint64) {
		leader := w.getLeader(observer.GetTerm())
		w.commitBatch(leader, w.buildBatch(1+len(leader.committed)))
		w.waitUntilQuiescent()
		return observer.GetTerm()
	}
	// The voters learn their sync latency from the first block.
	expectedTerm := commitBlock()
	for range 3 {
		if term := commitBlock(); term != expectedTerm {
			t.Fatalf("a block took the committee from term %d to %d", expectedTerm, term)
		}
	}
}
