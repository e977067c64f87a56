package contract

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Every node of every shard receives a staged transaction, and the digests of its values are half of it. Since format 5, its
// compact form has one digest for each shard. Executors store and sign digests of that form too, so it must never change.

// compactEntryBytes is the size of an entry without its digest.
const compactEntryBytes = entryBytes - sha256.Size

// bindLengths returns the digest under which a shard stores the values of a compact form. Shards that lack the values count their
// bytes by the lengths in the entries, so false lengths must name values that do not exist.
func bindLengths(lengths []byte, shardDigest ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("compact staged values", slices.Concat(lengths, shardDigest[:]))
}

// encodeCompactForm takes a result of Stage.
func (t *Transaction) encodeCompactForm(shardCount int) []byte {
	message := &wire.CompactStaging{IdempotencyKey: t.IdempotencyKey, Transaction: t.Staging.body, ClaimDigest: t.GetClaimDigest()}
	message.ShardDigests = make([]byte, shardCount*sha256.Size)
	for entry := range slices.Chunk(t.Staging.entries, entryBytes) {
		message.Entries = append(message.Entries, entry[:compactEntryBytes]...)
	}
	for _, part := range t.ListStagedParts(shardCount) {
		copy(message.ShardDigests[part.Shard*sha256.Size:], part.Digest[:])
	}
	return wire.Encode(message)
}

// StageForRules returns the smallest staged form of t that a block with rules and shardCount shards executes, or nil if it has none.
func (t *Transaction) StageForRules(rules *ledger.Rules, shardCount int) *Transaction {
	if !rules.StagesValues {
		return nil
	}
	staged := t.Stage()
	if staged == nil || !rules.HasCompactStaging {
		return staged
	}
	// The two forms differ only in their encoding.
	compact, staging := *staged, *staged.Staging
	message := new(wire.CompactStaging)
	if compact.Encoded = staged.encodeCompactForm(shardCount); message.UnmarshalVTUnsafe(compact.Encoded) != nil {
		return staged
	}
	staging.entries, staging.shardDigests = message.Entries, message.ShardDigests
	compact.Digest, compact.Staging = ComputeDigest(compact.Encoded), &staging
	compact.Canonical.Digest = compact.Digest
	return &compact
}

// hasCompactDigest reports whether digest is that of a compact form of t, which is a result of Stage. A proof does not state
// the shard count. The form does, and executes only with the true count, so another count cannot match a recorded digest.
func (t *Transaction) hasCompactDigest(digest []byte, minShardCount, maxShardCount int) bool {
	for shardCount := minShardCount; shardCount <= maxShardCount; shardCount++ {
		if actual := ComputeDigest(t.encodeCompactForm(shardCount)); bytes.Equal(actual[:], digest) {
			return true
		}
	}
	return false
}

// hasOnlyCompactFields reports whether encoded has an idempotency key, and then only fields of the compact messages.
// No earlier format can parse that.
func hasOnlyCompactFields(encoded []byte) bool {
	const keyNumber, firstNumber, lastNumber = 1, 45, 50
	number, _, length := protowire.ConsumeField(encoded)
	if number != keyNumber || length == len(encoded) {
		return false
	}
	for rest := encoded[length:]; len(rest) > 0; rest = rest[length:] {
		if number, _, length = protowire.ConsumeField(rest); number < firstNumber || number > lastNumber {
			return false
		}
	}
	return true
}

func parseCompactStaging(encoded []byte) (*Transaction, error) {
	message := new(wire.CompactStaging)
	if len(encoded) > ledger.MaxSubmissionBytes || message.UnmarshalVTUnsafe(encoded) != nil ||
		len(message.IdempotencyKey) == 0 || len(message.IdempotencyKey) > ledger.MaxIdempotencyKeyBytes {
		return nil, errMalformedStaging
	}
	if len(message.Values) > 0 {
		references, err := listValueReferences(message.Values)
		if err != nil {
			return nil, err
		}
		var lengths []byte
		for reference := range slices.Chunk(references, entryBytes-keyIndexBytes) {
			lengths = append(lengths, reference[:lengthBytes]...)
		}
		values := &StagedValues{message.Shard, message.Values, bindLengths(lengths, computePartDigest(references)), true}
		return newStagedValues(encoded, message.IdempotencyKey, values), nil
	}
	if len(message.Entries) > 0 && len(message.ShardDigests) > 0 {
		return parseStagedTransaction(encoded, &Staging{body: message.Transaction, entries: message.Entries, shardDigests: message.ShardDigests}, message.ClaimDigest)
	}
	return nil, errMalformedStaging
}

// UsesCompactStaging reports whether t is a compact form, or holds the values of one.
func (t *Transaction) UsesCompactStaging() bool {
	return t.Staging != nil && t.Staging.isCompact() || t.StagedValues != nil && t.StagedValues.isCompact
}

func (s *Staging) isCompact() bool { return len(s.shardDigests) > 0 }

func (s *Staging) getEntryBytes() int {
	if s.isCompact() {
		return compactEntryBytes
	}
	return entryBytes
}

// FitsShardCount is false for a compact form that was built for another number of shards.
func (s *Staging) FitsShardCount(shardCount int) bool {
	return !s.isCompact() || len(s.shardDigests) == shardCount*sha256.Size
}
