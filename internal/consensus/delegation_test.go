package consensus_test

import (
	"crypto/rand"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// newDelegatedWorld returns a cluster whose voters all have delegated keys, and the seeds of the descriptor's keys.
func newDelegatedWorld(t *testing.T) (_ *world, retiredSeeds [][]byte) {
	suite := crypto.NewSuite()
	member := provisiontest.NewConsortium(suite, provision.Spec{
		ShardCount: 1, OrdererFaults: 1, CheckpointBytes: ledger.DefaultCheckpointBytes,
		Companies: []string{"a"}, Collections: []provision.Collection{{Name: "a", Members: []string{"a"}}},
	}).GetMember(1)
	generateKey := func() (crypto.Signer, []byte) {
		seed, publicKey, err := crypto.GenerateSigningKey(rand.Reader)
		require.NoError(t, err)
		return require.Value(suite.NewSigner(seed)), publicKey
	}
	encoded, descriptor := member.EncodeOrdererDirectory(), &wire.Descriptor{}
	signed := encoded.Collections[0]
	require.NoError(t, descriptor.UnmarshalVT(signed.EncodedDescriptor))
	delegator, delegationKey := generateKey()
	descriptor.Committee[0].DelegationKey = delegationKey
	signed.EncodedDescriptor = wire.Encode(descriptor)
	signed.Signatures[0] = require.Value(suite.NewSigner(member.AuthoritySeed)).Sign(member.Parameters.FrameDescriptor(signed.EncodedDescriptor))

	f := &fixture{directory: require.Value(ledger.NewDirectory(encoded, suite)), signers: map[ledger.NodeID]crypto.Signer{}}
	f.collection = f.directory.Collections[0]
	f.committee = consensus.NewCommittee(f.directory.Parameters, f.collection)
	for _, id := range f.committee.Voters {
		signer, publicKey := generateKey()
		f.signers[id] = signer
		f.collection.Delegations = append(f.collection.Delegations, f.collection.SignDelegation(delegator, id, publicKey))
	}
	return newWorld(t, f), member.Clusters[0].OrdererSeeds
}

func TestVoterWithDelegatedKeyRecovers(t *testing.T) {
	w, _ := newDelegatedWorld(t)
	v := w.restartVoter(w.committee.GetLeader(3), nil)
	w.restartVoter(w.committee.GetLeader(4), nil)
	if !w.RunUntil(time.Minute, v.IsVoting) {
		t.Error("the voter with an empty disk does not vote after a minute")
	}
}

func TestQuorumOfDelegatedKeysCommits(t *testing.T) {
	w, _ := newDelegatedWorld(t)
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
}

func TestRetiredKeyStartsNoRecoveryOfDelegatedVoter(t *testing.T) {
	w, retiredSeeds := newDelegatedWorld(t)
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	v, sender := w.getLeader(3), w.committee.GetLeader(4)
	signer := require.Value(w.directory.Suite.NewSigner(retiredSeeds[v.Self.Index()]))
	forged := consensus.SignDeferredIncarnation(consensus.Config{Self: v.Self, Collection: w.collection, Signer: signer}, 1, 1)
	status := &wire.Status{Term: 1, Incarnations: []*wire.Incarnation{forged}}
	for term := range uint64(3) {
		w.getLeader(term+1).HandleMessage(sender, &wire.Message{Body: &wire.Message_Status{Status: status}})
	}
	w.RunFor(time.Second)
	if stored := w.getLeader(1).findIncarnation(v.Self); !v.IsVoting() || stored.Epoch == forged.Epoch {
		t.Errorf("IsVoting is %t, and a peer has stored %v", v.IsVoting(), stored)
	}
}

func TestIncarnationOutlivesItsDelegation(t *testing.T) {
	w, _ := newDelegatedWorld(t)
	seat := &wire.Seat{Company: 1, Revision: 1}
	for _, delegation := range w.collection.Delegations {
		seat.OrdererKeys = append(seat.OrdererKeys, delegation.Certificate[:crypto.PublicKeySize])
	}
	v := w.getLeader(1)
	w.committee = w.committee.BuildNext(w.directory, 1, w.buildSeatChangeHeader(seat))
	next := w.newVoter(v.env, v.Self, consensus.Snapshot{Record: v.durableRecord})
	if count := len(next.ListSyncedIncarnations().DropOrderer(v.Self)); count != 3 {
		t.Errorf("the next epoch has the incarnations of %d peers, expected 3", count)
	}
}
