package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestCheckpointVoteCountsOnlyDuringItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		changeLink     func(*Orderer, ledger.NodeID)
		expectedHeight uint64
	}{
		"same connection":   {func(*Orderer, ledger.NodeID) {}, 1},
		"broken connection": {(*Orderer).HandleLinkDown, 0},
		"new connection":    {(*Orderer).HandleLinkUp, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			peer, collection := c.orderers[c.subject.clusterPeers[0].Index()].findLog(privateName), c.subject.collection.ID
			encoded := wire.Encode(&wire.Statement{Collection: uint64(collection), Company: 1, Sequence: 1, Height: 1})
			statement := requireValue(ledger.ParseStatement(collection, ownCluster, encoded))
			peer.checkpoints.AttestCheckpoint(statement, nil, 0)
			c.RunFor(100 * time.Millisecond)
			test.changeLink(c.subject.Orderer, peer.self)
			c.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != c.subject.self }
			c.subject.checkpoints.AttestCheckpoint(statement, nil, 0)
			c.RunFor(100 * time.Millisecond)
			if height := c.subject.checkpoints.GetStable().Height; height != test.expectedHeight {
				t.Fatalf("the stable height is %d, expected %d", height, test.expectedHeight)
			}
			c.RunFor(time.Second)
			if height := c.subject.checkpoints.GetStable().Height; height != 1 {
				t.Fatalf("the stable height is %d after the peer has repeated its vote, expected 1", height)
			}
		})
	}
}

func TestClusterWithoutAnyDiskStopsWaitingForCheckpoint(t *testing.T) {
	c := startCluster(t)
	for _, host := range c.ListHosts() {
		host.Crash()
		c.stores[host.GetID().Index()] = memorykv.New()
		host.Restart()
	}
	c.RunFor(5 * time.Second)
	for _, o := range c.orderers {
		if !o.findLog(privateName).catchUp.hasCheckpoint() {
			t.Errorf("%s still waits for the checkpoint of peers that have all lost theirs", o.self)
		}
	}
}

func TestOrdererStopsIfReplayGivesAnotherCheckpoint(t *testing.T) {
	for stateMAC, expectedHeight := range map[string]uint64{"earlier": 1, "other": 0} {
		c := startCluster(t)
		attestCheckpoint := func(stateMAC string) {
			collection := c.subject.collection.ID
			encoded := wire.Encode(&wire.Statement{Collection: uint64(collection), Company: 1, Sequence: 1, Height: 1, StateMac: []byte(stateMAC)})
			for _, o := range c.orderers {
				o.findLog(privateName).checkpoints.AttestCheckpoint(requireValue(ledger.ParseStatement(collection, ownCluster, encoded)), nil, 0)
			}
			c.RunFor(time.Second)
		}
		attestCheckpoint("earlier")
		for _, host := range c.ListHosts() {
			host.Crash()
			require.NoError(t, DiscardCheckpoints(c.stores[host.GetID().Index()]))
			host.Restart()
		}
		c.RunFor(time.Second)
		attestCheckpoint(stateMAC)
		for index, o := range c.orderers {
			if height := o.findLog(privateName).checkpoints.GetHeldHeight(); height != expectedHeight {
				t.Fatalf("state MAC %q: the held height is %d, expected %d", stateMAC, height, expectedHeight)
			}
			if expectedHeight == 0 {
				require.ErrorIs(t, c.Failures[index].Cause, ledger.ErrReplayDiverged)
			}
		}
		if expectedHeight == 0 {
			c.Failures = c.Failures[len(c.orderers):]
		}
	}
}
