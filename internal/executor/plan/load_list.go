package plan

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
)

// maxLoadListLength exceeds the keys, and the references to them, that a block can declare on one shard.
const maxLoadListLength = ledger.MaxBlockBytes / 2

// KeyUse is what one transaction needs of the key at Index in LoadList.Keys.
type KeyUse struct {
	Index int32
	Need  Need
}

// LoadList is the keys of a section that one shard loads.
type LoadList struct {
	Keys []Key
	// Slots is aligned with Keys. It is set only by Block.ListCrossLoads.
	Slots []int32
	// ListClientKeys returns, for each client, the keys that its transactions need. They may repeat.
	ListClientKeys func() [][]KeyUse
}

// ListLocalLoads returns all keys of the shard section, indexed by slot.
func (b *Block) ListLocalLoads() LoadList {
	findIndex := func(slot int32) (int, bool) { return int(slot), true }
	return LoadList{Keys: b.Local.Keys, ListClientKeys: func() [][]KeyUse { return b.listClientKeys(&b.Local, findIndex) }}
}

// ListCrossLoads returns the keys of the cross section whose stored records shard reads.
func (b *Block) ListCrossLoads(shard int) LoadList {
	capacity := len(b.Cross.Keys) / b.ShardCount * 5 / 4
	keys, slots := make([]Key, 0, capacity), make([]int32, 0, capacity)
	for slot, key := range b.Cross.Keys {
		if int(key.Shard) == shard && key.Need != NeedNothing {
			keys, slots = append(keys, key), append(slots, int32(slot))
		}
	}
	findIndex := func(slot int32) (int, bool) { return slices.BinarySearch(slots, slot) }
	return LoadList{keys, slots, func() [][]KeyUse { return b.listClientKeys(&b.Cross, findIndex) }}
}

// listClientKeys lists the keys of a client's writing transactions first, so that its own reads do not displace them.
func (b *Block) listClientKeys(s *Section, findIndex func(slot int32) (int, bool)) (lists [][]KeyUse) {
	clientIndexes := map[ledger.Hash]int{}
	for _, isReadOnly := range [...]bool{false, true} {
		for index := range s.Transactions {
			t := &s.Transactions[index]
			if !t.IsAdmitted() || t.Body.IsReadOnly() != isReadOnly {
				continue
			}
			client, found := clientIndexes[t.Opened.ClientHash]
			if !found {
				client, lists = len(lists), append(lists, nil)
				clientIndexes[t.Opened.ClientHash] = client
			}
			addUse := func(slot int32, need Need) {
				if keyIndex, isListed := findIndex(slot); isListed && need != NeedNothing {
					lists[client] = append(lists[client], KeyUse{int32(keyIndex), need})
				}
			}
			for _, slot := range t.OutcomeCopySlots {
				if !slices.Contains(t.CheckedCopySlots, slot) {
					addUse(slot, NeedData)
				}
			}
			b.visitSlots(t, addUse)
		}
	}
	return lists
}

// Encode returns wire.SliceRequest.LoadList. A message per key would exceed the field limit of a frame.
func (l LoadList) Encode(isRequested func(index int) bool) []byte {
	encoded := protowire.AppendVarint(nil, uint64(len(l.Keys)))
	for index, key := range l.Keys {
		flags := uint64(key.Space)<<2 | protowire.EncodeBool(key.Need == NeedData)<<1 | protowire.EncodeBool(isRequested(index))
		encoded = protowire.AppendBytes(protowire.AppendVarint(encoded, flags), key.Name)
	}
	for _, uses := range l.ListClientKeys() {
		encoded = append(encoded, 0)
		for _, use := range uses {
			encoded = protowire.AppendVarint(encoded, uint64(use.Index+1)<<1|protowire.EncodeBool(use.Need == NeedData))
		}
	}
	return encoded
}

var errMalformedLoadList = errors.New("the load list of a slice request is malformed or exceeds a limit")

// DecodeLoadList reverses Encode for a block with dependencyCount dependencies. The result aliases encoded.
func DecodeLoadList(encoded []byte, dependencyCount int) (list LoadList, isRequested []bool, err error) {
	keyCount, length := protowire.ConsumeVarint(encoded)
	if length < 0 || keyCount > maxLoadListLength {
		return LoadList{}, nil, errMalformedLoadList
	}
	encoded = encoded[length:]
	for range keyCount {
		flags, flagsLength := protowire.ConsumeVarint(encoded)
		name, nameLength := protowire.ConsumeBytes(encoded[max(flagsLength, 0):])
		if min(flagsLength, nameLength) < 0 || len(name) > ledger.MaxKeyBytes ||
			flags>>2 >= uint64(SpaceFirstDependency)+uint64(dependencyCount) {
			return LoadList{}, nil, errMalformedLoadList
		}
		list.Keys = append(list.Keys, Key{Name: name, Space: Space(flags >> 2), Need: NeedMetadata + Need(flags>>1&1)})
		isRequested, encoded = append(isRequested, flags&1 != 0), encoded[flagsLength+nameLength:]
	}
	lists, err := decodeClientKeys(encoded, keyCount)
	list.ListClientKeys = func() [][]KeyUse { return lists }
	return list, isRequested, err
}

func decodeClientKeys(encoded []byte, keyCount uint64) (lists [][]KeyUse, err error) {
	for count := 0; len(encoded) > 0; count++ {
		flags, length := protowire.ConsumeVarint(encoded)
		number := flags >> 1
		switch {
		case length < 0, number > keyCount, number > 0 && lists == nil,
			count > maxLoadListLength, len(lists) > ledger.MaxTransactionsPerBlock:
			return nil, errMalformedLoadList
		case number == 0:
			lists = append(lists, nil)
		default:
			lists[len(lists)-1] = append(lists[len(lists)-1], KeyUse{int32(number - 1), NeedMetadata + Need(flags&1)})
		}
		encoded = encoded[length:]
	}
	return lists, nil
}
