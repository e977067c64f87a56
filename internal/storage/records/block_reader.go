package records

// BlockReader is GetBlock for ascending heights. It looks up the following heights in growing batches, and reads
// neighboring blocks from the value log together. It is not safe for concurrent use.
type BlockReader struct {
	store      *Store
	collection uint64
	log        logReader
	// references holds, for each of blockNamespaces, those of heightCount heights from firstHeight on.
	references               [len(blockNamespaces)][prefetchCount][]byte
	firstHeight, heightCount uint64
	// Reusable buffers.
	writes, record []byte
}

var blockNamespaces = [...]Namespace{namespaceBlock, namespaceWrites}

// NewBlockReader returns a reader of the collection's block records.
func (s *Store) NewBlockReader(collection uint64) *BlockReader {
	return &BlockReader{store: s, collection: collection}
}

// GetBlock is Store.GetBlock, except that record is valid only until the next call.
func (b *BlockReader) GetBlock(height uint64) (record []byte, found bool, err error) {
	if height < b.firstHeight || height >= b.firstHeight+b.heightCount {
		if err := b.findReferences(height); err != nil {
			return nil, false, err
		}
	}
	blockReference, writesReference := b.references[0][height-b.firstHeight], b.references[1][height-b.firstHeight]
	if len(blockReference) == 0 || len(writesReference) == 0 {
		return b.store.GetBlock(b.collection, height)
	}
	// The writes come first in the log.
	data, _, err := b.log.resolveReference(writesReference)
	if err != nil {
		return nil, false, err
	}
	b.writes = append(b.writes[:0], data...)
	if data, _, err = b.log.resolveReference(blockReference); err != nil {
		return nil, false, err
	}
	b.record = AppendRecord(b.record[:0], data, b.writes)
	return b.record, true, nil
}

func (b *BlockReader) findReferences(firstHeight uint64) error {
	r, err := b.store.acquireReader(b.collection)
	if err != nil {
		return err
	}
	defer r.release()
	keys := make([][]byte, min(4*b.heightCount+1, prefetchCount))
	if r.view.history.GetGap() != nil {
		keys = keys[:1] // A following height may be missing, which would fail the batch.
	}
	for index := range keys {
		keys[index] = encodeNumber(firstHeight + uint64(index))
	}
	b.log.collection, b.firstHeight, b.heightCount = r.collection, firstHeight, 0
	for part, namespace := range blockNamespaces {
		lookups, err := r.findVersions(namespace, keys, 0)
		if err != nil {
			return err
		}
		for index, l := range lookups {
			b.references[part][index] = append(b.references[part][index][:0], l.version.reference...)
		}
	}
	b.heightCount = uint64(len(keys))
	return nil
}
