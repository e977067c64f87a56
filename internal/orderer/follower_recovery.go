package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// maxFollowerRecoveryPeriod ends the backoff. A follower that is cut off from its
// sources would otherwise add a block to the log of every member each second.
const maxFollowerRecoveryPeriod = 8 * recoveryPeriod

// followerRecovery restores the voting record of a follower that lost its disk,
// so that it can vote at once if its cluster gets the seat.
//
// The epochs after a block with its fresh nonce begin after the loss, so it has
// forgotten no vote in them. In that block's own epoch it is no voter.
type followerRecovery struct {
	log     *collectionLog
	batches consensus.RecoveryBatches
	// isNeeded is true until the record is written, and isUnsynced from then until it is durable.
	isNeeded, isUnsynced bool
	backoff              timing.Backoff
	timer                node.Timer
}

func newFollowerRecovery(log *collectionLog) *followerRecovery {
	r := &followerRecovery{log: log, backoff: timing.Backoff{Initial: recoveryPeriod, Max: maxFollowerRecoveryPeriod}}
	r.timer = log.env.NewTimer(r.submitBatch)
	return r
}

// isRecoveringFollower withholds readiness, so that an operator replaces no further disk.
func (l *collectionLog) isRecoveringFollower() bool {
	return l.voter == nil && l.followerRecovery.isNeeded || l.followerRecovery.isUnsynced
}

func (r *followerRecovery) load() error {
	record := &wire.VotingRecord{}
	found, err := r.log.store.readOptional(keyVotingRecord, record)
	r.isNeeded = !found || record.Recovering
	return err
}

func (r *followerRecovery) start() {
	if r.isNeeded {
		r.backoff.Reset()
		r.timer.Reset(recoveryPeriod / 10)
	}
}

func (r *followerRecovery) submitBatch() {
	switch log := r.log; {
	case !r.isNeeded || log.voter != nil || log.isAwaitingUpdate:
	case log.catchUp.isCaughtUp():
		log.sendRecoveryBatch(r.batches.BuildBatch(log.env, log.buildConsensusConfig(), log.history.committed.Height))
		r.timer.Reset(r.backoff.GetNextDelay())
	default:
		r.start()
	}
}

// noteBlock takes the next committed block of an epoch in which this orderer is a follower.
func (r *followerRecovery) noteBlock(block *consensus.Block) {
	if r.isNeeded && slices.ContainsFunc(block.Batches, r.batches.Contains) {
		r.isNeeded, r.isUnsynced = false, true
		incarnation := consensus.SignDeferredIncarnation(r.log.buildConsensusConfig(), consensus.GetEpoch(block.Header.Term), block.Header.Height)
		r.log.store.SaveRecord(&wire.VotingRecord{Term: block.Header.Term, Incarnations: []*wire.Incarnation{incarnation}})
		r.log.store.Sync(func() { r.isUnsynced = false })
	}
}
