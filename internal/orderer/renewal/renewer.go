package renewal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxQueryHeights bounds the header reads and signatures of one event.
	maxQueryHeights = 32
	// maxCachedBlocks exceeds the blocks of one anchor.
	maxCachedBlocks = 2048
)

// Log is the collection's log, as far as a renewal needs it.
type Log interface {
	GetDelivered() *ledger.Header
	// FindDeliveredHeader returns the header at height, or nil if the block is not delivered or not stored.
	FindDeliveredHeader(height uint64) *ledger.Header
	// ResumeStreams runs when FindAttestations may have a new result.
	ResumeStreams()
}

// Checkpoints is the collection's checkpoint.Voter.
type Checkpoints interface {
	GetStable() ledger.Checkpoint
	HoldsStatement(encoded []byte) bool
	ReplaceProof(proof *wire.StableCheckpoint)
}

// Config identifies an orderer in one collection.
type Config struct {
	Self       ledger.NodeID
	Directory  *ledger.Directory
	Collection ledger.CollectionID
	Signer     crypto.Signer
	// ClusterPeers are the other orderers of this cluster.
	ClusterPeers []ledger.NodeID
	Fetcher      *fetch.Fetcher
	Checkpoints  Checkpoints
}

// Renewer makes and answers the renewals of one collection.
type Renewer struct {
	Config
	log             Log
	renewedByHeight map[uint64][]*wire.Signature
	// isStreamWaiting is set while the renewal that FindAttestations has started is running.
	isStreamWaiting bool
	confirmations   []*confirmation
}

// New returns a renewer that has sent nothing.
func New(config Config, log Log) *Renewer { return &Renewer{Config: config, log: log} }

// SelectAttestations returns the stored or renewed attestations of a delivered block, or nil if it needs a renewal.
func (r *Renewer) SelectAttestations(header *ledger.Header, stored []*wire.Signature) []*wire.Signature {
	cluster := r.Self.Cluster()
	if generation := header.GetGeneration(cluster.Company); r.Directory.GetAttestingGeneration(cluster.Company, generation) == generation {
		return stored
	}
	if renewed := r.renewedByHeight[header.Height]; renewed != nil {
		return renewed
	}
	if _, err := r.Directory.VerifyBlockAttestations(cluster, header, stored); err != nil {
		return nil
	}
	return stored
}

// FindAttestations is SelectAttestations for a stream. If its result is nil, it starts to renew the blocks from header on.
func (r *Renewer) FindAttestations(header *ledger.Header, stored []*wire.Signature) []*wire.Signature {
	attestations := r.SelectAttestations(header, stored)
	if attestations != nil || r.isStreamWaiting {
		return attestations
	}
	var heights []uint64
	for height := header.Height; height <= r.log.GetDelivered().Height && len(heights) < maxQueryHeights; height++ {
		heights = append(heights, height)
	}
	r.isStreamWaiting = true
	r.RenewBlocks(heights, func(isRenewed bool) {
		// After a failure, the stream's own timeout causes the next attempt.
		if r.isStreamWaiting = false; isRenewed {
			r.log.ResumeStreams()
		}
	})
	return nil
}

// RenewBlocks renews the delivered blocks at heights, which is not empty, and calls done later.
func (r *Renewer) RenewBlocks(heights []uint64, done func(isRenewed bool)) {
	query := &wire.Renewal{Heights: heights[:min(len(heights), maxQueryHeights)]}
	r.collectAttestations(query, func() bool { return false }, func(attestations [][]*wire.Signature) {
		if r.renewedByHeight == nil || len(r.renewedByHeight) >= maxCachedBlocks {
			r.renewedByHeight = map[uint64][]*wire.Signature{}
		}
		for index, renewed := range attestations {
			r.renewedByHeight[heights[index]] = renewed
		}
		if remaining := heights[len(query.Heights):]; attestations != nil && len(remaining) > 0 {
			r.RenewBlocks(remaining, done)
		} else {
			done(attestations != nil)
		}
	})
}

// RenewCheckpoint starts to renew the stable checkpoint, if a refused key has attested it.
func (r *Renewer) RenewCheckpoint() {
	proof := r.Checkpoints.GetStable().Proof
	if accepted, _ := r.Directory.AdvanceCheckpoint(r.Collection, r.Self.Cluster(), ledger.Checkpoint{}, proof); proof == nil || accepted.Proof != nil {
		return
	}
	isStable := func() bool { return r.Checkpoints.GetStable().Proof == proof }
	r.collectAttestations(&wire.Renewal{CheckpointStatement: proof.Statement}, isStable, func(attestations [][]*wire.Signature) {
		if attestations != nil {
			r.Checkpoints.ReplaceProof(&wire.StableCheckpoint{Statement: proof.Statement, Attestations: attestations[0]})
		}
	})
}

// frameQuery returns the signed message of each item of query, or nil if this orderer cannot attest all of them.
func (r *Renewer) frameQuery(query *wire.Renewal) (messages [][]byte) {
	if statement := query.GetCheckpointStatement(); len(statement) > 0 && r.Checkpoints.HoldsStatement(statement) {
		return [][]byte{ledger.FrameCheckpointAttestation(statement)}
	}
	for _, height := range query.GetHeights() {
		header := r.log.FindDeliveredHeader(height)
		if header == nil {
			return nil
		}
		messages = append(messages, ledger.FrameBlockAttestation(header.Hash))
	}
	return messages
}

// collectAttestations calls done later, with f+1 attestations of each item of query. If
// all remaining peers fail, it asks them again while isRetried holds, and otherwise passes nil.
func (r *Renewer) collectAttestations(query *wire.Renewal, isRetried func() bool, done func([][]*wire.Signature)) {
	messages, sources := r.frameQuery(query), slices.Clone(r.ClusterPeers)
	attestations := make([][]*wire.Signature, len(messages))
	for index, message := range messages {
		attestations[index] = []*wire.Signature{{Signer: uint32(r.Self), Signature: r.Signer.Sign(message)}}
	}
	var transfer *fetch.Transfer
	request := fetch.Request{
		Collection: r.Collection, Priority: fetch.PriorityCatchUp, MaxBytes: fetch.ChunkBytes,
		ListSources: func() []ledger.NodeID { return sources },
		BuildQuery:  func(ledger.NodeID) *wire.Message { return &wire.Message{Body: &wire.Message_Renewal{Renewal: query}} },
		HandleFailure: func() {
			if !isRetried() {
				transfer.Cancel()
				done(nil)
			}
		},
	}
	request.HandleResponse = func(source ledger.NodeID, response *wire.Message) error {
		signatures, err := r.verifyResponse(source, messages, response.GetRenewal())
		if err != nil {
			return err
		}
		for index, signature := range signatures {
			attestations[index] = append(attestations[index], signature)
			slices.SortFunc(attestations[index], func(a, b *wire.Signature) int { return cmp.Compare(a.Signer, b.Signer) })
		}
		sources = slices.DeleteFunc(slices.Clone(sources), func(peer ledger.NodeID) bool { return peer == source })
		if len(r.ClusterPeers)-len(sources) < r.Directory.OrdererFaults {
			transfer = r.Fetcher.StartTransfer(request)
		} else {
			done(attestations)
		}
		return nil
	}
	transfer = r.Fetcher.StartTransfer(request)
}

func (r *Renewer) verifyResponse(source ledger.NodeID, messages [][]byte, response *wire.Renewal) (signatures []*wire.Signature, _ error) {
	if len(messages) == 0 || len(response.GetSignatures()) != len(messages) {
		return nil, fetch.ErrUnavailable
	}
	for _, signature := range response.Signatures {
		signatures = append(signatures, &wire.Signature{Signer: uint32(source), Signature: bytes.Clone(signature)})
	}
	generation := r.Directory.GetAttestingGeneration(source.Cluster().Company, 0)
	if err := r.Directory.VerifyOrdererMessages(generation, signatures, func(index int) []byte { return messages[index] }); err != nil {
		return nil, fmt.Errorf("renewed attestation: %w", err)
	}
	return signatures, nil
}

// HandleQuery answers a peer's Renewal.
func (r *Renewer) HandleQuery(from ledger.NodeID, message *wire.Message) error {
	if from.Cluster() != r.Self.Cluster() || len(message.GetRenewal().GetHeights()) > maxQueryHeights {
		return errors.New("renewal query is from another cluster, has no request ID, or has too many heights")
	}
	r.Fetcher.ServeQuery(from, message, fetch.PriorityCatchUp, func(respond fetch.Responder) {
		response := r.describeLastBlock(message.GetRenewal().GetLastHeight())
		for _, signed := range r.frameQuery(message.GetRenewal()) {
			response.Signatures = append(response.Signatures, r.Signer.Sign(signed))
		}
		respond(&wire.Message{Body: &wire.Message_Renewal{Renewal: response}}, max(1, len(message.GetRenewal().GetHeights()))*peers.BlockReadCostBytes)
	})
	return nil
}
