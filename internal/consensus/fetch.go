package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// fetchDelay gives data that is already on its way time to arrive.
	fetchDelay = 20 * time.Millisecond
	// relayTimePerByte extends it for the bodies of a shared proposal, which pass through a relay.
	relayTimePerByte = 80 * time.Nanosecond
	// In a larger block than maxDuplicatedBytes, a voter does not ask the leader for bodies that its cluster is fetching.
	maxDuplicatedBytes = 128 << 10
	// A response to a BlockRequest ends at either limit.
	maxFetchedBlocks = 64
	maxFetchedBytes  = ledger.MaxBlockBytes
)

// fetchingState tracks the requests for missing blocks and batches.
type fetchingState struct {
	timer node.Timer
	// target is the round that the timer waits for.
	target Round
	// source is the peer whose response is awaited, or zero.
	source ledger.NodeID
	// nextHeight follows the last block of the last response.
	nextHeight   uint64
	failureCount int
	rotation     peers.Rotation
	// requestedAt holds the peers that owe a response. One that is late still counts if it is the first with progress.
	requestedAt map[ledger.NodeID]time.Time
	timeout     timing.TransferTimeout
	// brokenLinks holds the peers that have lost a request since timeout was reset.
	brokenLinks peers.BrokenLinkSet
	// waitedFor holds the time that this fetch has spent on each peer. Peers get equal times, and not equal numbers
	// of requests, so that f slow or silent ones take about a third of it.
	waitedFor map[ledger.NodeID]time.Duration
	// nextHeightByPeer replaces nextHeight for each peer that has sent no usable block since the commit of committedHeight.
	// Only that peer's responses change it, since another may have sent a notarized block that was abandoned.
	nextHeightByPeer map[ledger.NodeID]uint64
	committedHeight  uint64
	// While turns makes the requests to other members, source is a voter of this cluster.
	turns fetchTurnState
}

func (r *Replica) initializeFetching() {
	r.fetching.timer, r.fetching.requestedAt = r.newTimer(r.handleFetchTimeout), map[ledger.NodeID]time.Time{}
	r.fetching.waitedFor, r.fetching.nextHeightByPeer = map[ledger.NodeID]time.Duration{}, map[ledger.NodeID]uint64{}
	r.fetching.turns.timer = r.newTimer(r.startTurn)
}

// findMissingCertificate returns the certificate of a block that the replica needs and has not linked.
func (r *Replica) findMissingCertificate() *wire.Votes {
	isMissing := func(certificate *wire.Votes) bool {
		return getRound(certificate).IsAfter(getHeaderRound(r.committed)) && r.findLinkedHeader(certificate.BlockHash) == nil
	}
	for _, certificate := range []*wire.Votes{r.finalization, r.notarization} {
		if isMissing(certificate) {
			return certificate
		}
	}
	// A term may open on a block below the highest notarized one.
	for _, e := range r.entries {
		if e.proposal != nil && e.Header.Term == r.rules.Term && isMissing(e.proposal.parentCertificate) {
			return e.proposal.parentCertificate
		}
	}
	return nil
}

// findIncompleteProposal returns the last proposal that lacks batches and could still get this replica's vote.
func (r *Replica) findIncompleteProposal() (incomplete *entry) {
	for _, e := range r.entries {
		if e.missingCount > 0 && len(e.Batches) > 0 && e.Header.Term == r.rules.Term && e.getRound().IsAfter(r.rules.Notarized) {
			incomplete = e
		}
	}
	return incomplete
}

func (r *Replica) scheduleFetch() {
	f := &r.fetching
	var target Round
	delay := max(fetchDelay, r.timeouts.latency.GetSmoothed())
	certificate := r.findMissingCertificate()
	if certificate == nil {
		r.resetFetchTurns()
	}
	if certificate == nil || f.committedHeight != r.committed.Height {
		f.committedHeight = r.committed.Height
		clear(f.nextHeightByPeer)
	}
	if certificate != nil {
		target = getRound(certificate)
	} else if e := r.findIncompleteProposal(); e != nil {
		target = e.getRound()
		if r.committee.countSeats() > 1 {
			delay += min(time.Duration(e.Header.CountBytes())*relayTimePerByte, r.timeouts.getRelayTimeout())
		}
	} else {
		f.timer.Stop()
		f.source, f.nextHeight, f.failureCount, f.timeout = 0, 0, 0, timing.TransferTimeout{}
		f.brokenLinks = peers.BrokenLinkSet{}
		clear(f.requestedAt)
		clear(f.waitedFor)
		return
	}
	// The delay starts again if what it waited for has arrived.
	if !f.timer.IsRunning() || f.source == 0 && !f.target.IsAfter(getHeaderRound(r.committed)) {
		f.target = target
		f.timer.Reset(delay)
	}
}

func (r *Replica) handleFetchTimeout() {
	f := &r.fetching
	if requestedAt, isRequested := f.requestedAt[f.source]; isRequested {
		f.waitedFor[f.source] += r.measureWait(requestedAt)
		f.timeout.NoteExpiry()
		if r.isRemotePeer(f.source) {
			r.noteRemoteExpiry()
		}
	}
	if f.source != 0 {
		f.source, f.nextHeight = 0, 0
		f.failureCount++
	}
	if certificate := r.findMissingCertificate(); certificate != nil {
		r.requestBlocks(certificate)
	} else if e := r.findIncompleteProposal(); e != nil && f.failureCount < maxVoteTimeouts {
		request := &wire.BatchRequest{BlockHash: e.Header.Hash[:]}
		for index, batch := range e.Batches {
			if batch == nil {
				request.BatchDigests = append(request.BatchDigests, e.proposal.digests[index][:]...)
			}
		}
		if e.Header.CountBytes() > maxDuplicatedBytes {
			request.BatchDigests = r.application.FetchProposedBatches(request.BatchDigests)
		}
		if len(request.BatchDigests) == 0 {
			f.timer.Reset(r.timeouts.getRelayTimeout())
			return
		}
		f.source = r.GetLeader()
		r.send(&wire.Message{Body: &wire.Message_BatchRequest{BatchRequest: request}}, f.source)
		f.timer.Reset(r.timeouts.getRelayTimeout())
	}
}

// requestBlocks asks the peers in turn: this cluster's until they fail, then all.
func (r *Replica) requestBlocks(target *wire.Votes) {
	f := &r.fetching
	candidates := r.peers
	if clusterPeers := r.listClusterPeers(); r.isFetchingInTurns() || f.failureCount <= r.committee.faults && len(clusterPeers) > 0 {
		candidates = clusterPeers
	}
	if f.source = r.selectSource(candidates); f.source != 0 {
		r.sendBlockRequest(f.source, max(f.nextHeight, r.committed.Height+1), target)
		f.timer.Reset(f.timeout.GetTimeout(r.timeouts.getLeaderTimeout()))
	}
}

func (r *Replica) selectSource(candidates []ledger.NodeID) ledger.NodeID {
	f := &r.fetching
	isSkipped := func(peer ledger.NodeID) bool {
		// A slow peer may be the only holder, so it is skipped only until the others have failed.
		return r.env.IsLinkDown(peer) || f.failureCount == 0 && r.Speeds.IsSlow(peer)
	}
	return f.rotation.SelectNext(candidates, func(peer ledger.NodeID) bool {
		return isSkipped(peer) || slices.ContainsFunc(candidates, func(other ledger.NodeID) bool {
			return !isSkipped(other) && f.waitedFor[other]+fetchDelay < f.waitedFor[peer]
		})
	})
}

func (r *Replica) sendBlockRequest(source ledger.NodeID, firstHeight uint64, target *wire.Votes) {
	if nextHeight, hasFailed := r.fetching.nextHeightByPeer[source]; hasFailed {
		firstHeight = max(nextHeight, r.committed.Height+1)
	}
	request := &wire.BlockRequest{FirstHeight: firstHeight, TipHash: target.BlockHash}
	if t := &r.fetching.turns; r.isRemotePeer(source) {
		request.ByteLimit = uint32(max(t.byteLimit, minByteLimit))
		t.firstHeight, t.notarizedHeight = firstHeight, r.rules.Notarized.Height
	}
	r.send(&wire.Message{Body: &wire.Message_BlockRequest{BlockRequest: request}}, source)
	r.fetching.requestedAt[source] = r.env.Now()
}

// deprioritizeSource gives peer no request until the fetch has spent delay more on each other candidate than on any so far.
func (r *Replica) deprioritizeSource(peer ledger.NodeID, delay time.Duration) {
	f := &r.fetching
	f.waitedFor[peer] = slices.Max(slices.AppendSeq([]time.Duration{0}, maps.Values(f.waitedFor))) + delay
}

// measureWait bounds its result, since the clock may jump.
func (r *Replica) measureWait(since time.Time) time.Duration {
	return min(max(r.env.Now().Sub(since), 0), r.fetching.timeout.GetTimeout(r.timeouts.getLeaderTimeout()))
}

// resumeFetch runs when the link to peer breaks or comes up. A request to peer is then lost, and not just slow.
func (r *Replica) resumeFetch(peer ledger.NodeID) {
	f := &r.fetching
	if r.isFetchingInTurns() && f.turns.brokenLinks.AddPeer(peer, r.committee.faults) {
		r.resetFetchTurns()
		f.timer.Reset(fetchDelay)
	}
	requestedAt, isRequested := f.requestedAt[peer]
	if !isRequested {
		return
	}
	delete(f.requestedAt, peer)
	isNetworkFault := f.brokenLinks.AddPeer(peer, r.committee.faults)
	if isNetworkFault {
		f.timeout = timing.TransferTimeout{}
		clear(f.waitedFor)
	}
	if peer == f.source {
		f.waitedFor[peer] += r.measureWait(requestedAt) + fetchDelay
	}
	if peer == f.source || r.env.IsLinkDown(f.source) {
		f.timer.Reset(fetchDelay)
	} else if isNetworkFault && f.source != 0 {
		f.timer.Reset(timing.GetRemaining(r.timeouts.getLeaderTimeout(), f.requestedAt[f.source], r.env.Now()))
	}
}

// handleBlockRequest calls finish with the cost of its response in bytes.
func (r *Replica) handleBlockRequest(from ledger.NodeID, request *wire.BlockRequest, finish func(int)) {
	tipHash := request.TipHash
	if tip := r.findEntry(tipHash); tip == nil || !tip.isSaved {
		tipHash = r.notarization.GetBlockHash()
	}
	var tail []*wire.Block
	for index, block := range r.listChain(tipHash) {
		if !r.findEntry(block.Header.Hash[:]).isSaved || block.Header.Height != r.committed.Height+1+uint64(index) {
			break
		}
		tail = append(tail, block.Encode())
	}
	r.sendBlocks(from, request, r.committed.Height, tail, finish)
}

func (r *Replica) handleBlocks(from ledger.NodeID, message *wire.Blocks) error {
	f := &r.fetching
	if len(message.Blocks) > maxFetchedBlocks {
		return fmt.Errorf("%d blocks in one response exceed %d", len(message.Blocks), maxFetchedBlocks)
	}
	if r.findMissingCertificate() == nil {
		return nil
	}
	firstHeight := max(f.nextHeight, r.committed.Height+1)
	isInTurns := r.isFetchingInTurns() // The last block ends the fetch, and must still be forwarded.
	var lastHeight uint64
	var added []*wire.Block
	for _, block := range message.Blocks {
		height, err := r.addFetchedBlock(block, func(verified *Block) { added = append(added, verified.Encode()) })
		if err != nil || r.hasEnded {
			return err
		}
		if height == 0 {
			break
		}
		lastHeight = height
	}
	if message.EndsTurn && !r.isRemotePeer(from) {
		r.notePeerTurn(from, lastHeight)
		return nil
	}
	requestedAt, isRequested := f.requestedAt[from]
	delete(f.requestedAt, from)
	if _, hasFailed := f.nextHeightByPeer[from]; isRequested && (hasFailed || lastHeight == 0) {
		f.nextHeightByPeer[from] = lastHeight + 1
	}
	isAwaited := from == f.source || from == f.turns.source
	if isRequested && isAwaited {
		f.waitedFor[from] += r.measureWait(requestedAt)
	}
	if r.isRemotePeer(from) {
		isSample := isRequested && (isAwaited && lastHeight > 0 || len(added) > 0)
		if isSample && r.noteRemoteResponse(message, r.env.Now().Sub(requestedAt)) && !isInTurns {
			isInTurns, f.source, f.turns.source = true, 0, from
			f.timer.Reset(fetchDelay)
		}
		if isInTurns {
			r.finishTurn(from, isRequested, added, lastHeight)
			return nil
		}
	}
	if isRequested && lastHeight >= firstHeight {
		f.timeout.NoteResponse(r.env.Now().Sub(requestedAt))
	} else if from != f.source {
		return nil
	}
	f.source = 0
	certificate := r.findMissingCertificate()
	if lastHeight < firstHeight {
		f.nextHeight = 0
		f.failureCount++
		delay := computeRetryDelay(f.failureCount)
		// A peer without the blocks is not asked again before a slow one that has them.
		r.deprioritizeSource(from, delay)
		f.timer.Reset(delay)
	} else if f.nextHeight = lastHeight + 1; certificate != nil {
		r.requestBlocks(certificate)
	}
	return nil
}

func computeRetryDelay(failureCount int) time.Duration {
	return fetchDelay * time.Duration(min(failureCount, 50))
}

// addFetchedBlock returns the block's height if it is now linked or committed, and zero otherwise.
// It calls onVerified if the block was neither before.
func (r *Replica) addFetchedBlock(block *wire.Block, onVerified func(*Block)) (uint64, error) {
	header, err := r.Directory.ParseHeader(r.Collection, block.GetHeader())
	if err != nil {
		return 0, err
	}
	if header.Height <= r.committed.Height {
		return header.Height, nil
	}
	if r.findLinkedHeader(header.ParentHash) == nil || !getHeaderRound(header).IsAfter(getHeaderRound(r.committed)) {
		return 0, nil
	}
	// A peer that only voted for the requested block has no certificate for it.
	certificate := r.findMissingCertificate()
	if block.Certificate != nil {
		if certificate, err = r.verifyCertificate(block.Certificate); err != nil {
			return 0, err
		}
		if certificate.Kind == kindComplain || string(certificate.BlockHash) != string(header.Hash[:]) {
			return 0, errors.New("fetched block has the certificate of another block")
		}
	} else if string(certificate.GetBlockHash()) != string(header.Hash[:]) {
		return 0, nil
	}
	if e := r.findEntry(header.Hash[:]); e == nil || e.missingCount > 0 {
		batches, err := r.Directory.ParseBatches(r.Collection, block.Batches)
		if err == nil {
			err = header.CheckBatches(r.Self.Cluster().Shard, batches)
		}
		if err != nil {
			return 0, err
		}
		remoteDigests, err := header.ParseRemoteDigests(r.Self.Cluster().Shard, block.RemoteDigests)
		if err != nil {
			return 0, err
		}
		if e == nil {
			r.addEntry(&entry{Block: &Block{Header: header, Batches: batches, RemoteDigests: remoteDigests}})
		} else {
			e.Batches, e.missingCount = batches, 0
		}
	}
	verified := r.findEntry(header.Hash[:])
	isNew := !verified.isLinked
	if r.acceptCertificate(certificate); isNew {
		onVerified(verified.Block)
	}
	r.Advance()
	return header.Height, nil
}
