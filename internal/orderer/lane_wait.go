package orderer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/node"
)

const laneWaitPollPeriod = 250 * time.Millisecond

// laneWait withholds readiness while a backfilled block omits a body, until 2f+1 orderers of that shard's cluster state that they
// have stored the block. A faulty peer could otherwise omit bodies that only the seat has, while its disks are replaced in turn.
type laneWait struct {
	log *collectionLog
	// heights has the records of keyUnconfirmedHeight by shard, or zero.
	heights []uint64
	timer   node.Timer
}

func loadLaneWait(log *collectionLog) (*laneWait, error) {
	w := &laneWait{log: log, heights: make([]uint64, log.directory.ShardCount)}
	w.timer = log.env.NewTimer(w.pollLanes)
	return w, w.readHeights()
}

func (w *laneWait) readHeights() (err error) {
	for shard := 0; shard < len(w.heights) && err == nil; shard++ {
		w.heights[shard], err = w.log.store.readUnconfirmedHeight(shard)
	}
	return err
}

// reloadHeights runs once backfilled blocks are stored.
func (w *laneWait) reloadHeights() {
	if err := w.readHeights(); err != nil {
		w.log.store.env.Fail(fmt.Errorf("read the unconfirmed blocks of collection %s: %w", w.log.collection.Name, err))
	}
	w.pollLanes()
}

func (w *laneWait) isWaiting() bool { return slices.Max(w.heights) > 0 }

func (w *laneWait) describeWait() string {
	shard := slices.IndexFunc(w.heights, func(height uint64) bool { return height > 0 })
	return fmt.Sprintf("the orderers of shard %d to confirm that they hold their batches through block %d", shard, w.heights[shard])
}

func (w *laneWait) pollLanes() {
	w.checkLanes()
	for shard, height := range w.heights {
		if height > 0 {
			w.log.mempool.RequestLaneStatus(shard)
			node.StartTimer(w.timer, laneWaitPollPeriod)
		}
	}
}

// checkLanes runs after each status. A restart of the log may have abandoned the recorded block.
func (w *laneWait) checkLanes() {
	for shard, height := range w.heights {
		if height > 0 && w.log.mempool.IsStoredInLane(shard, min(height, w.log.history.committed.Height)) {
			w.heights[shard] = 0
			w.log.store.deleteUnconfirmedHeight(shard, height)
		}
	}
}

func (s *logStore) readUnconfirmedHeight(shard int) (uint64, error) {
	value, found, err := s.source.GetRecord(s.buildKey(keyUnconfirmedHeight), uint64(shard))
	if err != nil || !found {
		return 0, err
	}
	if len(value) != 8 {
		return 0, markInconsistent(fmt.Errorf("record %q has %d bytes, expected 8", keyUnconfirmedHeight, len(value)))
	}
	return binary.BigEndian.Uint64(value), nil
}

// saveUnconfirmedHeights takes a block that a peer of this cluster has supplied.
func (s *logStore) saveUnconfirmedHeights(block *consensus.Block) {
	for shard, digests := range block.RemoteDigests {
		if len(digests) == 0 || !block.Header.HasLanes() {
			continue
		}
		if height, err := s.readUnconfirmedHeight(shard); err != nil {
			s.env.Fail(fmt.Errorf("read the unconfirmed blocks of collection %s: %w", s.collection.Name, err))
		} else if height < block.Header.Height {
			s.disk.SetRecord(s.buildKey(keyUnconfirmedHeight), uint64(shard), binary.BigEndian.AppendUint64(nil, block.Header.Height))
		}
	}
}

// deleteUnconfirmedHeight keeps a record that has risen above confirmedHeight since it was read.
func (s *logStore) deleteUnconfirmedHeight(shard int, confirmedHeight uint64) {
	if height, err := s.readUnconfirmedHeight(shard); err == nil && height <= confirmedHeight {
		s.disk.DeleteRecord(s.buildKey(keyUnconfirmedHeight), uint64(shard))
	}
}
