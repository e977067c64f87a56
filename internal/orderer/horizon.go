package orderer

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/retention"
	"pinegate.example/cordon/internal/wire"
)

// An orderer releases blocks ticksPerRetention times per retention period, within these limits.
const (
	ticksPerRetention = 16
	minRetentionTick  = 250 * time.Millisecond
	maxRetentionTick  = 5 * time.Minute
)

// advanceDelay keeps the statuses of a faulty peer from causing as many broadcasts.
const advanceDelay = 50 * time.Millisecond

// horizonTracker runs package retention for one log. It does nothing unless the company has ever set a retention.
type horizonTracker struct {
	log                     *collectionLog
	table                   *retention.Table
	tickTimer, advanceTimer node.Timer
	// releasedHeights has this orderer's released height at each of the last ticksPerRetention ticks, oldest first.
	releasedHeights [ticksPerRetention]uint64
	// sent has the last status that each peer was sent on its current connection.
	sent map[ledger.NodeID]*wire.RetentionStatus
}

func newHorizonTracker(log *collectionLog) *horizonTracker {
	h := &horizonTracker{log: log, table: retention.NewTable(log.directory.Parameters, log.self.Cluster().Company)}
	h.tickTimer, h.advanceTimer = log.env.NewTimer(h.handleTick), log.env.NewTimer(h.advance)
	h.sent = map[ledger.NodeID]*wire.RetentionStatus{}
	return h
}

// scheduleTick runs after each delivery and stable checkpoint. An idle log runs no timer.
func (h *horizonTracker) scheduleTick() {
	if h.log.collection.LogRetention != nil {
		node.StartTimer(h.tickTimer, min(max(h.getRetention()/ticksPerRetention, minRetentionTick), maxRetentionTick))
	}
}

func (h *horizonTracker) getRetention() time.Duration {
	return time.Duration(h.log.collection.LogRetention.GetSeconds()) * time.Second
}

func (h *horizonTracker) handleTick() {
	log, releasedHeight := h.log, uint64(0)
	tip, firstHeight := log.history.delivered, log.store.firstHeight
	lastHeight, maxHeight := min(log.checkpoints.GetStable().Height, tip.Height), log.getMaxFirstHeight()
	if h.getRetention() == 0 || maxHeight < firstHeight || !tip.GetRules().HasLogRetention {
		lastHeight = 0
	}
	reader, finishRead := newFlushedStore(log.records, log.directory.Parameters, log.collection), log.store.protectHeight(firstHeight)
	log.store.awaitFlush([]uint64{lastHeight}, func() {
		log.store.runRead(func() (err error) {
			releasedHeight, err = reader.findLastCheckpointBefore(tip.GetLogTimeNs()-h.getRetention().Nanoseconds(), firstHeight, lastHeight)
			releasedHeight = min(releasedHeight, maxHeight)
			return err
		}, func() {
			finishRead()
			h.releasedHeights = [ticksPerRetention]uint64(append(h.releasedHeights[1:], releasedHeight))
			h.advance()
			if releasedHeight > log.store.horizon && log.requestFormerMemberStatuses() || h.releasedHeights[0] != releasedHeight {
				h.scheduleTick()
			}
		})
	})
}

// findLastCheckpointBefore is findLastBlockBefore for the blocks that cause a checkpoint. Executors resume only from
// a checkpoint, so a backup that is younger than the retention needs the blocks from the last one before it.
func (r recordReader) findLastCheckpointBefore(logTimeNs int64, firstHeight, lastHeight uint64) (uint64, error) {
	height, err := r.findLastBlockBefore(logTimeNs, firstHeight, lastHeight)
	for ; err == nil && height >= max(firstHeight, 1); height-- {
		var header *ledger.Header
		if header, err = r.readHeader(height); err == nil && r.parameters.IsCheckpoint(header) {
			return height, nil
		}
	}
	return 0, err
}

// findLastBlockBefore returns the highest of the heights firstHeight to lastHeight whose log time is at most logTimeNs, or zero.
func (r recordReader) findLastBlockBefore(logTimeNs int64, firstHeight, lastHeight uint64) (_ uint64, err error) {
	count := sort.Search(int(lastHeight+1-min(firstHeight, lastHeight+1)), func(offset int) bool {
		var header *ledger.Header
		if err == nil {
			header, err = r.readHeader(firstHeight + uint64(offset))
		}
		return err != nil || header.GetLogTimeNs() > logTimeNs
	})
	if count == 0 {
		return 0, err
	}
	return firstHeight + uint64(count) - 1, err
}

func (h *horizonTracker) handleStatus(from ledger.NodeID, status *wire.RetentionStatus) {
	h.table.SetStatus(from, status)
	// An orderer drops the statuses that arrive while it fetches its anchors, and sends its own afterwards.
	if status.GetHorizon() < h.sent[from].GetHorizon() {
		delete(h.sent, from)
	}
	h.scheduleAdvance()
}

func (h *horizonTracker) handleLinkUp(peer ledger.NodeID) {
	delete(h.sent, peer)
	h.scheduleAdvance()
}

func (h *horizonTracker) scheduleAdvance() {
	if h.log.collection.LogRetention != nil {
		node.StartTimer(h.advanceTimer, advanceDelay)
	}
}

// advance raises the horizon as far as the table allows, and tells each peer what has changed.
func (h *horizonTracker) advance() {
	log, store := h.log, h.log.store
	status := &wire.RetentionStatus{ReleasedHeight: h.releasedHeights[ticksPerRetention-1], Horizon: store.horizon}
	maxHeight := uint64(math.MaxUint64)
	if len(log.listAwaitedMembers()) > 0 {
		maxHeight, status.ReleasedHeight = store.horizon, min(status.ReleasedHeight, store.horizon)
	}
	h.table.SetStatus(log.self, status)
	if horizon := h.table.ComputeHorizon(h.listSeats(), maxHeight); horizon > store.horizon {
		store.horizon = horizon
		store.disk.SetRecord(store.buildKey(keyHorizon), 0, binary.BigEndian.AppendUint64(nil, horizon))
	}
	log.requestAnchorIfOutdated()
	if log.pruneBlocks(); store.firstHeight < min(store.horizon, log.getMaxFirstHeight()) {
		h.scheduleTick()
	}
	status.CompanyHeight, status.Horizon = h.table.GetMemberHeight(log.self.Cluster()), store.horizon
	for shard := range log.directory.ShardCount {
		h.sendStatus(status, log.directory.ListOrderers(ledger.ClusterID{Company: log.self.Cluster().Company, Shard: shard}))
	}
	if log.voter != nil {
		partners := slices.DeleteFunc(slices.Clone(log.committee.Voters), func(id ledger.NodeID) bool { return id.Cluster() == log.self.Cluster() })
		h.sendStatus(&wire.RetentionStatus{CompanyHeight: status.CompanyHeight}, partners)
	}
}

func (h *horizonTracker) sendStatus(status *wire.RetentionStatus, peers []ledger.NodeID) {
	for _, peer := range peers {
		if peer != h.log.self && !proto.Equal(status, h.sent[peer]) {
			h.sent[peer] = status
			h.log.send(&wire.Message{Body: &wire.Message_RetentionStatus{RetentionStatus: status}}, peer)
		}
	}
}

func (h *horizonTracker) listSeats() (seats []ledger.ClusterID) {
	for _, voter := range h.log.committee.Voters {
		seats = append(seats, voter.Cluster())
	}
	return slices.Compact(seats)
}

// listBlockers names the own clusters and the other members that have not released what this orderer did ticksPerRetention ticks ago.
func (h *horizonTracker) listBlockers() (names []string) {
	log, overdueHeight := h.log, slices.Min(h.releasedHeights[:])
	if overdueHeight <= log.store.horizon {
		return nil
	}
	for _, member := range log.listAwaitedMembers() {
		names = append(names, log.directory.FormatCompanyName(member.company))
	}
	if len(names) > 0 {
		return names
	}
	for shard := range log.directory.ShardCount {
		if h.table.GetShardHeight(shard) < overdueHeight {
			names = append(names, fmt.Sprintf("%s-s%d", log.directory.FindCompany(log.self.Cluster().Company).Name, shard))
		}
	}
	for _, seat := range h.listSeats() {
		if log.voter != nil && seat != log.self.Cluster() && h.table.GetMemberHeight(seat) < overdueHeight {
			names = append(names, log.directory.FormatCompanyName(seat.Company))
		}
	}
	return names
}
