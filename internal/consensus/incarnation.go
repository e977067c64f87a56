package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A recovery makes every earlier disk of the voter an old one, which an operator may yet reattach. The recovery
// therefore ends only once every quorum has a witness that has synced the voter's new incarnation. A voting record
// with an earlier incarnation counts as lost. See docs/protocol.md, "Superseded disks".

// incarnationNonceBits are the random low bits of Incarnation.Number. They separate recoveries that start from the same number.
const incarnationNonceBits = 32

// maxDeferredIncarnationNumber is above any block height, and below the number of any recovery as a voter.
const maxDeferredIncarnationNumber = 1 << 62

// incarnationList has at most one incarnation per voter. Records and messages share it, so it is immutable.
type incarnationList []*wire.Incarnation

type incarnationState struct {
	// latest has each voter's latest known incarnation, and synced is its last durable value.
	latest, synced incarnationList
	// announced is this disk's incarnation until the replica may vote with it, or nil.
	announced *wire.Incarnation
	// savedAt holds, by voter, when its incarnation last caused an immediate write of the voting record.
	savedAt map[ledger.NodeID]time.Time
	// isSaveDue means that the next gossip timeout writes the voting record.
	isSaveDue bool
}

// SignDeferredIncarnation returns an incarnation of config.Self, which has asked no witness for its last one.
// The committed height orders it instead. The witnesses get it before the disk's next vote.
func SignDeferredIncarnation(config Config, epoch uint32, height uint64) *wire.Incarnation {
	return signIncarnation(config, config.Signer, epoch, height+1)
}

func signIncarnation(config Config, signer crypto.Signer, epoch uint32, number uint64) *wire.Incarnation {
	incarnation := &wire.Incarnation{Epoch: epoch, Number: number}
	signature := signer.Sign(frameIncarnation(config.Collection.ID, incarnation))
	incarnation.Signature = &wire.Signature{Signer: uint32(config.Self), Signature: signature}
	return incarnation
}

func frameIncarnation(collection ledger.CollectionID, incarnation *wire.Incarnation) []byte {
	return frameNumbers("incarnation", nil, uint64(collection), uint64(incarnation.GetEpoch()), incarnation.GetNumber())
}

func getIncarnationVoter(incarnation *wire.Incarnation) ledger.NodeID {
	return ledger.NodeID(incarnation.GetSignature().GetSigner())
}

// compareIncarnations takes nil for the incarnation of a provisioned disk.
func compareIncarnations(a, b *wire.Incarnation) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetNumber(), b.GetNumber()))
}

func (l incarnationList) findIncarnation(voter ledger.NodeID) *wire.Incarnation {
	for _, incarnation := range l {
		if getIncarnationVoter(incarnation) == voter {
			return incarnation
		}
	}
	return nil
}

func (s *incarnationState) setLatest(incarnation *wire.Incarnation) {
	s.latest = append(slices.DeleteFunc(slices.Clone(s.latest), func(other *wire.Incarnation) bool {
		return getIncarnationVoter(other) == getIncarnationVoter(incarnation)
	}), incarnation)
}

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
		signatures, message := []*wire.Signature{incarnation.GetSignature()}, frameIncarnation(r.Collection.ID, incarnation)
		if r.committee.verifySignatures(r.Directory.Suite, r.committee.GetFirstTerm(), signatures, func(int) []byte { return message }) != nil {
			continue
		}
		// The signature covers no unknown field, and the received message may be of any size.
		r.incarnations.setLatest(&wire.Incarnation{
			Epoch: incarnation.Epoch, Number: incarnation.Number, Signature: ledger.CopySignature(incarnation.Signature),
		})
		voters = append(voters, voter)
	}
	return voters
}

func (r *Replica) restoreIncarnations(record *wire.VotingRecord, isNewVoter bool) {
	r.mergeIncarnations(record.GetIncarnations()...)
	if own := incarnationList(record.GetIncarnations()).findIncarnation(r.Self); own != nil && !r.joining.hasKey {
		r.incarnations.setLatest(own)
	}
	r.incarnations.synced = r.incarnations.latest
	r.incarnations.savedAt = map[ledger.NodeID]time.Time{}
	if !r.joining.hasKey || r.joining.isRecovering {
		return
	}
	// This disk will have all votes of the epoch, so no incarnation of an earlier epoch may supersede it.
	if isNewVoter && r.joining.isCaughtUp {
		r.mergeIncarnations(SignDeferredIncarnation(r.Config, r.committee.Epoch, r.committee.Genesis.Height))
	}
	// A deferred incarnation may have no witnesses yet.
	if own := r.incarnations.latest.findIncarnation(r.Self); own != nil && own.Number <= maxDeferredIncarnationNumber {
		r.incarnations.announced = own
	}
}

// syncAnnouncedIncarnation sends the announced incarnation once it is durable, unless it already was.
func (r *Replica) syncAnnouncedIncarnation() {
	if compareIncarnations(r.incarnations.announced, r.incarnations.synced.findIncarnation(r.Self)) > 0 {
		r.saveRecord(func() {
			r.requestJoinStatus(r.peers...)
			r.Advance()
		})
	}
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
	r.saveRecord(func() {
		if status.Request != 0 && slices.Contains(voters, from) {
			r.answerStatus(from, status)
		}
	})
	return nil
}

// isSuperseded reports whether the answer status claims a complete voting record on a disk that a recovery has superseded.
func (r *Replica) isSuperseded(from ledger.NodeID, status *wire.Status) bool {
	answer := newWitnessAnswer(status)
	return answer.isWitness && compareIncarnations(answer.incarnations.findIncarnation(from), r.incarnations.latest.findIncarnation(from)) < 0
}

// restartRecovery treats the voting record as incomplete. Its votes and certificates stay, since they only restrict the replica.
func (r *Replica) restartRecovery() {
	j := &r.joining
	if !j.isRecovering {
		r.env.Logger().Warn("a recovery on another disk has superseded this voting record", "collection", r.Collection.Name)
	}
	j.isRecovering, j.isSalvaged, j.isVoting = true, false, false
	j.recoveryBatches, j.rejoinTerm = RecoveryBatches{}, 0
	r.incarnations.announced, r.quorumLoss.rejoinTerm = nil, 0
	r.recordOwnAnswer()
	r.scheduleGossip()
	r.application.HandleRecoveryStart()
}

// announceIncarnation signs and sends a new incarnation, once per recovery. It must wait until the recovery has
// its rejoinTerm: while the collection is halted, the earlier disk may have the only record that can end the halt.
func (r *Replica) announceIncarnation() {
	if r.incarnations.announced != nil {
		return
	}
	count := max(r.incarnations.latest.findIncarnation(r.Self).GetNumber(), maxDeferredIncarnationNumber)>>incarnationNonceBits + 1
	nonce := binary.BigEndian.Uint32(catchup.ReadNonce(r.env, incarnationNonceBits/8))
	r.incarnations.announced = signIncarnation(r.Config, r.Signer, r.committee.Epoch, count<<incarnationNonceBits|uint64(nonce))
	r.mergeIncarnations(r.incarnations.announced)
	r.syncAnnouncedIncarnation()
}

// isIncarnationWitnessed reports whether a sufficient set of witnesses has synced the announced incarnation.
func (r *Replica) isIncarnationWitnessed() bool {
	answers := maps.Clone(r.quorumLoss.answers)
	answers[r.Self] = r.buildOwnWitnessAnswer()
	maps.DeleteFunc(answers, func(_ ledger.NodeID, answer witnessAnswer) bool {
		// A witness without syncedTerm runs version 0.1.0, which stores no incarnations.
		isLegacy := answer.isWitness && answer.syncedTerm == 0
		return !isLegacy && compareIncarnations(answer.incarnations.findIncarnation(r.Self), r.incarnations.announced) != 0
	})
	return r.hasWitnesses(answers, func(witnessAnswer) bool { return true })
}
