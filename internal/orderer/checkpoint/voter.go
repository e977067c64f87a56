package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const (
	voteTimeout = 500 * time.Millisecond
	// maxVotesPerOrderer is the number of unstable checkpoints kept for each orderer.
	maxVotesPerOrderer = 2 * ledger.WindowCheckpoints
)

// Log is the collection's log, as far as checkpoints need it.
type Log interface {
	GetDelivered() *ledger.Header
	// GetFirstHeight returns the lowest stored block, or 1 if no block is missing.
	GetFirstHeight() uint64
	// GetHeader returns the header at a delivered height.
	GetHeader(height uint64) *ledger.Header
	// KnowsGeneration reports whether this orderer's configuration has reached the generation of a verified checkpoint.
	KnowsGeneration(generation uint32) bool
	// SaveCheckpointVote and SaveStableCheckpoint each replace their earlier record.
	SaveCheckpointVote(vote *wire.StableCheckpoint)
	SaveStableCheckpoint(proof *wire.StableCheckpoint)
	// Sync calls then once all earlier writes are durable.
	Sync(then func())
	// HandleStableCheckpoint takes each new stable checkpoint.
	HandleStableCheckpoint(stable ledger.Checkpoint)
}

// Config identifies an orderer in one collection.
type Config struct {
	Self       ledger.NodeID
	Directory  *ledger.Directory
	Collection ledger.CollectionID
	Signer     crypto.Signer
	// GetReleaseKey returns the current key.
	GetReleaseKey func() *ledger.ReleaseKey
	// ClusterPeers are the other orderers of this cluster.
	ClusterPeers []ledger.NodeID
	// Discarded has the height and the state MAC of the stable checkpoint from before "cordon node replay".
	// The MAC is empty if there was none, or if v0.2.0 discarded it.
	Discarded ledger.Checkpoint
}

// Voter votes for the checkpoints that leave the firewall. f+1 attestations make one stable.
//
// A stable checkpoint has at least 2f holders, so that 2f+1 answers to an orderer with an empty disk include an honest
// one. Where f+1 attestations do not prove that, a vote has its attestation only once 2f orderers have voted.
type Voter struct {
	Config
	env    node.Env
	log    Log
	stable ledger.Checkpoint
	// votes holds, by orderer index, the latest votes for unstable checkpoints.
	votes [][]vote
	// votedHeight is the height of this orderer's last vote, which may not be durable yet.
	votedHeight uint64
	// isVerifying is set, by orderer index, while a signature from that peer is checked.
	isVerifying []bool
	timer       node.Timer
}

type vote struct {
	statement *ledger.Statement
	// attestation is nil while a peer withholds it.
	attestation *wire.Signature
	// releaseSignature and the generation of its key are set in this orderer's own votes.
	releaseSignature []byte
	keyGeneration    uint32
}

// NewVoter returns a voter with the stored stable checkpoint, which may be nil, or an error if that is invalid.
func NewVoter(env node.Env, config Config, log Log, stored *wire.StableCheckpoint) (v *Voter, err error) {
	ordererCount := config.Directory.OrdererCount()
	v = &Voter{Config: config, env: env, log: log, votes: make([][]vote, ordererCount), isVerifying: make([]bool, ordererCount)}
	v.timer = env.NewTimer(v.repeatVote)
	v.stable = v.Directory.FindCollection(v.Collection).GetGenesisCheckpoint()
	v.stable, err = v.Directory.TrustRetiredKeys().AdvanceCheckpoint(v.Collection, v.Self.Cluster(), v.stable, stored)
	return v, err
}

// RestoreVote takes the last argument of Log.SaveCheckpointVote in an earlier run.
func (v *Voter) RestoreVote(stored *wire.StableCheckpoint) error {
	statement, err := ledger.ParseStatement(v.Collection, v.Self.Cluster(), stored.Statement)
	if err == nil {
		v.AttestCheckpoint(statement, stored.ReleaseSignature, stored.ReleaseKeyGeneration)
	}
	return err
}

// GetStable returns the latest stable checkpoint.
func (v *Voter) GetStable() ledger.Checkpoint { return v.stable }

// GetHeldHeight returns the height of the latest checkpoint that is stable or has this orderer's vote.
func (v *Voter) GetHeldHeight() uint64 { return max(v.stable.Height, v.votedHeight) }

func (v *Voter) sendCheckpoint(message *wire.StableCheckpoint, to ...ledger.NodeID) {
	v.env.Send(&wire.Message{Collection: uint64(v.Collection), Body: &wire.Message_Checkpoint{Checkpoint: message}}, to...)
}

// DiscardVotes runs when a connection to peer ends. The peer may have lost its disk, and
// would then count as a holder of a checkpoint that it lacks. Otherwise it repeats its last vote.
func (v *Voter) DiscardVotes(peer ledger.NodeID) {
	if slices.Contains(v.ClusterPeers, peer) {
		v.votes[peer.Index()] = nil
	}
}

// HandleLinkUp passes the stable checkpoint to a peer, which may have lost its disk.
func (v *Voter) HandleLinkUp(peer ledger.NodeID) {
	v.DiscardVotes(peer)
	if v.stable.Proof != nil && slices.Contains(v.ClusterPeers, peer) {
		v.sendCheckpoint(v.stable.Proof, peer)
	}
}

// AdoptCheckpoint takes the proof of a stable checkpoint, or nil, and ignores any but a later
// one. It does not wait for the disk: the synced votes form a lost checkpoint again.
func (v *Voter) AdoptCheckpoint(proof *wire.StableCheckpoint) error {
	stable, err := v.Directory.AdvanceCheckpoint(v.Collection, v.Self.Cluster(), v.stable, proof)
	if err != nil || stable.Height == v.stable.Height || !v.log.KnowsGeneration(stable.Generation) {
		return err
	}
	if v.failIfReplayDiverged(stable.Height, stable.StateMAC) {
		return nil
	}
	v.stable = stable
	v.log.SaveStableCheckpoint(stable.Proof)
	if stable.Height > v.votedHeight {
		// The voters' disks may be the next to be replaced.
		v.log.Sync(func() {})
	}
	for index := range v.votes {
		v.votes[index] = slices.DeleteFunc(v.votes[index], func(held vote) bool { return held.statement.Height <= stable.Height })
	}
	if len(v.votes[v.Self.Index()]) == 0 {
		v.timer.Stop()
	}
	v.log.HandleStableCheckpoint(stable)
	return nil
}

// ReplaceProof takes renewed attestations of a checkpoint, and ignores them unless that is the stable one.
func (v *Voter) ReplaceProof(proof *wire.StableCheckpoint) {
	if bytes.Equal(proof.Statement, v.stable.Proof.GetStatement()) {
		v.stable.Proof = proof
		v.log.SaveStableCheckpoint(proof)
		v.sendCheckpoint(proof, v.ClusterPeers...)
		v.log.HandleStableCheckpoint(v.stable)
	}
}

// HoldsStatement reports whether encoded is the stable checkpoint, or one with this orderer's durable vote.
func (v *Voter) HoldsStatement(encoded []byte) bool {
	return bytes.Equal(encoded, v.stable.Proof.GetStatement()) || v.findVote(v.Self.Index(), &ledger.Statement{Encoded: encoded}) != nil
}

// failIfReplayDiverged stops the node if a certified state contradicts the discarded checkpoint.
func (v *Voter) failIfReplayDiverged(height uint64, stateMAC []byte) (hasFailed bool) {
	if height != v.Discarded.Height || len(v.Discarded.StateMAC) == 0 || bytes.Equal(stateMAC, v.Discarded.StateMAC) {
		return false
	}
	v.env.Fail(fmt.Errorf("collection %q at block %d: %w", v.Directory.FindCollection(v.Collection).Name, height, ledger.ErrReplayDiverged))
	return true
}

// NeedsVote reports whether this orderer has yet to attest the checkpoint.
func (v *Voter) NeedsVote(statement *ledger.Statement) bool {
	return statement.Height > v.GetHeldHeight() && !v.Directory.IsAbandoned(statement)
}

// AttestCheckpoint votes for a checkpoint whose threshold signature is valid.
func (v *Voter) AttestCheckpoint(statement *ledger.Statement, releaseSignature []byte, keyGeneration uint32) {
	if !v.NeedsVote(statement) || v.failIfReplayDiverged(statement.Height, statement.StateMac) {
		return
	}
	v.votedHeight = statement.Height
	signature := v.Signer.Sign(ledger.FrameCheckpointAttestation(statement.Encoded))
	own := vote{statement, &wire.Signature{Signer: uint32(v.Self), Signature: signature}, bytes.Clone(releaseSignature), keyGeneration}
	v.log.SaveCheckpointVote(&wire.StableCheckpoint{Statement: statement.Encoded, ReleaseSignature: releaseSignature, ReleaseKeyGeneration: keyGeneration})
	v.log.Sync(func() {
		if statement.Height <= v.stable.Height {
			return
		}
		// The first copy omits the signature, which the peers usually get from the filters.
		v.sendVote(own, nil)
		if err := v.addVote(v.Self, own); err != nil {
			v.env.Fail(err)
		}
	})
}

func (v *Voter) sendVote(own vote, releaseSignature []byte) {
	message := &wire.StableCheckpoint{Statement: own.statement.Encoded, ReleaseSignature: releaseSignature, ReleaseKeyGeneration: own.keyGeneration}
	if v.canUseAttestation(own.statement) {
		message.Attestations = []*wire.Signature{own.attestation}
	}
	v.sendCheckpoint(message, v.ClusterPeers...)
	v.timer.Reset(voteTimeout)
}

// canUseAttestation reports whether every proof with this orderer's attestation of statement has 2f holders.
func (v *Voter) canUseAttestation(statement *ledger.Statement) bool {
	holderCount := 0
	for index := range v.votes {
		if v.findVote(index, statement) != nil {
			holderCount++
		}
	}
	return max(holderCount, v.Directory.OrdererFaults+1) >= 2*v.Directory.OrdererFaults
}

func (v *Voter) findVote(ordererIndex int, statement *ledger.Statement) *vote {
	for index, held := range v.votes[ordererIndex] {
		if bytes.Equal(held.statement.Encoded, statement.Encoded) {
			return &v.votes[ordererIndex][index]
		}
	}
	return nil
}

func (v *Voter) repeatVote() {
	if votes := v.votes[v.Self.Index()]; len(votes) > 0 {
		last := votes[len(votes)-1]
		v.sendVote(last, last.releaseSignature)
	}
}

func (v *Voter) addVote(voter ledger.NodeID, added vote) error {
	statement, wasWithheld := added.statement, !v.canUseAttestation(added.statement)
	if held := v.findVote(voter.Index(), statement); held != nil {
		held.attestation = cmp.Or(held.attestation, added.attestation)
	} else {
		votes := v.votes[voter.Index()]
		v.votes[voter.Index()] = append(votes[max(0, len(votes)+1-maxVotesPerOrderer):], added)
	}
	if !v.canUseAttestation(statement) {
		return nil
	}
	if own := v.findVote(v.Self.Index(), statement); own != nil && wasWithheld {
		v.sendVote(*own, nil)
	}
	proof := &wire.StableCheckpoint{Statement: statement.Encoded}
	for index := range v.votes {
		if held := v.findVote(index, statement); held != nil && held.attestation != nil {
			proof.Attestations = append(proof.Attestations, held.attestation)
		}
	}
	if len(proof.Attestations) <= v.Directory.OrdererFaults {
		return nil
	}
	return v.AdoptCheckpoint(proof)
}

// HandleCheckpoint takes a peer's vote, or the stable checkpoint that answers a vote.
func (v *Voter) HandleCheckpoint(from ledger.NodeID, message *wire.StableCheckpoint) error {
	if from.Cluster() != v.Self.Cluster() {
		return errors.New("checkpoint from another cluster")
	}
	if len(message.Attestations) > 1 {
		return v.AdoptCheckpoint(message)
	}
	statement, err := v.Directory.ParseCurrentStatement(v.Collection, from.Cluster(), message.Statement)
	if err != nil {
		return err
	}
	received := vote{statement: statement}
	if len(message.Attestations) == 1 {
		received.attestation = ledger.CopySignature(message.Attestations[0])
	}
	if received.attestation != nil && ledger.NodeID(received.attestation.Signer) != from || statement.Height == 0 {
		return errors.New("checkpoint vote is malformed or not signed by its sender")
	}
	if statement.Height <= v.stable.Height {
		v.sendCheckpoint(v.stable.Proof, from)
		return nil
	}
	signed := ledger.FrameCheckpointAttestation(statement.Encoded)
	generation := v.Directory.GetAttestingGeneration(from.Cluster().Company, statement.Generation)
	if err := v.Directory.VerifyOrdererSignatures(generation, signed, message.Attestations); err != nil {
		return err
	}
	key := v.GetReleaseKey()
	if len(message.ReleaseSignature) > 0 && message.ReleaseKeyGeneration == key.Generation && v.NeedsVote(statement) && !v.isVerifying[from.Index()] {
		v.verifyRelayedCheckpoint(from, statement, key, message.ReleaseSignature)
	}
	return v.addVote(from, received)
}

// verifyRelayedCheckpoint votes for a checkpoint that reached peer and not this orderer.
func (v *Voter) verifyRelayedCheckpoint(peer ledger.NodeID, statement *ledger.Statement, key *ledger.ReleaseKey, signature []byte) {
	v.isVerifying[peer.Index()] = true
	isValid := false
	v.env.RunAsync(func() {
		isValid = statement.IsCheckpoint() && key.Verify(ledger.FrameStatement(statement.Encoded), signature)
	}, func() {
		v.isVerifying[peer.Index()] = false
		if isValid {
			v.AttestCheckpoint(statement, signature, key.Generation)
		} else {
			v.env.ReportMisbehavior(peer, errors.New("checkpoint vote has an invalid threshold signature"))
		}
	})
}
