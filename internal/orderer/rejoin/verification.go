package rejoin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MaxEpochEnds bounds an anchor's message. A collection with more ended epochs has no anchor.
const MaxEpochEnds = 1024

// Config identifies an orderer.
type Config struct {
	Self      ledger.NodeID
	Directory *ledger.Directory
	// ClusterPeers are the other orderers of this cluster.
	ClusterPeers []ledger.NodeID
	Fetcher      *fetch.Fetcher
}

// Block is a verified block, with the parts that this cluster stores.
type Block struct {
	consensus.Block
	Attestations []*wire.Signature
}

// Anchor is a verified block at which a log can start.
type Anchor struct {
	Block
	// EpochEnds holds the argument of consensus.Storage.SaveEpochEnd for each earlier epoch.
	EpochEnds []*wire.Blocks
	// EndBlocks has the header and the attestations of each of those epochs' last blocks.
	EndBlocks []*Block
}

// verifier checks one collection's blocks. It has no state of its own, and may run off the event loop.
type verifier struct {
	Config
	collection *ledger.Collection
}

func (v verifier) isVoterIn(committee *consensus.Committee) bool {
	return committee.GetCluster(v.Self.Cluster().Company) == v.Self.Cluster()
}

// errUnknownGeneration is no fault of the sender: this orderer lacks an update.
var errUnknownGeneration = errors.New("block has a later generation than this orderer's configuration")

// verifyHeader returns a block without content, if f+1 orderers of a cluster of this company have attested it.
func (v verifier) verifyHeader(encoded []byte, attestations []*wire.Signature) (*Block, error) {
	header, err := v.Directory.ParseHeader(v.collection, encoded)
	if err != nil {
		return nil, err
	}
	company := v.Self.Cluster().Company
	if header.GetGeneration(company) > v.Directory.FindCompany(company).GetGeneration() {
		return nil, errUnknownGeneration
	}
	valid, err := v.Directory.VerifyBlockAttestations(v.Self.Cluster(), header, attestations)
	return &Block{consensus.Block{Header: header}, ledger.CopySignatures(valid)}, err
}

// verifyCertificate returns a copy of certificate without unknown fields.
func (v verifier) verifyCertificate(committee *consensus.Committee, header *ledger.Header, certificate *wire.Votes) (*wire.Votes, error) {
	if _, err := committee.VerifyBlockCertificate(v.Directory, header, certificate); err != nil {
		return nil, fmt.Errorf("block %d: %w", header.Height, err)
	}
	ballot, err := consensus.ParseBallot(certificate)
	return ballot.BuildVotes(ledger.CopySignatures(certificate.Signatures)...), err
}

// addContent completes a result of verifyHeader from encoded. committee has ordered the block.
func (v verifier) addContent(block *Block, committee *consensus.Committee, encoded *wire.Block) (err error) {
	header, shard, crossSection := block.Header, v.Self.Cluster().Shard, v.Directory.ShardCount
	if block.Batches, err = v.Directory.ParseBatches(v.collection, encoded.Batches); err != nil {
		return err
	}
	if !v.isVoterIn(committee) {
		own, cross := filterSection(block.Batches, shard), filterSection(block.Batches, crossSection)
		block.Batches = slices.Concat(own, cross)
		return errors.Join(header.CheckSection(shard, own), header.CheckSection(crossSection, cross))
	}
	if block.Certificate, err = v.verifyCertificate(committee, header, encoded.Certificate); err != nil {
		return err
	}
	if header.HasLanes() && len(encoded.RemoteDigests) > 0 {
		return addPartialContent(block, shard, encoded.RemoteDigests)
	}
	if block.RemoteDigests, err = header.ParseRemoteDigests(shard, encoded.RemoteDigests); err != nil {
		return err
	}
	return header.CheckBatches(shard, block.Batches)
}

// addPartialContent takes a voter's block that omits bodies. Only the company's lanes can confirm that they hold those.
func addPartialContent(block *Block, shard int, digests [][]byte) error {
	content, err := block.Header.ParsePartialBlock(digests, block.Batches)
	if err != nil {
		return err
	}
	if !content.HasVoterSections(shard) {
		return fmt.Errorf("block %d lacks a body of section %d or of the cross section", block.Header.Height, shard)
	}
	block.Batches, block.RemoteDigests = content.Split()
	return nil
}

// filterSection does not require that batches are sorted.
func filterSection(batches []*ledger.Batch, section int) []*ledger.Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(batch *ledger.Batch) bool { return batch.Section != section })
}

// verifyEpochEnd returns the last header of committee's epoch, and the proof to store for it.
func (v verifier) verifyEpochEnd(committee *consensus.Committee, encoded *wire.EpochEnd) (*Block, *wire.Blocks, error) {
	blocks := encoded.GetProof().GetBlocks()
	if len(blocks) == 0 {
		return nil, nil, errors.New("the proof has no block")
	}
	end, err := v.verifyHeader(blocks[0].GetHeader(), encoded.Attestations)
	if err != nil {
		return nil, nil, err
	}
	if !end.Header.EndsEpoch() || consensus.GetEpoch(end.Header.Term) != committee.Epoch {
		return nil, nil, fmt.Errorf("block %d does not end that epoch", end.Header.Height)
	}
	if !v.isVoterIn(committee) {
		return end, &wire.Blocks{Blocks: []*wire.Block{{Header: end.Header.Encoded}}}, nil
	}
	proof, err := v.verifyFinalizedChain(committee, blocks)
	return end, proof, err
}

// verifyFinalizedChain checks that blocks, which is not empty, is a certified chain that ends with a finalization.
func (v verifier) verifyFinalizedChain(committee *consensus.Committee, blocks []*wire.Block) (*wire.Blocks, error) {
	proof := &wire.Blocks{}
	var parent *wire.Votes
	for _, block := range blocks {
		header, err := v.Directory.ParseHeader(v.collection, block.GetHeader())
		if err != nil {
			return nil, err
		}
		if parent != nil && !bytes.Equal(header.ParentHash, parent.BlockHash) {
			return nil, fmt.Errorf("closing block %d does not extend the previous block", header.Height)
		}
		if parent, err = v.verifyCertificate(committee, header, block.Certificate); err != nil {
			return nil, err
		}
		proof.Blocks = append(proof.Blocks, &wire.Block{Header: header.Encoded, Certificate: parent})
	}
	if parent.GetKind() != wire.VoteKind_VOTE_KIND_FINALIZE {
		return nil, errors.New("the proof does not end with a finalization")
	}
	return proof, nil
}

func (v verifier) verifyAnchor(encoded *wire.Anchor) (*Anchor, error) {
	block, err := v.verifyHeader(encoded.GetBlock().GetBlock().GetHeader(), encoded.GetBlock().GetAttestations())
	if err != nil {
		return nil, err
	}
	tip, err := v.verifyHeader(encoded.GetTip().GetBlock().GetHeader(), encoded.GetTip().GetAttestations())
	if err != nil {
		return nil, err
	}
	if tip.Header.Height < block.Header.Height+ledger.BatchLifetimeBlocks {
		return nil, fmt.Errorf("block %d is less than %d blocks below the tip", block.Header.Height, ledger.BatchLifetimeBlocks)
	}
	if !block.Header.HasVector() {
		return nil, fmt.Errorf("block %d is not self-contained", block.Header.Height)
	}
	if block.Header.EndsEpoch() || len(encoded.EpochEnds) != int(consensus.GetEpoch(block.Header.Term)-consensus.GetFirstEpoch(v.collection)) {
		return nil, fmt.Errorf("block %d ends an epoch, or does not follow %d epochs", block.Header.Height, len(encoded.EpochEnds))
	}
	anchor, committee := &Anchor{Block: *block}, consensus.NewCommittee(v.Directory.Parameters, v.collection)
	for _, encodedEnd := range encoded.EpochEnds {
		end, proof, err := v.verifyEpochEnd(committee, encodedEnd)
		if err != nil {
			return nil, fmt.Errorf("end of epoch %d: %w", committee.Epoch, err)
		}
		anchor.EpochEnds, committee = append(anchor.EpochEnds, proof), committee.BuildNext(v.Directory, v.Self.Cluster().Company, end.Header)
		anchor.EndBlocks = append(anchor.EndBlocks, end)
	}
	return anchor, v.addContent(&anchor.Block, committee, encoded.Block.Block)
}

// verifyPage checks that page holds the ancestors of child, from its parent downward. committees is aligned with the page.
func (v verifier) verifyPage(child *ledger.Header, committees []*consensus.Committee, page *wire.HistoryPage) ([]*Block, error) {
	blocks := make([]*Block, len(page.Blocks))
	v.Directory = v.Directory.TrustRetiredKeys()
	for index, encoded := range page.Blocks {
		block, err := v.verifyHeader(encoded.GetBlock().GetHeader(), encoded.GetAttestations())
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(block.Header.Hash[:], child.ParentHash) {
			return nil, fmt.Errorf("block %d is not the parent of block %d", block.Header.Height, child.Height)
		}
		if err := v.addContent(block, committees[index], encoded.Block); err != nil {
			return nil, err
		}
		blocks[index], child = block, block.Header
	}
	return blocks, nil
}
