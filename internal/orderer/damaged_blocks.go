package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

// A peer's recovery reads old bodies, and so tends to find their damage just when the cluster cannot afford to lose
// another voting record. A damaged body of a delivered block therefore costs only that block, until it is fetched again.

// RepairSegment rewrites a damaged segment of bodies in a stopped orderer's store, and marks the blocks that lose a body.
// It returns an error, and changes nothing, if such a body is not delivered yet, since a vote has promised to hold it.
func RepairSegment(store kv.Store, directory *ledger.Directory, segment uint32) error {
	repair, err := votelog.StartSegmentRepair(store, segment)
	if err != nil {
		return err
	}
	var marks kv.Batch
	for _, collection := range directory.Collections {
		s := &logStore{recordReader: recordReader{collection: collection}, records: store}
		if err := errors.Join(s.keepUnorderedBodies(repair), s.keepBlockBodies(repair, &marks)); err != nil {
			return fmt.Errorf("repair collection %s: %w", collection.Name, err)
		}
	}
	if err := errors.Join(store.Apply(&marks), store.Sync()); err != nil {
		return err
	}
	return repair.WriteSegment()
}

var errUndeliveredBody = errors.New("a damaged body belongs to no delivered block")

func (s *logStore) keepUnorderedBodies(repair *batchlog.SegmentRepair) error {
	return s.scanRecords(keyUnordered, nil, func(entry kv.Entry) (bool, error) {
		var location wire.BatchLocation
		if err := location.UnmarshalVTUnsafe(entry.Value); err != nil {
			return false, err
		}
		if isKept, err := repair.KeepBody(decodeLocation(&location)); isKept {
			return true, err
		}
		return false, errUndeliveredBody
	})
}

func (s *logStore) keepBlockBodies(repair *batchlog.SegmentRepair, marks *kv.Batch) error {
	deliveredHeight, err := s.readLastHeight(keyAttestations)
	if err != nil {
		return err
	}
	return s.scanRecords(keyBlock, nil, func(entry kv.Entry) (bool, error) {
		if entry.Version != versionBlockContent {
			return true, nil
		}
		var content wire.StoredBlock
		if err := content.UnmarshalVTUnsafe(entry.Value); err != nil {
			return false, err
		}
		height := binary.BigEndian.Uint64(entry.Key[len(s.buildKey(keyBlock)):])
		for _, location := range content.Locations {
			switch isKept, err := repair.KeepBody(decodeLocation(location)); {
			case err != nil:
				return false, err
			case !isKept && height > deliveredHeight:
				return false, errUndeliveredBody
			case !isKept:
				marks.Set(s.buildKey(keyDamagedBlock), height, nil)
			}
		}
		return true, nil
	})
}

func (s *logStore) loadDamagedHeights() error {
	s.damagedHeights = nil
	err := s.scanRecords(keyDamagedBlock, nil, func(entry kv.Entry) (bool, error) {
		s.damagedHeights = append(s.damagedHeights, entry.Version)
		return true, nil
	})
	slices.Reverse(s.damagedHeights)
	return err
}

func (s *logStore) isDamaged(height uint64) bool {
	_, found := slices.BinarySearch(s.damagedHeights, height)
	return found
}

// lacksBodies reports whether the block at height is damaged, pruned or not backfilled yet.
func (s *logStore) lacksBodies(height uint64) bool {
	return height < s.firstHeight || s.isDamaged(height)
}

// damagedLog is the rejoin.Log of the backfill that fetches the damaged blocks, from the highest one downward.
type damagedLog struct{ logAdapter }

func (a damagedLog) GetFirstHeight() uint64 {
	if heights := a.log.store.damagedHeights; len(heights) > 0 && len(a.log.clusterPeers) > 0 {
		return heights[len(heights)-1] + 1
	}
	return 1
}

// GetHeader returns only the link to the parent, because the highest damaged block may have no child yet.
func (a damagedLog) GetHeader(height uint64) *ledger.Header {
	child := &ledger.Header{}
	child.Height, child.ParentHash = height, a.log.history.getHeader(height - 1).Hash[:]
	return child
}

func (a damagedLog) PrependBlocks(blocks []*rejoin.Block, then func()) {
	store := a.log.store
	for _, block := range blocks {
		if store.isDamaged(block.Header.Height) {
			store.saveContent(&block.Block)
			store.saveUnconfirmedHeights(&block.Block)
			store.saveDigests(&block.Block)
			store.disk.DeleteRecord(store.buildKey(keyDamagedBlock), block.Header.Height)
		}
	}
	store.Sync(func() {
		remainingCount, _ := slices.BinarySearch(store.damagedHeights, blocks[len(blocks)-1].Header.Height)
		store.damagedHeights = store.damagedHeights[:remainingCount]
		a.log.laneWait.reloadHeights()
		a.log.firewall.extendWindow()
		then()
	})
}
