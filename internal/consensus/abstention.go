package consensus

import "math"

// A voter cannot tell whether its disk is an old copy. After every start it therefore signs no
// notarize vote in a round in which it may have signed one. See docs/internals/voter-recovery.md, "Old disks".

// maxVoteLead is how many heights a forgotten vote can be above the highest notarization that a quorum's
// answers prove. The vote's parent had a quorum of votes, and each of those voters had synced the grandparent's notarization.
const maxVoteLead = 2

// unboundedHeight makes a Round follow every other of its term.
const unboundedHeight = math.MaxUint64

// startAbstention runs once a quorum has answered.
func (r *Replica) startAbstention() {
	isNewCollection := r.joining.hasInitialRecord && r.notarization == nil &&
		r.committee.Epoch == GetFirstEpoch(r.Collection) && r.rules.Term == r.committee.GetFirstTerm()
	if !isNewCollection && len(r.peers) > 0 {
		r.abstainInTerm(r.rules.Term)
	}
}

func (r *Replica) abstainInTerm(term uint64) {
	r.joining.abstentionEnd = Round{term, unboundedHeight}
}

// limitAbstention uses the first notarization in the abstention's term that the replica knows.
func (r *Replica) limitAbstention() {
	if end := &r.joining.abstentionEnd; end.Term == r.rules.Notarized.Term {
		end.Height = min(end.Height, r.rules.Notarized.Height+maxVoteLead)
	}
}

// mayHaveVoted reports whether an earlier run may have signed a notarize vote for round that the voting record lacks.
func (r *Replica) mayHaveVoted(round Round) bool {
	return !round.IsAfter(r.joining.abstentionEnd) || round.Term < r.joining.rejoinTerm
}

// MayHaveVotedInNextEpoch reports whether an earlier run may have committed the block that has ended the epoch.
func (r *Replica) MayHaveVotedInNextEpoch() bool {
	return !getHeaderRound(r.committed).IsAfter(r.joining.abstentionEnd)
}

// abstainFromProposal complains once per term, so that the term ends at once if more than f voters abstain.
func (r *Replica) abstainFromProposal(e *entry) {
	e.proposal.isRejected = true
	if r.joining.abstainedTerm != r.rules.Term {
		r.joining.abstainedTerm = r.rules.Term
		r.Complain()
	}
}

// IsUnstarted reports whether the replica knows of no notarization, and no quorum has answered it since it started.
func (r *Replica) IsUnstarted() bool { return !r.joining.hasQuorum && r.notarization == nil }
