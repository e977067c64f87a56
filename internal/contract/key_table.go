package contract

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"pinegate.example/cordon/internal/ledger"
)

// maxLinearSearchKeys is the number of key references up to which a keyTable costs more than it saves.
const maxLinearSearchKeys = 24

// keyTable is a hash table with linear probing, at most half full. An entry is 1 plus an index in Transaction.Keys, or 0.
type keyTable []uint16

func newKeyTable(referenceCount int) keyTable {
	return make(keyTable, 2<<bits.Len(uint(min(referenceCount, ledger.MaxKeysPerTransaction)-1)))
}

// keyTableSeed keeps clients from choosing keys that collide. No index depends on it.
var keyTableSeed = maphash.MakeSeed()

func (k *Key) isSameRecord(other *Key) bool {
	return k.Collection == other.Collection && k.IsMessage == other.IsMessage && bytes.Equal(k.Name, other.Name)
}

// assignKeyIndex returns the index of key in t.Keys. If that is len(t.Keys), the caller must append key or fail.
func (t *Transaction) assignKeyIndex(key *Key) int {
	if t.keyIndexes == nil {
		index := 0
		for index < len(t.Keys) && !t.Keys[index].isSameRecord(key) {
			index++
		}
		return index
	}
	for hash := maphash.Bytes(keyTableSeed, key.Name); ; hash++ {
		entry := &t.keyIndexes[hash&uint64(len(t.keyIndexes)-1)]
		if *entry == 0 {
			*entry = uint16(len(t.Keys) + 1)
			return len(t.Keys)
		}
		if t.Keys[*entry-1].isSameRecord(key) {
			return int(*entry - 1)
		}
	}
}
