package consensus_test

import (
	"maps"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (f *fixture) buildSeatChangeHeader(seat *wire.Seat) *ledger.Header {
	return f.directory.NewHeader(f.getGenesis(), &wire.Header{
		Term: f.committee.GetFirstTerm(), TimestampNs: f.getGenesis().TimestampNs + 1, Sections: []*wire.SectionSummary{{}, {}},
		SignedChange: &wire.SignedChange{Change: wire.Encode(&wire.Change{Collection: uint64(f.collection.ID), Seat: seat})},
	})
}

// buildEpochEnd returns a block of term 1 that gives the first seat new keys, and the fixture of the next epoch.
func (f *fixture) buildEpochEnd() (*consensus.Block, *fixture) {
	next, random := *f, provisiontest.NewEnvironment(f.directory.Suite).Random
	next.signers = maps.Clone(f.signers)
	seat := &wire.Seat{Company: 1, Revision: 1}
	for _, id := range f.committee.Voters[:4] {
		seed, key, err := crypto.GenerateSigningKey(random)
		next.signers[id], seat.OrdererKeys = require.Value(f.directory.Suite.NewSigner(require.Value(seed, err))), append(seat.OrdererKeys, key)
	}
	end := f.buildSeatChangeHeader(seat)
	next.committee = f.committee.BuildNext(f.directory, 1, end)
	return &consensus.Block{Header: end}, &next
}

func TestOnlyEmptyFirstBlockOfTermFollowsEpochEnd(t *testing.T) {
	f := newFixture(1)
	end, _ := f.buildEpochEnd()
	for name, child := range map[string]*consensus.Block{
		"closing block": f.buildBlock(2, end.Header),
		"with a batch":  f.buildBlock(2, end.Header, f.buildBatch(1)),
		"same term":     f.buildBlock(1, end.Header),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, f)
			v, leader := w.isolateVoter(), w.committee.GetLeader(child.Header.Term)
			v.HandleMessage(w.committee.GetLeader(1), w.buildProposal(end, nil))
			message := w.buildProposal(child, w.certifyBlock(kindNotarize, end))
			message.GetProposal().Reports = w.signReports(child.Header.Term, w.committee.Voters...)
			v.HandleMessage(leader, message)
			if hasVoted := v.record.GetVotedHeight() == 2; hasVoted != (name == "closing block") || len(v.committed) > 0 {
				t.Fatalf("voted: %v, with %d commits", hasVoted, len(v.committed))
			}
			v.HandleMessage(leader, wrapVotes(w.certifyBlock(kindFinalize, child)))
			if len(v.committed) != 1 || len(v.epochEnd.GetBlocks()) != 2 || v.IsVoting() {
				t.Errorf("%d commits and the proof %v, expected only the epoch's end, with one closing block", len(v.committed), v.epochEnd)
			}
		})
	}
}

func TestCommitteeAcceptsOnlyItsKeysAndItsEpoch(t *testing.T) {
	first := newFixture(1)
	_, second := first.buildEpochEnd()
	term := second.committee.GetFirstTerm()
	for name, test := range map[string]struct {
		signers *fixture
		term    uint64
	}{
		"valid":         {second, term},
		"retired keys":  {first, term},
		"earlier epoch": {second, 7},
		"later epoch":   {second, 2 * term},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, second)
			v, complaint := w.isolateVoter(), consensus.Ballot{Kind: kindComplain, Round: consensus.Round{Term: test.term}}
			v.HandleMessage(w.committee.GetLeader(term), wrapVotes(test.signers.signVotes(complaint, w.committee.Voters...)))
			if hasMoved := v.GetTerm() != term; hasMoved != (name == "valid") {
				t.Errorf("the voter is in term %d, after the first term %d", v.GetTerm(), term)
			}
		})
	}
}

func TestOrdererWithAnotherKeyDoesNotVote(t *testing.T) {
	first := newFixture(1)
	_, second := first.buildEpochEnd()
	retired := second.committee.GetLeader(3)
	second.signers[retired] = first.signers[retired]
	w := newWorld(t, second)
	rounds := w.recordVotes(retired)
	if w.commitBatch(w.getLeader(second.committee.GetFirstTerm()), w.buildBatch(1)); len(*rounds) > 0 {
		t.Errorf("%s has sent votes in %v", retired, *rounds)
	}
	if voters := slices.DeleteFunc(slices.Clone(w.committee.Voters), func(id ledger.NodeID) bool { return w.voters[id].record.GetVotedTerm() == 0 }); len(voters) != 3 || slices.Contains(voters, retired) {
		t.Errorf("%v have voted, expected all but %s", voters, retired)
	}
}
