package records

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// A bundle is needed only until a stable checkpoint covers its block. Bundles therefore have a log of
// their own, and the value log holds a pointer to each. The two logs lose their unsynced ends
// independently, so a start accepts an unsynced batch only if its bundle is intact too.

// PutBundle writes the fields of the block record at height that are not kept for good. A batch has at
// most one such bundle, which may be empty, and from batch to batch their heights ascend.
func (b *Batch) PutBundle(height uint64, bundle *wire.BlockRecord) {
	b.bundleFrame = wire.AppendEncoded(append(b.bundleFrame[:0], make([]byte, files.FrameHeaderBytes)...), bundle)
	b.bundleHeight = height
	files.SealFrame(b.bundleFrame)
}

// appendBundle writes the batch's bundle, if it has one, and adds the pointer to the batch.
func (c *collection) appendBundle(batch *Batch) (err error) {
	if len(batch.bundleFrame) == 0 {
		return nil
	}
	bundle := batch.bundleFrame[files.FrameHeaderBytes:]
	_, offset := c.bundles.getRange()
	if len(bundle) > 0 {
		offset, err = c.bundles.appendFrame(batch.bundleFrame)
		offset += files.FrameHeaderBytes
	}
	batch.appendEntry(namespaceBundle, encodeNumber(batch.bundleHeight), 0, newLogPointer(offset, bundle).appendTo(nil))
	return err
}

// loadBundleRange gives the bundle log its synced end. It detects a missing first or last segment, and a shortened last one.
func (c *collection) loadBundleRange() error {
	requiredStart, startError := c.loadOffset(metadataBundlesStart)
	requiredEnd, endError := c.loadOffset(metadataBundlesEnd)
	if err := errors.Join(startError, endError); err != nil {
		return err
	}
	if start, end := c.bundles.getRange(); start > requiredStart || end < requiredEnd {
		return fmt.Errorf("%w: %s* hold the offsets %d to %d, expected at least %d to %d",
			kv.ErrCorrupt, c.bundles.series, start, end, requiredStart, requiredEnd)
	}
	c.bundles.setSyncedEnd(requiredEnd)
	return nil
}

// hasIntactBundle reports whether the bundle of a frame of the value log, if there is one, can be read.
func (c *collection) hasIntactBundle(payload []byte) (bool, error) {
	err := visitLogEntries(payload, func(entry *logEntry) (err error) {
		if Namespace(entry.Namespace) == namespaceBundle {
			_, err = c.bundles.readPointer(entry.Data)
		}
		return err
	})
	if errors.Is(err, kv.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// GetBundle returns the encoded bundle of the block at height. found is false if it was never written or has been dropped.
func (s *Store) GetBundle(collection, height uint64) (bundle []byte, found bool, err error) {
	c, encoded, _, err := s.findBundle(collection, height)
	if err != nil || encoded == nil {
		return nil, false, err
	}
	bundle, readError := c.bundles.readPointer(encoded)
	if readError == nil {
		return bundle, true, nil
	}
	firstHeight, _, err := s.getMetadata(buildMetadataKey(metadataFirstBundle, collection))
	if err != nil || bytes.Compare(encodeNumber(height), firstHeight) < 0 {
		return nil, false, err
	}
	return nil, false, readError
}

// findBundle returns a nil encoded pointer if no bundle was written for height.
func (s *Store) findBundle(id, height uint64) (c *collection, encoded []byte, pointer logPointer, err error) {
	value, err := s.GetRecord(id, namespaceBundle, encodeNumber(height), 0)
	if err != nil || !value.Exists {
		return nil, nil, pointer, err
	}
	pointer, err = decodeLogPointer(value.Data)
	return s.findCollection(id), value.Data, pointer, err
}

// DropBundlesBefore deletes the files that hold only bundles of blocks before height. That block must be synced.
func (s *Store) DropBundlesBefore(collection, height uint64) error {
	c, encoded, pointer, err := s.findBundle(collection, height)
	if err != nil || encoded == nil {
		return err
	}
	// Files are removed in order, and without blocking the collection's writes.
	c.removalMutex.Lock()
	defer c.removalMutex.Unlock()
	if segments := c.bundles.listSegments(); len(segments) < 2 || segments[1].start > pointer.offset {
		return nil
	}
	var batch kv.Batch
	batch.Set(buildMetadataKey(metadataFirstBundle, collection), 0, encodeNumber(height))
	batch.Set(buildMetadataKey(metadataBundlesStart, collection), 0, encodeNumber(uint64(pointer.offset)))
	if err := s.commitMetadata(&batch); err != nil {
		return err
	}
	c.writeMutex.Lock()
	detached := c.bundles.detachBefore(pointer.offset)
	c.writeMutex.Unlock()
	for _, segment := range detached {
		if err := c.directory.Remove(segment.file.GetName()); err != nil {
			return err
		}
	}
	return nil
}
