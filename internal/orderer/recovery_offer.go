package orderer

import (
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// recoveryPeriod separates the recovery batches of an orderer that lost its votes.
	recoveryPeriod = time.Second
	// maxFollowerRecoveryPeriod ends a follower's backoff. One that is cut off from its
	// sources would otherwise add a block to the log of every member each second.
	maxFollowerRecoveryPeriod = 8 * recoveryPeriod
	// catchUpCheckPeriod separates the checks whether a recovering orderer has caught up.
	catchUpCheckPeriod = recoveryPeriod / 10
)

// recoveryOffer sends the voters recovery batches, as a voter or as a follower, until the orderer needs none.
type recoveryOffer struct {
	log             *collectionLog
	followerBackoff timing.Backoff
	timer           node.Timer
}

func newRecoveryOffer(log *collectionLog) *recoveryOffer {
	o := &recoveryOffer{log: log, followerBackoff: timing.Backoff{Initial: recoveryPeriod, Max: maxFollowerRecoveryPeriod}}
	o.timer = log.env.NewTimer(o.offerBatch)
	return o
}

func (o *recoveryOffer) scheduleFirstBatch() {
	o.followerBackoff.Reset()
	o.timer.Reset(catchUpCheckPeriod)
}

func (o *recoveryOffer) needsBatch() bool {
	if o.log.voter != nil {
		return o.log.voter.replica.IsRecovering()
	}
	return o.log.followerRecovery.isNeeded && o.log.followerRecovery.announced == nil
}

func (o *recoveryOffer) offerBatch() {
	switch log := o.log; {
	case !o.needsBatch() || log.isAwaitingUpdate:
	case log.voter != nil && log.voter.replica.IsCaughtUp():
		o.sendBatch(log.voter.replica.BuildRecoveryBatch(), recoveryPeriod)
	case log.voter == nil && log.catchUp.isCaughtUp():
		batch := log.followerRecovery.batches.BuildBatch(log.env, log.buildConsensusConfig(), log.history.committed.Height)
		o.sendBatch(batch, o.followerBackoff.GetNextDelay())
	default:
		o.scheduleFirstBatch()
	}
}

func (o *recoveryOffer) sendBatch(encoded []byte, nextDelay time.Duration) {
	batches := &wire.Batches{Batches: [][]byte{encoded}, Overdue: true}
	o.log.send(&wire.Message{Body: &wire.Message_Batches{Batches: batches}}, o.log.listOtherVoters()...)
	o.timer.Reset(nextDelay)
}
