package statedigest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
)

// SeedBytes is the size of BlockRecord.SaltSeed.
const SeedBytes = 16

// label begins with a byte that is no valid tag, so no input of format 2 is a record of format 1.
const label = "\x00cordon block record"

// The numbers of fields of wire.BlockRecord, and of one of wire.RecordWrite.
const (
	writesField    = 3
	eventsField    = 15
	saltSeedField  = 21
	snapshotsField = 22
	writeDataField = 5
)

// ErrMalformed is returned for bytes that are no encoded record.
var ErrMalformed = errors.New("block record is malformed")

// Compute returns the digest of record, which may be untrusted. Records that differ in any byte have different digests.
func Compute(record []byte) (ledger.Hash, error) {
	var seed []byte
	isValid := visitByteFields(record, func(field protowire.Number, content []byte) bool {
		if field == saltSeedField {
			seed = content
		}
		return field != saltSeedField || len(content) == SeedBytes
	})
	if !isValid {
		return ledger.Hash{}, ErrMalformed
	}
	if seed == nil {
		return sha256.Sum256(record), nil
	}
	salter, err := aes.NewCipher(seed)
	if err != nil {
		return ledger.Hash{}, err
	}
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	b.hasher.Reset()
	b.input = append(b.input[:0], label...)
	c := committer{buffers: b, salter: salter, rest: record}
	if !visitByteFields(record, c.replaceValuesOfField) {
		return ledger.Hash{}, ErrMalformed
	}
	b.hasher.Write(b.input)
	b.hasher.Write(c.rest)
	return ledger.Hash(b.hasher.Sum(b.input[:0])), nil
}

// visitByteFields visits the length-delimited fields of message, and reports whether all of it is valid.
func visitByteFields(message []byte, visit func(field protowire.Number, content []byte) (isValid bool)) bool {
	for len(message) > 0 {
		field, kind, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 || kind != protowire.BytesType && kind != protowire.VarintType {
			return false
		}
		value, valueBytes := binary.Uvarint(message[tagBytes:])
		if valueBytes <= 0 {
			return false
		}
		message = message[tagBytes+valueBytes:]
		if kind == protowire.BytesType {
			if value > uint64(len(message)) || !visit(field, message[:value]) {
				return false
			}
			message = message[value:]
		}
	}
	return true
}

// buffers holds the inputs of the digest and of one commitment.
type buffers struct {
	// hasher has the part of the digest's input that precedes input.
	hasher             hash.Hash
	input, saltedValue []byte
}

const hashedChunkBytes = 16 << 10

var bufferPool = sync.Pool{New: func() any { return &buffers{hasher: sha256.New()} }}

// committer copies a record to the digest's input, and replaces its values on the way.
type committer struct {
	*buffers
	salter cipher.Block
	// rest is the part of the record that is not yet copied.
	rest       []byte
	valueCount uint64
}

func (c *committer) replaceValuesOfField(field protowire.Number, content []byte) (isValid bool) {
	switch field {
	case writesField:
		return visitByteFields(content, func(field protowire.Number, data []byte) bool {
			if field == writeDataField {
				c.replaceValue(data)
			}
			return true
		})
	case eventsField:
		return query.VisitEventData(content, c.replaceValue)
	case saltSeedField, snapshotsField:
		c.replaceValue(content)
	}
	return true
}

// replaceValue takes a slice of rest whose capacity was not reduced.
func (c *committer) replaceValue(value []byte) {
	start := cap(c.rest) - cap(value)
	salted := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(c.saltedValue[:0], 0), c.valueCount)
	c.salter.Encrypt(salted, salted)
	salted = append(salted, value...)
	c.saltedValue = salted
	commitment := sha256.Sum256(salted)
	c.input = append(append(c.input, c.rest[:start]...), commitment[:]...)
	c.rest, c.valueCount = c.rest[start+len(value):], c.valueCount+1
	// An untrusted record of empty values would otherwise take 17 times its size.
	if len(c.input) >= hashedChunkBytes {
		c.hasher.Write(c.input)
		c.input = c.input[:0]
	}
}
