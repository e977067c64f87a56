package consensus

// A copied voting record may be an old one, so its voter recovers as after a lost disk, and is no witness. That alone
// would halt a cluster for good if all of its orderers' files were moved. If 2f+1 voters of its cluster are no
// witnesses, the voter therefore becomes one once it has reached the term and the notarization of every other voter of
// the cluster. Its state then covers every record in the cluster, whichever orderer has which one.
// See docs/internals/voter-recovery.md, "Copied files".

// copiedRecord is the state of a recovery that started from VotingRecord.Copied.
type copiedRecord struct {
	// rejoinTerm is that of the record.
	rejoinTerm uint64
	// requiredTerm is the highest term in the cluster's answers, or zero unless the replica must become a witness.
	requiredTerm uint64
}

// getRejoinTerm returns the term before which the orderer may have forgotten votes, as far as it knows.
func (r *Replica) getRejoinTerm() uint64 {
	if copied := r.joining.copied; copied != nil {
		return max(r.joining.rejoinTerm, copied.rejoinTerm)
	}
	return r.joining.rejoinTerm
}

// getRequestedTerm returns the term that a recovering replica asks its peers to enter, or zero.
func (r *Replica) getRequestedTerm() uint64 {
	if copied := r.joining.copied; copied != nil {
		return max(r.quorumLoss.rejoinTerm, copied.requiredTerm)
	}
	return r.quorumLoss.rejoinTerm
}

// promoteCopiedRecord takes the next step toward making the replica a witness, if its cluster needs that.
func (r *Replica) promoteCopiedRecord() {
	copied := r.joining.copied
	if copied == nil || r.joining.isSalvaged {
		return
	}
	copied.requiredTerm = 0
	term, hasHighestNotarization, nonWitnessCount := copied.rejoinTerm, true, 1
	for _, peer := range r.peers {
		if peer.Cluster() != r.Self.Cluster() {
			continue
		}
		answer, hasAnswered := r.quorumLoss.answers[peer]
		if !hasAnswered {
			return
		}
		term = max(term, answer.term)
		hasHighestNotarization = hasHighestNotarization && !answer.notarized.IsAfter(r.rules.Notarized)
		if !answer.isWitness {
			nonWitnessCount++
		}
	}
	if nonWitnessCount <= 2*r.committee.faults {
		return
	}
	copied.requiredTerm = term
	r.requestTerm(term)
	r.joining.isSalvaged = r.rules.Term >= term && hasHighestNotarization
}
