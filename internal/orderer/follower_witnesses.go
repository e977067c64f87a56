package orderer

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// The followers of a cluster witness each other's incarnations, in the messages of catchUp.
// See docs/internals/voter-recovery.md, "Superseded disks".

// minMergeInterval limits the syncs that a faulty peer causes by signing incarnations.
const minMergeInterval = 100 * time.Millisecond

func (r *followerRecovery) needsWitnesses() bool {
	return r.log.voter == nil && (!r.isChecked || r.announced != nil)
}

// listPendingWitnesses returns a follower's peers that have not answered on their current connections.
// Readiness waits for only 2f answers, but any other peer may be the only one with a later incarnation of this orderer.
func (r *followerRecovery) listPendingWitnesses() []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(r.log.clusterPeers), func(peer ledger.NodeID) bool {
		_, hasAnswered := r.witnesses[peer]
		return r.log.voter != nil || hasAnswered || r.log.env.IsLinkDown(peer)
	})
}

// getAnnouncement returns announced once it is durable, and otherwise nil.
func (r *followerRecovery) getAnnouncement() *wire.Incarnation {
	if r.log.voter == nil && slices.Contains(r.synced, r.announced) {
		return r.announced
	}
	return nil
}

func (l *collectionLog) buildWitnessState() *wire.WitnessState {
	isRecovering, synced := l.isRecoveringFollower(), l.followerRecovery.synced
	if l.voter != nil {
		isRecovering, synced = l.voter.replica.IsRecovering(), l.voter.replica.ListSyncedIncarnations()
	}
	return &wire.WitnessState{Recovering: isRecovering, Incarnations: synced.SelectCluster(l.self.Cluster())}
}

// mergeIncarnations does nothing at a voter, whose replica owns the voting record.
// It returns false there, and if from has exceeded its rate of writes. Requests and answers are repeated.
func (r *followerRecovery) mergeIncarnations(from ledger.NodeID, received ...*wire.Incarnation) (isMerged bool) {
	if r.log.voter != nil {
		return false
	}
	merged, signers := consensus.IncarnationList(r.record.Incarnations).MergeCluster(r.log.buildConsensusConfig(), received)
	if len(signers) == 0 {
		return true
	}
	if slices.Contains(signers, r.log.self) {
		if !r.isNeeded {
			r.log.env.Logger().Warn(consensus.SupersededWarning, "collection", r.log.collection.Name)
		}
		r.isNeeded, r.announced, r.record.Salvaged, r.record.Copied = true, nil, false, false
		r.scheduleBatch()
	} else if timing.GetRemaining(minMergeInterval, r.mergedAt[from], r.log.env.Now()) > 0 {
		return false
	}
	r.record.Incarnations, r.mergedAt[from] = merged, r.log.env.Now()
	r.saveRecord()
	return true
}

func (r *followerRecovery) handleWitnessState(from ledger.NodeID, state *wire.WitnessState) error {
	if count := len(state.GetIncarnations()); count > r.log.directory.OrdererCount() {
		return fmt.Errorf("catch-up answer with %d incarnations for %d orderers", count, r.log.directory.OrdererCount())
	}
	if r.mergeIncarnations(from, state.GetIncarnations()...) {
		r.witnesses[from] = &wire.WitnessState{
			Recovering: state.GetRecovering(), Incarnations: consensus.IncarnationList(state.GetIncarnations()).DropSignatures(),
		}
		r.advance()
	}
	return nil
}

// isAnnouncementWitnessed reports whether all peers have synced announced, or 2f+1 that are not recovering.
func (r *followerRecovery) isAnnouncementWitnessed() bool {
	var holderCount, intactCount int
	for _, peer := range r.log.clusterPeers {
		state, hasAnswered := r.witnesses[peer]
		held, latest := consensus.IncarnationList(state.GetIncarnations()), r.record.Incarnations
		// A peer that lacks its own latest one runs on a superseded disk.
		if !hasAnswered || held.IsBehind(latest, r.log.self) || !state.Recovering && held.IsBehind(latest, peer) {
			continue
		}
		if holderCount++; !state.GetRecovering() {
			intactCount++
		}
	}
	return holderCount == len(r.log.clusterPeers) || intactCount > 2*r.log.directory.OrdererFaults
}
