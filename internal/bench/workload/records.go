package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Key is balance/{i} or document/{i}: the index, then one bit that is set for a document.
type Key uint64

// An insert draws its indexes from [MaxRecordCount, endInsertedIndex), where no record is preloaded.
const endInsertedIndex = 1 << 63

// IsInserted reports whether k is in the range of keys that only an insert writes.
func (k Key) IsInserted() bool { return k.GetIndex() >= MaxRecordCount }

// NewBalanceKey returns balance/{index}.
func NewBalanceKey(index uint64) Key { return Key(index << 1) }

// NewDocumentKey returns document/{index}.
func NewDocumentKey(index uint64) Key { return Key(index<<1 | 1) }

// GetIndex returns the key's record index.
func (k Key) GetIndex() uint64 { return uint64(k >> 1) }

// IsDocument reports whether the key names a document rather than a balance.
func (k Key) IsDocument() bool { return k&1 == 1 }

func (k Key) getPrefix() string {
	if k.IsDocument() {
		return "document/{"
	}
	return "balance/{"
}

// AppendTo appends the key as the ledger stores it.
func (k Key) AppendTo(buffer []byte) []byte {
	return append(strconv.AppendUint(append(buffer, k.getPrefix()...), k.GetIndex(), 10), '}')
}

// String returns the key as the ledger stores it.
func (k Key) String() string { return string(k.AppendTo(make([]byte, 0, 32))) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return k.AppendTo(make([]byte, 0, 24)), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts only what MarshalText writes.
func (k *Key) UnmarshalText(text []byte) error {
	prefix, digits, _ := strings.Cut(string(text), "{")
	index, err := strconv.ParseUint(strings.TrimSuffix(digits, "}"), 10, 63)
	*k = NewBalanceKey(index)
	if prefix == "document/" {
		*k = NewDocumentKey(index)
	}
	if err != nil || string(k.AppendTo(make([]byte, 0, 32))) != string(text) {
		return fmt.Errorf("key %.64q is neither balance/{i} nor document/{i}", text)
	}
	return nil
}

// ComputeShard returns the shard of the balance and the document at index.
func ComputeShard(index uint64, shardCount int) int {
	if shardCount == 1 {
		return 0
	}
	return ledger.ComputeShard(NewBalanceKey(index).AppendTo(make([]byte, 0, 32)), shardCount)
}

// AppendDocument appends the preloaded document at index: the first byteCount
// bytes of SHA-256("index:0"), SHA-256("index:1") and so on.
func AppendDocument(buffer []byte, index uint64, byteCount int) []byte {
	prefix := append(strconv.AppendUint(make([]byte, 0, 48), index, 10), ':')
	for block := 0; block*sha256.Size < byteCount; block++ {
		digest := sha256.Sum256(strconv.AppendInt(prefix, int64(block), 10))
		buffer = append(buffer, digest[:min(sha256.Size, byteCount-block*sha256.Size)]...)
	}
	return buffer
}

// Digest is the first 8 bytes of a document's SHA-256.
type Digest uint64

// ComputeDigest returns the digest that stands for document in a history.
func ComputeDigest(document []byte) Digest {
	digest := sha256.Sum256(document)
	return Digest(binary.BigEndian.Uint64(digest[:]))
}

// String returns 16 hexadecimal digits.
func (d Digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// CountPreloadedRecords returns the number of balances and documents that the collection starts with.
func (c *Collection) CountPreloadedRecords() int64 {
	if c.DocumentBytes > 0 {
		return 2 * int64(c.RecordCount)
	}
	return int64(c.RecordCount)
}
