package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (l *testLog) newClaim(claimed *request, digest []byte) *request {
	claim := &wire.KeyClaim{IdempotencyKey: claimed.draft.Transactions[0].IdempotencyKey, Digest: digest, HomeShard: uint32(claimed.Cluster.Shard)}
	return l.sealDraft(l.newDraft(maker, require.Value(contract.Parse(wire.Encode(claim)))))
}

func (w *world) executeClaim(claimed *request) *wire.Result {
	return w.executeBlock(w.all, w.all.newClaim(claimed, claimed.draft.Transactions[0].GetClaimDigest()))[0]
}

func (w *world) executeWithoutClaim(r *request) *wire.Result {
	draft := *r.draft
	draft.IsKeyClaimed = false
	return w.executeBlock(w.all, w.all.sealDraft(&draft))[0]
}

func TestWriteNeedsItsKeysShardOrClaim(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	ownerKey, otherKey := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 0)
	for index, test := range []struct {
		operations []*wire.Operation
		expected   wire.Reason
	}{
		{[]*wire.Operation{newAdd(ownerKey, 1)}, 0},
		{[]*wire.Operation{newAdd(otherKey, 1), newAdd(ownerKey, 1)}, 0},
		{[]*wire.Operation{newGet(0, otherKey)}, 0},
		{[]*wire.Operation{newAdd(otherKey, 1)}, wire.Reason_REASON_KEY_NOT_CLAIMED},
		{[]*wire.Operation{newAdd(otherKey, 1), newGet(0, ownerKey)}, wire.Reason_REASON_KEY_NOT_CLAIMED},
		{[]*wire.Operation{newAdd(otherKey, 1), newPut(ownerKey, nil)}, wire.Reason_REASON_KEY_NOT_CLAIMED},
	} {
		r := w.all.newKeyedRequest(string(formatKeyOnShard(w, 0, index)), test.operations...)
		if result := w.executeWithoutClaim(r); result.Reason != test.expected {
			t.Errorf("transaction %d has %v, expected %v", index, result, test.expected)
		}
	}
}

func TestFirstClaimOfBlockWins(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker, supplier)
	key := string(formatKeyOnShard(w, 0, 0))
	var claims []*request
	for _, shard := range []int{1, 2, 1} {
		r := w.all.newKeyedRequest(key, newAdd(formatKeyOnShard(w, shard, 0), 1))
		claims = append(claims, w.all.newClaim(r, r.draft.Transactions[0].GetClaimDigest()))
	}
	readOnly := w.all.sealDraftAs(w.issueIdentity(1, provision.ClientSpec{Name: "client", ReadOnly: true}), claims[1].draft)
	results := w.executeBlock(w.all, readOnly, claims[0], claims[1], claims[2], w.all.newKeyedRequest(key, newAdd([]byte(key), 1)))
	const reused = wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED
	for index, expected := range []wire.Reason{wire.Reason_REASON_UNAUTHORIZED, 0, reused, 0, reused} {
		if results[index].Reason != expected {
			t.Errorf("transaction %d has %v, expected %v", index, results[index], expected)
		}
	}
	if !results[1].Provisional || !results[2].Provisional {
		t.Error("the result of a claim has a proof")
	}
}

func TestClaimOfEncodingDigestIsNoOutcome(t *testing.T) {
	w := newWorldWithContract(t)
	call := w.newKeyedCall(string(formatKeyOnShard(w, 0, 0)), 1, 0)
	w.requireApplied("the claim", w.executeBlock(w.all, w.all.newClaim(call, call.draft.Transactions[0].Digest[:]))[0])
	w.requireResult("the call", w.executeBlock(w.all, call)[0], wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
}

func TestFinalRefusalOfCallReplacesItsClaim(t *testing.T) {
	w := newWorldWithContract(t)
	key := string(formatKeyOnShard(w, 0, 0))
	for shard, expected := range []uint64{0, 0b1, 0b11} {
		if actual := w.executeClaim(w.newKeyedCall(key, 1, shard)).KeyHolder.GetShards(); actual != expected {
			t.Errorf("claim %d lists the shards %b, expected %b", shard, actual, expected)
		}
	}
	for shard, version := range []uint64{0, 1, 1} {
		result := w.executeBlock(w.all, w.newKeyedCall(key, version, max(shard-1, 0)))[0]
		w.requireResult(fmt.Sprint("encoding ", shard), result, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_CONTRACT_UPGRADED)
	}
	if actual := w.executeClaim(w.newKeyedCall(key, 1, 1)).KeyHolder.GetShards(); actual != 0b1111 {
		t.Errorf("the claim after the refusal lists the shards %b, expected all", actual)
	}
}
