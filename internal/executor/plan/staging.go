package plan

import (
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxSectionStagedBytes bounds the staged values that the transactions of a cross section load and write.
// With Rules.CountsPerShard it applies to each shard.
const maxSectionStagedBytes = 16 << 20

// StagedPart is one shard's values of a staged transaction.
type StagedPart struct {
	contract.StagedPart
	// Slot is that of their record. Its need is NeedData only if the section reads one of the values.
	Slot int32
}

// BuildStagedKey returns the key of the values with digest that the client of t has staged under its idempotency key.
func (t *Transaction) BuildStagedKey(shard int, digest ledger.Hash) Key {
	return Key{Name: buildStagedName(t.repeatKey.getName(), digest), Space: SpaceExpiring, Shard: uint8(shard), Need: NeedMetadata}
}

func buildStagedName(outcomeKey []byte, digest ledger.Hash) []byte {
	hash := ledger.ComputeHash("staged record", slices.Concat(outcomeKey, digest[:]))
	return slices.Concat(outcomeKey[:timeGroupBytes], hash[:])
}

// IsStagedKeyOf reports whether name is the key of the values with digest that are staged for the outcome under outcomeKey.
func IsStagedKeyOf(name, outcomeKey []byte, digest ledger.Hash) bool {
	return slices.Equal(name[:timeGroupBytes], outcomeKey[:timeGroupBytes]) && slices.Equal(name, buildStagedName(outcomeKey, digest))
}

func (t *Transaction) countStagedBytes() (byteCount int) {
	for _, part := range t.StagedParts {
		byteCount += part.ByteCount
	}
	return byteCount
}

// admitStagedParts lists the parts of the staged transactions, and rejects those that exceed maxSectionStagedBytes.
func (s *Section) admitStagedParts(shardCount int) {
	admittedBytes := make(ledger.SectionSizes, shardCount+1)
	for index := range s.Transactions {
		t := &s.Transactions[index]
		if !t.IsAdmitted() || t.Body.Staging == nil {
			continue
		}
		if !t.Body.Staging.FitsShardCount(shardCount) {
			t.Rejection = wire.Reason_REASON_VALUES_NOT_STAGED
			continue
		}
		for _, part := range t.Body.ListStagedParts(shardCount) {
			t.StagedParts = append(t.StagedParts, StagedPart{StagedPart: part})
		}
		stagedBytes := slices.Clone(admittedBytes)
		for _, part := range t.StagedParts {
			stagedBytes[part.Shard] += uint64(part.ByteCount)
		}
		if stagedBytes.CountLimited(s.rules) <= maxSectionStagedBytes {
			admittedBytes, s.EncodedBytes = stagedBytes, s.EncodedBytes+t.countStagedBytes()
		} else {
			t.StagedParts, t.Rejection = nil, wire.Reason_REASON_VALUES_NOT_STAGED
		}
	}
}

// declareStagedKeys must follow the declaration of all record keys.
func (s *Section) declareStagedKeys() {
	for index := range s.Transactions {
		t := &s.Transactions[index]
		isRead := func(keyIndex int) bool { return !t.HasInvalidRead && s.Keys[t.Slots[keyIndex]].Need == NeedData }
		for partIndex := range t.StagedParts {
			part := &t.StagedParts[partIndex]
			key := t.BuildStagedKey(part.Shard, part.Digest)
			if slices.ContainsFunc(part.KeyIndexes, isRead) {
				key.Need = NeedData
			}
			part.Slot = s.declareKey(key)
		}
	}
}

// IsStagedKey reports whether a key of SpaceExpiring is a result of BuildStagedKey.
func IsStagedKey(name []byte) bool { return len(name) == timeGroupBytes+len(ledger.Hash{}) }
