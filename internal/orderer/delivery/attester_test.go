package delivery_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (c *testCompany) countLagging() (count int) {
	for _, o := range c.orderers {
		if len(o.attestations) < len(c.headers)-1 {
			count++
		}
	}
	return count
}

func TestBusySharedCollectionSendsFollowersNoSeparateAttestations(t *testing.T) {
	c := startCompany(t)
	messageCount := 0
	c.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if message.GetAttestations() != nil {
			messageCount++
		}
	}
	// Each of 4 voters tells 2 peers, and at a short interval also 2 followers.
	expectedCounts := map[time.Duration]int{time.Millisecond: 16, 100 * time.Millisecond: 8}
	for _, c.blockInterval = range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Millisecond} {
		messageCount = 0
		c.commitBlock()
		c.RunFor(20 * time.Millisecond)
		if expected := expectedCounts[c.blockInterval]; messageCount != expected || c.countLagging() > 0 {
			t.Errorf("interval %v: %d messages, expected %d; %d orderers lag", c.blockInterval, messageCount, expected, c.countLagging())
		}
	}
}

func TestSilentVoterDelaysOnlyItsOwnFollower(t *testing.T) {
	for index := range 4 {
		c := startCompany(t)
		c.blockInterval = 100 * time.Millisecond
		silent := c.committee.GetCluster(1).Orderer(index)
		c.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != silent }
		c.commitBlock()
		if c.RunFor(20 * time.Millisecond); c.countLagging() != 1 {
			t.Errorf("%d orderers lag while %s is silent, expected 1", c.countLagging(), silent)
		}
		c.RunFor(time.Second)
		c.commitBlock()
		if c.RunFor(20 * time.Millisecond); c.countLagging() != 0 {
			t.Errorf("the follower of %s has not turned to the other voters", silent)
		}
	}
}

func TestFollowerLeavesVoterThatIsReportedSlow(t *testing.T) {
	c := startCompany(t)
	c.isUnawaited, c.slowOrderer = true, c.committee.GetCluster(1).Orderer(1)
	c.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != c.slowOrderer }
	c.commitBlock()
	if c.RunFor(20 * time.Millisecond); c.countLagging() != 0 {
		t.Errorf("%d orderers lag behind the reported voter", c.countLagging())
	}
}
