package consensus_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestCertifiedBlockTakesUncheckedBatchWithoutFetch(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, slow, batch := w.getLeader(1), w.getLeader(2), w.buildBatch(1)
	for _, voter := range w.voters {
		voter.received = batch
	}
	slow.received, slow.unchecked = nil, batch
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		isNotarizeVote := message.GetVotes().GetKind() == kindNotarize && len(message.GetVotes().GetSignatures()) == 1
		if from.GetID() == slow.Self && (isNotarizeVote || message.GetBlockRequest() != nil) {
			t.Errorf("the voter with the unchecked batch sent %T", message.Body)
		}
	}
	leader.pending = []*ledger.Batch{batch}
	leader.Advance()
	w.waitUntilQuiescent()
	if len(slow.committed) != 1 {
		t.Errorf("the voter committed %d blocks, expected 1", len(slow.committed))
	}
}

func TestLoneSuspicionBypassesRelayForOneBlock(t *testing.T) {
	w := newWorld(t, newFixture(3))
	leader := w.getLeader(1)
	cluster := w.committee.GetLeader(2).Cluster()
	relay, voter := cluster.Orderer(leader.Self.Index()), w.voters[cluster.Orderer((leader.Self.Index()+1)%4)]
	clusterPeers := slices.DeleteFunc(w.directory.ListOrderers(cluster), func(id ledger.NodeID) bool { return id == voter.Self })
	voter.Speeds = peers.NewSpeedTable(clusterPeers, 1)
	for !voter.Speeds.IsSlow(relay) {
		voter.Speeds.AddRound(func(peer ledger.NodeID) time.Duration {
			return map[ledger.NodeID]time.Duration{relay: time.Second}[peer]
		}, func(ledger.NodeID) bool { return false })
	}
	directCount := 0
	w.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if to == leader.Self && message.GetVotes().GetDirect() {
			directCount++
		}
	}
	for index := range 10 {
		w.commitBatch(leader, w.buildBatch(1+index))
	}
	if directCount != 2 {
		t.Errorf("%d votes bypassed the relay, expected the 2 of one block", directCount)
	}
}
