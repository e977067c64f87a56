package mempool

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/lanes"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// handleLaneMessage ignores a message that this orderer cannot use yet, since the sender may be in a later epoch or format.
func (m *Mempool) handleLaneMessage(from ledger.NodeID, message *wire.LaneMessage) error {
	own, sender := m.Self.Cluster(), from.Cluster()
	if message.GetMissedBatch() {
		m.router.NoteMissedBatch(from, sender, m.Directory.OrdererFaults, m.env.Now())
		return nil
	}
	if notice, isNotice := message.GetBody().(*wire.LaneMessage_UnreportedBatch); isNotice {
		m.noteUnreportedBatch(from, notice.UnreportedBatch)
		return nil
	}
	if !m.isShared() || sender.Company != own.Company || sender == own {
		return errors.New("lane message is for a private collection, or not from another cluster of this company")
	}
	switch body := message.GetBody().(type) {
	case *wire.LaneMessage_Report:
		return m.addReport(from, body.Report)
	case *wire.LaneMessage_FetchRequest:
		return m.laneFetcher.handleRequest(from, body.FetchRequest)
	case *wire.LaneMessage_StatusRequest:
		m.laneStore.answerStatusRequest(from)
	case *wire.LaneMessage_Status:
		m.statuses.SetStatus(from, lanes.Status{StoredHeight: body.Status.GetStoredHeight(), IsReporting: body.Status.GetIsReporting()})
		if m.log.HandleLaneStatus(); m.pool != nil {
			m.pool.replica.Advance()
		}
	}
	return nil
}

// noteUnreportedBatch ignores the notice of a voter that had the relay's own report. Other orderers of the lane are then slow.
func (m *Mempool) noteUnreportedBatch(voter ledger.NodeID, reporters uint32) {
	if _, isVoter := m.log.GetCommittee().FindSeat(voter); !isVoter {
		return
	}
	cluster := m.selectLaneDestination(voter.Cluster().Company)
	if relay := m.selectSpreadRelay(cluster, func(ledger.NodeID) bool { return false }); reporters&(1<<relay.Index()) == 0 {
		m.router.NoteMissedBatch(voter, cluster, m.Directory.OrdererFaults, m.env.Now())
	}
}

func (m *Mempool) addReport(reporter ledger.NodeID, report *wire.LaneReport) error {
	summaries := slices.Concat(report.GetSummaries(), report.GetEarlySummaries())
	if len(summaries) > ledger.MaxBatchesPerBlock {
		return fmt.Errorf("lane report has %d summaries, which exceeds %d", len(summaries), ledger.MaxBatchesPerBlock)
	}
	if m.pool == nil || !m.log.GetCommitted().HasLanes() {
		return nil
	}
	scan, isAnyComplete := m.pool.newScan(m.getCommittedChain()), false
	for index, encoded := range summaries {
		summary, err := m.Directory.ParseBatchSummary(m.Collection, encoded)
		if err != nil {
			return err
		}
		if summary.Section != reporter.Cluster().Shard {
			return fmt.Errorf("lane report has a batch of shard %d", summary.Section)
		}
		if !scan.isWorthKeeping(summary) {
			continue
		}
		wasReported := m.isReported(summary.Digest, scan.chain)
		added := lanes.Report{Reporter: reporter, Summary: summary, Height: report.Height, IsEarlyCopy: index >= len(report.Summaries)}
		if index < len(report.Relays) {
			added.RelayNumber = report.Relays[index]
		}
		m.reports.AddReport(added)
		if !wasReported && m.isReported(summary.Digest, scan.chain) {
			if isAnyComplete = true; summary.BaseHeight <= scan.tip.Height+maxEntryLeadBlocks {
				m.pool.findOrAddReported(summary.Digest, scan)
			}
		}
	}
	if isAnyComplete {
		m.pool.advance()
		m.closeLaneFetches()
	}
	return nil
}

// isReported reports whether a child of ancestors.tip may hold the batch with digest on the reports of this company's lane.
func (m *member) isReported(digest ledger.Hash, ancestors chain) bool {
	return ancestors.isReportValid != nil && m.reports.FindComplete(digest, ancestors.isReportValid) != nil
}

// newReportFilter voids the reports from before their sender's last recovery batch, and from before the epoch.
// The epoch covers a replaced orderer, whose recovery batch has a signature that this voter may not be able to verify.
func (m *member) newReportFilter(uncommitted []*consensus.Block) lanes.ReportFilter {
	var recovering []uint32
	for _, block := range uncommitted {
		recovering = append(recovering, m.listVoidedReporters(block)...)
	}
	epochStart := m.log.GetCommittee().Genesis.Height
	return func(reporter ledger.NodeID, height uint64) bool {
		return height >= max(epochStart, m.ordered.recoveryHeights[reporter]) && !slices.Contains(recovering, uint32(reporter))
	}
}

// listVoidedReporters returns this company's orderers that have signed a recovery batch in block. Other members cannot verify
// a follower's signature, so a block may have a forged one, which must not void the reports of an honest orderer.
func (m *member) listVoidedReporters(block *consensus.Block) (reporters []uint32) {
	company := m.Self.Cluster().Company
	for _, batch := range ledger.SelectSection(block.Batches, m.Directory.ShardCount) {
		if !batch.IsRecovery || batch.Origin.Cluster().Company != company {
			continue
		}
		isSigned, isChecked := m.isSigned[batch.Digest]
		if !isChecked {
			isSigned = m.Directory.VerifyRecoveryBatch(m.Collection.ID, block.Header.GetGeneration(company), batch) == nil
			m.isSigned[batch.Digest] = isSigned
		}
		if isSigned {
			reporters = append(reporters, uint32(batch.Origin))
		}
	}
	return reporters
}

// removeFinishedReports takes each committed block, once the ordered set has it.
func (m *member) removeFinishedReports(header *ledger.Header, digests *wire.BlockDigests) {
	clear(m.isSigned)
	for digest := range ledger.SplitDigests(digests.Digests) {
		m.reports.RemoveBatch(digest)
	}
	if header.Height%collectorSweepBlocks == 0 || header.EndsEpoch() {
		m.reports.RemoveFinished(m.buildChain(header, nil).isFinished)
	}
}

// HandleLinkDown ends the reports and the status of peer, which may return with another disk.
func (m *Mempool) HandleLinkDown(peer ledger.NodeID) {
	if !m.isShared() || peer.Cluster().Company != m.Self.Cluster().Company {
		return
	}
	m.reports.RemoveReporter(peer)
	m.statuses.RemoveStatus(peer)
	if m.pool != nil {
		ancestors := m.getCommittedChain()
		m.pool.removeIf(func(e *entry) bool { return e.isReportedOnly() && !m.isReported(e.Digest, ancestors) })
	}
}

// laneView implements consensus.LaneView.
type laneView struct {
	*member
	isValid lanes.ReportFilter
}

// NewLaneView implements consensus.Lanes.
func (m *Mempool) NewLaneView(uncommitted []*consensus.Block) consensus.LaneView {
	return laneView{m.member, m.newReportFilter(uncommitted)}
}

func (v laneView) FindReported(digest ledger.Hash) *ledger.BatchSummary {
	if tally := v.reports.FindComplete(digest, v.isValid); tally != nil {
		return tally.Summary
	}
	return nil
}

func (v laneView) IsStored(shard int, digest ledger.Hash, height uint64) bool {
	return v.reports.IsStored(shard, digest, v.statuses.ListStorers(shard, height), v.isValid)
}

// IsStoredInLane reports whether 2f+1 orderers of this company's cluster of shard have stated that they store the blocks through height.
func (m *Mempool) IsStoredInLane(shard int, height uint64) bool {
	return bits.OnesCount32(m.statuses.ListStorers(shard, height)) >= m.getQuorumSize()
}

// RequestLaneStatus implements consensus.Lanes.
func (m *Mempool) RequestLaneStatus(shard int) {
	m.sendLaneMessage(&wire.LaneMessage{Body: &wire.LaneMessage_StatusRequest{StatusRequest: true}}, m.statuses.StartRequest(shard, m.env.Now())...)
}

// CanLaneReport implements consensus.Lanes.
func (m *Mempool) CanLaneReport(shard int, height uint64) bool {
	return m.statuses.CanReport(shard, height, m.env.IsLinkDown, m.env.Now())
}

// NoteFetchedBatches implements consensus.Lanes.
func (m *Mempool) NoteFetchedBatches(batches []*ledger.Batch) { m.noteMissedBatches(batches) }

// noteMissedBatches tells the origins of those batches that a relay of this company should have supplied.
// A lane does not fetch a large or an unproposed batch, so only the voters' notices replace the relay of those.
func (m *member) noteMissedBatches(batches []*ledger.Batch) {
	own := m.Self.Cluster()
	for _, batch := range batches {
		if batch.Origin.Cluster() != own {
			m.sendMissNotice(missNotice{origin: batch.Origin, isForOtherShard: batch.Section != own.Shard && batch.Section != m.Directory.ShardCount}, 0)
		}
	}
}

// noteUnreportedOffer takes an offer with digests that this voter does not hold. A relay that omits only f followers and its own
// reports causes too few other notices, since the lane supplies those followers once the leader has fetched and proposed the batch.
func (m *member) noteUnreportedOffer(received offer) {
	own, sender := m.Self.Cluster(), received.sender.Cluster()
	isFromPartnersLane := own.Company != sender.Company && sender.Shard == received.laneSection && sender.Shard != own.Shard
	// While the leader is down, an offer is overdue at once, and overtakes the reports.
	if received.isOverdue && isFromPartnersLane && !m.env.IsLinkDown(m.log.GetLeader()) {
		m.sendMissNotice(missNotice{origin: received.sender, isForOtherShard: true}, 0)
	}
}

// notePartialReports takes batches that a lane is asked to fetch. If their relay omits only f followers and its own reports, no quorum of followers notices.
func (m *member) notePartialReports(digests []ledger.Hash) {
	for _, digest := range digests {
		if origin, reporters := m.reports.FindOrigin(digest); origin != 0 && origin.Cluster().Company != m.Self.Cluster().Company {
			m.sendMissNotice(missNotice{origin: origin, isForOtherShard: true}, reporters)
		}
	}
}

// sendMissNotice takes a bit for each orderer of the lane that has reported the batch.
func (m *member) sendMissNotice(notice missNotice, reporters uint32) {
	if timing.GetRemaining(lanes.MissNoticePeriod, m.notifiedAt[notice], m.env.Now()) > 0 {
		return
	}
	message := &wire.LaneMessage{Body: &wire.LaneMessage_MissedBatch{MissedBatch: true}}
	if notice.isForOtherShard {
		message.Body = &wire.LaneMessage_UnreportedBatch{UnreportedBatch: reporters}
	}
	m.notifiedAt[notice] = m.env.Now()
	m.sendLaneMessage(message, notice.origin)
}
