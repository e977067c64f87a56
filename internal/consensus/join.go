package consensus

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A faulty orderer can submit recovery batches at will, so they end at most
// recoveryBurst terms in a row, and then one term per recoveryInterval.
const (
	recoveryBurst    = 4
	recoveryInterval = 30 * time.Second
	// maxTermsEndedPerOrigin bounds their total. A new term only lets a recovered voter vote sooner.
	maxTermsEndedPerOrigin = 4
	// rejoinTimeout is how long a recovering voter waits for that term. It then ends its
	// recovery without voting in the current term, which times out if it needs those votes.
	rejoinTimeout = 5 * time.Second
)

// joiningState keeps a replica that has just started from voting on stale knowledge.
type joiningState struct {
	nonce   uint64
	answers *catchup.Tracker
	// hasQuorum means that a quorum has answered this replica.
	hasQuorum bool
	// catchUpHeight was the committed height when the answers set isCaughtUp.
	catchUpHeight uint64
	// catchUpRound was the highest notarized round at that time.
	catchUpRound Round
	isCaughtUp   bool
	isVoting     bool
	// hasKey means that the committee has this orderer's key.
	hasKey bool
	// hasInitialRecord means that no replica had written the voting record that this one started from.
	hasInitialRecord bool
	// abstentionEnd is the last round in which an earlier run may have voted, and
	// abstainedTerm the last term in which the replica has withheld a vote.
	abstentionEnd Round
	abstainedTerm uint64

	// isRecovering means that the replica may have signed votes that it has forgotten.
	isRecovering bool
	// isSalvaged makes a recovering replica a witness. It comes from VotingRecord.Salvaged or from promoteCopiedRecord.
	isSalvaged bool
	// copied is nil unless the replica is recovering from a copied record.
	copied *copiedRecord
	// The first of recoveryBatches to commit sets rejoinTerm and batchCommittedAt.
	recoveryBatches  RecoveryBatches
	rejoinTerm       uint64
	batchCommittedAt time.Time
	// isRejoinUnsynced delays voting, and so readiness, until the end of the recovery is
	// durable. An operator replaces the next disk then, and a power loss must not undo it.
	isRejoinUnsynced bool

	// recoveryTerm is the last term that a recovery batch asked to end, and
	// burstRestoredAt is when the whole burst is available again.
	recoveryTerm    uint64
	burstRestoredAt time.Time
	// endedTerms holds, by origin, the terms that its recovery batches have made this replica complain about.
	endedTerms map[ledger.NodeID][]uint64
	// isRequestRepeated holds the peers that repeatJoinRequest has asked since their latest incarnation.
	isRequestRepeated map[ledger.NodeID]bool
}

func (r *Replica) needsAnswers() bool { return !r.joining.hasQuorum || r.needsWitnesses() }

func (r *Replica) needsWitnesses() bool {
	return r.joining.isRecovering || r.joining.hasKey && !r.incarnations.isWitnessed
}

// IsVoting reports whether the replica has joined the committee since it started.
func (r *Replica) IsVoting() bool { return r.joining.isVoting }

// HasKey reports whether the committee has this orderer's key.
func (r *Replica) HasKey() bool { return r.joining.hasKey }

// IsCaughtUp reports whether the replica has reached what a quorum had committed when it started.
func (r *Replica) IsCaughtUp() bool { return r.joining.isCaughtUp }

// GetCatchUpHeight returns the height at which the replica caught up, or zero if it never had to.
func (r *Replica) GetCatchUpHeight() uint64 { return r.joining.catchUpHeight }

// HasUndecidedCatchUp reports whether the highest notarization in a quorum's answers is neither committed nor superseded.
func (r *Replica) HasUndecidedCatchUp() bool {
	return r.joining.catchUpRound.IsAfter(getHeaderRound(r.committed))
}

// IsRecovering reports whether the replica needs a recovery batch ordered.
func (r *Replica) IsRecovering() bool { return r.joining.isRecovering }

func (r *Replica) initializeJoining() {
	j := &r.joining
	j.nonce, j.answers = catchup.DrawRequestNonce(r.env), catchup.NewTracker(r.committee.Voters, r.containsQuorum)
	j.endedTerms, j.isRequestRepeated = map[ledger.NodeID][]uint64{}, map[ledger.NodeID]bool{}
	r.recordOwnAnswer()
}

func (r *Replica) recordOwnAnswer() {
	r.joining.answers.RecordAnswer(r.Self, catchup.Answer{Height: r.finalization.GetHeight(), IsRecovering: r.joining.isRecovering})
}

func (r *Replica) requestJoinStatus(peers ...ledger.NodeID) {
	if !r.needsAnswers() {
		return
	}
	status := r.buildStatus()
	status.Request, status.Incarnations = r.joining.nonce, r.incarnations.synced
	pending := peers
	if r.joining.isRecovering {
		status.RejoinTerm = r.getRequestedTerm()
	} else if !r.needsWitnesses() {
		pending = slices.DeleteFunc(r.joining.answers.ListPending(r.finalization.GetHeight()), func(voter ledger.NodeID) bool {
			return !slices.Contains(peers, voter)
		})
	}
	for _, peer := range pending {
		r.gossip.joinRequests[peer] = joinRequest{isUnanswered: true}
	}
	r.send(&wire.Message{Body: &wire.Message_Status{Status: status}}, pending...)
}

// noteJoinStatus must follow the handling of the status's certificates. The height of an
// answer is the highest finalized one, since the replica can fetch only what is certified.
func (r *Replica) noteJoinStatus(from ledger.NodeID, status *wire.Status) {
	if status.AnswerTo == r.joining.nonce {
		delete(r.gossip.joinRequests, from)
		answer := catchup.Answer{Height: r.finalization.GetHeight(), IsRecovering: status.Recovering || status.Ended}
		answer.IsRecovering = answer.IsRecovering || r.isSuperseded(from, status)
		r.joining.answers.RecordAnswer(from, answer)
	}
}

// repeatJoinRequest saves a gossip period if peer has just entered the epoch, or has voided its answer with a new incarnation.
// It does so once, since two voters whose answers do not count would otherwise answer requests with requests without end.
func (r *Replica) repeatJoinRequest(peer ledger.NodeID) {
	j := &r.joining
	if _, hasAnswered := r.quorumLoss.answers[peer]; !hasAnswered && r.needsWitnesses() && !j.isRecovering && !j.isRequestRepeated[peer] {
		j.isRequestRepeated[peer] = true
		r.requestJoinStatus(peer)
	}
}

func (r *Replica) advanceJoining() {
	j := &r.joining
	if !j.hasQuorum && j.answers.HasQuorum() {
		if j.hasQuorum = true; !j.isCaughtUp {
			r.startAbstention()
		}
	}
	if r.limitAbstention(); r.IsVoting() {
		return
	}
	if !j.isCaughtUp && (j.answers.IsCaughtUp(r.committed.Height) || j.hasQuorum && r.ignoresOrdinaryCommits()) {
		j.isCaughtUp, j.catchUpHeight, j.catchUpRound = true, r.committed.Height, r.rules.Notarized
	}
	canRejoin := j.isRecovering && j.rejoinTerm != 0
	if j.hasKey && (canRejoin || j.hasQuorum && !j.isRecovering) {
		r.announceIncarnation()
	}
	if canRejoin && (!j.hasKey || r.isIncarnationWitnessed()) &&
		(r.rules.Term >= j.rejoinTerm || timing.GetRemaining(rejoinTimeout, j.batchCommittedAt, r.env.Now()) <= 0) {
		j.isRecovering, j.isSalvaged, j.copied, j.isRejoinUnsynced = false, false, nil, true
		if !j.hasKey {
			r.incarnations.setLatest(SignDeferredIncarnation(r.Config, r.committee.Epoch, r.committed.Height))
		}
		r.saveRecord(func() {
			j.isRejoinUnsynced = false
			r.recordOwnAnswer()
			r.Advance()
		})
	}
	if !j.isRecovering && r.incarnations.announced != nil && r.isIncarnationWitnessed() {
		r.incarnations.isWitnessed = true
	}
	if j.isVoting = j.hasKey && j.isCaughtUp && !r.needsWitnesses() && !j.isRejoinUnsynced; !j.isVoting {
		return
	}
	clear(r.quorumLoss.answers) // Their size is quadratic in the voters.
	r.sendReport()
	// A saved block lacks the certificates for its check. If it needs this vote, the next term replaces it.
	if r.rules.Voted.Term == r.rules.Term && r.rules.Voted.IsAfter(r.rules.Notarized) && !r.isVoteUnchecked {
		r.castVote(Ballot{kindNotarize, r.rules.Voted, r.votedHash})
	}
}

// BuildRecoveryBatch returns a batch with a fresh nonce for the committee to order.
//
// The block that commits it was notarized without this replica and after it
// started, so its forgotten votes are all in that block's term or earlier ones.
// It votes again from the next term, which the commit makes the voters ask for.
func (r *Replica) BuildRecoveryBatch() []byte {
	return r.joining.recoveryBatches.BuildBatch(r.env, r.Config, r.committed.Height)
}

// RecoveryBatches remembers the latest recovery batches that an orderer has built since it started.
type RecoveryBatches struct{ digests []ledger.Hash }

// BuildBatch returns a batch of config.Self with a fresh nonce.
func (b *RecoveryBatches) BuildBatch(env node.Env, config Config, baseHeight uint64) []byte {
	encoded := ledger.EncodeRecoveryBatch(config.Signer, config.Collection.ID, config.Self, baseHeight, catchup.ReadNonce(env, 16))
	const maxDigests = 64
	b.digests = append(b.digests[max(0, len(b.digests)-maxDigests):], ledger.ComputeBatchDigest(encoded))
	return encoded
}

// Contains reports whether BuildBatch returned batch.
func (b *RecoveryBatches) Contains(batch *ledger.Batch) bool {
	return slices.Contains(b.digests, batch.Digest)
}

func (r *Replica) noteRecoveryBatches(block *Block) {
	j := &r.joining
	for _, batch := range block.Batches {
		if !batch.IsRecovery {
			continue
		}
		if j.rejoinTerm == 0 && j.recoveryBatches.Contains(batch) {
			j.rejoinTerm = block.Header.Term + 1
			j.batchCommittedAt = r.env.Now()
		}
		if _, isVoter := r.committee.FindSeat(batch.Origin); isVoter && block.Header.Term == r.rules.Term {
			r.endTermForRecovery(batch.Origin)
		}
	}
}

func (r *Replica) endTermForRecovery(origin ledger.NodeID) {
	j := &r.joining
	terms := slices.Compact(append(j.endedTerms[origin], r.rules.Term))
	if len(terms) <= maxTermsEndedPerOrigin && j.permitEndingTerm(r.rules.Term, r.env.Now()) {
		j.endedTerms[origin] = terms
		r.Complain()
	}
}

func (j *joiningState) permitEndingTerm(term uint64, now time.Time) bool {
	if term == j.recoveryTerm {
		return true
	}
	debt := min(max(j.burstRestoredAt.Sub(now), 0), recoveryBurst*recoveryInterval)
	if debt <= (recoveryBurst-1)*recoveryInterval {
		j.recoveryTerm, debt = term, debt+recoveryInterval
	}
	j.burstRestoredAt = now.Add(debt)
	return term == j.recoveryTerm
}
