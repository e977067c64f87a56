package statesync

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	minTransferTimeout = time.Second
	maxTransferTimeout = 8 * time.Second
	// maxExtendedTimeout replaces maxTransferTimeout in steps, while the peers answer only after their timeouts.
	maxExtendedTimeout = 64 * maxTransferTimeout
)

// source chooses the peer from which a transfer copies. It changes the peer
// after a timeout, a broken link or invalid data, and if another may be much faster.
type source struct {
	scope
	// current is 0 if there is no peer.
	current  ledger.NodeID
	rotation peers.Rotation
	// failureCount is the number of peer changes in this transfer.
	failureCount int
	extension    timeoutExtension
	// repeatRequests asks the new peer for what is outstanding. It is nil between transfers.
	repeatRequests func()

	timer node.Timer
	// When timer started, the transfer had been waiting for waited, and current had sent answerCount answers.
	waited      time.Duration
	answerCount int
	// waitedAtAnswer is the part of waited through the last timeout in which current answered another transfer.
	waitedAtAnswer time.Duration
	latencies      pageLatencies
}

// timeoutExtension raises the limit of a transfer's timeout. A late answer is dropped, so peers that are all slower
// than a fixed limit would be asked in turn without end. Peers that are only down do not raise it.
type timeoutExtension struct {
	doublingCount int
	// Both fields cover the time since the last doubling or verified data.
	timeoutCount  int
	hasLateAnswer bool
}

func (e *timeoutExtension) getLimit() time.Duration {
	return timing.ComputeBackoff(maxTransferTimeout, maxExtendedTimeout, e.doublingCount)
}

func (e *timeoutExtension) noteLateAnswer() { e.hasLateAnswer = true }

func (e *timeoutExtension) noteProgress() { e.timeoutCount, e.hasLateAnswer = 0, false }

// noteTimeout takes a timeout at the limit, which doubles once peerCount of them have passed without progress.
func (e *timeoutExtension) noteTimeout(peerCount int) {
	if e.timeoutCount++; e.timeoutCount >= peerCount && e.hasLateAnswer {
		*e = timeoutExtension{doublingCount: e.doublingCount + 1}
	}
}

func newSource(scope scope) *source {
	s := &source{scope: scope, latencies: pageLatencies{byPeer: map[ledger.NodeID]latencyMeasurement{}}}
	s.timer = s.env.NewTimer(s.handleTimeout)
	s.current = s.rotation.SelectNext(s.peers, func(ledger.NodeID) bool { return false })
	return s
}

func (s *source) startTransfer(repeatRequests func()) {
	if s.repeatRequests == nil {
		s.transferCount++
	}
	s.repeatRequests, s.failureCount, s.extension = repeatRequests, 0, timeoutExtension{}
	if s.current != 0 && s.env.IsLinkDown(s.current) {
		s.current = s.rotation.SelectNext(s.peers, s.env.IsLinkDown)
	}
	repeatRequests()
}

func (s *source) finishTransfer() {
	if s.repeatRequests != nil {
		s.transferCount--
	}
	s.repeatRequests = nil
	s.timer.Stop()
}

// sendRequest starts the timeout unless it is running.
func (s *source) sendRequest(peer ledger.NodeID, message *wire.ExecutorMessage) {
	if peer == 0 {
		return
	}
	s.sendMessage(message, peer)
	if !s.timer.IsRunning() {
		s.startTimer(0)
	}
}

// getTimeout doubles the timeout whenever every peer has failed.
func (s *source) getTimeout() time.Duration {
	return timing.ComputeBackoff(minTransferTimeout, s.extension.getLimit(), s.failureCount/len(s.peers))
}

func (s *source) startTimer(waited time.Duration) {
	s.waited, s.answerCount = waited, s.answerCounts[s.current]
	s.waitedAtAnswer = min(s.waitedAtAnswer, waited)
	s.timer.Reset(s.getTimeout())
}

// noteAnswer restarts the timeout, or stops it if no request is outstanding.
func (s *source) noteAnswer(from ledger.NodeID, isWaiting bool) {
	s.answerCounts[from]++
	if isWaiting {
		s.startTimer(0)
	} else {
		s.timer.Stop()
	}
}

// handleTimeout waits for a peer that is answering other collections, behind which this one may be queued. With many
// transfers it also tolerates a longer silence, since all of them would repeat their requests at once.
func (s *source) handleTimeout() {
	waited := s.waited + s.getTimeout()
	if s.answerCounts[s.current] > s.answerCount {
		s.waitedAtAnswer = waited
	}
	maxSilence := min(time.Duration(s.transferCount)*minTransferTimeout/2, maxTransferTimeout)
	if waited-s.waitedAtAnswer < maxSilence && waited < time.Duration(len(s.directory.Collections))*maxTransferTimeout {
		s.startTimer(waited)
		return
	}
	if s.getTimeout() == s.extension.getLimit() {
		s.extension.noteTimeout(len(s.peers))
	}
	s.changePeer()
}

// rejectPeer reports invalid data from peer, and repeats the requests at another one.
func (s *source) rejectPeer(peer ledger.NodeID, cause error) {
	s.env.ReportMisbehavior(peer, cause)
	s.skipPeer(peer)
}

// skipPeer repeats the requests at another peer.
func (s *source) skipPeer(peer ledger.NodeID) {
	if peer == s.current {
		s.changePeer()
	} else {
		s.repeatRequests()
	}
}

func (s *source) handleLinkDown(peer ledger.NodeID) {
	if s.repeatRequests != nil && peer == s.current {
		s.changePeer()
	}
}

// replaceSlowPeer changes to a peer that may be twice as fast as a slow current one. It repeats no request.
func (s *source) replaceSlowPeer() {
	if s.latencies.totalLatency < latencyWindow {
		return
	}
	now := s.env.Now()
	latency := s.latencies.closeWindow(s.current, now)
	if latency > slowPageLatency {
		s.selectPeer(func(peer ledger.NodeID) bool { return s.latencies.getLatency(peer, now) < latency/2 })
	}
}

// selectPeer directs further requests to the next connected peer for which isEligible holds, if there is one.
func (s *source) selectPeer(isEligible func(ledger.NodeID) bool) {
	isSkipped := func(peer ledger.NodeID) bool { return s.env.IsLinkDown(peer) || !isEligible(peer) }
	if slices.ContainsFunc(s.peers, func(peer ledger.NodeID) bool { return !isSkipped(peer) }) {
		s.current = s.rotation.SelectNext(s.peers, isSkipped)
		s.latencies.discardSamples()
	}
}

// measureWait returns the time since start, which a jump of the clock can make arbitrary, within the running timeout.
func (s *source) measureWait(start time.Time) time.Duration {
	return min(max(s.env.Now().Sub(start), 0), s.waited+s.getTimeout())
}

// changePeer follows a failure, which counts as one page that took the whole timeout.
func (s *source) changePeer() {
	s.timer.Stop()
	s.latencies.recordFailure(s.current, s.waited+s.getTimeout(), s.env.Now())
	s.failureCount++
	s.current = s.rotation.SelectNext(s.peers, s.env.IsLinkDown)
	s.repeatRequests()
}
