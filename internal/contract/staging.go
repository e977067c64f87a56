package contract

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Every shard receives and decrypts all of a cross-shard transaction. Since format 3, a client therefore first stages large
// values on their own shards, and then submits a staged form of the transaction, which has only their digests.
// Executors store and sign digests of that form, so Stage must never change. See journal/staged-values.md.
const (
	// minStagedValueBytes is the size from which a value is staged, and minStagedBytes the total that is worth a round trip.
	minStagedValueBytes = 128
	minStagedBytes      = 32 << 10

	// An entry is a key index, and then the reference of a value: its length and its digest.
	keyIndexBytes = 2
	lengthBytes   = 4
	entryBytes    = keyIndexBytes + lengthBytes + sha256.Size
)

var errMalformedStaging = errors.New("staged values or a staged transaction are malformed")

// StagedValues is the values that one shard stores for a staged transaction.
type StagedValues struct {
	Shard uint32
	// Encoded is wire.StagedValues.Values, and Digest covers their references.
	Encoded   []byte
	Digest    ledger.Hash
	isCompact bool
}

// StagedPart is what a staged transaction expects of one shard's StagedValues.
type StagedPart struct {
	Shard int
	// KeyIndexes has the index in Transaction.Keys of each value.
	KeyIndexes []int
	ByteCount  int
	Digest     ledger.Hash
}

// Staging is the part of a staged transaction that replaces its values.
type Staging struct {
	// body is the encoded transaction with empty values. Only a compact form has shardDigests.
	body, entries, shardDigests []byte
	// Complete is the transaction with its values. Only a result of Stage has it.
	Complete *Transaction
}

func appendValueReference(references, value []byte) []byte {
	digest := sha256.Sum256(value)
	return append(binary.BigEndian.AppendUint32(references, uint32(len(value))), digest[:]...)
}

func computePartDigest(references []byte) ledger.Hash {
	return ledger.ComputeHash("staged values", references)
}

// listStageablePuts returns, by key index, the put of each key whose value no other operation reads or replaces.
// It returns nil if an operation may write an unknown number of bytes.
func (t *Transaction) listStageablePuts() []*wire.Put {
	puts, isUsed, references := make([]*wire.Put, len(t.Keys)), make([]bool, len(t.Keys)), t.references
	for _, operation := range t.operations {
		count := 1
		switch kind := operation.Kind.(type) {
		case *wire.Operation_Require:
			if kind.Require.GetCondition() != wire.Condition_CONDITION_EQUALS {
				count, references = 0, references[1:]
			}
		case *wire.Operation_Transfer:
			count += len(kind.Transfer.GetDestinations())
		case *wire.Operation_Put, *wire.Operation_Get, *wire.Operation_Delete, *wire.Operation_Add:
		default:
			return nil
		}
		for _, index := range references[:count] {
			if puts[index] = nil; !isUsed[index] {
				puts[index], isUsed[index] = operation.GetPut(), true
			}
		}
		references = references[count:]
	}
	return puts
}

// Stage returns the staged form of t, or nil if it has none. The result depends only on t.Encoded.
func (t *Transaction) Stage() *Transaction {
	if len(t.Encoded) < minStagedBytes || t.Staging != nil || t.HasDiscoveredKeys() {
		return nil
	}
	var entries []byte
	isStaged, byteCount := map[*wire.Put]bool{}, 0
	for index, put := range t.listStageablePuts() {
		if len(put.GetValue()) >= minStagedValueBytes {
			entries = appendValueReference(binary.BigEndian.AppendUint16(entries, uint16(index)), put.Value)
			isStaged[put], byteCount = true, byteCount+len(put.Value)
		}
	}
	if byteCount < max(minStagedBytes, len(t.Encoded)/2) {
		return nil
	}
	body := &wire.Transaction{IdempotencyKey: t.IdempotencyKey, Operations: slices.Clone(t.operations)}
	for index, operation := range t.operations {
		if put := operation.GetPut(); isStaged[put] {
			body.Operations[index] = &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: put.Key}}}
		}
	}
	staged, err := Parse(wire.Encode(&wire.StagedTransaction{
		IdempotencyKey: t.IdempotencyKey, Transaction: wire.Encode(body), Entries: entries, ClaimDigest: t.Digest[:],
	}))
	if err != nil {
		return nil // The transaction is too near MaxWrittenBytes.
	}
	staged.Staging.Complete = t
	return staged
}

// ListStagedParts returns the parts of a staged transaction, in ascending order of shard. FitsShardCount must hold.
func (t *Transaction) ListStagedParts(shardCount int) []StagedPart {
	parts, references := make([]StagedPart, shardCount), make([][]byte, shardCount)
	for entry := range slices.Chunk(t.Staging.entries, t.Staging.getEntryBytes()) {
		index := int(binary.BigEndian.Uint16(entry))
		shard := t.Keys[index].ShardHash.GetShard(shardCount)
		parts[shard].KeyIndexes = append(parts[shard].KeyIndexes, index)
		parts[shard].ByteCount += int(binary.BigEndian.Uint32(entry[keyIndexBytes:]))
		references[shard] = append(references[shard], entry[keyIndexBytes:]...)
	}
	for shard := range parts {
		if parts[shard].Shard = shard; t.Staging.isCompact() {
			parts[shard].Digest = bindLengths(references[shard], ledger.Hash(t.Staging.shardDigests[shard*sha256.Size:]))
		} else {
			parts[shard].Digest = computePartDigest(references[shard])
		}
	}
	return slices.DeleteFunc(parts, func(part StagedPart) bool { return len(part.KeyIndexes) == 0 })
}

// BuildStagedValues returns the transactions that must execute before t, which is a result of Stage or StageForRules.
func (t *Transaction) BuildStagedValues(shardCount int) (transactions []*Transaction) {
	puts := t.Staging.Complete.listStageablePuts()
	for _, part := range t.ListStagedParts(shardCount) {
		values := make([]byte, 0, part.ByteCount+len(part.KeyIndexes)*binary.MaxVarintLen32)
		for _, index := range part.KeyIndexes {
			values = protowire.AppendBytes(values, puts[index].Value)
		}
		staged := &StagedValues{uint32(part.Shard), values, part.Digest, t.Staging.isCompact()}
		transactions = append(transactions, newStagedValues(staged.encodeMessage(t.IdempotencyKey), t.IdempotencyKey, staged))
	}
	return transactions
}

func (v *StagedValues) encodeMessage(idempotencyKey []byte) []byte {
	if v.isCompact {
		return wire.Encode(&wire.CompactStaging{IdempotencyKey: idempotencyKey, Shard: v.Shard, Values: v.Encoded})
	}
	return wire.Encode(&wire.StagedValues{IdempotencyKey: idempotencyKey, Shard: v.Shard, Values: v.Encoded})
}

func newStagedValues(encoded, idempotencyKey []byte, values *StagedValues) *Transaction {
	return &Transaction{Encoded: encoded, IdempotencyKey: idempotencyKey, Digest: ComputeDigest(encoded), StagedValues: values}
}

// parseStaging takes an encoding that has a valid idempotency key and is no Transaction. It returns
// errNoOperations unless that is a wire.StagedValues or a wire.StagedTransaction.
func parseStaging(encoded []byte) (*Transaction, error) {
	if message := new(wire.StagedValues); message.UnmarshalVTUnsafe(encoded) == nil && len(message.Values) > 0 {
		return parseStagedValues(encoded, message)
	}
	if message := new(wire.StagedTransaction); message.UnmarshalVTUnsafe(encoded) == nil && len(message.Entries) > 0 {
		return parseStagedTransaction(encoded, &Staging{body: message.Transaction, entries: message.Entries}, message.ClaimDigest)
	}
	return nil, errNoOperations
}

func parseStagedValues(encoded []byte, message *wire.StagedValues) (*Transaction, error) {
	digest, err := ComputeStagedDigest(message.Values)
	if err != nil {
		return nil, err
	}
	return newStagedValues(encoded, message.IdempotencyKey, &StagedValues{Shard: message.Shard, Encoded: message.Values, Digest: digest}), nil
}

// ComputeStagedDigest returns the StagedValues.Digest that belongs to values, which is StagedValues.Encoded.
func ComputeStagedDigest(values []byte) (ledger.Hash, error) {
	references, err := listValueReferences(values)
	return computePartDigest(references), err
}

func listValueReferences(values []byte) (references []byte, _ error) {
	for rest := values; len(rest) > 0; {
		value, length := protowire.ConsumeBytes(rest)
		if len(value) < minStagedValueBytes || len(value) > ledger.MaxValueBytes {
			return nil, errMalformedStaging
		}
		references, rest = appendValueReference(references, value), rest[length:]
	}
	return references, nil
}

func parseStagedTransaction(encoded []byte, staging *Staging, claimDigest []byte) (*Transaction, error) {
	if len(staging.entries)%staging.getEntryBytes() != 0 || len(claimDigest) != sha256.Size ||
		wire.ExceedsFieldLimit((*wire.Transaction)(nil), staging.body, maxNestedFieldCount) {
		return nil, errMalformedStaging
	}
	t, err := parseTransaction(staging.body, staging.body)
	if err != nil {
		return nil, errMalformedStaging
	}
	// Execute does not see the staged values, so the limit of written bytes must hold whatever the other operations write.
	puts, writtenBytes := t.listStageablePuts(), len(t.Encoded)+maxIntegerBytes*len(t.Keys)
	for entry := range slices.Chunk(staging.entries, staging.getEntryBytes()) {
		index := int(binary.BigEndian.Uint16(entry))
		if index >= len(puts) || puts[index] == nil || len(puts[index].Value) > 0 {
			return nil, errMalformedStaging
		}
		puts[index], writtenBytes = nil, writtenBytes+int(binary.BigEndian.Uint32(entry[keyIndexBytes:]))
	}
	if writtenBytes > MaxWrittenBytes {
		return nil, errMalformedStaging
	}
	t.Encoded, t.Digest, t.Staging = encoded, ComputeDigest(encoded), staging
	t.Canonical = Digests{t.Digest, claimDigest}
	return t, nil
}

// HasStagedDigest reports whether digest is that of a staged form of t, in a collection with minShardCount to maxShardCount shards.
func (t *Transaction) HasStagedDigest(digest []byte, minShardCount, maxShardCount int) bool {
	staged := t.Stage()
	return staged != nil && (bytes.Equal(staged.Digest[:], digest) || staged.hasCompactDigest(digest, minShardCount, maxShardCount))
}

// UsesStaging reports whether t is a staged transaction, or holds the values of one.
func (t *Transaction) UsesStaging() bool { return t.Staging != nil || t.StagedValues != nil }
