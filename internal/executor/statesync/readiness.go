package statesync

import (
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const (
	heightRequestPeriod = 250 * time.Millisecond
	// A recovery waits for every peer for 30 s after an empty disk, and otherwise for 1 s.
	emptyDiskWaitPeriods = 120
	keptDiskWaitPeriods  = 4
)

// Readiness withholds readiness from a started executor until it has what its peers have.
//
// Operators replace the next disk once a node is ready, and state exists only on
// executors. The filters cannot tell whether this one has it all again, since
// they announce height 0 after a restart. The peers can: g of the other 2g hold
// each stable checkpoint, so any g+1 with intact disks include a holder. With
// g of 2 or more that holder may lie, and only all peers include an honest one.
// After a timeout g+1 suffice, which at g=1 are still all peers.
//
// A disk that has state may be an old copy, so its executor asks too. An old
// copy is itself one of the g faults, so after a timeout g peers suffice to include
// an honest one. No executor is ready below a checkpoint that a peer has proved.
//
// Those peers need not include a holder, so each holder also needs the confirmation of catchup.HolderTracker.
type Readiness struct {
	scope   scope
	answers *catchup.RoundTracker
	holders *catchup.HolderTracker
	timer   node.Timer
	// periodCount counts the request periods.
	periodCount int
	// hasRepeatedRound means that the first round of requests has ended.
	hasRepeatedRound bool

	// wasDiskEmpty is stored, so that it survives a restart during the recovery.
	isActive, isFinishing, wasDiskEmpty bool
}

// NewReadiness must run before a missing genesis is installed. handleTimeout is called when Advance may
// have a new result for the same height.
func (s *Service) NewReadiness(collection *ledger.Collection, handleTimeout func()) (*Readiness, error) {
	r, id := &Readiness{scope: scope{s, collection}, isActive: true}, uint64(collection.ID)
	r.timer = s.env.NewTimer(func() {
		r.periodCount++
		r.RequestHeights()
		handleTimeout()
	})
	_, hasGenesis, err := s.store.GetGenesisRoot(id)
	if err == nil && !hasGenesis && r.scope.getBase() == nil {
		err = s.store.SetRecovering(id, true)
	}
	if err == nil {
		r.wasDiskEmpty, err = s.store.IsRecovering(id)
	}
	peerCount := s.directory.ExecutorFaults
	if r.wasDiskEmpty {
		peerCount++
	}
	sources := slices.Sorted(slices.Values(s.peers))
	r.answers = catchup.NewRoundTracker(sources, catchup.RequireCount(peerCount), catchup.DrawRequestNonce(s.env))
	r.holders = catchup.NewHolderTracker(s.env, sources, s.directory.ExecutorFaults, r.sendRequest)
	return r, err
}

// Start takes the last stored block that is a checkpoint, whether or not it is stable.
func (r *Readiness) Start(checkpointHeight uint64) {
	r.RequestHeights()
	r.holders.Start(checkpointHeight)
}

// GetHolders returns the tracker of the peers that hold this executor's checkpoint.
func (r *Readiness) GetHolders() *catchup.HolderTracker { return r.holders }

func (r *Readiness) sendRequest(nonce uint64, peers ...ledger.NodeID) {
	body := &wire.ExecutorMessage_HeightRequest{HeightRequest: &wire.HeightRequest{Nonce: nonce}}
	r.scope.sendMessage(&wire.ExecutorMessage{Body: body}, peers...)
}

// RequestHeights asks the peers that have not yet answered from an intact disk, and repeats that periodically.
func (r *Readiness) RequestHeights() {
	if !r.isActive {
		return
	}
	r.sendRequest(r.answers.GetRoundNonce(), r.answers.ListPending(math.MaxUint64)...)
	r.timer.Reset(heightRequestPeriod)
}

// AnswerRequest reports this executor's stored height and stable checkpoint to a peer that asked.
func (r *Readiness) AnswerRequest(from ledger.NodeID, request *wire.HeightRequest, height uint64, checkpoint *wire.StableCheckpoint) {
	if slices.Contains(r.scope.peers, from) {
		report := &wire.HeightReport{Height: height, Recovering: r.wasDiskEmpty, Checkpoint: checkpoint, Nonce: request.GetNonce()}
		if r.wasDiskEmpty {
			report.RecoveryNonce = r.answers.GetStartNonce()
		}
		r.scope.sendMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_HeightReport{HeightReport: report}}, from)
	}
}

// IsReady reports whether the executor has reached its peers since it started.
func (r *Readiness) IsReady() bool { return !r.isActive }

// isAwaitingFirstReports is true after a start, until the peers have reported their checkpoints or have had the time to.
func (r *Readiness) isAwaitingFirstReports() bool {
	return r.isActive && !r.answers.HasQuorum() && r.periodCount < keptDiskWaitPeriods
}

// IsAwaiting reports whether a report of sender counts.
func (r *Readiness) IsAwaiting(sender ledger.NodeID) bool {
	return r.isActive && slices.Contains(r.scope.peers, sender)
}

// RecordReport takes an awaited report, and the height of the stable checkpoint once the report's own is verified.
func (r *Readiness) RecordReport(from ledger.NodeID, report *wire.HeightReport, checkpointHeight uint64) {
	r.answers.RecordProvedHeight(checkpointHeight)
	if report.GetRecovering() && report.GetNonce() != r.answers.GetRoundNonce() {
		return
	}
	r.answers.RecordRecoveryNonce(from, report.GetRecoveryNonce())
	r.answers.RecordAnswer(from, catchup.Answer{Height: report.GetHeight(), IsRecovering: report.GetRecovering()})
}

// confirmReachedPeers reports whether the peers' heights allow the recovery to end. It may start a round of requests.
func (r *Readiness) confirmReachedPeers(height uint64) bool {
	waitPeriods := keptDiskWaitPeriods
	if r.wasDiskEmpty {
		waitPeriods = emptyDiskWaitPeriods
	}
	if r.periodCount >= waitPeriods && r.answers.IsCaughtUp(height) {
		return true
	}
	isConfirmed, isNewRound := r.answers.ConfirmReachedAll(height)
	// Rounds after the second wait for the timer, since a faulty peer can cause any number of them.
	if isNewRound && !r.hasRepeatedRound {
		r.hasRepeatedRound = true
		r.RequestHeights()
	}
	return isConfirmed
}

// Advance ends the recovery if it can. The executor has stored the genesis and the blocks through height.
func (r *Readiness) Advance(height uint64) {
	if !r.isActive || r.isFinishing || !r.confirmReachedPeers(height) {
		return
	}
	r.timer.Stop()
	if !r.wasDiskEmpty {
		r.isActive = false
		return
	}
	r.isFinishing = true
	r.scope.runJob(func() error { return r.scope.store.SetRecovering(r.scope.getID(), false) }, func() {
		r.isActive, r.wasDiskEmpty = false, false
	})
}
