package executor

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// newFormat1World returns a world whose collections start in format 1, and the profile of the maker's identity in it.
func newFormat1World(t *testing.T) (*world, *wire.ClientProfile) {
	f := addRotatedSecret(newFixtureInFormat(ledger.Format1, fastcrypto.NewSuite(), 2, 1<<30, 0))
	spec := provision.ClientSpec{Name: "client", AdministersContracts: true}
	profile := require.Value(f.GetMember(maker).BuildClientProfile(provisiontest.NewEnvironment(f.suite), spec, provisiontest.GetUnusedAddress))
	f.identities[maker] = require.Value(submission.NewIdentity(f.suite, profile.SigningSeed, profile.Credentials))
	return newWorld(t, f, 1, maker), profile
}

// executeInFormat1 commits the only transaction of r as v0.1.0 sealed it, with seed and the encoded credential.
// It discards the replies, which collectReceipts cannot open.
func (w *world) executeInFormat1(log *testLog, r *request, seed, credential []byte) {
	draft := r.draft
	context := ledger.FrameMessage("session", binary.BigEndian.AppendUint64(slices.Clone(w.GetMember(maker).Directory.ConsortiumID), uint64(log.collection.ID)))
	session := require.Value(seal.NewSession(rand.NewChaCha8([32]byte{byte(log.header.Height)}), log.collection.PublicKey, context))
	envelope := wire.Encode(&wire.Envelope{
		Collection: uint64(log.collection.ID), Company: uint32(draft.Cluster.Company), Shard: uint32(draft.Cluster.Shard),
		CrossShard: draft.IsCrossShard, TransactionCount: 1, Expiry: draft.Expiry.Unix(),
	})
	transaction, credentialDigest := draft.Transactions[0], ledger.ComputeHash("signed-credential", credential)
	digest := ledger.ComputeHash("request-fields", slices.Concat(
		binary.BigEndian.AppendUint32(nil, uint32(len(envelope))), envelope, session.GetEncapsulation(), credentialDigest[:], transaction.Digest[:]))
	plaintext := wire.Encode(&wire.Request{
		Credential: credential, Transactions: [][]byte{transaction.Encoded},
		Signature: require.Value(w.suite.NewSigner(seed)).Sign(ledger.FrameMessage("request", digest[:])),
	})
	encoded := wire.Encode(&wire.Submission{
		Envelope: envelope, Encapsulation: session.GetEncapsulation(), Counter: 1, Ciphertext: session.SealRequest(1, plaintext, envelope),
	})
	r.Encoded, r.ID = encoded, ledger.ComputeSubmissionID(encoded)
	w.commitBlock(log, r)
	w.waitUntilIdle()
	for _, c := range w.channels {
		for _, release := range c.releases {
			release.Body = nil
		}
	}
}

// Executors look for an outcome of format 1 only on the shards of a call's declared keys, which the client chooses.
func TestFalseBindingOfAppliedFormat1CallGetsNoFinalRefusal(t *testing.T) {
	w, profile := newFormat1World(t)
	log, call := w.private, newSumCall(1, 0, formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 0, 1))
	for _, r := range []*request{log.newApproval(maker, 1), log.newKeyedRequest("payment", call)} {
		w.executeInFormat1(log, r, profile.SigningSeed, wire.Encode(profile.Credentials[0]))
	}
	appliedPosition := log.header.GetLastPosition()
	log.session = w.rotateKey()
	w.executeBlock(log)
	for format := ledger.Format3; format <= ledger.CurrentFormat; format++ {
		log.change = ledger.NewFormatChange(log.collection.ID, format)
		w.executeBlock(log)
	}
	sealRetry := func(operations ...*wire.Operation) *request {
		draft := log.newDraft(maker, buildTransaction("payment", operations...))
		draft.Format = ledger.CurrentFormat
		return log.sealDraft(draft)
	}
	retry := sealRetry(call)
	w.requireApplied("an unmodified retry", w.executeBlock(log, retry)[0])
	if position := w.collectReceipts(log)[retry][0].Position; position != appliedPosition {
		t.Fatalf("an unmodified retry has position %d, expected %d", position, appliedPosition)
	}

	falseKeys := [][]byte{formatKeyOnShard(w, 1, 0), formatKeyOnShard(w, 1, 1)}
	failing := newAdd(falseKeys[0], 1)
	failing.GetAdd().Maximum = new(int64(0))
	foreignRead := newSumCall(1, 0, falseKeys[0], falseKeys[1])
	foreignRead.GetCall().Written[0], foreignRead.GetCall().Written[1], foreignRead.GetCall().Collections = true, false, []uint64{0, 77}
	call.GetCall().Keys = falseKeys
	for _, test := range []struct {
		operations []*wire.Operation
		expected   wire.Reason
	}{
		{[]*wire.Operation{call}, wire.Reason_REASON_CONTRACT_FAILED},
		{[]*wire.Operation{failing, call}, wire.Reason_REASON_OUT_OF_BOUNDS},
		{[]*wire.Operation{newSumCall(9, 0, falseKeys[0], falseKeys[1])}, wire.Reason_REASON_CONTRACT_NOT_FOUND},
		{[]*wire.Operation{foreignRead}, wire.Reason_REASON_NOT_A_DEPENDENCY},
	} {
		if result := w.executeBlock(log, sealRetry(test.operations...))[0]; result.Reason != test.expected || !result.Provisional {
			t.Errorf("a false binding has the result %v, expected the provisional refusal %v", result, test.expected)
		}
	}
}

// The orderers of v0.1.0 could not check a credential, which was inside the ciphertext.
func TestMalformedCredentialInFormat1BlockChangesNothing(t *testing.T) {
	w, profile := newFormat1World(t)
	log, keys := w.private, [][]byte{formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 1)}
	for _, credential := range [][]byte{[]byte("malformed"), wire.Encode(profile.Credentials[0])} {
		w.executeInFormat1(log, log.newRequest(newAdd(keys[0], 1), newAdd(keys[1], 1)), profile.SigningSeed, credential)
	}
	for shard, key := range keys {
		if value := w.readRecord(log, getExecutorID(shard, 0), key); string(value.Data) != "1" || value.Position != 2 {
			t.Errorf("shard %d has the value %q of position %d, expected only the addition at position 2", shard, value.Data, value.Position)
		}
	}
}
