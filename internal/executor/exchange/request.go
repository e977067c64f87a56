package exchange

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A timeout does not show that values were lost, and copies of delayed values would keep a slow link saturated.
// A link keeps the order of its messages, so values are requested only after a later message of their sender has arrived.

type sentRequest struct {
	isReplanned bool
	// lastProbeNumber is that of the last probe before the request.
	lastProbeNumber uint64
}

// RequestOverdueValues asks the siblings that have already executed b. Their
// push was lost, so an executor that is catching up does not wait for a timeout.
func (e *Exchange) RequestOverdueValues(b *plan.Block) {
	for _, peer := range e.listAwaitedPeers(b) {
		s := e.findSibling(peer)
		if s.executedHeight < b.Header.Height || b != e.round && !s.canRequestEarly() {
			continue
		}
		_, hasValues := s.findValues(b)
		sent, isSent := s.sentRequests[b.Header.Height]
		if !hasValues && (!isSent || sent.isReplanned != b.Cross.IsReplanned) {
			e.requestValues(b, peer)
		} else if b == e.round {
			e.sendProbe(peer)
		}
	}
}

func (e *Exchange) handleTimeout() {
	e.sendProbe(e.listAwaitedPeers(e.round)...)
	e.timer.Reset(e.backoff.GetNextDelay())
}

// HandleLinkUp probes peer if the current round lacks its values.
func (e *Exchange) HandleLinkUp(peer ledger.NodeID) {
	if e.isAwaited(peer) {
		e.sendProbe(peer)
	}
}

func (e *Exchange) sendProbe(peers ...ledger.NodeID) {
	e.probeNumber++
	probe := buildRequest(e.round)
	probe.ProbeNumber = e.probeNumber
	e.sendMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: probe}}, peers...)
}

// HandleProbeAnswer requests the values of the current round, unless it has done so since the probe.
func (e *Exchange) HandleProbeAnswer(peer ledger.NodeID, answer *wire.SliceProbeAnswer) {
	if !e.isAwaited(peer) || answer.GetHeight() != e.round.Header.Height {
		return
	}
	if e.findSibling(peer).sentRequests[answer.Height].lastProbeNumber < answer.ProbeNumber && answer.ProbeNumber <= e.probeNumber {
		e.requestValues(e.round, peer)
	}
}

func (e *Exchange) requestValues(b *plan.Block, peer ledger.NodeID) {
	s, request, list := e.findSibling(peer), buildRequest(b), b.ListCrossLoads(peer.Cluster().Shard)
	if s.sentRequests == nil {
		s.sentRequests = make(map[uint64]sentRequest)
	}
	s.sentRequests[b.Header.Height] = sentRequest{b.Cross.IsReplanned, e.probeNumber}
	request.LoadList = list.Encode(func(index int) bool { return b.Readers[list.Slots[index]].HasShard(b.Shard) })
	e.sendMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: request}}, peer)
}

func (e *Exchange) isAwaited(peer ledger.NodeID) bool {
	return e.round != nil && slices.Contains(e.listAwaitedPeers(e.round), peer)
}

// listAwaitedPeers returns the siblings whose values b still lacks. If g+1 of a shard have sent
// values without an agreement, it includes them, since one that lied may be honest by now.
func (e *Exchange) listAwaitedPeers(b *plan.Block) (peers []ledger.NodeID) {
	for shard, executors := range e.executors {
		if !b.Sources.HasShard(shard) || b.Header.Height <= e.baseHeight {
			continue
		}
		if _, isAgreed := e.findAgreedValues(b, shard); isAgreed {
			continue
		}
		hasConflict := e.countSenders(b, shard) > e.parameters.ExecutorFaults
		for index, peer := range executors {
			if _, found := e.siblings[shard][index].findValues(b); !found || hasConflict {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

func (e *Exchange) countSenders(b *plan.Block, shard int) (count int) {
	for index := range e.siblings[shard] {
		if _, found := e.siblings[shard][index].findValues(b); found {
			count++
		}
	}
	return count
}

func buildRequest(b *plan.Block) *wire.SliceRequest {
	header := b.Header
	return &wire.SliceRequest{
		Height: header.Height, Position: header.GetSectionStart(b.ShardCount) - 1,
		DependencyPositions: header.DependencyPositions, AddedDependencies: header.AddedDependencies,
		FormatVersion: header.FormatVersion, Replanned: b.Cross.IsReplanned,
	}
}
