package sessionkeys

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (c *cluster) announceBatch(b *batch, executors ...*executor) {
	for _, e := range executors {
		e.exchange.Prefetch(testCollection, testKeyEpoch, b.encapsulations)
	}
}

func (c *cluster) isCachedEverywhere(b *batch, executors ...*executor) bool {
	return !slices.ContainsFunc(c.commitBatch(b, executors...), func(r *resolution) bool { return !r.isComplete })
}

func TestAnnouncedSessionsShareMessagesAndNeedNoneLater(t *testing.T) {
	c, messageCount := newCluster(t, 1, 1), 0
	c.OnSend = func(*simnet.Host, ledger.NodeID, *wire.Message) { messageCount++ }
	var batches []*batch
	for range 40 {
		batches = append(batches, c.newBatch(1))
		c.announceBatch(batches[len(batches)-1], c.executors...)
		c.RunFor(prefetchPeriod / 20)
	}
	c.RunFor(2 * prefetchPeriod)
	if limit := 3 * 3 * 2; messageCount > limit {
		t.Errorf("the announcements of three periods took %d messages, expected at most %d", messageCount, limit)
	}
	for index, b := range batches {
		if !c.isCachedEverywhere(b, c.executors...) {
			t.Fatalf("the block with announced session %d waits", index)
		}
	}
}

func TestAnnouncedSessionsAreDerivedWithoutASilentPeer(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.executors[2].Pause()
	survivors := c.executors[:2]
	for index := range maxAbsenceCount + 2 {
		b := c.newBatch(2)
		c.announceBatch(b, survivors...)
		c.RunFor(2 * prefetchPeriod)
		if index < maxAbsenceCount {
			c.requireComplete(10*time.Millisecond, c.commitBatch(b, survivors...))
		} else if !c.isCachedEverywhere(b, survivors...) {
			t.Fatalf("block %d waits for its announced sessions", index)
		}
	}
}

func TestPeerWithAnotherClockEndsTheProofs(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.executors[2].SetClockOffset(-prefetchPeriod / 2)
	for _, e := range c.executors[:2] {
		e.exchange.peers[1].absenceCount = maxAbsenceCount
	}
	for range 2 {
		c.proofCount = 0
		c.RunFor(time.Second - c.Now().Sub(c.Now().Truncate(time.Second)) + prefetchPeriod*3/4)
		c.announceBatch(c.newBatch(1), c.executors...)
		c.RunFor(2 * prefetchPeriod)
	}
	if c.proofCount > 0 {
		t.Errorf("executors still send %d proofs", c.proofCount)
	}
}

func TestPrefetchesWithoutAnAnswerAreBounded(t *testing.T) {
	c := newCluster(t, 1, 1)
	e := c.executors[0]
	for period := range maxPendingPrefetches/maxPrefetchedPerPeriod + 2 {
		c.announceBatch(c.newBatch(maxPrefetchedPerPeriod+1), e)
		c.RunFor(prefetchPeriod)
		if actual, expected := len(e.exchange.pending), min((period+1)*maxPrefetchedPerPeriod, maxPendingPrefetches); actual != expected {
			t.Fatalf("%d sessions are pending after period %d, expected %d", actual, period, expected)
		}
	}
}
