package orderer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/vector"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// standbyInterval follows a round in which no partner had a further block.
	standbyInterval = 250 * time.Millisecond
	// maxUnfinalizedCount bounds the fetched blocks that await the finalization of a descendant.
	maxUnfinalizedCount = 256
	// A voter does not end a response within both of these limits while it has a further block.
	maxLastResponseBlocks = 32
	maxLastResponseBytes  = ledger.MaxBlockBytes / 2
	// After a synchronization that has taken maxSequentialSyncTime, a standby asks all orderers of that partner at once.
	maxSequentialSyncTime = vector.FreshnessBound / 4
)

// standby fetches a follower's blocks from the other members while its company's seat is disconnected, and a read
// needs them. Otherwise that read would be stale, or impossible if its quorum needs this company. The follower's own
// cluster attests those blocks. See docs/internals/delivery.md, "Delivery without the seat".
type standby struct {
	log      *collectionLog
	transfer *fetch.Transfer
	// parallelTransfers has one for each orderer of a distant partner.
	parallelTransfers []*fetch.Transfer
	endedAt           time.Time
	// unfinalized is a notarized chain from the committed block. It may be abandoned, so only its source can extend it.
	unfinalized []*standbyBlock
	source      ledger.NodeID
	// finalized has the successors of the committed block while the first of them lacks a body of this lane. The standby then fetches no block.
	finalized []*standbyBlock
	// witnesses has the partners' orderers that have sent their latest block since the last synchronization.
	witnesses map[ledger.ClusterID]standbyWitnesses
	// syncedAt is a time at which this orderer had the latest block of an honest partner. minFreshHeight was the committed height at the first
	// such time after a pause.
	syncedAt       time.Time
	minFreshHeight uint64
}

// standbyBlock is a certified block with this cluster's two sections.
type standbyBlock struct {
	Header       *ledger.Header
	shardSection ledger.PartialSection
	crossBatches []*ledger.Batch
	// demand fetches the bodies that shardSection lacks, once the block is finalized.
	demand *bodies.Demand
}

// standbyWitnesses has a bit for each orderer of one cluster, of which the first has answered at firstAt.
type standbyWitnesses struct {
	orderers uint32
	firstAt  time.Time
}

func (s *standby) getMinFreshHeight(moment time.Time) uint64 {
	if s.syncedAt.Before(moment) {
		return noFreshHeight
	}
	return s.minFreshHeight
}

func (s *standby) isWitness(id ledger.NodeID) bool {
	return s.witnesses[id.Cluster()].orderers&(1<<id.Index()) != 0
}

// addWitness takes an orderer that has no further block. Up to f of a cluster may be faulty or outdated.
// It returns the time between the first and the last answer of a synchronization that is now complete, or zero.
func (s *standby) addWitness(id ledger.NodeID) (syncTime time.Duration) {
	witnesses, now := s.witnesses[id.Cluster()], s.log.env.Now()
	if witnesses.orderers == 0 {
		witnesses.firstAt = now
	}
	if witnesses.orderers |= 1 << id.Index(); countBits(witnesses.orderers) <= s.log.directory.OrdererFaults {
		if s.witnesses == nil {
			s.witnesses = map[ledger.ClusterID]standbyWitnesses{}
		}
		s.witnesses[id.Cluster()] = witnesses
		return 0
	}
	if timing.GetRemaining(vector.FreshnessBound, s.syncedAt, now) == 0 {
		s.minFreshHeight = s.log.history.committed.Height
	}
	s.syncedAt, s.witnesses = witnesses.firstAt, nil
	return now.Sub(witnesses.firstAt)
}

func (s *standby) isNeeded() bool {
	l := s.log
	return l.voter == nil && len(l.committee.Members) > 1 && !l.hasRefusedVoterKey() &&
		l.history.committed.GetRules().AdvancesOnlyReadDependencies && l.announcer.IsUnreachable(l.committee.GetCluster(l.self.Cluster().Company))
}

// fetchBlocks fetches until no partner has a further block, if the seat is disconnected.
func (s *standby) fetchBlocks() {
	l := s.log
	if s.commitResolved(); !s.isNeeded() || s.transfer.IsActive() || len(s.finalized) > 0 || timing.GetRemaining(standbyInterval, s.endedAt, l.env.Now()) > 0 {
		return
	}
	// The seat may have sent its last blocks to only some orderers of this cluster.
	s.attestCommitted()
	committee := l.committee
	partners := slices.DeleteFunc(slices.Clone(l.committee.Voters), func(id ledger.NodeID) bool { return id.Cluster().Company == l.self.Cluster().Company })
	request := s.buildRequest()
	request.ListSources = func() []ledger.NodeID { return slices.DeleteFunc(slices.Clone(partners), s.isWitness) }
	request.HandleResponse = func(source ledger.NodeID, response *wire.Message) error {
		return s.handleResponse(committee, source, response)
	}
	request.HandleFailure = s.endTransfer
	s.transfer = l.fetcher.StartTransfer(request)
}

// fetchInParallel makes the answers of f+1 orderers of cluster arrive together. A read is fresh only as of the first of them.
func (s *standby) fetchInParallel(cluster ledger.ClusterID) {
	for _, transfer := range s.parallelTransfers {
		transfer.Cancel()
	}
	committee, orderers := s.log.committee, s.log.directory.ListOrderers(cluster)
	transfers := make([]*fetch.Transfer, len(orderers))
	for index := range orderers {
		request := s.buildRequest()
		request.ListSources = func() []ledger.NodeID { return orderers[index : index+1] }
		request.HandleResponse = func(source ledger.NodeID, response *wire.Message) (err error) {
			if transfers[index].Cancel(); s.isNeeded() && committee == s.log.committee {
				_, _, err = s.addResponse(source, response)
			}
			return err
		}
		request.HandleFailure = func() { transfers[index].Cancel() }
		transfers[index] = s.log.fetcher.StartTransfer(request)
	}
	s.parallelTransfers = transfers
}

// buildRequest returns the request for the next blocks of the current epoch, without its sources and handlers.
func (s *standby) buildRequest() fetch.Request {
	l, epoch := s.log, s.log.committee.Epoch
	return fetch.Request{
		Collection: l.collection.ID, Priority: fetch.PriorityCatchUp, MaxBytes: ledger.MaxMessageBytes,
		BuildQuery: func(source ledger.NodeID) *wire.Message {
			request := &wire.BlockRequest{FirstHeight: l.history.committed.Height + 1}
			if source == s.source {
				request.FirstHeight = s.getLastHeader().Height + 1
			}
			return &wire.Message{Epoch: epoch, Body: &wire.Message_BlockRequest{BlockRequest: request}}
		},
	}
}

func (s *standby) endTransfer() {
	s.transfer.Cancel()
	s.endedAt, s.unfinalized, s.witnesses = s.log.env.Now(), nil, nil
}

// getLastHeader returns the parent of the next block to fetch. It drops a chain that the committed block has passed.
func (s *standby) getLastHeader() *ledger.Header {
	parent := s.log.history.committed
	if len(s.finalized) > 0 {
		parent = s.finalized[len(s.finalized)-1].Header
	}
	if len(s.unfinalized) == 0 || ledger.Hash(s.unfinalized[0].Header.ParentHash) != parent.Hash {
		s.unfinalized = nil
		return parent
	}
	return s.unfinalized[len(s.unfinalized)-1].Header
}

// addResponse takes the response to a request of the current epoch. syncTime is the result of addWitness, if source is a witness.
func (s *standby) addResponse(source ledger.NodeID, response *wire.Message) (hasAdded bool, syncTime time.Duration, err error) {
	if len(s.finalized) > 0 {
		return false, 0, nil
	}
	if source != s.source {
		s.source, s.unfinalized = source, nil
	}
	lastHeight := s.getLastHeader().Height
	isLatest, err := s.addBlocks(response.GetBlocks().GetBlocks())
	s.attestCommitted()
	if isLatest && len(s.finalized) == 0 {
		syncTime = s.addWitness(source)
	}
	return s.getLastHeader().Height > lastHeight, syncTime, err
}

// handleResponse takes a response to the request of committee's epoch.
func (s *standby) handleResponse(committee *consensus.Committee, source ledger.NodeID, response *wire.Message) error {
	if !s.isNeeded() || committee != s.log.committee {
		s.endTransfer()
		return nil
	}
	hasAdded, syncTime, err := s.addResponse(source, response)
	if err != nil {
		return err
	}
	if syncTime >= maxSequentialSyncTime {
		s.fetchInParallel(source.Cluster())
	}
	defer s.preferNextWitness(source.Cluster())
	if !hasAdded {
		return fetch.ErrUnavailable
	}
	s.transfer.Cancel()
	s.fetchBlocks()
	return nil
}

// preferNextWitness keeps a synchronization to f+1 round trips, however many partners there are.
func (s *standby) preferNextWitness(cluster ledger.ClusterID) {
	if s.witnesses[cluster].orderers != 0 && s.transfer.IsActive() {
		s.transfer.PreferBestSource(slices.DeleteFunc(slices.Clone(s.log.directory.ListOrderers(cluster)), s.isWitness))
	}
}

// addBlocks commits the blocks through the last finalized one. It leaves the end of an epoch to the seat, unless that replaces
// a partner's seat and has its own finalization. isLatest means that the sender had no further block.
func (s *standby) addBlocks(blocks []*wire.Block) (isLatest bool, err error) {
	l, byteCount := s.log, uint64(0)
	for _, encoded := range blocks[:min(len(blocks), maxUnfinalizedCount)] {
		header, err := l.directory.ParseHeader(l.collection, encoded.GetHeader())
		if err != nil {
			return false, err
		}
		if byteCount += header.CountBytes(); header.Height <= l.history.committed.Height {
			continue // Another response has overtaken this one.
		}
		if ledger.Hash(header.ParentHash) != s.getLastHeader().Hash || header.EndsEpoch() && !s.replacesPartnerSeat(header) || len(s.unfinalized) == maxUnfinalizedCount {
			return false, nil
		}
		isFinalized, err := l.committee.VerifyBlockCertificate(l.directory, header, encoded.Certificate)
		if err != nil {
			return false, fmt.Errorf("certificate of block %d: %w", header.Height, err)
		}
		if header.EndsEpoch() && !isFinalized {
			return false, nil
		}
		block, err := s.parseSections(header, encoded)
		if err != nil {
			return false, err
		}
		if s.unfinalized = append(s.unfinalized, block); isFinalized {
			s.resolveFinalized()
		}
		if header.EndsEpoch() {
			return false, nil
		}
	}
	return len(blocks) <= maxLastResponseBlocks && byteCount <= maxLastResponseBytes, nil
}

func (s *standby) replacesPartnerSeat(header *ledger.Header) bool {
	return header.Change.Seat != nil && ledger.CompanyID(header.Change.Seat.Company) != s.log.self.Cluster().Company
}

// parseSections requires that encoded has the cross section and this shard's section, except for the bodies that a lane holds.
func (s *standby) parseSections(header *ledger.Header, encoded *wire.Block) (*standbyBlock, error) {
	l, shard := s.log, s.log.self.Cluster().Shard
	batches, err := l.directory.ParseBatches(l.collection, encoded.Batches)
	if err != nil {
		return nil, err
	}
	var digests []byte
	if header.HasLanes() {
		digests = ledger.RemoteDigests(encoded.RemoteDigests).GetSection(shard)
	}
	block := &standbyBlock{Header: header}
	block.shardSection, err = header.ParsePartialSection(shard, digests, batches)
	block.crossBatches = slices.DeleteFunc(batches, func(batch *ledger.Batch) bool { return batch.Section != l.directory.ShardCount })
	return block, errors.Join(err, header.CheckSection(l.directory.ShardCount, block.crossBatches))
}

// resolveFinalized takes the unfinalized chain once its last block is finalized, and commits what has its bodies.
func (s *standby) resolveFinalized() {
	for _, block := range s.unfinalized {
		block.demand = s.log.mempool.ResolveSection(block.Header, block.shardSection, func(batches []*ledger.Batch) {
			if block.shardSection.Batches = batches; block.demand != nil {
				s.resumeAfterBodies()
			}
		})
	}
	s.finalized, s.unfinalized = append(s.finalized, s.unfinalized...), nil
	s.commitResolved()
}

// commitResolved drops the blocks that the seat has delivered meanwhile.
func (s *standby) commitResolved() {
	for len(s.finalized) > 0 {
		block := s.finalized[0]
		isNext := block.Header.Height > s.log.history.committed.Height
		if isNext && !block.shardSection.IsComplete() {
			return
		}
		block.demand.Close()
		if s.finalized = s.finalized[1:]; isNext {
			s.log.commitFollowedBlock(&consensus.Block{Header: block.Header, Batches: slices.Concat(block.shardSection.Batches, block.crossBatches)})
		}
	}
}

func (s *standby) resumeAfterBodies() {
	s.commitResolved()
	s.attestCommitted()
	if len(s.finalized) == 0 {
		s.transfer.Cancel()
		s.endedAt = time.Time{}
		s.fetchBlocks()
	}
}

func (s *standby) attestCommitted() {
	if height := s.log.history.committed.Height; height > s.log.deliverer.GetStandbyHeight() {
		s.log.store.Sync(func() { s.log.deliverer.AttestAsStandby(height) })
	}
}
