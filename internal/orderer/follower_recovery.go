package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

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

	// record is the last written voting record, and synced has the incarnations of the last durable one.
	record *wire.VotingRecord
	synced consensus.IncarnationList
	// isChecked means that enough orderers have answered since the start to reveal a later disk of this one.
	isChecked bool
	// witnesses has each peer's last answer in this epoch and on its latest connection.
	witnesses map[ledger.NodeID]*wire.WitnessState
	// mergedAt holds, by peer, when its message last caused a write of record.
	mergedAt map[ledger.NodeID]time.Time
	// announced is the incarnation of this recovery, from the commit of its batch until the cluster has synced it.
	announced *wire.Incarnation
}

func newFollowerRecovery(log *collectionLog) *followerRecovery {
	return &followerRecovery{log: log, mergedAt: map[ledger.NodeID]time.Time{}}
}

// isRecoveringFollower withholds readiness, so that an operator replaces no further disk.
func (l *collectionLog) isRecoveringFollower() bool {
	return l.voter == nil && l.followerRecovery.isNeeded || l.followerRecovery.isUnsynced
}

func (r *followerRecovery) load() error {
	record := &wire.VotingRecord{}
	found, err := r.log.store.readOptional(keyVotingRecord, record)
	if voter := ledger.NodeID(record.Voter); voter != 0 && voter != r.log.self {
		record, found = &wire.VotingRecord{}, false
	}
	r.isNeeded = !found || record.Recovering || record.Copied
	record.Incarnations = consensus.IncarnationList(record.Incarnations).DropRetired(r.log.buildConsensusConfig())
	r.record, r.synced = record, consensus.IncarnationList(record.Incarnations).DropOrderer(r.log.self)
	r.announced, r.witnesses = nil, map[ledger.NodeID]*wire.WitnessState{}
	return err
}

func (r *followerRecovery) start() {
	r.syncIncarnations()
	r.advance()
	r.scheduleBatch()
}

func (r *followerRecovery) scheduleBatch() {
	if r.isNeeded {
		r.log.recoveryOffer.scheduleFirstBatch()
	}
}

// noteBlock takes the next committed block of an epoch in which this orderer is a follower.
func (r *followerRecovery) noteBlock(block *consensus.Block) {
	if r.isNeeded && r.announced == nil && slices.ContainsFunc(block.Batches, r.batches.Contains) {
		r.announced = consensus.SignDeferredIncarnation(r.log.buildConsensusConfig(), r.log.committee.Epoch, block.Header.Height)
		r.record.Incarnations = append(consensus.IncarnationList(r.record.Incarnations).DropOrderer(r.log.self), r.announced)
		r.saveRecord()
		r.log.store.Sync(r.log.catchUp.restartRequests)
		r.advance()
	}
}

// advance runs after each change of witnesses or announced.
func (r *followerRecovery) advance() {
	r.isChecked = r.isChecked || len(r.witnesses) >= 2*r.log.directory.OrdererFaults
	if r.announced != nil && r.isAnnouncementWitnessed() {
		r.isNeeded, r.isUnsynced, r.announced = false, true, nil
		r.record = &wire.VotingRecord{Term: r.log.committee.GetFirstTerm(), Incarnations: r.record.Incarnations}
		r.saveRecord()
		r.log.store.Sync(func() { r.isUnsynced = false })
	}
}

func (r *followerRecovery) saveRecord() {
	r.record.Recovering, r.record.Voter = r.isNeeded, uint32(r.log.self)
	r.log.store.SaveRecord(r.record)
	r.syncIncarnations()
}

func (r *followerRecovery) syncIncarnations() {
	incarnations := r.record.Incarnations
	r.log.store.Sync(func() { r.synced = incarnations })
}
