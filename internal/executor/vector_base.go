package executor

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
)

// loadVectorBase returns the last self-contained header through the stored block at height, or nil if the next block is one.
func (w *worker) loadVectorBase(height uint64) (*ledger.Header, error) {
	if height < w.collection.GetFirstHeight() {
		return nil, nil
	}
	record, err := w.loadRecordWithoutWrites(height)
	if err != nil || w.directory.IsCheckpoint(record.ParsedHeader) {
		return nil, err
	}
	if baseHeight, _ := record.ParsedHeader.GetVectorBase(); baseHeight != height {
		if record, err = w.loadRecordWithoutWrites(baseHeight); err != nil {
			return nil, err
		}
	}
	return record.ParsedHeader, nil
}

// resolveVector gives an unverified header its vector, once its base is verified. An error shows that the header is forged.
func (i *inbox) resolveVector(header *ledger.Header) error {
	if header.HasVector() {
		return nil
	}
	baseHeight, _ := header.GetVectorBase()
	base, pending := i.vectorBase, i.pending[baseHeight]
	switch {
	case baseHeight >= header.Height:
		return fmt.Errorf("vector of block %d has the base %d", header.Height, baseHeight)
	case pending != nil && pending.block != nil:
		base = pending.block.Header
	case pending != nil:
		if base, _ = pending.preparation.GetEncapsulations(); base == nil {
			return nil
		}
	case base == nil:
		return fmt.Errorf("block %d must be self-contained", header.Height)
	}
	return header.ResolveVector(base)
}
