package flowcontrol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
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

	// A backlog of windowsPerBacklog windows needs a slowdown. Honest origins stay below that, also while they probe.
	windowsPerBacklog = 2.5
	// A header omits keys and free steps, so a block can take 16 times its declared work. minBacklogWork is then about
	// 6 s on a quarter of a core. Executors that have missed TargetLatency may also be pausing for a snapshot, and get less.
	minBacklogWork, minLateBacklogWork = 100 * time.Millisecond, 40 * time.Millisecond
	// drainingMargin covers the work that is admitted, but not yet delivered, when a window shrinks.
	drainingMargin = 1.25
	// drainFactor makes ordering slower than execution, so that the backlog shrinks.
	drainFactor = 2
	// Executors that have released nothing for stallTimeout are stopped or wait, and so use no core.
	stallTimeout = 15 * time.Second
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

// Slowdown keeps the ordering of one collection from outrunning its execution.
//
// A faulty origin skips admission, and a faulty leader skips the pool, so only voters can limit the work. While a cluster
// is backlogged, each of them delays its vote for a block in proportion to that block's work. A small block hardly waits.
// A cluster whose executors have stopped withdraws its request, so that its outage does not slow the other members.
type Slowdown struct {
	budget     *Budget
	collection ledger.CollectionID
	// window counts the declared nanoseconds of all work that this cluster executes, whichever origin has admitted it.
	window window
	lag    lagMonitor
	// drainingLimit covers the backlog at the window's last decrease. It is at most the limit before that.
	drainingLimit float64
	// progressAt is the time of the last release, or from which one has been owed.
	progressAt time.Time
	requests   requestTable
	toVoters   sentRequest
	// interval travels in the same message as the slowdown.
	interval releaseInterval
	// voters are the recipients of the last message.
	voters []ledger.NodeID
	// peakWork is the highest work of the recent proposals, and peakByteWork that of their bytes.
	peakWork, peakByteWork decayingValue
	// These are the rules of the last committed block. Orderers of v0.3.0 refuse a step above maxSlowdownStep,
	// and those of v0.4.0 would replace a leader that obeys the collection's interval.
	HasByteSlowdowns, HasCollectionIntervals bool
}

func newSlowdown(b *Budget, collection ledger.CollectionID) Slowdown {
	peak := decayingValue{halfLife: 2 * MaxInterval}
	return Slowdown{
		budget: b, collection: collection, window: newWindow(float64(minLateBacklogWork) / windowsPerBacklog),
		requests: requestTable{parameters: b.parameters}, peakWork: peak, peakByteWork: peak,
		interval: releaseInterval{requests: requestTable{parameters: b.parameters}, transactionCount: newDecayingSum(ratePeriod)},
	}
}

// AddBlock takes a delivered block's work for this cluster. hasRelease means that the cluster will release a bundle or
// a checkpoint for it.
func (w *Slowdown) AddBlock(height uint64, work time.Duration, hasRelease bool, voters []ledger.NodeID) {
	now := w.budget.env.Now()
	if len(w.window.owed) == 0 {
		w.progressAt = now
	}
	w.window.noteDelivered(height, float64(work), hasRelease, now)
	w.updateRequest(voters)
}

// NoteAnswered takes the height of a verified release, and reports whether this orderer's request has changed.
func (w *Slowdown) NoteAnswered(height uint64, voters []ledger.NodeID) (hasChanged bool) {
	if now := w.budget.env.Now(); height > w.window.answeredHeight {
		limit := w.getBacklogLimit(now)
		if last, found := w.window.noteAnswered(height, now); found {
			w.interval.releaseDelay = last.getDelay(now)
		}
		if w.window.decreasedAt.Equal(now) {
			w.drainingLimit = min(limit, drainingMargin*w.window.getWork())
		}
		w.progressAt = now
		var lag time.Duration
		if deliveredAt, found := w.FindOldestUnanswered(); found {
			lag = max(now.Sub(deliveredAt), 0)
		}
		w.lag.addSample(lag)
	}
	return w.updateRequest(voters)
}

// FindOldestUnanswered returns when this orderer delivered the oldest block for which its executors owe a release.
func (w *Slowdown) FindOldestUnanswered() (deliveredAt time.Time, found bool) {
	if len(w.window.owed) == 0 {
		return time.Time{}, false
	}
	return w.window.owed[0].deliveredAt, true
}

// HasLateReleases reports whether this orderer requests a block interval for this collection's releases.
func (w *Slowdown) HasLateReleases() bool { return w.interval.toVoters.step > 0 }

// getBacklogLimit follows a decrease of the window only once the work that the larger window has admitted is answered.
func (w *Slowdown) getBacklogLimit(now time.Time) float64 {
	limit := windowsPerBacklog * w.window.getSize(now)
	if owed := w.window.owed; len(owed) > 0 && !owed[0].deliveredAt.After(w.window.decreasedAt) {
		return max(limit, w.drainingLimit)
	}
	return limit
}

// selectWindowStep returns zero for a backlog that honest origins can cause. Otherwise it returns the lowest step that
// limits ordering to the executors' recent rate, divided by drainFactor.
func (w *Slowdown) selectWindowStep(now time.Time) step {
	if len(w.window.owed) == 0 {
		return 0
	}
	oldest, backlog, limit := w.window.owed[0], w.window.getWork(), w.getBacklogLimit(now)
	if timing.GetRemaining(TargetLatency, oldest.deliveredAt, now) > 0 {
		// The executors have probably executed the blocks before the oldest one that is owed a release.
		backlog, limit = w.window.deliveredWork-oldest.deliveredWork+oldest.work, max(limit, float64(minBacklogWork))
	}
	if backlog < limit {
		return 0
	}
	selected, rate := step(1), min(w.window.recentWork.getValue(now), w.window.size)/float64(TargetLatency)
	for selected < maxByteSlowdownStep && rate*float64(int(minSlowdown)<<(selected-1)) < drainFactor {
		selected++
	}
	return selected
}

func (w *Slowdown) updateRequest(voters []ledger.NodeID) (isSent bool) {
	b, now := w.budget, w.budget.env.Now()
	var own step
	if timing.GetRemaining(stallTimeout, w.progressAt, now) > 0 {
		// Other members see the step, so it uses no figure of another collection. Those that share the executors make the lag grow.
		own = min(max(w.lag.selectStep(), w.selectWindowStep(now)), w.getMaxStep())
	}
	var interval step
	if w.HasCollectionIntervals {
		interval = w.interval.updateStep(&w.window, w.progressAt, now)
	}
	hasNewVoters := w.toVoters.step+w.interval.toVoters.step > 0 && !slices.Equal(voters, w.voters)
	// Under a longer request for all collections, each collection's messages would only add to the overload.
	hasNewInterval := w.interval.toVoters.isOutdated(interval, now) && max(interval, w.interval.toVoters.step) > b.getRequestedStep(now)
	if !hasNewVoters && !hasNewInterval && !w.toVoters.isOutdated(own, now) {
		return false
	}
	w.requests.addRequest(b.self, own, now)
	w.interval.requests.addRequest(b.self, interval, now)
	w.toVoters, w.interval.toVoters, w.voters = sentRequest{own, now}, sentRequest{interval, now}, voters
	w.sendRequest(voters...)
	return true
}

func (w *Slowdown) getMaxStep() step {
	if w.HasByteSlowdowns {
		return maxByteSlowdownStep
	}
	return maxSlowdownStep
}

func (w *Slowdown) sendRequest(recipients ...ledger.NodeID) {
	body := &wire.Message_BudgetRequest{BudgetRequest: &wire.BudgetRequest{Step: uint32(w.toVoters.step), IntervalStep: uint32(w.interval.toVoters.step)}}
	w.budget.sendMessage(&wire.Message{Collection: uint64(w.collection), Body: body}, recipients)
}

// HandleRequest takes the request of a member's orderer.
func (w *Slowdown) HandleRequest(from ledger.NodeID, request *wire.BudgetRequest) error {
	if step(request.GetStep()) > maxByteSlowdownStep {
		return fmt.Errorf("budget request has step %d, which exceeds %d", request.GetStep(), maxByteSlowdownStep)
	}
	if step(request.GetIntervalStep()) > maxIntervalStep {
		return fmt.Errorf("budget request has interval step %d, which exceeds %d", request.GetIntervalStep(), maxIntervalStep)
	}
	if step(request.GetStep()) > w.getMaxStep() {
		return ErrStepOfLaterFormat
	}
	w.requests.addRequest(from, step(request.GetStep()), w.budget.env.Now())
	w.interval.requests.addRequest(from, step(request.GetIntervalStep()), w.budget.env.Now())
	return nil
}

// HandleLinkUp repeats a request that peer may have lost with its previous connection or with a restart.
func (w *Slowdown) HandleLinkUp(peer ledger.NodeID) {
	if slices.Contains(w.voters, peer) && w.toVoters.isUnexpired(w.budget.env.Now()) {
		w.sendRequest(peer)
	}
}

// NoteProposal takes the work of a proposed block and of its bytes, and returns how long after its arrival this voter may vote for it.
func (w *Slowdown) NoteProposal(work, byteWork time.Duration) (voteDelay time.Duration) {
	now := w.budget.env.Now()
	w.peakWork.raiseValue(float64(work), now)
	w.peakByteWork.raiseValue(float64(byteWork), now)
	return w.requests.getObeyedStep(now).computeVoteDelay(work, byteWork)
}

// getTimeoutExtension returns the delay of a commit that the other voters' vote delays explain.
func (w *Slowdown) getTimeoutExtension() time.Duration {
	now := w.budget.env.Now()
	return delaysPerCommit * w.requests.getToleratedStep(now).computeVoteDelay(w.peakWork.getDuration(now), w.peakByteWork.getDuration(now))
}
