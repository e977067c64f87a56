package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// reportPeriod is the least time between a follower's reports.
const reportPeriod = 4 * time.Millisecond

// laneStore is a follower's part in its lane. It puts the lane's batches in the shard pool, and reports them to its company's voters.
type laneStore struct {
	*shardPool
	unreported *coalescer[*heldBatch]
	// hasWithheldReports means that a report was due while this orderer could not send one.
	hasWithheldReports bool
	// isAnswering has the orderers whose status request waits for a sync.
	isAnswering map[ledger.NodeID]bool
}

func newLaneStore(p *shardPool) *laneStore {
	s := &laneStore{shardPool: p, isAnswering: map[ledger.NodeID]bool{}}
	s.unreported = &coalescer[*heldBatch]{
		member: p.member, period: reportPeriod, burstDelay: 3 * reportPeriod / 2,
		sendItems: func(due []*heldBatch) { s.sendReports(due, s.listOwnVoters()...) },
	}
	p.handleLaneBatch = func(held *heldBatch) { s.unreported.addItems(held) }
	return s
}

// addOffer takes batches of this shard from their origin, or from a relay of this cluster.
func (s *laneStore) addOffer(received offer) {
	isFromPeer := received.sender.Cluster() == s.Self.Cluster()
	added := s.storeBatches(received, isFromPeer && received.fanout == wire.Fanout_FANOUT_FROM_RELAY)
	if received.fanout == wire.Fanout_FANOUT_TO_RELAY && !isFromPeer {
		s.relayBatches(added, received)
	}
}

// addFetchedBatches passes the new ones on, since the fetch of a peer may be slower.
func (s *laneStore) addFetchedBatches(batches []*ledger.Batch) {
	received := offer{sender: fetchedSender, batches: batches, isInLane: true}
	s.relayBatches(s.storeBatches(received, true), received)
}

// storeBatches returns the batches that were new. After a restart this orderer offers the
// stored batches in its own name as verified, so no peer may supply one of those.
func (s *laneStore) storeBatches(received offer, isRelayed bool) (added []*ledger.Batch) {
	own, ancestors := s.Self.Cluster(), s.getCommittedChain()
	var unverified []*ledger.Batch
	for _, batch := range received.batches {
		isFromSource := batch.Origin == received.sender && !isRelayed || isRelayed && batch.Origin.Cluster() != own ||
			received.sender == fetchedSender && batch.Origin != s.Self
		if !isFromSource || batch.Section != own.Shard || !ancestors.tip.HasMember(batch.Origin.Cluster().Company) {
			continue
		}
		if held := s.storeBatch(batch, received.sender, ancestors); held != nil {
			if held.isEarlyCopy, added = received.isEarlyCopy, append(added, batch); !held.isAccepted {
				unverified = append(unverified, batch)
			}
		}
	}
	s.verification.addBatches(account{received.sender, isRelayed}, unverified)
	return added
}

// isReporting is false at a voter, and until a follower has recovered from the loss of its disk or key.
func (s *laneStore) isReporting() bool {
	return s.log.CanVouch() && s.log.GetCommitted().HasLanes() && s.log.GetCommittee().GetCluster(s.Self.Cluster().Company) != s.Self.Cluster()
}

// sendReports covers those of batches that are still held, and are accepted and durable.
func (s *laneStore) sendReports(batches []*heldBatch, to ...ledger.NodeID) {
	if !s.isReporting() {
		s.hasWithheldReports = s.hasWithheldReports || len(batches) > 0
		return
	}
	for covered := range slices.Chunk(batches, ledger.MaxBatchesPerBlock) {
		report := &wire.LaneReport{Height: s.log.GetDelivered().Height}
		var earlyRelays []byte
		for _, held := range covered {
			switch {
			case s.heldByDigest[held.Digest] != held || !held.isReady():
			case held.isEarlyCopy:
				report.EarlySummaries = append(report.EarlySummaries, held.EncodeSummary())
				earlyRelays = append(earlyRelays, s.getRelayNumber(held))
			default:
				report.Summaries = append(report.Summaries, held.EncodeSummary())
				report.Relays = append(report.Relays, s.getRelayNumber(held))
			}
		}
		if report.Relays = append(report.Relays, earlyRelays...); len(report.Relays) > 0 {
			s.sendLaneMessage(&wire.LaneMessage{Body: &wire.LaneMessage_Report{Report: report}}, to...)
		}
	}
}

// getRelayNumber returns the entry of held in LaneReport.relays.
func (s *laneStore) getRelayNumber(held *heldBatch) byte {
	if sender := held.account.sender; sender != held.Origin && sender.Cluster() == s.Self.Cluster() {
		return byte(sender.Index() + 1)
	}
	return 0
}

// noteDelivered repeats the reports that the block has voided, or that were withheld.
func (s *laneStore) noteDelivered(header *ledger.Header, batches []*ledger.Batch) {
	hasOwnRecovery := slices.ContainsFunc(batches, func(batch *ledger.Batch) bool { return batch.IsRecovery && batch.Origin == s.Self })
	if s.hasWithheldReports || hasOwnRecovery || header.EndsEpoch() {
		s.hasWithheldReports = false
		s.sendReports(s.queue, s.listOwnVoters()...)
	}
}

// handleLinkUp repeats the reports that ended with a voter's previous connection.
func (s *laneStore) handleLinkUp(peer ledger.NodeID) {
	if s.isShared() && peer.Role() == ledger.RoleOrderer && peer.Cluster() == s.log.GetCommittee().GetCluster(s.Self.Cluster().Company) {
		s.sendReports(s.queue, peer)
	}
}

// answerStatusRequest also runs at a voter, whose cluster holds its own shard's batches.
func (s *laneStore) answerStatusRequest(requester ledger.NodeID) {
	if s.isAnswering[requester] {
		return
	}
	s.isAnswering[requester] = true
	s.log.SyncBlocks(func(height uint64) {
		delete(s.isAnswering, requester)
		status := &wire.LaneStatus{StoredHeight: height, IsReporting: s.isReporting()}
		s.sendLaneMessage(&wire.LaneMessage{Body: &wire.LaneMessage_Status{Status: status}}, requester)
	})
}
