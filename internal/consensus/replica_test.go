package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestMessageCountOfNormalBlock(t *testing.T) {
	for clusterCount, expected := range map[int]int{1: 27, 2: 119, 3: 59, 8: 239} {
		w := newWorld(t, newFixture(clusterCount))
		// With equal delays no voter sees a certificate before it has voted, which would save its vote.
		w.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond}
		messageCount := 0
		w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			if message.GetStatus() == nil {
				messageCount++
			}
		}
		w.commitBatch(w.getLeader(1), w.buildBatch(1))
		if w.waitUntilQuiescent(); messageCount != expected {
			t.Errorf("%d votes and proposals with %d clusters, expected %d", messageCount, clusterCount, expected)
		}
	}
}

func TestIdleCollectionSendsNothing(t *testing.T) {
	w := newWorld(t, newFixture(4))
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	w.RunFor(time.Second)
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		t.Errorf("%s sent %T", from.GetID(), message.Body)
	}
	w.FindHost(w.committee.GetLeader(1)).Crash()
	w.RunFor(time.Second)
	if !w.IsQuiescent() {
		t.Error("a timer runs in an idle collection")
	}
}

// isSignatureDurable reports whether the synced state of v covers its signature on votes.
func isSignatureDurable(v *testVoter, votes *wire.Votes) bool {
	record := v.durableRecord
	round := consensus.Round{Term: votes.Term, Height: votes.Height}
	switch votes.Kind {
	case kindNotarize:
		return v.isDurable[ledger.Hash(votes.BlockHash)] && !round.IsAfter(consensus.Round{Term: record.GetVotedTerm(), Height: record.GetVotedHeight()})
	case kindFinalize:
		return v.isDurable[ledger.Hash(votes.BlockHash)] &&
			!round.IsAfter(consensus.Round{Term: record.GetNotarization().GetTerm(), Height: record.GetNotarization().GetHeight()})
	default:
		return record.GetTerm() >= votes.Term
	}
}

func TestNoSignatureIsSentBeforeSync(t *testing.T) {
	w := newWorld(t, newFixture(2))
	for _, v := range w.voters {
		v.syncDelay = 30 * time.Millisecond
	}
	countByKind, reportCount := map[wire.VoteKind]int{}, 0
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if report := message.GetTermStart().GetReport(); report != nil {
			if reportCount++; w.voters[from.GetID()].durableRecord.GetTerm() < report.Term {
				t.Errorf("%s sent a report before term %d was durable", from.GetID(), report.Term)
			}
		}
		votes := message.GetVotes()
		for _, signature := range votes.GetSignatures() {
			if countByKind[votes.Kind]++; !isSignatureDurable(w.voters[ledger.NodeID(signature.Signer)], votes) {
				t.Fatalf("%s signed %s for term %d, height %d before the sync", ledger.NodeID(signature.Signer), votes.Kind, votes.Term, votes.Height)
			}
		}
	}
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	// Voters complain about term 2 as soon as they enter it, since its leader is disconnected.
	w.FindHost(w.committee.GetLeader(2)).Crash()
	for _, id := range w.committee.Voters {
		w.voters[id].Complain()
	}
	w.waitUntilQuiescent()
	if leader := w.getLeader(3); len(leader.committed) != 2 || leader.GetTerm() != 3 || len(countByKind) != 3 || reportCount == 0 {
		t.Errorf("height %d in term %d after votes %v and %d reports, expected height 2 in term 3",
			len(leader.committed), leader.GetTerm(), countByKind, reportCount)
	}
}

func TestRestartEntersTermOfSavedCertificate(t *testing.T) {
	w := newWorld(t, newFixture(1))
	block := w.buildBlock(2, w.getGenesis())
	block.Certificate = w.certifyBlock(kindNotarize, block)
	id := w.committee.Voters[0]
	v := w.newVoter(w.voters[id].env, id, consensus.Snapshot{Record: &wire.VotingRecord{Term: 1}, Blocks: []*consensus.Block{block}})
	if v.GetTerm() != 2 {
		t.Errorf("term is %d, expected 2", v.GetTerm())
	}
}

func TestFetchedBlocksCommitInOrder(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, v := w.committee.GetLeader(1), w.getLeader(2)
	first := w.buildBlock(1, w.getGenesis())
	second := w.buildBlock(1, first.Header)
	third := w.buildBlock(1, second.Header)
	v.HandleMessage(leader, w.buildProposal(second, w.certifyBlock(kindNotarize, first)))
	v.HandleMessage(leader, w.buildProposal(third, w.certifyBlock(kindFinalize, second)))
	v.HandleMessage(leader, wrapVotes(w.certifyBlock(kindFinalize, third)))
	first.Certificate = w.certifyBlock(kindNotarize, first)
	v.HandleMessage(leader, &wire.Message{Body: &wire.Message_Blocks{Blocks: &wire.Blocks{Blocks: []*wire.Block{first.Encode()}}}})
	if len(v.committed) != 3 {
		t.Errorf("%d blocks are committed, expected 3", len(v.committed))
	}
}

func TestEquivocatingVoterCausesNoTimeout(t *testing.T) {
	w := newWorld(t, newFixture(2))
	leader := w.getLeader(1)
	otherCluster := w.committee.GetLeader(2).Cluster()
	relay, faulty := otherCluster.Orderer(leader.Self.Index()), otherCluster.Orderer((leader.Self.Index()+1)%4)
	batch := w.buildBatch(1)
	ballot := buildBallot(kindNotarize, w.buildBlock(1, w.getGenesis(), batch))
	w.voters[relay].HandleMessage(faulty, wrapVotes(w.signVotes(ballot, faulty)))
	ballot.Hash[0]++
	leader.HandleMessage(faulty, wrapVotes(w.signVotes(ballot, faulty)))
	if latency := w.commitBatch(leader, batch); latency > 20*time.Millisecond {
		t.Errorf("commit took %v, expected no relay timeout", latency)
	}
}

func TestBlockRequestsAreThrottled(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, requester := w.getLeader(1), w.committee.GetLeader(2)
	w.commitBatch(leader, w.buildBatch(1<<20))
	responseCount := 0
	w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if message.GetFetch().GetPart() == wire.FetchPart_FETCH_PART_SIZE {
			responseCount++
			w.Schedule(0, func() { leader.HandleMessage(requester, fetchtest.BuildClose(message)) })
		}
	}
	for range 1000 {
		leader.HandleMessage(requester, fetchtest.MarkQuery(&wire.Message{Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{}}}))
		w.RunFor(time.Millisecond)
	}
	if responseCount < 60 || responseCount > 65 {
		t.Errorf("%d responses of 1 MiB in one second, expected about 64", responseCount)
	}
}

func TestNotarizationKnownToOneClusterSpreads(t *testing.T) {
	w := newWorld(t, newFixture(2))
	leader := w.getLeader(1)
	w.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		isEntering := from.GetID().Cluster() != leader.Self.Cluster() && to.GetID().Cluster() == leader.Self.Cluster()
		return !isEntering || message.GetVotes().GetKind() != kindNotarize
	}
	w.commitBatch(leader, w.buildBatch(1))
	w.waitUntilQuiescent()
}
