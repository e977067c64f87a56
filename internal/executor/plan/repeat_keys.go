package plan

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// A key of SpaceExpiring begins with 4 bytes that the keys of about the same time share. The store's prefix filters
// then rule out a new key in all older tables. Each kind of record has keys of another length.
const (
	timeGroupBytes = 4
	// timeCharacterCount characters of an SDK's idempotency key give its time to within 256 ms.
	timeCharacterCount = 8
	// Taking another client's key needs a second preimage of this many bytes. A collision
	// within one client's keys only gets that client's second transaction refused.
	outcomeHashBytes = 16
	nameHashBytes    = 16
)

// BuildOutcomeKey returns the key of an outcome record. It depends on the company and the client's
// name, and not on the client's key, so that a reissued profile finds the same record.
func BuildOutcomeKey(opened *submission.Opened, idempotencyKey []byte) []byte {
	return appendOutcomeKey(nil, opened, idempotencyKey)
}

// IsOutcomeKey reports whether a key of SpaceExpiring is a result of BuildOutcomeKey.
func IsOutcomeKey(name []byte) bool { return len(name) == timeGroupBytes+outcomeHashBytes }

func appendOutcomeKey(key []byte, opened *submission.Opened, idempotencyKey []byte) []byte {
	var buffer [nameHashBytes + ledger.MaxIdempotencyKeyBytes]byte
	nameHash := opened.GetNameHash()
	hash := sha256.Sum256(append(append(buffer[:0], nameHash[:nameHashBytes]...), idempotencyKey...))
	timeGroup := xxhash.Sum64(idempotencyKey[:min(len(idempotencyKey), timeCharacterCount)])
	return append(binary.BigEndian.AppendUint32(key, uint32(timeGroup)), hash[:outcomeHashBytes]...)
}

// appendReadMarkerKey appends the key of the record which shows that a copy of a read-only transaction has been answered.
func appendReadMarkerKey(key []byte, opened *submission.Opened, index int) []byte {
	id := opened.GetCopyID(index)
	return append(binary.BigEndian.AppendUint32(key, uint32(opened.Submission.Envelope.Expiry)), id[:]...)
}

// BuildChargeMarkerKey returns the key of the record which shows that this copy of t has added to its client's step debt.
func (t *Transaction) BuildChargeMarkerKey(shard int) Key {
	return Key{Name: append(appendReadMarkerKey(nil, t.Opened, t.Index), 0), Space: SpaceExpiring, Shard: uint8(shard), Need: NeedData}
}

// repeatKey is the key of the record that detects a repetition of a transaction in a block of format 2.
type repeatKey struct {
	bytes  [timeGroupBytes + max(outcomeHashBytes, len(submission.CopyID{}))]byte
	length uint8
	// shardHash is that of the idempotency key. It is not set for a read-only transaction.
	shardHash ledger.ShardHash
}

// SetOpened sets s.Opened, which may be nil, and derives the keys that depend on nothing else.
func (s *Submission) SetOpened(opened *submission.Opened) {
	s.Opened = opened
	if opened == nil {
		return
	}
	s.repeatKeys = make([]repeatKey, len(opened.Transactions))
	for index, body := range opened.Transactions {
		switch key := &s.repeatKeys[index]; {
		case body == nil || opened.ClientKey == nil:
		case body.IsReadOnly():
			key.length = uint8(len(appendReadMarkerKey(key.bytes[:0], opened, index)))
		default:
			key.length = uint8(len(appendOutcomeKey(key.bytes[:0], opened, body.IdempotencyKey)))
			key.shardHash = ledger.ComputeShardHash(body.IdempotencyKey)
		}
	}
}

// GetRepeatKey returns the key of the outcome record or the read marker of the transaction at index.
func (s *Submission) GetRepeatKey(index int) []byte { return s.repeatKeys[index].getName() }

func (k *repeatKey) getName() []byte { return k.bytes[:k.length:k.length] }
