package orderer

import (
	"encoding/binary"
	"math"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxPrunedBlocks bounds one step of pruneBlocks.
	maxPrunedBlocks = 1024
	// minKeptBlocks covers the digests that a voter needs and an anchor, which is self-contained and ends no epoch.
	minKeptBlocks = ledger.BatchLifetimeBlocks + ledger.MaxBlocksPerCheckpoint + 20
)

func (l *collectionLog) getMaxFirstHeight() uint64 {
	return l.history.delivered.Height - min(l.history.delivered.Height, minKeptBlocks)
}

// protectHeight keeps the blocks from height on, and the old copies of their bodies, until release is called.
func (s *logStore) protectHeight(height uint64) (release func()) {
	s.protectedHeights = append(s.protectedHeights, height)
	return func() {
		index := slices.Index(s.protectedHeights, height)
		s.protectedHeights = slices.Delete(s.protectedHeights, index, index+1)
	}
}

func (s *logStore) getProtectedHeight() uint64 {
	if len(s.protectedHeights) == 0 {
		return math.MaxUint64
	}
	return slices.Min(s.protectedHeights)
}

// pruneBlocks deletes the records of the blocks below the horizon. A segmentSweep then frees their bodies.
func (l *collectionLog) pruneBlocks() {
	s := l.store
	start, end := s.firstHeight, min(s.horizon, l.getMaxFirstHeight(), s.getProtectedHeight(), s.firstHeight+maxPrunedBlocks)
	// A page of history that is being verified would be stored below the new first height.
	if l.isPruning || l.outdated.hasStoredAnchor || l.backfill.IsStoring() || l.repair.IsStoring() {
		return
	}
	if end <= start {
		l.startSweepIfDue()
		return
	}
	s.firstHeight, l.isPruning = end, true
	s.damagedHeights = slices.DeleteFunc(s.damagedHeights, func(height uint64) bool { return height < end })
	s.disk.SetRecord(s.buildKey(keyFirstHeight), 0, binary.BigEndian.AppendUint64(nil, end))
	s.disk.DeleteRecords(binary.BigEndian.AppendUint64(s.buildKey(keyBlock), start), binary.BigEndian.AppendUint64(s.buildKey(keyBlock), end))
	for _, kind := range [...]byte{keyCommit, keyAttestations, keyDigests, keyDamagedBlock, keyCheckpointHistory} {
		key := s.buildKey(kind)
		for height := start; height < end; height++ {
			// Every anchor has the attestations of the epochs' ends.
			if kind != keyAttestations || l.findEpochEnd(height) == nil {
				s.disk.DeleteRecord(key, height)
			}
		}
	}
	position := l.findPositionBefore(end)
	s.Sync(func() {
		l.isPruning = false
		l.erasure.prunedPosition = max(l.erasure.prunedPosition, position)
		l.erasure.unsweptCount += end - start
		l.unsweptBlockCount += end - start
		l.pruneBlocks()
	})
}

// findEpochEnd returns the committed header at height if it ends an epoch, and otherwise nil. It reads no record.
func (l *collectionLog) findEpochEnd(height uint64) *ledger.Header {
	if genesis := l.findCommittee(height + 1).Genesis; height > 0 && genesis.Height == height {
		return genesis
	}
	return nil
}
