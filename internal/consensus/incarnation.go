package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A replica votes only once every quorum has a witness that has synced its new incarnation. Any other disk of the
// orderer, and any copy from before the replica's start, has an earlier one, and its voting record counts as lost.
// See docs/internals/voter-recovery.md, "Superseded disks".

// SupersededWarning is the log message of an orderer that has learned of a later incarnation than its disk's.
const SupersededWarning = "a run on another disk has superseded this voting record"

// incarnationNonceBits are the random low bits of Incarnation.Number. They separate runs that start from the same number.
const incarnationNonceBits = 20

// maxIncarnationTimeMs leaves room in the other bits of Incarnation.Number for 2^43 increments.
const maxIncarnationTimeMs = 1 << 43

type incarnationState struct {
	// latest has each voter's latest known incarnation, and synced is its last durable value.
	latest, synced IncarnationList
	// announced is the incarnation that this replica has signed, or nil. It may vote once isWitnessed is set.
	announced   *wire.Incarnation
	isWitnessed bool
	// savedAt holds, by voter, when its incarnation last caused an immediate write of the voting record.
	savedAt map[ledger.NodeID]time.Time
	// isSaveDue means that the next gossip timeout writes the voting record.
	isSaveDue bool
}

func (s *incarnationState) setLatest(incarnation *wire.Incarnation) {
	s.latest = append(s.latest.DropOrderer(getIncarnationVoter(incarnation)), incarnation)
}

// ListSyncedIncarnations returns the incarnations of the durable voting record.
func (r *Replica) ListSyncedIncarnations() IncarnationList { return r.incarnations.synced }

// mergeIncarnations adopts the later ones of incarnations that have a signature by a key of this epoch, and returns their voters.
func (r *Replica) mergeIncarnations(incarnations ...*wire.Incarnation) (voters []ledger.NodeID) {
	for _, incarnation := range incarnations {
		voter := getIncarnationVoter(incarnation)
		if compareIncarnations(incarnation, r.incarnations.latest.findIncarnation(voter)) <= 0 {
			continue
		}
		if r.committee.Epoch == 0 && r.Collection.LacksDelegation(incarnation.GetSignature()) {
			continue
		}
		if r.committee.Epoch > 0 {
			incarnation = dropDelegation(incarnation)
		}
		signatures, message := []*wire.Signature{incarnation.GetSignature()}, frameIncarnation(r.Collection.ID, incarnation)
		if r.committee.verifySignatures(r.Directory.Suite, r.committee.GetFirstTerm(), signatures, func(int) []byte { return message }) != nil {
			continue
		}
		r.incarnations.setLatest(copyIncarnation(incarnation))
		voters = append(voters, voter)
	}
	return voters
}

func (r *Replica) restoreIncarnations(record *wire.VotingRecord) {
	r.mergeIncarnations(record.GetIncarnations()...)
	if own := IncarnationList(record.GetIncarnations()).findIncarnation(r.Self); own != nil && !r.joining.hasKey {
		r.incarnations.setLatest(own)
	}
	// The previous epoch's record may be unsynced until Start's sync. A peer must not hold an incarnation that its signer can lose.
	r.incarnations.synced = r.incarnations.latest.DropOrderer(r.Self)
	r.incarnations.savedAt = map[ledger.NodeID]time.Time{}
}

// permitSave allows one immediate write of the voting record per gossipPeriod for each of voters.
func (s *incarnationState) permitSave(voters []ledger.NodeID, now time.Time) (isPermitted bool) {
	for _, voter := range voters {
		if timing.GetRemaining(gossipPeriod, s.savedAt[voter], now) <= 0 {
			s.savedAt[voter], isPermitted = now, true
		}
	}
	return isPermitted
}

// noteIncarnations must precede any use of status as an answer.
func (r *Replica) noteIncarnations(from ledger.NodeID, status *wire.Status) error {
	if len(status.Incarnations) > len(r.committee.Voters) {
		return fmt.Errorf("status with %d incarnations for %d voters", len(status.Incarnations), len(r.committee.Voters))
	}
	voters := r.mergeIncarnations(slices.DeleteFunc(slices.Clone(status.Incarnations), func(incarnation *wire.Incarnation) bool {
		return getIncarnationVoter(incarnation) == r.Self && !r.joining.hasKey // The replaced orderer signed it.
	})...)
	if len(voters) == 0 {
		return nil
	}
	for _, voter := range voters {
		delete(r.joining.isRequestRepeated, voter)
		if delete(r.quorumLoss.answers, voter); !r.joining.hasQuorum {
			r.joining.answers.DeleteAnswer(voter)
		}
	}
	if slices.Contains(voters, r.Self) {
		r.restartRecovery()
	} else if !r.incarnations.permitSave(voters, r.env.Now()) {
		r.incarnations.isSaveDue = true
		r.scheduleGossip()
		return nil
	}
	request, stated := status.Request, getStatedProgress(status) // The callback must not retain the frame.
	r.saveRecord(func() {
		if request != 0 && slices.Contains(voters, from) {
			r.answerStatus(from, request, stated)
		}
	})
	return nil
}

// isSuperseded reports whether the answer status claims a complete voting record on a disk that a recovery has superseded.
func (r *Replica) isSuperseded(from ledger.NodeID, status *wire.Status) bool {
	stated := IncarnationList(status.Incarnations).findIncarnation(from)
	return newWitnessAnswer(status).isWitness && compareIncarnations(stated, r.incarnations.latest.findIncarnation(from)) < 0
}

// restartRecovery treats the voting record as incomplete. Its votes and certificates stay, since they only restrict the replica.
func (r *Replica) restartRecovery() {
	j := &r.joining
	if !j.isRecovering {
		r.env.Logger().Warn(SupersededWarning, "collection", r.Collection.Name)
	}
	j.isRecovering, j.isSalvaged, j.isVoting = true, false, false
	j.recoveryBatches, j.rejoinTerm, j.copied = RecoveryBatches{}, 0, nil
	r.incarnations.announced, r.incarnations.isWitnessed, r.quorumLoss.rejoinTerm = nil, false, 0
	r.recordOwnAnswer()
	r.scheduleGossip()
	r.application.HandleRecoveryStart()
}

// announceIncarnation signs and sends a new incarnation, once per start or recovery. A start must wait for a quorum of
// answers, which reveal a later disk. A recovery must wait for its rejoinTerm: while the collection is halted, the
// earlier disk may have the only record that can end the halt.
func (r *Replica) announceIncarnation() {
	if r.incarnations.announced != nil {
		return
	}
	// The time orders it after an interrupted run's that no answer had, which would otherwise cause a needless recovery.
	timeMs := uint64(min(max(r.env.Now().UnixMilli(), 0), maxIncarnationTimeMs))
	count := max(r.incarnations.latest.findIncarnation(r.Self).GetNumber()>>incarnationNonceBits+1, timeMs)
	nonce := binary.BigEndian.Uint32(catchup.ReadNonce(r.env, 4)) % (1 << incarnationNonceBits)
	r.incarnations.announced = signIncarnation(r.Config, r.Signer, r.committee.Epoch, count<<incarnationNonceBits|uint64(nonce))
	r.mergeIncarnations(r.incarnations.announced)
	r.saveRecord(func() {
		r.requestJoinStatus(r.peers...)
		r.Advance()
	})
}

// isIncarnationWitnessed reports whether a sufficient set of witnesses has synced the announced incarnation.
func (r *Replica) isIncarnationWitnessed() bool {
	answers := map[ledger.NodeID]witnessAnswer{}
	for voter, answer := range r.quorumLoss.answers {
		if voter != r.Self && compareIncarnations(answer.ownIncarnation, r.incarnations.announced) == 0 {
			answers[voter] = answer
		}
	}
	if compareIncarnations(r.incarnations.synced.findIncarnation(r.Self), r.incarnations.announced) == 0 {
		answers[r.Self] = r.buildOwnWitnessAnswer()
	}
	return len(answers) > 2*r.committee.faults && r.hasWitnesses(answers, func(witnessAnswer) bool { return true })
}
