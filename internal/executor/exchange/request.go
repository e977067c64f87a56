package exchange

import (
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// RequestOverdueValues asks the siblings that have already executed b. Their
// push was lost, so an executor that is catching up does not wait for a timeout.
func (e *Exchange) RequestOverdueValues(b *plan.Block) {
	e.requestValues(b, func(_ ledger.NodeID, s *sibling) bool { return s.executedHeight >= b.Header.Height })
}

func (e *Exchange) handleTimeout() {
	e.requestValues(e.round, func(ledger.NodeID, *sibling) bool { return true })
	e.timer.Reset(e.backoff.GetNextDelay())
}

// HandleLinkUp asks peer for the values that the current round lacks.
func (e *Exchange) HandleLinkUp(peer ledger.NodeID) {
	if e.round != nil {
		e.requestValues(e.round, func(id ledger.NodeID, _ *sibling) bool { return id == peer })
	}
}

// requestValues asks the selected siblings for the values that b still lacks. If g+1 of a shard have sent
// values without an agreement, it asks them again, since one that lied may be honest by now.
func (e *Exchange) requestValues(b *plan.Block, isSelected func(ledger.NodeID, *sibling) bool) {
	for shard, executors := range e.executors {
		if !b.Sources.HasShard(shard) {
			continue
		}
		var peers []ledger.NodeID
		hasConflict := e.countSenders(b, shard) > e.parameters.ExecutorFaults
		for index, peer := range executors {
			s := &e.siblings[shard][index]
			if _, found := s.findValues(b); (!found || hasConflict) && isSelected(peer, s) {
				peers = append(peers, peer)
			}
		}
		if len(peers) == 0 {
			continue
		}
		if _, isAgreed := e.findAgreedValues(b, shard); !isAgreed {
			e.sendMessage(
				&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: buildRequest(b, shard)}},
				peers...)
		}
	}
}

func (e *Exchange) countSenders(b *plan.Block, shard int) (count int) {
	for index := range e.siblings[shard] {
		if _, found := e.siblings[shard][index].findValues(b); found {
			count++
		}
	}
	return count
}

func buildRequest(b *plan.Block, shard int) *wire.SliceRequest {
	header, list := b.Header, b.ListCrossLoads(shard)
	return &wire.SliceRequest{
		Height: header.Height, Position: header.GetSectionStart(b.ShardCount) - 1,
		DependencyPositions: header.DependencyPositions, AddedDependencies: header.AddedDependencies,
		FormatVersion: header.FormatVersion, Replanned: b.Cross.IsReplanned,
		LoadList: list.Encode(func(index int) bool { return b.Readers[list.Slots[index]].HasShard(b.Shard) }),
	}
}
