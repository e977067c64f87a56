package catchup

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// A running node stays ready for maxUnconfirmedPeriods without its peers' confirmation, so that a peer
// that reaches a checkpoint a moment later is asked again in time.
const (
	confirmationPeriod    = 125 * time.Millisecond
	maxUnconfirmedPeriods = 4
)

// HolderTracker withholds readiness from a node whose disk may have the only honest copy of a checkpoint.
//
// A node with an old disk cannot tell an unreachable holder of a later checkpoint from a faulty peer, so it may report
// ready without that checkpoint. The holder can tell: it is ready only while as many peers as may be faulty have stated,
// on their current connections, that they hold its checkpoint. While the fault bound allows the loss of another disk,
// one of them is honest. So if every node is ready, no single disk has the only honest copy.
type HolderTracker struct {
	peers         []ledger.NodeID
	requiredCount int
	sendRequest   func(nonce uint64, peers ...ledger.NodeID)
	timer         node.Timer
	// nonce changes with each connection, so that no answer from a replaced disk counts.
	nonce uint64
	// latestHeight is that of this node's checkpoint. height follows it after each confirmation, so that it is no moving target.
	height, latestHeight uint64
	heldHeights          map[ledger.NodeID]uint64
	// periodCount counts the periods without a confirmation.
	periodCount int
}

// NewHolderTracker returns a tracker that needs the confirmation of requiredCount peers, and asks with sendRequest.
func NewHolderTracker(
	env node.Env, peers []ledger.NodeID, requiredCount int, sendRequest func(nonce uint64, peers ...ledger.NodeID),
) *HolderTracker {
	t := &HolderTracker{
		peers: peers, requiredCount: requiredCount, sendRequest: sendRequest,
		nonce: DrawRequestNonce(env), heldHeights: map[ledger.NodeID]uint64{},
	}
	t.timer = env.NewTimer(func() {
		t.periodCount++
		t.requestConfirmations()
	})
	return t
}

// Start takes the height of the stored checkpoint, or 0.
func (t *HolderTracker) Start(height uint64) {
	t.height, t.latestHeight, t.periodCount = height, height, maxUnconfirmedPeriods
	t.requestConfirmations()
}

// AdvanceHeight takes the height of a checkpoint that this node holds, and ignores any but a later one.
func (t *HolderTracker) AdvanceHeight(height uint64) {
	t.latestHeight = max(t.latestHeight, height)
	t.finishIfConfirmed()
}

// HandleLinkEvent runs when a connection to peer begins or ends. The peer may then have another disk.
func (t *HolderTracker) HandleLinkEvent(peer ledger.NodeID) {
	if slices.Contains(t.peers, peer) {
		t.nonce, t.height = t.nonce+1, t.latestHeight
		delete(t.heldHeights, peer)
		t.requestConfirmations()
	}
}

// RecordAnswer takes the height through which peer holds the checkpoints. It ignores the answer to another request.
func (t *HolderTracker) RecordAnswer(peer ledger.NodeID, nonce, heldHeight uint64) {
	if nonce == t.nonce && slices.Contains(t.peers, peer) {
		t.heldHeights[peer] = heldHeight
		t.finishIfConfirmed()
	}
}

// IsConfirmed reports whether enough peers hold this node's checkpoint, or did until a moment ago.
func (t *HolderTracker) IsConfirmed() bool { return t.periodCount < maxUnconfirmedPeriods }

func (t *HolderTracker) listPending() []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(t.peers), func(peer ledger.NodeID) bool { return t.heldHeights[peer] >= t.height })
}

func (t *HolderTracker) finishIfConfirmed() (isConfirmed bool) {
	if isConfirmed = len(t.peers)-len(t.listPending()) >= t.requiredCount; isConfirmed {
		t.periodCount = 0
		t.timer.Stop()
		if t.height < t.latestHeight {
			t.height = t.latestHeight
			t.timer.Reset(confirmationPeriod)
		}
	}
	return isConfirmed
}

func (t *HolderTracker) requestConfirmations() {
	if !t.finishIfConfirmed() {
		t.sendRequest(t.nonce, t.listPending()...)
		node.StartTimer(t.timer, confirmationPeriod)
	}
}
