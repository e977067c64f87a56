package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A response from another member is limited to what its link carries in maxResponseDuration, and at least minByteLimit.
	minByteLimit        = 256 << 10
	maxResponseDuration = 2 * time.Second
)

// fetchTurnState tracks the block requests to other members. The voters of a cluster share a downlink. If that
// limits a fetch, they request in round-robin order, and forward the responses, so that each block crosses it once.
// A turn is one request. It starts when the previous voter forwards its response, or after a timeout.
type fetchTurnState struct {
	// timer starts this voter's next turn. It runs from the start of the round-robin until the end of the fetch.
	timer node.Timer
	// remainingCount is the number of turns that timer waits for. It only decreases
	// between this voter's turns, so a faulty peer cannot keep postponing the next one.
	remainingCount int
	// source owes the response to this voter's last turn, or is zero.
	source ledger.NodeID
	// firstHeight and notarizedHeight are from the time of the last request to another member.
	firstHeight, notarizedHeight uint64
	// nextHeight follows the last block of any voter's turn.
	nextHeight uint64
	// failedHeight was the first uncommitted height when the last failureCount responses had no usable block.
	failedHeight uint64
	failureCount int
	// isSuperseded means that a concurrent turn of a peer has finished first, and has started the next one.
	isSuperseded bool
	byteLimit    int
	// expiryCount counts the expired requests since the last response.
	expiryCount int
	timeout     timing.TransferTimeout
	brokenLinks peers.BrokenLinkSet
}

func (r *Replica) isRemotePeer(peer ledger.NodeID) bool { return peer.Cluster() != r.Self.Cluster() }

func (r *Replica) listClusterPeers() []ledger.NodeID { return r.peers[:r.committee.getClusterSize()-1] }

func (r *Replica) isFetchingInTurns() bool { return r.fetching.turns.timer.IsRunning() }

func (r *Replica) resetFetchTurns() {
	t := &r.fetching.turns
	t.timer.Stop()
	*t = fetchTurnState{timer: t.timer}
}

// getTurnTimeout returns about twice the duration of the recent responses.
func (r *Replica) getTurnTimeout() time.Duration {
	return r.fetching.turns.timeout.GetTimeout(r.timeouts.getLeaderTimeout()) * 2 / 3
}

// countTurnsAfter returns the number of connected voters after previous and before this one.
func (r *Replica) countTurnsAfter(previous ledger.NodeID) (turnCount int) {
	for _, peer := range r.listClusterPeers() {
		if peer == previous {
			turnCount = 0
		} else if !r.env.IsLinkDown(peer) {
			turnCount++
		}
	}
	return turnCount
}

func (r *Replica) scheduleTurn(remainingCount int) {
	t := &r.fetching.turns
	t.remainingCount = remainingCount
	t.timer.Reset(time.Duration(remainingCount) * r.getTurnTimeout())
}

func (r *Replica) startTurn() {
	t, target := &r.fetching.turns, r.findMissingCertificate()
	if target == nil {
		return
	}
	firstHeight := max(t.nextHeight, r.committed.Height+1)
	if t.source != 0 {
		r.deprioritizeSource(t.source, r.getTurnTimeout())
		if firstHeight <= t.firstHeight {
			t.timeout.NoteExpiry()
		}
	}
	t.source, t.isSuperseded = r.selectSource(r.peers[len(r.listClusterPeers()):]), false
	r.sendBlockRequest(t.source, firstHeight, target)
	r.scheduleTurn(r.countTurnsAfter(r.Self) + 1)
}

// noteRemoteExpiry starts the round-robin once more requests have expired than the faulty voters of a cluster explain.
func (r *Replica) noteRemoteExpiry() {
	t := &r.fetching.turns
	t.timeout.NoteExpiry()
	if t.expiryCount++; t.expiryCount > r.committee.faults {
		r.scheduleTurn(r.Self.Index() + 1)
	}
}

// noteRemoteResponse adapts the timeout and the byte limit, and reports whether the link limits the fetch.
func (r *Replica) noteRemoteResponse(response *wire.Blocks, duration time.Duration) (isLinkSlow bool) {
	t, byteCount := &r.fetching.turns, response.SizeVT()
	t.timeout.NoteResponse(duration)
	t.expiryCount = 0
	if byteCount < minByteLimit {
		return false
	}
	bytesPerSecond := float64(byteCount) / max(duration, time.Millisecond).Seconds()
	t.byteLimit = int(min(bytesPerSecond*min(r.getTurnTimeout(), maxResponseDuration).Seconds(), maxFetchedBytes))
	hasLagGrown := r.rules.Notarized.Height >= t.notarizedHeight+uint64(len(response.Blocks))
	return duration > r.timeouts.getLeaderTimeout() || byteCount >= maxFetchedBytes && hasLagGrown
}

// finishTurn takes a response from another member that reached lastHeight, and its new, verified blocks.
func (r *Replica) finishTurn(from ledger.NodeID, isRequested bool, added []*wire.Block, lastHeight uint64) {
	t := &r.fetching.turns
	endsTurn := from == t.source && !t.isSuperseded
	switch {
	case from != t.source && !isRequested:
		r.noteUnrequestedHeight(lastHeight)
	case from != t.source:
		t.nextHeight = max(t.nextHeight, lastHeight+1)
	case lastHeight >= t.firstHeight:
		t.source, t.nextHeight = 0, max(t.nextHeight, lastHeight+1)
	default:
		if r.committed.Height >= t.failedHeight {
			t.failureCount = 0
		}
		// The last linked blocks may not be ancestors of the missing one.
		t.source, t.nextHeight, t.failedHeight, t.failureCount = 0, 0, r.committed.Height+1, t.failureCount+1
		r.deprioritizeSource(from, fetchDelay)
	}
	if len(added) > 0 {
		r.send(&wire.Message{Body: &wire.Message_Blocks{Blocks: &wire.Blocks{Blocks: added, EndsTurn: endsTurn}}}, r.listClusterPeers()...)
	}
	if endsTurn && len(added) > 0 {
		r.scheduleTurn(r.countTurnsAfter(r.Self))
	} else if endsTurn {
		t.timer.Reset(computeRetryDelay(t.failureCount))
	}
}

// noteUnrequestedHeight takes the last height of blocks that this voter has not requested. It ignores them from a
// failed turn until the next commit, since a faulty peer could keep sending a notarized block that was abandoned.
func (r *Replica) noteUnrequestedHeight(lastHeight uint64) {
	if t := &r.fetching.turns; r.committed.Height >= t.failedHeight {
		t.nextHeight = max(t.nextHeight, lastHeight+1)
	}
}

// notePeerTurn takes the last height of the blocks with which a voter of this cluster has ended its turn.
func (r *Replica) notePeerTurn(peer ledger.NodeID, lastHeight uint64) {
	t := &r.fetching.turns
	if !r.isFetchingInTurns() || lastHeight < t.firstHeight {
		return
	}
	r.noteUnrequestedHeight(lastHeight)
	t.isSuperseded = true
	if remainingCount := r.countTurnsAfter(peer); remainingCount < t.remainingCount {
		r.scheduleTurn(remainingCount)
	}
}
