package records

import (
	"bytes"
	"cmp"
	"errors"

	"pinegate.example/cordon/internal/storage/kv"
)

// ErrIncomplete is the result of CheckComplete for a collection that lacks its genesis or a part of its history.
var ErrIncomplete = errors.New("the executor lacks records that it has yet to import, or to fetch from its cluster")

// CheckComplete returns an error if a collection lacks its genesis or a part of its history. Another Store may be using the backend.
func (s *Store) CheckComplete(collection uint64) error {
	_, hasGenesis, genesisErr := s.getMetadata(buildMetadataKey(metadataGenesisRoot, collection))
	history, historyErr := s.loadHistoryState(collection)
	if err := errors.Join(genesisErr, historyErr); err != nil || hasGenesis && history.Gap == nil || findBase(history) != nil {
		return err
	}
	return ErrIncomplete
}

// DiscardBlocksAfter removes the blocks above height, while no Store uses backend. It removes whole segments, which stay
// as salvage, so a state transfer within the cluster finds those of their blocks that a stable checkpoint covers.
func DiscardBlocksAfter(backend kv.Store, collection, height uint64) error {
	log, err := openLog(backend.GetFiles(), newFileSeries(kindValues, collection), 0, 0)
	if err != nil {
		return err
	}
	var frameError error
	lastKey := encodeNumber(height)
	start, _ := log.getRange()
	keptEnd, err := log.scanFrames(start, func(_ int64, payload []byte) (isKept bool) {
		isKept = true
		frameError = visitLogEntries(payload, func(entry *logEntry) error {
			isKept = isKept && (Namespace(entry.Namespace) != namespaceBlock || bytes.Compare(entry.Key, lastKey) <= 0)
			return nil
		})
		return isKept && frameError == nil
	})
	if _, end := log.getRange(); err != nil || frameError != nil || keptEnd == end {
		return cmp.Or(err, frameError)
	}
	segment, _ := parseFileName(log.findSegmentName(keptEnd))
	return segment.Discard(backend)
}

// DiscardReplayTarget keeps the result of an earlier DiscardBlocks from being compared with another block at the same height.
func (s *Store) DiscardReplayTarget(collection uint64) error {
	var batch kv.Batch
	key := buildMetadataKey(metadataReplayHeight, collection)
	batch.DeleteRange(key, kv.GetPrefixEnd(key))
	return s.commitMetadata(&batch)
}
