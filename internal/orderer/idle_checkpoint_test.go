package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

func TestIdleCollectionReachesACheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount                    int
		isLeaderSilent               bool
		expectedHeight, expectedTerm uint64
	}{
		"few bytes":     {1 << 10, false, 1, 1},
		"many bytes":    {ledger.MinPinnedBytes, false, 2, 1},
		"silent leader": {ledger.MinPinnedBytes, true, 2, 2},
	} {
		c := startCluster(t)
		c.submit(firstClient, privateName, c.encodeSubmission(privateName, test.byteCount, nil))
		c.RunFor(time.Second)
		if test.isLeaderSilent {
			c.FindHost(c.subject.getLeader()).Pause()
		}
		c.RunFor(5 * idleTimeout)
		tip := c.subject.history.delivered
		if tip.Height != test.expectedHeight || tip.Term != test.expectedTerm || c.IsCheckpoint(tip) != (tip.Height == 2) {
			t.Errorf("%s: the last block has height %d and term %d, and IsCheckpoint is %v", name, tip.Height, tip.Term, c.IsCheckpoint(tip))
		}
	}
}

func TestSlowCollectionReachesACheckpoint(t *testing.T) {
	c := startCluster(t)
	c.submit(firstClient, privateName, c.encodeSubmission(privateName, ledger.MinPinnedBytes, nil))
	for index := range 30 {
		c.RunFor(time.Second)
		c.submit(firstClient, privateName, c.encodeSubmission(privateName, 100+index, nil))
	}
	if checkpointCount := c.subject.history.delivered.LogBytes / c.CheckpointBytes; checkpointCount != 1 {
		t.Errorf("%d checkpoints after a large block and 30 s of small ones, expected 1", checkpointCount)
	}
}

func TestLeaderCannotChooseCheckpointTimer(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(largestName, nil, 1)
	parent := c.subject.findLog(largestName).history.committed
	c.RunFor(time.Second)
	header := c.buildBlock(largestName, nil).Header
	checkError(t, c.CheckExtends(header, parent), "")
	header.CheckpointDueNs = header.GetLogTimeNs()
	checkError(t, c.CheckExtends(header, parent), "checkpoint timer")
}
