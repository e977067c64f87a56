package apply

import (
	"fmt"

	"pinegate.example/cordon/internal/wire"
)

// encodeValues returns the wire.ValueList of the requested values.
func encodeValues(values []*wire.Value, isRequested func(index int) bool) []byte {
	list := &wire.ValueList{Values: make([]*wire.Value, 0, len(values))}
	for index, value := range values {
		switch {
		case !isRequested(index):
		case value == nil:
			list.OmittedIndexes = append(list.OmittedIndexes, uint32(len(list.Values)+len(list.OmittedIndexes)))
		default:
			list.Values = append(list.Values, value)
		}
	}
	return wire.Encode(list)
}

// valueReader yields the entries of one shard's list in order.
type valueReader struct {
	wire.ValueList
	index uint32
}

// readValue returns nil for an omitted entry.
func (r *valueReader) readValue() (value *wire.Value, hasEntry bool) {
	r.index++
	if len(r.OmittedIndexes) > 0 && r.OmittedIndexes[0] == r.index-1 {
		r.OmittedIndexes = r.OmittedIndexes[1:]
		return nil, true
	}
	if len(r.Values) == 0 {
		return nil, false
	}
	value, r.Values = r.Values[0], r.Values[1:]
	return value, true
}

func (r *Run) decodeIncomingValues(incoming [][]byte) error {
	b := r.Block
	if b.Sources == 0 {
		return nil
	}
	readers := make([]valueReader, len(incoming))
	for shard, encoded := range incoming {
		if err := readers[shard].UnmarshalVTUnsafe(encoded); err != nil {
			return fmt.Errorf("decode the values of shard %d: %w", shard, err)
		}
	}
	for slot, shards := range b.Readers {
		shard := int(b.Cross.Keys[slot].Shard)
		if shard == b.Shard || !shards.HasShard(b.Shard) {
			continue
		}
		value, hasEntry := readers[shard].readValue()
		if !hasEntry {
			return fmt.Errorf("shard %d sent %d values, fewer than the slice needs", shard, readers[shard].index-1)
		}
		r.cross.values[slot] = value
	}
	return nil
}
