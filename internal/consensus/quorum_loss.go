package consensus

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// No recovery batch can commit while the voters with a voting record are no quorum. A recovering voter then takes
// its state from witnesses: voters with a complete record, of which every quorum has one. It first learns a term
// above all of its forgotten votes, and then the highest notarization that the witnesses hold in that term.
// See docs/internals/voter-recovery.md, "The loss of more than f voting records".

// recoveryClaimLifetime keeps recoveries that followed each other from adding up to a lost quorum.
const recoveryClaimLifetime = 4 * time.Second

// While more than f voters of a cluster claim to be recovering, a replica requests every
// peer's status once per statusPollPeriod. A peer is unreachable after statusPollTimeout without an answer.
const (
	statusPollPeriod  = time.Second
	statusPollTimeout = 4 * time.Second
)

type quorumLossState struct {
	// polledAt is the time of the last poll, and unansweredSince holds that of each peer's first unanswered one.
	polledAt        time.Time
	unansweredSince map[ledger.NodeID]time.Time
	// stalledSince is the first of the successive polls that found the committed block at polledHeight.
	stalledSince time.Time
	polledHeight uint64
	// claimedAt holds the voters whose last Status stated that they are recovering, with its arrival time.
	claimedAt map[ledger.NodeID]time.Time
	// answers holds each voter's last answer since this replica started, until it votes.
	answers map[ledger.NodeID]witnessAnswer
	// rejoinTerm follows the term of every forgotten vote, or is zero.
	rejoinTerm uint64
}

type witnessAnswer struct {
	isWitness        bool
	term, syncedTerm uint64
	notarized        Round
	// ownIncarnation is this replica's in the incarnations of a peer's answer.
	ownIncarnation *wire.Incarnation
}

// newWitnessAnswer retains no part of status, whose frame may be of any size.
func newWitnessAnswer(status *wire.Status) witnessAnswer {
	return witnessAnswer{
		isWitness: !status.Recovering || status.Salvaged, syncedTerm: status.SyncedTerm,
		// A voter that has recovered before its RejoinTerm may have been in that term earlier.
		term:      max(status.Term, status.RejoinTerm),
		notarized: Round{status.NotarizedTerm, status.NotarizedHeight},
	}
}

func (r *Replica) buildOwnWitnessAnswer() witnessAnswer {
	answer := newWitnessAnswer(r.buildStatus())
	return answer
}

func (r *Replica) claimsRecovery(voter ledger.NodeID) bool {
	if voter == r.Self {
		return r.joining.isRecovering
	}
	return timing.GetRemaining(recoveryClaimLifetime, r.quorumLoss.claimedAt[voter], r.env.Now()) > 0
}

// countRecoveryClaims returns the highest number of voters of one cluster that claim to be recovering.
func (r *Replica) countRecoveryClaims() (claimCount int) {
	for cluster := range slices.Chunk(r.committee.Voters, r.committee.getClusterSize()) {
		claimCount = max(claimCount, len(cluster)-len(slices.DeleteFunc(slices.Clone(cluster), r.claimsRecovery)))
	}
	return claimCount
}

// IsRecoveryBlocked reports whether a voter is recovering, and the other reachable ones are no quorum for its recovery batch.
func (r *Replica) IsRecoveryBlocked() bool {
	return r.countRecoveryClaims() > 0 && !r.containsQuorum(slices.DeleteFunc(slices.Clone(r.committee.Voters), func(voter ledger.NodeID) bool {
		return r.claimsRecovery(voter) || voter != r.Self && r.isUnreachable(voter)
	}))
}

// isUnreachable includes a connected peer that does not run this collection or epoch.
func (r *Replica) isUnreachable(peer ledger.NodeID) bool {
	since, isUnanswered := r.quorumLoss.unansweredSince[peer]
	return r.env.IsLinkDown(peer) || isUnanswered && r.isPolling() && r.quorumLoss.polledAt.Sub(since) >= statusPollTimeout
}

func (r *Replica) isPolling() bool {
	return timing.GetRemaining(statusPollTimeout, r.quorumLoss.polledAt, r.env.Now()) > 0
}

func (r *Replica) pollPeers() {
	q, now := &r.quorumLoss, r.env.Now()
	if timing.GetRemaining(statusPollPeriod, q.polledAt, now) > 0 || r.countRecoveryClaims() <= r.committee.faults {
		return
	}
	if !r.isPolling() || q.polledHeight != r.committed.Height {
		q.stalledSince, q.polledHeight = now, r.committed.Height
	}
	if !r.isPolling() {
		q.unansweredSince = map[ledger.NodeID]time.Time{}
	}
	q.polledAt = now
	for _, peer := range r.peers {
		if _, isUnanswered := q.unansweredSince[peer]; !isUnanswered {
			q.unansweredSince[peer] = now
		}
	}
	r.requestStatus(r.peers...)
}

// isQuorumLost needs more than f claims in one cluster, so that an outage and false claims alone end no term.
func (r *Replica) isQuorumLost() bool {
	return r.countRecoveryClaims() > r.committee.faults && (r.IsRecoveryBlocked() || r.isRecoveryStalled())
}

// isRecoveryStalled reports whether no block has committed during statusPollTimeout of polls, as when a member answers
// and does not vote. A running progress timeout ends the term instead, so that false claims cannot shorten it.
func (r *Replica) isRecoveryStalled() bool {
	q := &r.quorumLoss
	return r.isPolling() && q.polledHeight == r.committed.Height && q.polledAt.Sub(q.stalledSince) >= statusPollTimeout &&
		(!r.IsVoting() || !r.isAwaitingCommit())
}

func (r *Replica) noteRecoveryStatus(from ledger.NodeID, status *wire.Status) {
	q := &r.quorumLoss
	if delete(q.claimedAt, from); status.Recovering {
		q.claimedAt[from] = r.env.Now()
	}
	if status.AnswerTo != 0 {
		delete(q.unansweredSince, from)
	}
	if status.Recovering || r.joining.isRecovering {
		r.pollPeers()
	}
	if r.needsWitnesses() && status.AnswerTo == r.joining.nonce && !status.Ended && !r.isSuperseded(from, status) {
		answer := newWitnessAnswer(status)
		if own := IncarnationList(status.Incarnations).findIncarnation(r.Self); own != nil {
			answer.ownIncarnation = IncarnationList{own}.DropSignatures()[0]
		}
		q.answers[from] = answer
	}
	if status.Request == 0 || status.RejoinTerm <= r.syncedTerm {
		return
	}
	if r.isQuorumLost() {
		r.requestTerm(status.RejoinTerm)
	} else {
		// A voter that lacks only the committee's key sends no requests, and so no claim.
		r.requestStatus(slices.DeleteFunc(slices.Clone(r.peers), func(peer ledger.NodeID) bool {
			return peer == from || peer.Cluster() != from.Cluster()
		})...)
	}
}

// requestTerm takes the next step toward a durable term of at least term. Unlike Complain, it works before the replica votes.
func (r *Replica) requestTerm(term uint64) {
	if r.rules.Term < term && r.joining.hasKey {
		r.sendComplaint()
	} else if r.syncedTerm < r.rules.Term {
		r.saveRecord(func() {})
	}
}

// recoverFromWitnesses runs once per gossip period while the replica recovers.
func (r *Replica) recoverFromWitnesses() {
	q := &r.quorumLoss
	if !r.isQuorumLost() {
		return
	}
	if r.promoteCopiedRecord(); r.incarnations.announced != nil {
		return
	}
	q.answers[r.Self] = r.buildOwnWitnessAnswer()
	// The lowest sufficient term counts, so a faulty voter outside the witnesses cannot raise it.
	for _, voter := range r.committee.Voters {
		term := q.answers[voter].term + 1
		if (q.rejoinTerm == 0 || term < q.rejoinTerm) && r.hasWitnesses(q.answers, func(a witnessAnswer) bool { return a.term < term }) {
			q.rejoinTerm = term
		}
	}
	if q.rejoinTerm == 0 {
		return
	}
	r.requestTerm(q.rejoinTerm)
	isCovered := func(a witnessAnswer) bool {
		return a.syncedTerm >= q.rejoinTerm && !a.notarized.IsAfter(r.rules.Notarized)
	}
	if r.rules.Term >= q.rejoinTerm && r.findMissingCertificate() == nil && r.hasWitnesses(q.answers, isCovered) {
		r.env.Logger().Warn("recovered without a quorum of voting records", "collection", r.Collection.Name)
		r.joining.rejoinTerm = q.rejoinTerm
		r.abstainInTerm(q.rejoinTerm - 1)
		r.Advance()
	}
}

// hasWitnesses reports whether every quorum includes a witness whose answer satisfies isAccepted. The witnesses of
// a cluster count if they are 2f+1, or if each of its other voters has answered that it is no witness.
func (r *Replica) hasWitnesses(answers map[ledger.NodeID]witnessAnswer, isAccepted func(witnessAnswer) bool) bool {
	var answered, others []ledger.NodeID
	for cluster := range slices.Chunk(r.committee.Voters, r.committee.getClusterSize()) {
		isComplete := true
		remaining := slices.DeleteFunc(slices.Clone(cluster), func(voter ledger.NodeID) bool {
			answer, hasAnswered := answers[voter]
			isComplete = isComplete && hasAnswered && (!answer.isWitness || isAccepted(answer))
			return answer.isWitness && isAccepted(answer)
		})
		if isComplete || len(remaining) <= r.committee.faults {
			answered, others = append(answered, cluster...), append(others, remaining...)
		} else {
			others = append(others, cluster...)
		}
	}
	return r.containsQuorum(answered) && !r.containsQuorum(others)
}
