package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// silentLeaderDivisor shortens the timeout of a new leader that has sent nothing,
// so that several paused leaders in a row are replaced within a second.
const silentLeaderDivisor = 3

// GetLeaderTimeout returns how long the leader may take to commit a batch that
// it was sent. It grows linearly with the terms that have failed in a row.
func (r *Replica) GetLeaderTimeout() time.Duration {
	failedTermCount := r.rules.Term - max(r.getCommittedTerm(), getEntryTerm(r.rules.Term))
	return max(r.timeouts.getLeaderTimeout(), r.timeouts.getSyncTimeout()) * time.Duration(2+failedTermCount) / 2
}

// getCommittedTerm returns the last term of this epoch with a commit, or its first term.
func (r *Replica) getCommittedTerm() uint64 { return max(r.committed.Term, r.committee.GetFirstTerm()) }

// Complain asks the committee to end the current term. A complaint binds the
// voter to nothing: it keeps voting until a quorum has complained. The term is
// durable first: recovery relies on a complainer never voting in an earlier one.
func (r *Replica) Complain() {
	if r.IsVoting() {
		r.sendComplaint()
	}
}

func (r *Replica) sendComplaint() {
	now := r.env.Now()
	ballot := Ballot{Kind: kindComplain, Round: Round{Term: r.rules.Term}}
	if timing.GetRemaining(minRelayTimeout, r.complainedAt, now) > 0 {
		return
	}
	r.complainedAt = now
	r.saveRecord(func() {
		signature := r.sign(ballot.Frame(r.committee.getSigningID()))
		r.ownComplaint = buildDirectVote(ballot, signature)
		r.sendVotes(r.ownComplaint, r.peers...)
		r.addVotes(ballot, []*wire.Signature{signature}, false)
		r.Advance()
	})
}

// enterTerm moves to a term that a quorum has asked for, reported in or voted in.
func (r *Replica) enterTerm(term uint64) {
	hadCommit, wasLeader := r.committed.Term == r.rules.Term, r.GetLeader() == r.Self
	if !r.rules.EnterTerm(term) {
		return
	}
	r.env.Logger().Info("new leader", "collection", r.Collection.Name, "term", GetTermNumber(term),
		"leader", r.Directory.FormatNodeName(r.GetLeader()))
	r.leading, r.complainedAt = leadingState{}, time.Time{}
	r.voting.notarize.close()
	r.voting.finalize.close()
	r.resetRelays()
	r.timeouts.startTerm()
	if hadCommit {
		r.changeBudget.countChange(r.env.Now())
	}
	if hadCommit && wasLeader {
		// A leader cannot measure its own round trip, so it assumes that it was replaced as an outlier.
		r.speed.outlierTerm, r.speed.outlierAt = r.committed.Term, r.env.Now()
	}
	r.speed.startTerm(r.env.Now(), hadCommit)
	r.progressTimer.Stop()
	r.scheduleGossip()
	r.sendReport()
	r.joinComplaints()
	r.application.HandleNewTerm()
}

// sendReport tells the leader of a term without a notarized block what it must
// extend. The term is durable first, so no vote in an earlier one can follow.
func (r *Replica) sendReport() {
	term := r.rules.Term
	if !r.canReport() || term == r.committee.GetFirstTerm() || r.rules.Notarized.Term == term {
		return
	}
	report := &wire.Report{Term: term, NotarizedTerm: r.rules.Notarized.Term, NotarizedHeight: r.rules.Notarized.Height}
	message := &wire.TermStart{Report: report, Certificate: r.notarization}
	r.saveRecord(func() {
		report.Signature = r.sign(FrameReport(r.committee.getSigningID(), report))
		leader := r.committee.GetLeader(term)
		if leader == r.Self {
			r.addReport(report)
			r.Advance()
			return
		}
		if r.complaint != nil {
			r.sendVotes(r.complaint, leader)
		}
		r.send(&wire.Message{Body: &wire.Message_TermStart{TermStart: message}}, leader)
	})
}

// isAwaitingCommit reports whether the leader owes a commit regardless of
// pending batches: of a notarized block, or of the first block of its term.
func (r *Replica) isAwaitingCommit() bool {
	return r.rules.Notarized.IsAfter(getHeaderRound(r.committed)) || r.rules.Term > r.getCommittedTerm()
}

// isLeaderSilent reports whether the leader of a term without a commit has taken no part in starting it.
func (r *Replica) isLeaderSilent() bool {
	return r.rules.Term > max(r.getCommittedTerm(), r.responsiveTerm) && r.GetLeader() != r.Self
}

// noteLeaderActivity gives a leader that is no longer silent the full timeout, once per term.
func (r *Replica) noteLeaderActivity(from ledger.NodeID, message *wire.Message) {
	term := r.rules.Term
	// A leader that is catching up sends these two as well, and cannot lead.
	isParticipating := message.GetStatus() == nil && message.GetBlockRequest() == nil
	if from == r.GetLeader() && isParticipating && r.isLeaderSilent() {
		r.responsiveTerm = term
		r.progressTimer.Stop()
	}
	if votes := message.GetVotes(); votes.GetKind() == kindComplain && votes.GetTerm() == term && from == r.committee.GetLeader(term+1) {
		r.responsiveTerm = term + 1
	}
	// The next leader has lost its voting record since its complaint.
	if message.GetStatus().GetRecovering() && from == r.committee.GetLeader(term+1) {
		r.responsiveTerm = min(r.responsiveTerm, term)
	}
}

func (r *Replica) scheduleProgressTimeout() {
	switch {
	case !r.IsVoting() || !r.isAwaitingCommit():
		r.progressTimer.Stop()
	case r.progressTimer.IsRunning():
	case r.complainedAt.IsZero() && (r.env.IsLinkDown(r.GetLeader()) || !r.hasLeader()):
		r.progressTimer.Reset(0)
	case r.complainedAt.IsZero() && r.isLeaderSilent():
		r.progressTimer.Reset(r.GetLeaderTimeout() / silentLeaderDivisor)
	default:
		node.StartTimer(r.progressTimer, r.GetLeaderTimeout())
	}
}

func (r *Replica) handleProgressTimeout() {
	// A replica that knows of a later commit is behind; the leader is not at fault.
	if !getRound(r.finalization).IsAfter(getHeaderRound(r.committed)) || r.env.IsLinkDown(r.GetLeader()) || r.ignoresOrdinaryCommits() {
		r.ComplainAboutDelay()
		r.sendOpenVotes(r.peers...)
		r.sendReport()
	}
	if r.isAwaitingCommit() {
		node.StartTimer(r.progressTimer, r.GetLeaderTimeout())
	}
}
