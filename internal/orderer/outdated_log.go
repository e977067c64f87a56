package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/storage/kv"
)

// A log is outdated if the retention has deleted its next block at the other orderers. It then continues at a verified
// anchor, and keeps its votes. The other logs of the store are not affected. The machine stores the anchor and restarts,
// and the next start deletes the blocks below the gap.

// maxDeletionsPerBatch bounds the memory of deleteOutdatedBlocks.
const maxDeletionsPerBatch = 1 << 16

// outdatedLog is a log's search for a later anchor.
type outdatedLog struct {
	transfer *fetch.Transfer
	// hasStoredAnchor lasts until the machine restarts. The stored first height is then the anchor's, and must not be overwritten.
	hasStoredAnchor bool
}

// isOutdated believes a single peer's horizon only while this orderer recovers from the loss of its disk, and so counts against f.
// Otherwise one faulty peer could make a whole lagging cluster skip blocks that none of its honest orderers holds.
func (l *collectionLog) isOutdated() bool {
	horizon := l.store.horizon
	if l.isRecovering() {
		horizon = max(horizon, l.horizon.table.FindHighestHorizon(l.self.Cluster()))
	}
	return l.history.delivered.Height+1 < horizon
}

func (l *collectionLog) isRecovering() bool {
	return l.isRecoveringFollower() || l.voter != nil && l.voter.replica.IsRecovering()
}

// requestAnchorIfOutdated runs when a horizon may have risen.
func (l *collectionLog) requestAnchorIfOutdated() {
	if l.isOutdated() && len(l.clusterPeers) > 0 && !l.outdated.transfer.IsActive() && !l.outdated.hasStoredAnchor {
		l.outdated.transfer = rejoin.RequestAnchor(l.buildRejoinConfig(), l.collection, l.continueAtAnchor)
	}
}

// continueAtAnchor returns false if the log needs another anchor.
func (l *collectionLog) continueAtAnchor(anchor *rejoin.Anchor) bool {
	if !l.isOutdated() {
		return true
	}
	height := anchor.Header.Height
	if height < l.store.horizon || height <= l.history.delivered.Height || !l.canBeOnLog(anchor.Header) {
		return false
	}
	l.outdated.hasStoredAnchor = true
	l.store.saveAnchor(anchor)
	l.store.Sync(func() {
		l.env.Fail(&node.RestartError{Config: l.config, Directory: l.directory, Reason: fmt.Sprintf(
			"the retention has deleted block %d of collection %s, which continues at block %d", l.history.delivered.Height+1, l.collection.Name, height)})
	})
	return true
}

// canBeOnLog takes an attested header above the delivered one. A voter that was cut off from its own cluster has committed such blocks
// with the other members, and lacks only their attestations. Retired keys can attest any height of an earlier generation.
func (l *collectionLog) canBeOnLog(header *ledger.Header) bool {
	if header.Height <= l.history.committed.Height {
		return l.history.getHeader(header.Height).Hash == header.Hash
	}
	return l.getGeneration(header) >= l.getGeneration(l.history.committed)
}

// deleteOutdatedBlocks deletes the records below the first stored block, which only continueAtAnchor leaves. It runs before any write is
// buffered, and may be interrupted: the records of keyCommit, which show that work remains, are deleted last.
func deleteOutdatedBlocks(store kv.Store, parameters ledger.Parameters, collection *ledger.Collection) error {
	s := newFlushedStore(store, parameters, collection)
	firstHeight, err := s.readHeight(keyFirstHeight)
	if err != nil {
		return err
	}
	if _, found, err := store.Get(s.buildKey(keyCommit), firstHeight-1); err != nil || !found {
		return err
	}
	// Every anchor has the attestations of the epochs' ends.
	isEpochEnd := map[uint64]bool{}
	for epoch := consensus.GetFirstEpoch(collection); ; epoch++ {
		end, _, err := s.readEpochEnd(epoch, firstHeight)
		if err != nil {
			return err
		}
		if end == nil {
			break
		}
		isEpochEnd[end.Height] = true
	}
	for _, kind := range [...]byte{keyAttestations, keyDigests, keyDamagedBlock, keyCheckpointHistory} {
		if err := s.deleteVersions(kind, func(height uint64) bool {
			return height < firstHeight && (kind != keyAttestations || !isEpochEnd[height])
		}); err != nil {
			return err
		}
	}
	var batch kv.Batch
	batch.DeleteRange(s.buildKey(keyBlock), binary.BigEndian.AppendUint64(s.buildKey(keyBlock), firstHeight))
	if err := store.Apply(&batch); err != nil {
		return err
	}
	return errors.Join(s.deleteVersions(keyCommit, func(height uint64) bool { return height < firstHeight }), store.Sync())
}

// deleteVersions deletes the selected versions of the key of kind directly from the store.
func (s *logStore) deleteVersions(kind byte, isSelected func(version uint64) bool) error {
	for {
		var batch kv.Batch
		err := s.scanRecords(kind, nil, func(entry kv.Entry) (bool, error) {
			if isSelected(entry.Version) {
				batch.Delete(entry.Key, entry.Version)
			}
			return batch.Len() < maxDeletionsPerBatch, nil
		})
		if err != nil || batch.Len() == 0 {
			return err
		}
		if err := s.records.Apply(&batch); err != nil {
			return err
		}
	}
}
