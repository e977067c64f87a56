package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (f *fixture) buildRestart(parent *ledger.Header, term uint64) *consensus.Block {
	seat := ledger.BuildSeat(f.member.Manifest, 0)
	seat.Revision = 1
	change := &wire.SignedChange{Change: wire.Encode(&wire.Change{Collection: uint64(f.collection.ID), Seat: seat})}
	header := require.Value(f.directory.NewRestartHeader(parent, term, change, 0, time.Unix(1, 0)))
	authority := require.Value(f.directory.Suite.NewSigner(f.member.AuthoritySeed))
	return &consensus.Block{Header: header, Certificate: consensus.SignRestartCertificate(authority, header)}
}

// The votes of the three could have finalized a block that the fourth has never seen, so only the authority can continue the log.
func TestQuorumWithoutRecordsStaysHaltedUntilRestart(t *testing.T) {
	w := newWorld(t, newFixture(1))
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	lost := w.committee.Voters[:3]
	for _, id := range lost {
		w.crashVoter(id)
	}
	for _, id := range lost {
		w.restartVoter(id, nil)
	}
	if w.RunFor(20 * time.Second); w.voters[lost[0]].IsVoting() {
		t.Fatal("a quorum without records votes")
	}

	restart := w.buildRestart(w.getGenesis(), consensus.GetRestartTerm(w.getGenesis()))
	w.collection.Restarts, w.committee = restart.Header.Restarts, w.committee.BuildNext(w.directory, 1, restart.Header)
	for _, id := range w.committee.Voters {
		w.crashVoter(id)
	}
	for _, id := range w.committee.Voters {
		w.restartVoter(id, &wire.VotingRecord{Term: consensus.FirstTerm})
	}
	// Voters abstain in their first term after a start.
	for _, id := range w.committee.Voters {
		w.voters[id].Complain()
	}
	w.RunFor(time.Second)
	w.commitBatch(w.getLeader(w.committee.GetFirstTerm()+1), w.buildBatch(2))
}

func TestOnlyAuthorityOfPrivateCollectionCertifiesRestart(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		termOffset  uint64
		flippedBits byte
	}{"valid": {1, 0, 0}, "shared": {2, 0, 0}, "another term": {1, 1, 0}, "another epoch": {1, 1 << 40, 0}, "forged": {1, 0, 1}} {
		f := newFixture(test.memberCount)
		restart := f.buildRestart(f.getGenesis(), consensus.GetRestartTerm(f.getGenesis())+test.termOffset)
		restart.Certificate.Signatures[0].Signature[0] ^= test.flippedBits
		if _, err := f.committee.VerifyBlockCertificate(f.directory, restart.Header, restart.Certificate); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestProposedRestartGetsNoVote(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v := w.isolateVoter()
	v.HandleMessage(w.committee.GetLeader(1), w.buildProposal(w.buildRestart(w.getGenesis(), 1), nil))
	if v.record.GetVotedHeight() != 0 {
		t.Error("a voter accepted a restart from its leader")
	}
}

func TestNobodyVotesInEpochBeforeRestart(t *testing.T) {
	w := newWorld(t, newFixture(1))
	w.collection.Restarts = ledger.Restarts{{Height: 5, NextPosition: 1000}}
	if w.restartVoter(w.committee.Voters[0], w.voters[w.committee.Voters[0]].record).IsVoting() {
		t.Error("a voter that has yet to reach a restart votes")
	}
}

// The abandoned log may have reached an epoch with the same number and keys.
func TestSignaturesFromBeforeRestartAreRefused(t *testing.T) {
	f := newFixture(1)
	abandoned, restart := f.buildBlock(1, f.getGenesis()), f.buildRestart(f.getGenesis(), consensus.GetRestartTerm(f.getGenesis()))
	f.collection.Restarts, f.committee = restart.Header.Restarts, f.committee.BuildNext(f.directory, 1, restart.Header)
	child := f.buildBlock(f.committee.GetFirstTerm(), restart.Header)
	require.NoError(t, f.directory.CheckExtends(require.Value(f.directory.ParseHeader(f.collection, child.Header.Encoded)), restart.Header))
	if _, err := f.committee.VerifyBlockCertificate(f.directory, child.Header, f.certifyBlock(kindFinalize, child)); err == nil {
		t.Error("votes that do not name the restart certify a block after it")
	}
	_, err := f.directory.ParseHeader(f.collection, abandoned.Header.Encoded)
	require.ErrorIs(t, err, ledger.ErrAbandoned)
	statement := &wire.Statement{Collection: uint64(f.collection.ID), Company: 1, Sequence: 1, Height: 1}
	_, err = f.directory.AdvanceCheckpoint(f.collection.ID, f.collection.Committee[0], ledger.Checkpoint{}, &wire.StableCheckpoint{Statement: wire.Encode(statement)})
	require.ErrorIs(t, err, ledger.ErrAbandoned)
}

func TestLeaderCannotDeclarePositionsLost(t *testing.T) {
	f := newFixture(1)
	extension := &wire.Header{Restarts: []*wire.Restart{{Height: 7, NextPosition: 1000}}}
	forged := require.Value(f.directory.ParseHeader(f.collection, wire.AppendEncoded(f.buildBlock(1, f.getGenesis()).Header.Encoded, extension)))
	if f.directory.CheckExtends(forged, f.getGenesis()) == nil {
		t.Error("a block lists a restart that its parent lacks")
	}
}

func TestRestartsThatIgnoreEachOtherUseDifferentPositions(t *testing.T) {
	f := newFixture(1)
	parent := f.buildRestart(f.getGenesis(), consensus.GetRestartTerm(f.getGenesis())).Header
	getPosition := func(seconds int64) uint64 {
		return require.Value(f.directory.NewRestartHeader(parent, consensus.GetRestartTerm(parent), parent.SignedChange, 0, time.Unix(seconds, 0))).FirstPosition
	}
	if distance := getPosition(62) - getPosition(2); distance != 60_000_000 {
		t.Errorf("restarts a minute apart start %d positions apart, expected 60 million", distance)
	}
}

// A partner's directory has neither the closure nor the restart of the member that leaves.
func TestOnlyLeavingMemberAcceptsItsRestartOfSharedCollection(t *testing.T) {
	for _, test := range []struct{ hasClosure, hasRestart bool }{{true, true}, {true, false}, {false, true}} {
		f := newFixture(2)
		closure := (&ledger.MembershipChange{Approvers: []ledger.CompanyID{f.member.GetID()}, Closes: true}).EncodeChange(f.collection.ID, nil)
		header := require.Value(f.directory.NewRestartHeader(f.getGenesis(), consensus.GetRestartTerm(f.getGenesis()), &wire.SignedChange{Change: wire.Encode(closure)}, 0, time.Unix(1, 0)))
		if test.hasClosure {
			f.collection.Approvals = []*ledger.Approval{{Change: header.Change}}
		}
		if test.hasRestart {
			f.collection.Restarts = header.Restarts
		}
		certificate := consensus.SignRestartCertificate(require.Value(f.directory.Suite.NewSigner(f.member.AuthoritySeed)), header)
		if _, err := f.committee.VerifyBlockCertificate(f.directory, header, certificate); (err == nil) != (test.hasClosure && test.hasRestart) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestReplacedAuthorityCertifiesOnlyItsListedRestart(t *testing.T) {
	f := newFixture(1)
	restart := f.buildRestart(f.getGenesis(), consensus.GetRestartTerm(f.getGenesis()))
	digest := ledger.ComputeRestartDigest(restart.Header.Restarts[0])
	for name, test := range map[string]struct {
		listed ledger.Restarts
		kept   []ledger.Hash
	}{"valid": {restart.Header.Restarts, []ledger.Hash{digest}}, "later than the rotation": {restart.Header.Restarts, nil}, "not listed": {nil, []ledger.Hash{{}}}} {
		directory, _ := provisiontest.RotateAuthority(f.member, test.kept...)
		f.collection.Restarts = test.listed
		if _, err := f.committee.VerifyBlockCertificate(directory, restart.Header, restart.Certificate); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
