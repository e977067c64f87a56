package consensus

import (
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// Replica is one voter in one epoch of a collection.
type Replica struct {
	participant
	application Application
	// throttle bounds the repetitions of proposals.
	throttle *peers.Throttle

	rules     Rules
	votedHash ledger.Hash
	// isVoteUnchecked means that the application has not accepted the block with votedHash.
	isVoteUnchecked bool
	// syncedTerm is the term of the last durable voting record.
	syncedTerm uint64
	// The highest certificate of each kind, or nil. notarization is the
	// certificate of rules.Notarized, and may be a finalization.
	notarization, finalization, complaint *wire.Votes

	committed *ledger.Header
	// entries are the known blocks after committed.
	entries []*entry

	voting   votingState
	leading  leadingState
	fetching fetchingState
	gossip   gossipState
	joining  joiningState
	timeouts timeouts
	speed    leaderSpeedState

	changeBudget changeBudget
	quorumLoss   quorumLossState
	incarnations incarnationState

	progressTimer node.Timer
	// complainedAt is zero until the replica complains in this term.
	complainedAt time.Time
	// ownComplaint is the last complaint that the replica sent, or nil.
	ownComplaint       *wire.Votes
	receivedComplaints map[ledger.NodeID]receivedComplaint
	// responsiveTerm is the highest term whose leader has been heard from in it,
	// or has complained about the term before.
	responsiveTerm uint64

	isAdvancing, isAdvanceDue bool
	// hasEnded means that the epoch's last block has committed. The voting record then belongs to the next epoch.
	hasEnded bool
}

// NewReplica returns a replica that resumes from snapshot.
func NewReplica(env node.Env, config Config, storage Storage, application Application, snapshot Snapshot) *Replica {
	r := &Replica{
		participant: newParticipant(env, config, storage), application: application, throttle: peers.NewThrottle(env),
		committed: snapshot.Committed, finalization: snapshot.Finalization,
		timeouts: newTimeouts(config.GetTimeoutExtension), receivedComplaints: map[ledger.NodeID]receivedComplaint{},
		quorumLoss: quorumLossState{claimedAt: map[ledger.NodeID]time.Time{}, answers: map[ledger.NodeID]witnessAnswer{}},
	}
	r.restore(snapshot)
	r.progressTimer = r.newExtensibleTimer(1, r.handleProgressTimeout)
	r.initializeJoining()
	r.initializeVoting()
	r.initializeFetching()
	r.initializeGossip()
	r.initializeLeaderSpeed()
	return r
}

func (r *Replica) restore(snapshot Snapshot) {
	record := snapshot.Record
	if voter := ledger.NodeID(record.GetVoter()); voter != 0 && voter != r.Self {
		record = nil
	}
	r.joining.hasInitialRecord = record != nil && len(record.VotedHash) == 0
	// This replica would overwrite the record of a later epoch.
	r.joining.isSalvaged = record.GetSalvaged() && GetEpoch(record.GetTerm()) <= r.committee.Epoch
	r.joining.isRecovering = record == nil || record.Recovering || record.Copied
	if record.GetCopied() && GetEpoch(record.Term) <= r.committee.Epoch {
		r.joining.copied = &copiedRecord{rejoinTerm: record.RejoinTerm}
	}
	r.joining.isCaughtUp = snapshot.IsCaughtUp
	r.joining.hasKey = r.holdsCommitteeKey()
	r.restoreIncarnations(record)
	if GetEpoch(record.GetTerm()) <= r.committee.Epoch {
		r.syncedTerm = record.GetTerm()
	}
	if GetEpoch(record.GetTerm()) != r.committee.Epoch {
		record = nil // The orderer has signed nothing in this epoch.
	}
	r.rules = Rules{
		Term:      max(record.GetTerm(), r.getCommittedTerm()),
		Voted:     Round{record.GetVotedTerm(), record.GetVotedHeight()},
		Notarized: getRound(record.GetNotarization()),
	}
	r.rules.ObserveNotarization(getHeaderRound(r.committee.Genesis))
	r.votedHash, _ = ledger.ParseHash(record.GetVotedHash())
	// A record that names no voter may be a peer's, whose vote must not be repeated.
	r.isVoteUnchecked = record.GetVoteUnchecked() || record.GetVoter() == 0
	if !r.joining.isRecovering {
		r.joining.rejoinTerm = record.GetRejoinTerm()
	}
	if snapshot.IsCaughtUp && snapshot.MayHaveVoted {
		r.startAbstention()
	}
	r.notarization, r.complaint = record.GetNotarization(), record.GetComplaint()
	// The record or a saved block can hold a finalization above the committed block. The
	// replica commits with it, so its answers must carry it as the proof of their height.
	r.observeFinalization(r.notarization)
	if r.rules.ObserveNotarization(getRound(r.finalization)) {
		r.notarization = r.finalization
	}
	for _, block := range snapshot.Blocks {
		if GetEpoch(block.Header.Term) != r.committee.Epoch {
			r.storage.DeleteBlock(block) // A crash interrupted the end of its epoch.
			continue
		}
		r.entries = append(r.entries, &entry{Block: block, isSaved: true})
		r.observeFinalization(block.Certificate)
		if r.rules.ObserveNotarization(getRound(block.Certificate)) {
			r.notarization = block.Certificate
		}
	}
	// A crash can keep a certificate and lose the record that entered its term.
	r.rules.EnterTerm(r.rules.Notarized.Term)
	r.attachHighestCertificates()
}

// Start asks the committee for its state. The replica votes once a quorum has answered.
func (r *Replica) Start() {
	restored := r.incarnations.latest
	r.storage.Sync(r.skipAfterEnd(func() {
		r.incarnations.synced = restored
		r.requestJoinStatus(r.peers...)
	}))
	r.scheduleGossip()
	r.Advance()
}

// HandleMessage processes a consensus message, and returns an error if the
// sender misbehaved.
func (r *Replica) HandleMessage(from ledger.NodeID, message *wire.Message) error {
	if err := r.dispatchMessage(from, message); !errors.Is(err, ErrUnknownTier) {
		return err
	}
	return nil
}

func (r *Replica) dispatchMessage(from ledger.NodeID, message *wire.Message) error {
	if _, isVoter := r.committee.FindSeat(from); !isVoter && message.GetBlockRequest() == nil {
		return fmt.Errorf("%T from a node that is not a voter", message.Body)
	}
	defer r.Advance()
	r.noteLeaderActivity(from, message)
	switch body := message.Body.(type) {
	case *wire.Message_Proposal:
		return r.handleProposal(from, body.Proposal)
	case *wire.Message_Votes:
		return r.handleVotes(from, body.Votes)
	case *wire.Message_TermStart:
		return r.handleTermStart(from, body.TermStart)
	case *wire.Message_Status:
		return r.handleStatus(from, body.Status)
	case *wire.Message_BlockRequest:
		r.handleBlockRequest(from, message)
	case *wire.Message_BatchRequest: // Only the mempool acts on it.
	default:
		return fmt.Errorf("unexpected %T", message.Body)
	}
	return nil
}

// HandleLinkUp repeats what peer may have missed.
func (r *Replica) HandleLinkUp(peer ledger.NodeID) {
	if _, isVoter := r.committee.FindSeat(peer); !isVoter {
		return
	}
	r.resumeGossip(peer)
	if peer == r.GetLeader() {
		r.sendReport()
	}
	if r.IsVoting() {
		r.repeatUndecided(peer)
	}
}

// repeatUndecided sends peer what its next commit or term needs. After a partition, links
// reconnect one by one, and the timers that would repeat these messages have backed off.
func (r *Replica) repeatUndecided(peer ledger.NodeID) {
	for _, certificate := range r.selectCertificates(progress{}) {
		r.sendVotes(certificate, peer)
	}
	if block, proposal := r.leading.block, r.leading.message; block != nil && block.Header.Height > r.committed.Height {
		r.throttle.ServeRequest(peer, func() int {
			r.send(&wire.Message{Body: &wire.Message_Proposal{Proposal: proposal}}, peer)
			return proposal.SizeVT()
		})
	}
	r.sendOpenVotes(peer)
	if r.ownComplaint.GetTerm() == r.rules.Term && timing.GetRemaining(complaintLifetime, r.complainedAt, r.env.Now()) > 0 {
		r.sendVotes(r.ownComplaint, peer)
	}
}

// HandleLinkDown stops waiting for peer as a leader or a relay.
func (r *Replica) HandleLinkDown(peer ledger.NodeID) {
	if peer == r.GetLeader() && r.isAwaitingCommit() {
		r.Complain()
	}
	if seat, isVoter := r.committee.FindSeat(peer); isVoter && r.usesRelays() && peer == r.getRelay(seat) {
		r.sendOpenVotes(r.peers...)
	}
	r.Advance()
}

// Advance does whatever has become possible. The application calls it when it
// has new batches, or may now accept a block that it deferred.
func (r *Replica) Advance() {
	r.isAdvanceDue = true
	if r.isAdvancing || r.hasEnded {
		return
	}
	r.isAdvancing = true
	for r.isAdvanceDue {
		r.isAdvanceDue = false
		r.takeBacklogBlock()
		if r.linkEntries(); r.hasEnded {
			return
		}
		r.advanceJoining()
		if r.IsVoting() {
			r.propose()
			r.voteToFinalize()
			r.voteToNotarize()
			r.checkLeaderSpeed()
		}
	}
	r.isAdvancing = false
	r.scheduleFetch()
	r.scheduleProgressTimeout()
}

// GetTerm returns the current term.
func (r *Replica) GetTerm() uint64 { return r.rules.Term }

// GetFinalizedHeight returns the highest height that the replica knows to be final, even if it lacks that block.
func (r *Replica) GetFinalizedHeight() uint64 {
	return max(r.committed.Height, r.finalization.GetHeight())
}

// GetLeader returns the leader of the current term.
func (r *Replica) GetLeader() ledger.NodeID { return r.committee.GetLeader(r.rules.Term) }

// DescribeWait says what keeps the replica from committing, or returns "".
func (r *Replica) DescribeWait() string {
	switch {
	case r.joining.isRecovering && r.isQuorumLost():
		return "all orderers of its cluster, and a voting record in every quorum, since more than f have lost their votes or run on copied files; " +
			"without such a record, \"cordon company restore\""
	case !r.joining.hasQuorum:
		return "the status of a quorum of the committee"
	case r.findMissingCertificate() != nil:
		return fmt.Sprintf("blocks %d to %d from a peer", r.committed.Height+1, r.rules.Notarized.Height)
	case !r.joining.hasKey:
		return "the change that gives the committee this orderer's key"
	case r.needsWitnesses() && r.incarnations.announced != nil && !r.isIncarnationWitnessed():
		return "the other voters to record that this disk supersedes the orderer's earlier ones"
	case r.joining.isRecovering:
		return "a new term after its recovery batch, since this orderer lost its votes"
	case r.isAwaitingCommit():
		return fmt.Sprintf("a quorum of votes in term %d", GetTermNumber(r.rules.Term))
	default:
		return ""
	}
}

func (r *Replica) skipAfterEnd(run func()) func() {
	return func() {
		if !r.hasEnded {
			run()
		}
	}
}

func (r *Replica) newTimer(run func()) node.Timer { return r.env.NewTimer(r.skipAfterEnd(run)) }

// holdsCommitteeKey is false in the epochs before this orderer replaced another, and after it was replaced.
func (r *Replica) holdsCommitteeKey() bool {
	if r.committee.precedesRestart() {
		return false
	}
	message := ledger.FrameMessage("key-check", nil)
	signatures := []*wire.Signature{r.sign(message)}
	return r.committee.verifySignatures(r.Directory.Suite, r.committee.GetFirstTerm(), signatures, func(int) []byte { return message }) == nil
}

func (r *Replica) sign(message []byte) *wire.Signature {
	return &wire.Signature{Signer: uint32(r.Self), Signature: r.Signer.Sign(message)}
}

// saveRecord writes the voting record and runs then once it and every earlier write are durable.
func (r *Replica) saveRecord(then func()) {
	if r.hasEnded {
		return
	}
	isCopied := r.joining.copied != nil
	r.storage.SaveRecord(&wire.VotingRecord{
		Term:          r.rules.Term,
		VotedTerm:     r.rules.Voted.Term,
		VotedHeight:   r.rules.Voted.Height,
		VotedHash:     r.votedHash[:],
		VoteUnchecked: r.isVoteUnchecked,
		Notarization:  r.notarization,
		Complaint:     r.complaint,
		Recovering:    r.joining.isRecovering && !isCopied,
		Copied:        isCopied,
		Voter:         uint32(r.Self),
		RejoinTerm:    r.getRejoinTerm(),
		Salvaged:      r.joining.isSalvaged && !isCopied,
		Incarnations:  r.incarnations.latest,
	})
	startedAt, term, incarnations := r.env.Now(), r.rules.Term, r.incarnations.latest
	r.storage.Sync(func() {
		r.syncedTerm, r.incarnations.synced = term, incarnations
		r.timeouts.syncLatencies.AddSample(r.env.Now().Sub(startedAt))
	})
	r.storage.Sync(r.skipAfterEnd(then))
}
