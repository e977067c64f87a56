package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/admission"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/wire"
)

// logAdapter shows a log to the packages below it. It implements the Log interface of each.
type logAdapter struct{ log *collectionLog }

func (a logAdapter) GetCommittee() *consensus.Committee { return a.log.committee }

func (a logAdapter) FindCommittee(height uint64) *consensus.Committee {
	return a.log.findCommittee(height)
}

func (a logAdapter) GetLeader() ledger.NodeID { return a.log.getLeader() }

func (a logAdapter) GetUplinks() *mempool.Uplinks { return &a.log.uplinks }

func (a logAdapter) GetCommitted() *ledger.Header { return a.log.history.committed }

func (a logAdapter) GetDelivered() *ledger.Header { return a.log.history.delivered }

func (a logAdapter) GetHeader(height uint64) *ledger.Header { return a.log.history.getHeader(height) }

func (a logAdapter) GetFirstHeight() uint64 { return a.log.store.firstHeight }

func (a logAdapter) GetHorizon() uint64 { return a.log.store.horizon }

func (a logAdapter) FindDeliveredHeader(height uint64) *ledger.Header {
	switch {
	case height > a.log.history.delivered.Height:
		return nil
	case height < a.log.store.firstHeight:
		return a.log.findEpochEnd(height)
	default:
		return a.log.history.getHeader(height)
	}
}

func (a logAdapter) PrependBlocks(blocks []*rejoin.Block, then func()) {
	a.log.prependBlocks(blocks, then)
}

func (a logAdapter) ReadBatches(requested []*wire.BlockDigests, maxBytes int, done func([]*ledger.Batch)) {
	selected := blockSelection{
		shard: allSections, isFull: func(_, byteCount int) bool { return byteCount >= maxBytes }, requestedBatches: map[uint64]*wire.BlockDigests{}, isForPeer: true,
	}
	for _, block := range requested {
		if block.Height >= a.GetFirstHeight() && !a.log.store.isDamaged(block.Height) {
			selected.heights, selected.requestedBatches[block.Height] = append(selected.heights, block.Height), block
		}
	}
	a.log.store.readBlocks(selected, func(blocks []*committedBlock) {
		var batches []*ledger.Batch
		for _, block := range blocks {
			batches = append(batches, block.Batches...)
		}
		done(batches)
	})
}

func (a logAdapter) KnowsGeneration(generation uint32) bool { return a.log.knowsGeneration(generation) }

func (a logAdapter) HoldsMinimum(id ledger.CollectionID, position uint64) bool {
	if !a.log.collection.HasSuperset(id) {
		return false
	}
	isHeld := a.log.frontiers.HoldsPosition(id, position)
	if !isHeld && a.log.logByID[id].standby.isNeeded() {
		a.log.readGate.ReportReadDemand(id)
	}
	return isHeld
}

func (a logAdapter) IsReadableBy(members []ledger.CompanyID) bool { return a.log.isReadableBy(members) }

func (a logAdapter) IsDependencyClosed(id ledger.CollectionID) bool {
	return a.log.frontiers.IsClosedToReader(id, a.log.history.delivered)
}

func (a logAdapter) GetReadGate() mempool.ReadGate { return a.log.readGate }

func (a logAdapter) FindStall(dependency ledger.CollectionID, section int, allowsStaleReads bool) (time.Time, bool) {
	return a.log.readGate.FindStall(dependency, section, allowsStaleReads)
}

func (a logAdapter) MeasureExecutionLag() (time.Duration, bool) { return a.log.measureExecutionLag() }

func (a logAdapter) GetMinFreshHeight(moment time.Time) uint64 {
	return a.log.getMinFreshHeight(moment)
}

func (a logAdapter) GetIsolationHeight() uint64 { return a.log.isolation.minFreshHeight }

func (a logAdapter) NoteReadDemand() { a.log.standby.fetchBlocks() }

func (a logAdapter) GetAnsweredHeight() uint64 { return a.log.intake.GetAnsweredHeight() }

func (a logAdapter) HandleReadProgress() {
	a.log.intake.RetryDeferred()
	a.log.mempool.RetryReads()
}

func (a logAdapter) ResumeStreams() {
	a.log.firewall.extendWindow()
	a.log.deliverer.ResumeSenders()
}

func (a logAdapter) DemandNextBlock() { a.log.deliverer.DemandNextBlock() }

// IsAwaited is true if the origin of a batch is unknown, because only a lane holds it.
func (a logAdapter) IsAwaited(height uint64) bool {
	block := a.log.history.findCached(height)
	return block == nil || slices.ContainsFunc(block.Batches, a.log.isOwnBatch) ||
		slices.ContainsFunc(block.RemoteDigests, func(digests []byte) bool { return len(digests) > 0 })
}

func (a logAdapter) GetBlockInterval() time.Duration { return a.log.schedule.GetMaxInterval() }

func (a logAdapter) GetBudgetInterval() time.Duration {
	return a.log.schedule.GetToleratedInterval()
}

func (a logAdapter) HasLateReleases(dependency ledger.CollectionID) bool {
	log := a.log.logByID[dependency]
	return log != nil && log.schedule.Slowdown.HasLateReleases()
}

func (a logAdapter) NoteOrderable(transactionCount int) {
	a.log.schedule.NoteOrderable(transactionCount)
}

func (a logAdapter) GetBatchInterval() time.Duration { return a.log.schedule.GetBatchInterval() }

func (a logAdapter) GetAdmissionTime() time.Time { return a.log.getAdmissionTime() }

func (a logAdapter) IsAdmitting() bool {
	return a.log.isReady() && a.log.history.delivered.GetRules().AcceptsSubmissions
}

func (a logAdapter) CanVouch() bool { return !a.log.isRecoveringFollower() && a.log.isKeyCommitted() }

func (a logAdapter) GetCongestion() admission.Congestion {
	switch log := a.log; {
	case log.mempool.IsFull() || log.firewall.window.IsStalled(log.env.Now()):
		return admission.CongestionFull
	case log.mempool.IsOverloaded() || log.firewall.window.IsFull():
		return admission.CongestionOverloaded
	default:
		return admission.CongestionNone
	}
}

func (a logAdapter) SubmitBatch(submissions []*ledger.Submission, onDelivered func(height uint64)) {
	a.log.mempool.SubmitBatch(submissions, onDelivered)
}

func (a logAdapter) HandleBody(batch *ledger.Batch) { a.log.firewall.handleBatch(batch) }

func (a logAdapter) SaveUnordered(batch *ledger.Batch, then func()) {
	a.log.store.saveUnordered(batch)
	a.Sync(then)
}

func (a logAdapter) DeleteUnordered(digest ledger.Hash) { a.log.store.deleteUnordered(digest) }

func (a logAdapter) SyncBlocks(then func(height uint64)) {
	height := a.log.history.committed.Height
	if store := a.log.store; store.firstHeight > store.horizon || len(store.damagedHeights) > 0 {
		height = 0
	}
	a.log.store.Sync(func() { then(height) })
}

func (a logAdapter) HandleLaneStatus() { a.log.laneWait.checkLanes() }

func (a logAdapter) EncodeDelivery(height uint64, shard int) *wire.Message {
	return a.log.history.buildDelivery(a.log.history.loadBlock(height, shard), shard)
}

func (a logAdapter) NewCatchUpReader(shard int, resume func()) func(height uint64) *wire.Message {
	return a.log.newFollowerReader(shard, resume)
}

func (a logAdapter) ReadDeliveries(heights []uint64, shard, maxBytes int, done func([]*wire.Delivery)) {
	a.log.history.readDeliveries(heights, shard, maxBytes, done)
}

func (a logAdapter) ResolveSection(header *ledger.Header, section ledger.PartialSection, onComplete func([]*ledger.Batch)) {
	a.log.mempool.ResolveSection(header, section, onComplete)
}

func (a logAdapter) CommitFollowedBlock(block *consensus.Block) { a.log.commitFollowedBlock(block) }

func (a logAdapter) DeliverBlock(header *ledger.Header, attestations []*wire.Signature) {
	a.log.deliver(header, attestations)
}

func (a logAdapter) SaveCheckpointVote(vote *wire.StableCheckpoint) {
	a.log.disk.SetRecord(a.log.store.buildKey(keyCheckpointVote), 0, wire.Encode(vote))
}

func (a logAdapter) SaveStableCheckpoint(proof *wire.StableCheckpoint) {
	a.log.disk.SetRecord(a.log.store.buildKey(keyCheckpoint), 0, wire.Encode(proof))
	a.log.disk.SetRecord(a.log.store.buildKey(keyCheckpointHistory), ledger.GetCheckpointHeight(proof), wire.Encode(proof))
}

func (a logAdapter) Sync(then func()) { a.log.store.Sync(then) }

func (a logAdapter) HandleStableCheckpoint(stable ledger.Checkpoint) {
	a.log.handleStableCheckpoint(stable)
}

func (a logAdapter) ReportSlowPeers(to ledger.NodeID) {
	a.log.speedReports.SendReport(a.log.collection.ID, to)
}

func (a logAdapter) IsReportedSlow(id ledger.NodeID) bool {
	return a.log.speedReports.IsReportedSlow(id)
}
