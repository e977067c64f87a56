package orderer

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	minCatchUpPeriod = 25 * time.Millisecond
	maxCatchUpPeriod = 400 * time.Millisecond
)

// catchUp asks the company's other orderers for what a log needs after a start: a follower
// asks the voting cluster for its height, and every orderer asks its own cluster for the
// stable checkpoint. A voter's replica asks the committee for its height itself.
//
// Operators replace the next disk once a node is ready. Blocks do not bring the
// checkpoint, and inner rows never pass it outward, so replacing every disk could
// otherwise lose it. Filters cannot resume from an earlier one, whose bundles the executors have deleted.
type catchUp struct {
	log *collectionLog
	// heights holds the answers of the current epoch's voting cluster, and checkpoints those of this cluster.
	// The requests to both carry the round nonce of checkpoints.
	heights     *catchup.Tracker
	checkpoints *catchup.RoundTracker
	holders     *catchup.HolderTracker
	// isFinished means that the log has caught up in this run, as a follower or in
	// an earlier epoch. It had then committed finishedHeight.
	isFinished     bool
	finishedHeight uint64
	// isRecoveringCheckpoint is true from the loss of the disk until the peers' checkpoint is durable.
	isRecoveringCheckpoint bool
	// hasCheckpointQuorum means that this orderer needs no further answer from its cluster.
	hasCheckpointQuorum bool
	// lacksPartners has the last CatchUpAnswer.LacksPartners of each orderer of the voting cluster.
	lacksPartners map[ledger.NodeID]bool

	backoff timing.Backoff
	timer   node.Timer
}

func newCatchUp(log *collectionLog) *catchUp {
	c := &catchUp{log: log, backoff: timing.Backoff{Initial: minCatchUpPeriod, Max: maxCatchUpPeriod}}
	c.timer = log.env.NewTimer(c.sendRequests)
	c.checkpoints = catchup.NewRoundTracker(log.clusterPeers, c.isCheckpointQuorum, catchup.DrawRequestNonce(log.env))
	c.holders = catchup.NewHolderTracker(log.env, log.clusterPeers, log.directory.OrdererFaults, c.sendRequest)
	c.resetHeights()
	return c
}

// isCheckpointQuorum requires one more answer after the loss of the disk. Of the checkpoint's 2f
// holders, only f may then be honest and intact, so the quorum may omit f-1 of the 3f peers. At most
// that many are faulty, since this orderer itself counts against f.
func (c *catchUp) isCheckpointQuorum(sources []ledger.NodeID) bool {
	requiredCount := 2 * c.log.directory.OrdererFaults
	if c.isRecoveringCheckpoint {
		requiredCount++
	}
	return len(sources) >= requiredCount
}

// loadCheckpointRecovery detects an empty or restored disk, or an unfinished recovery from one.
func (c *catchUp) loadCheckpointRecovery() error {
	store := c.log.store
	hasVotingRecord, err := store.hasVotes()
	if err != nil {
		return err
	}
	_, isUnfinished, err := store.disk.GetRecord(store.buildKey(keyCheckpointRecovery), 0)
	c.isRecoveringCheckpoint = (!hasVotingRecord || isUnfinished) && len(c.log.clusterPeers) > 0
	return err
}

// saveCheckpointRecovery must precede any write of a voting record, so that a restart continues the recovery.
func (c *catchUp) saveCheckpointRecovery() {
	if c.isRecoveringCheckpoint {
		c.log.disk.SetRecord(c.log.store.buildKey(keyCheckpointRecovery), 0, []byte{})
	}
}

// advanceCheckpoint runs after each answer and before each repeated request.
func (c *catchUp) advanceCheckpoint() {
	height := c.log.checkpoints.GetHeldHeight()
	switch {
	case c.hasCheckpointQuorum:
	case c.checkpoints.IsCaughtUp(height):
		c.finishCheckpointRequests()
	default:
		if isConfirmed, isNewRound := c.checkpoints.ConfirmReachedAll(height); isConfirmed {
			c.finishCheckpointRequests()
		} else if isNewRound {
			c.timer.Reset(minCatchUpPeriod)
		}
	}
}

func (c *catchUp) finishCheckpointRequests() {
	c.hasCheckpointQuorum = true
	if !c.isRecoveringCheckpoint {
		return
	}
	c.log.disk.DeleteRecord(c.log.store.buildKey(keyCheckpointRecovery), 0)
	c.log.store.Sync(func() { c.isRecoveringCheckpoint = false })
}

func (c *catchUp) resetHeights() {
	log := c.log
	sources := log.directory.ListOrderers(log.committee.GetCluster(log.self.Cluster().Company))
	c.lacksPartners = map[ledger.NodeID]bool{}
	c.heights = catchup.NewTracker(sources, catchup.RequireCount(2*log.directory.OrdererFaults+1))
}

// startEpoch discards the answers of an earlier epoch's voting cluster, which may not know the log's end.
func (c *catchUp) startEpoch() {
	c.resetHeights()
	c.restartRequests()
}

func (c *catchUp) restartRequests() {
	c.backoff.Reset()
	c.sendRequests()
}

// endEpoch carries over to the next epoch that the replica has caught up.
func (c *catchUp) endEpoch() {
	if !c.isFinished && c.isCaughtUp() {
		c.isFinished, c.finishedHeight = true, c.log.voter.replica.GetCatchUpHeight()
	}
}

// isCaughtUp reports whether the log has committed what its sources had when it started.
func (c *catchUp) isCaughtUp() bool {
	return c.isFinished || c.log.voter != nil && c.log.voter.replica.IsCaughtUp()
}

// isDelivered reports whether the log has also delivered those blocks.
func (c *catchUp) isDelivered() bool {
	height := c.finishedHeight
	if c.log.voter != nil {
		height = max(height, c.log.voter.replica.GetCatchUpHeight())
	}
	return c.log.history.delivered.Height >= height
}

func (c *catchUp) hasCheckpoint() bool { return c.hasCheckpointQuorum && !c.isRecoveringCheckpoint }

func (c *catchUp) needsHeights() bool { return !c.isFinished && c.log.voter == nil }

func (c *catchUp) listPending() (sources []ledger.NodeID) {
	if c.needsHeights() {
		sources = c.heights.ListPending(c.log.history.committed.Height)
	}
	switch {
	case c.log.followerRecovery.needsWitnesses():
		sources = append(sources, c.log.clusterPeers...)
	case !c.hasCheckpointQuorum:
		sources = append(sources, c.checkpoints.ListPending(c.log.checkpoints.GetHeldHeight())...)
	default:
		sources = append(sources, c.log.followerRecovery.listPendingWitnesses()...)
	}
	return sources
}

func (c *catchUp) sendRequest(nonce uint64, sources ...ledger.NodeID) {
	request := &wire.CatchUpRequest{Nonce: nonce, Incarnation: c.log.followerRecovery.getAnnouncement()}
	c.log.send(&wire.Message{Body: &wire.Message_CatchUpRequest{CatchUpRequest: request}}, sources...)
}

func (c *catchUp) sendRequests() {
	c.advanceCheckpoint()
	if sources := c.listPending(); len(sources) > 0 {
		c.sendRequest(c.checkpoints.GetRoundNonce(), sources...)
		c.timer.Reset(max(c.backoff.GetNextDelay(), catchup.ComputeMinRetryDelay(len(c.log.directory.Collections))))
	}
}

func (c *catchUp) handleLinkUp(peer ledger.NodeID) {
	delete(c.log.followerRecovery.witnesses, peer) // It may have another disk now.
	if slices.Contains(c.listPending(), peer) {
		c.sendRequest(c.checkpoints.GetRoundNonce(), peer)
		node.StartTimer(c.timer, maxCatchUpPeriod)
	}
}

func (c *catchUp) handleRequest(from ledger.NodeID, request *wire.CatchUpRequest) error {
	log := c.log
	if from.Cluster().Company != log.self.Cluster().Company {
		return errors.New("catch-up request from another company")
	}
	answer := &wire.CatchUpAnswer{Nonce: request.GetNonce(), Height: log.history.committed.Height, CaughtUp: c.isCaughtUp()}
	if from.Cluster() == log.self.Cluster() {
		log.followerRecovery.mergeIncarnations(from, request.GetIncarnation())
		answer.Witness = log.buildWitnessState()
		answer.Checkpoint = log.checkpoints.GetStable().Proof
		answer.HeldCheckpointHeight, answer.CaughtUp = log.checkpoints.GetHeldHeight(), !c.isRecoveringCheckpoint
		if c.isRecoveringCheckpoint {
			answer.RecoveryNonce = c.checkpoints.GetStartNonce()
		}
	} else {
		answer.LacksPartners = !answer.CaughtUp && log.voter != nil && log.lacksPartners()
	}
	answer.IsUnstarted = log.startWait.isUnstartedLocally()
	log.send(&wire.Message{Body: &wire.Message_CatchUpAnswer{CatchUpAnswer: answer}}, from)
	return nil
}

func (c *catchUp) handleAnswer(from ledger.NodeID, answer *wire.CatchUpAnswer) error {
	c.holders.RecordAnswer(from, answer.GetNonce(), answer.GetHeldCheckpointHeight())
	if answer.GetNonce() != c.checkpoints.GetRoundNonce() {
		return nil // It answers a request from before this start or round.
	}
	c.log.startWait.recordAnswer(from, answer.IsUnstarted)
	if from.Cluster() != c.log.self.Cluster() {
		c.lacksPartners[from] = answer.LacksPartners
		c.heights.RecordAnswer(from, catchup.Answer{Height: answer.Height, IsRecovering: !answer.CaughtUp})
		c.advance()
		return nil
	}
	if err := c.log.followerRecovery.handleWitnessState(from, answer.Witness); err != nil {
		return err
	}
	if err := c.log.checkpoints.AdoptCheckpoint(answer.Checkpoint); err != nil {
		return err
	}
	var recorded catchup.Answer
	if c.isRecoveringCheckpoint {
		// A holder may have only its own vote, which it repeats until this orderer votes too.
		recorded = catchup.Answer{Height: answer.HeldCheckpointHeight, IsRecovering: !answer.CaughtUp}
		c.checkpoints.RecordRecoveryNonce(from, answer.RecoveryNonce)
	}
	c.checkpoints.RecordAnswer(from, recorded)
	c.advanceCheckpoint()
	return nil
}

// advance runs after an answer, and after a follower has committed a block and entered any epoch that it starts.
func (c *catchUp) advance() {
	if height := c.log.history.committed.Height; c.needsHeights() && c.heights.IsCaughtUp(height) {
		c.isFinished, c.finishedHeight = true, height
	}
}
