package flowcontrol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// minSlowdown leaves a backlogged collection a quarter of one core of an executor. Each further step halves that.
	minSlowdown          = 4
	maxSlowdownStep step = 4
	// The steps above it slow only the work of a block's bytes, which may hold 16 times more keys than that work covers.
	// A faulty member that requests them can therefore hardly slow small transactions further.
	maxByteSlowdownStep step = 8
	// At maxSlowdownStep, minBlockWork covers what the smallest block can load and write within its budgets.
	minBlockWork = 4 * time.Millisecond
	// A batch may wait for the votes of the current block and of its own. The third delay covers the decay of peakWork.
	delaysPerCommit = 3
)

// ErrStepOfLaterFormat refuses a step that needs HasByteSlowdowns. Its sender may be honest, and have committed the change of format first.
var ErrStepOfLaterFormat = errors.New("budget request has a step of a later format")

// computeVoteDelay returns how long the vote for a block waits under a work request of step s. byteWork is a part of its work.
func (s step) computeVoteDelay(work, byteWork time.Duration) time.Duration {
	if s == 0 {
		return 0
	}
	return min(max(max(work, minBlockWork)*minSlowdown<<(min(s, maxSlowdownStep)-1), byteWork*minSlowdown<<(s-1)), MaxInterval)
}

// WorkThrottle keeps the ordering of one collection from outrunning its execution.
//
// A faulty origin skips admission, and a faulty leader skips the pool, so only voters can limit the work. While a cluster
// is backlogged, each of them delays its vote for a block in proportion to that block's work. A small block hardly waits.
// A cluster whose executors have stopped withdraws its request, so that its outage does not slow the other members.
type WorkThrottle struct {
	budget     *Budget
	collection ledger.CollectionID
	backlog    backlog
	requests   requestTable
	toVoters   sentRequest
	// voters are the recipients of toVoters.
	voters []ledger.NodeID
	// peakWorkSeconds is the highest work of the recent proposals, and peakByteWorkSeconds that of their bytes.
	peakWorkSeconds, peakByteWorkSeconds decayingValue
	// HasByteSlowdowns is the rule of the last committed block. Orderers of v0.3.0 refuse a step above maxSlowdownStep.
	HasByteSlowdowns bool
}

// AddBlock takes a delivered block's work for this cluster. hasRelease means that the cluster will release a bundle or
// a checkpoint for it.
func (w *WorkThrottle) AddBlock(height uint64, work time.Duration, hasRelease bool, voters []ledger.NodeID) {
	w.backlog.addBlock(height, work, hasRelease, w.budget.env.Now())
	w.updateRequest(voters)
}

// NoteAnswered takes the height of a verified release, and reports whether this orderer's request has changed.
func (w *WorkThrottle) NoteAnswered(height uint64, voters []ledger.NodeID) (hasChanged bool) {
	w.backlog.removeThrough(height, w.budget.env.Now())
	return w.updateRequest(voters)
}

// FindOldestUnanswered returns when this orderer delivered the oldest block for which its executors owe a release.
func (w *WorkThrottle) FindOldestUnanswered() (deliveredAt time.Time, found bool) {
	if len(w.backlog.markers) == 0 {
		return time.Time{}, false
	}
	return w.backlog.markers[0].deliveredAt, true
}

func (w *WorkThrottle) updateRequest(voters []ledger.NodeID) (isSent bool) {
	b, now := w.budget, w.budget.env.Now()
	var own step
	if w.backlog.isCompeting(now) {
		growthSteps := int(w.backlog.growth / escalationLag)
		// Other members see the step, so it uses no figure of another collection. Those that share the executors make the lag grow.
		own = step(min(1+growthSteps, int(maxSlowdownStep)))
		own = min(max(own, w.backlog.selectWindowStep(now)), w.getMaxStep())
	}
	if !w.toVoters.isOutdated(own, now) {
		return false
	}
	w.requests.addRequest(b.self, own, now)
	w.toVoters, w.voters = sentRequest{own, now}, voters
	w.sendRequest(voters...)
	return true
}

func (w *WorkThrottle) getMaxStep() step {
	if w.HasByteSlowdowns {
		return maxByteSlowdownStep
	}
	return maxSlowdownStep
}

func (w *WorkThrottle) sendRequest(recipients ...ledger.NodeID) {
	body := &wire.Message_BudgetRequest{BudgetRequest: &wire.BudgetRequest{Step: uint32(w.toVoters.step)}}
	w.budget.sendMessage(&wire.Message{Collection: uint64(w.collection), Body: body}, recipients)
}

// HandleRequest takes the request of a member's orderer.
func (w *WorkThrottle) HandleRequest(from ledger.NodeID, request *wire.BudgetRequest) error {
	if step(request.GetStep()) > maxByteSlowdownStep {
		return fmt.Errorf("budget request has step %d, which exceeds %d", request.GetStep(), maxByteSlowdownStep)
	}
	if step(request.GetStep()) > w.getMaxStep() {
		return ErrStepOfLaterFormat
	}
	w.requests.addRequest(from, step(request.GetStep()), w.budget.env.Now())
	return nil
}

// HandleLinkUp repeats a request that peer may have lost with its previous connection or with a restart.
func (w *WorkThrottle) HandleLinkUp(peer ledger.NodeID) {
	if slices.Contains(w.voters, peer) && w.toVoters.isUnexpired(w.budget.env.Now()) {
		w.sendRequest(peer)
	}
}

// NoteProposal takes the work of a proposed block and of its bytes, and returns how long after its arrival this voter may vote for it.
func (w *WorkThrottle) NoteProposal(work, byteWork time.Duration) (voteDelay time.Duration) {
	now := w.budget.env.Now()
	w.peakWorkSeconds.setValue(max(w.peakWorkSeconds.getValue(now), work.Seconds()), now)
	w.peakByteWorkSeconds.setValue(max(w.peakByteWorkSeconds.getValue(now), byteWork.Seconds()), now)
	return w.requests.getObeyedStep(now).computeVoteDelay(work, byteWork)
}

// getTimeoutExtension returns the delay of a commit that the other voters' vote delays explain.
func (w *WorkThrottle) getTimeoutExtension() time.Duration {
	now := w.budget.env.Now()
	tolerated := w.requests.getToleratedStep(now)
	if tolerated == 0 {
		return 0
	}
	getPeak := func(seconds *decayingValue) time.Duration {
		return time.Duration(seconds.getValue(now) * float64(time.Second))
	}
	return delaysPerCommit * tolerated.computeVoteDelay(getPeak(&w.peakWorkSeconds), getPeak(&w.peakByteWorkSeconds))
}
