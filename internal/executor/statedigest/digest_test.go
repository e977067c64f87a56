package statedigest

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildRecord returns a record and, in order, the values that its digest replaces.
func buildRecord(largeValueBytes int) (record *wire.BlockRecord, values [][]byte) {
	var changes query.ChangeLog
	events := []*wire.Event{{Name: "shipped"}, {Name: "received"}}
	changes.AddTransaction(1, 1, "client", events)
	record = &wire.BlockRecord{
		Header: []byte("header"), Sequence: 3, Events: changes.GetEvents(), SaltSeed: []byte("0123456789abcdef"),
		Writes: []*wire.RecordWrite{
			{Key: bytes.Repeat([]byte{'k'}, largeValueBytes), Position: 1, Data: []byte("first")},
			{Key: []byte("b"), Position: 1, Deleted: true},
			{Key: []byte("c"), Position: 1, Data: bytes.Repeat([]byte{'v'}, largeValueBytes)},
		},
	}
	return record, [][]byte{record.Writes[0].Data, record.Writes[2].Data, wire.Encode(events[0]), wire.Encode(events[1]), record.SaltSeed}
}

func TestDigestMatchesSpecification(t *testing.T) {
	record, values := buildRecord(2 * hashedChunkBytes)
	input := slices.Concat([]byte("\x00cordon block record"), wire.Encode(record))
	for index, value := range values {
		salt := []byte{15: byte(index)}
		require.Value(aes.NewCipher(record.SaltSeed)).Encrypt(salt, salt)
		commitment := sha256.Sum256(append(salt, value...))
		input = bytes.Replace(input, value, commitment[:], 1)
	}
	if actual := require.Value(Compute(wire.Encode(record))); actual != sha256.Sum256(input) {
		t.Errorf("the digest is %x, expected %x", actual, sha256.Sum256(input))
	}
	// A peer must not be able to pass the hash's input off as a record of format 1.
	_, err := Compute(input)
	require.ErrorIs(t, err, ErrMalformed)

	record.SaltSeed = nil
	if encoded := wire.Encode(record); require.Value(Compute(encoded)) != sha256.Sum256(encoded) {
		t.Error("the digest of a record of format 1 is not its SHA-256")
	}
}

func TestEveryBitAffectsDigest(t *testing.T) {
	record, _ := buildRecord(20)
	encoded := wire.Encode(record)
	original := require.Value(Compute(encoded))
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		for _, candidate := range [][]byte{changed, encoded[:bit/8]} {
			if digest, err := Compute(candidate); err == nil && digest == original {
				t.Fatalf("a change at bit %d leaves the digest unchanged", bit)
			}
		}
	}
}
