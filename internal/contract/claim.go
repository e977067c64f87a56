package contract

import (
	"bytes"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Since format 3, the shard to which an idempotency key hashes owns that key. A transaction that does not check that
// shard's record is preceded by a claim, which stores one.

// parseClaim takes an encoding that has a valid idempotency key and is no Transaction. Every claim is therefore
// malformed in the earlier formats, and no Transaction of those formats is read as a claim.
func parseClaim(encoded []byte) (*Transaction, error) {
	claim := &wire.KeyClaim{}
	if claim.UnmarshalVTUnsafe(encoded) != nil || len(claim.Digest) != len(ledger.Hash{}) {
		return nil, errNoOperations
	}
	return &Transaction{Encoded: encoded, IdempotencyKey: claim.IdempotencyKey, Digest: ComputeDigest(encoded), Claim: claim}, nil
}

// GetClaimDigest returns the digest that a claim for t names. It is the same under all contract versions.
func (t *Transaction) GetClaimDigest() []byte {
	if t.UnboundDigest != nil || t.Staging != nil {
		return t.Canonical.UnboundDigest
	}
	return t.Digest[:]
}

// GetClaimedShard returns the shard that replies to the transaction for which t is a claim.
func (t *Transaction) GetClaimedShard(shardCount int) int {
	return int(t.Claim.HomeShard % uint32(shardCount))
}

// ReplaceIdempotencyKey overwrites the key in t.Encoded with one of the same length, and updates the digests.
// Nothing else may be using t.
func (t *Transaction) ReplaceIdempotencyKey(key []byte) {
	if bytes.Equal(t.IdempotencyKey, key) {
		return
	}
	copy(t.IdempotencyKey, key)
	if t.Digest = ComputeDigest(t.Encoded); t.UnboundDigest != nil {
		digest := computeUnboundDigest(t.IdempotencyKey, t.operations)
		t.UnboundDigest = digest[:]
	}
	t.Canonical = t.computeCanonicalDigests()
}
