package release

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// stampResolver restores the vectors of one collection's stored blocks.
type stampResolver struct {
	builder    *Builder
	collection *ledger.Collection
	lastBase   *ledger.Header
}

// resolveStamp replaces the VectorDelta of stamp, if it has one, by the whole vector.
func (r *stampResolver) resolveStamp(stamp *wire.BlockStamp) (err error) {
	delta := stamp.VectorDelta
	if delta == nil {
		return nil
	}
	if r.lastBase == nil || r.lastBase.Height != delta.BaseHeight {
		if r.lastBase, err = r.loadHeader(delta.BaseHeight); err != nil {
			return err
		}
	}
	stamp.AddedDependencies, stamp.VectorDelta = r.lastBase.AddedDependencies, nil
	if stamp.DependencyPositions, err = ledger.ApplyVectorEntries(r.lastBase.DependencyPositions, delta.Indexes, delta.Positions); err != nil {
		return fmt.Errorf("%w: %w", kv.ErrInconsistent, err)
	}
	return nil
}

func (r *stampResolver) loadHeader(height uint64) (*ledger.Header, error) {
	encoded, _, err := r.builder.Store.GetBlockWithoutWrites(uint64(r.collection.ID), height)
	if err != nil {
		return nil, err
	}
	var record wire.BlockRecord
	if record.UnmarshalVTUnsafe(encoded) == nil {
		if header, err := r.builder.Directory.ParseHeader(r.collection, record.Header); err == nil {
			return header, nil
		}
	}
	return nil, fmt.Errorf("%w: record of block %d", kv.ErrInconsistent, height)
}
