package catchup

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// RoundTracker is a Tracker for a node that may also proceed once it has reached all sources, including recovering ones.
//
// Sources that lost their disks in turn may each have answered while empty, and all hold the data again. Their
// answers therefore count only if two rounds of requests show that they were recovering at the same time.
type RoundTracker struct {
	*Tracker
	// startNonce identifies this node's start, and roundNonce the current round of requests.
	startNonce, roundNonce uint64
	// recoveryNonces holds the startNonce of each source that has answered this round
	// while it was recovering. earlierRecoveryNonces is the same for the previous round.
	recoveryNonces, earlierRecoveryNonces map[ledger.NodeID]uint64
}

// NewRoundTracker returns a tracker in its first round. startNonce is a result of DrawRequestNonce.
func NewRoundTracker(sources []ledger.NodeID, isQuorum Quorum, startNonce uint64) *RoundTracker {
	return &RoundTracker{
		Tracker: NewTracker(sources, isQuorum), startNonce: startNonce, roundNonce: startNonce,
		recoveryNonces: map[ledger.NodeID]uint64{},
	}
}

// GetStartNonce returns the recovery nonce for this node's own answers, while it is recovering.
func (t *RoundTracker) GetStartNonce() uint64 { return t.startNonce }

// GetRoundNonce returns the nonce for requests. The caller must ignore a recovering source's answer to any other.
func (t *RoundTracker) GetRoundNonce() uint64 { return t.roundNonce }

// RecordRecoveryNonce must accompany each recorded answer. recoveryNonce is zero unless source is recovering.
func (t *RoundTracker) RecordRecoveryNonce(source ledger.NodeID, recoveryNonce uint64) {
	t.recoveryNonces[source] = recoveryNonce
}

// ConfirmReachedAll reports whether no source has anything above height, and all recovering ones were so at the same
// time. If only the latter is unknown, it discards the answers and starts a round, whose requests the caller must send.
func (t *RoundTracker) ConfirmReachedAll(height uint64) (isConfirmed, isNewRound bool) {
	if !t.HasReachedAll(height) {
		return false, false
	}
	if t.areRecoveriesConcurrent() {
		return true, false
	}
	t.roundNonce++
	clear(t.answers)
	t.earlierRecoveryNonces, t.recoveryNonces = t.recoveryNonces, map[ledger.NodeID]uint64{}
	return false, true
}

// areRecoveriesConcurrent reports whether every source that is recovering in this round
// was so, without a restart, in the previous one.
func (t *RoundTracker) areRecoveriesConcurrent() bool {
	return !slices.ContainsFunc(t.sources, func(source ledger.NodeID) bool {
		return t.recoveryNonces[source] != 0 && t.recoveryNonces[source] != t.earlierRecoveryNonces[source]
	})
}
