package orderer

import (
	"testing"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// encodeCertifiedBlock returns block with the votes of every orderer of the first memberCount companies.
func (c *testCluster) encodeCertifiedBlock(block *consensus.Block, kind wire.VoteKind, memberCount ledger.CompanyID) *wire.Block {
	encoded, header := block.Encode(), block.Header
	ballot := consensus.Ballot{Kind: kind, Round: consensus.Round{Term: header.Term, Height: header.Height}, Hash: header.Hash}
	encoded.Certificate = ballot.BuildVotes()
	for _, config := range getConsortium().Nodes {
		if id := ledger.NodeID(config.Node); id.Role() == ledger.RoleOrderer && id.Cluster().Company <= memberCount {
			signature := requireValue(c.Suite.NewSigner(config.SigningSeed)).Sign(ballot.Frame(ledger.CollectionID(header.Collection)))
			encoded.Certificate.Signatures = append(encoded.Certificate.Signatures, &wire.Signature{Signer: config.Node, Signature: signature})
		}
	}
	return encoded
}

func TestStandbyCommitsOnlyFinalizedBlocks(t *testing.T) {
	const finalize, notarize = wire.VoteKind_VOTE_KIND_FINALIZE, wire.VoteKind_VOTE_KIND_NOTARIZE
	c := startCluster(t)
	log := c.subject.findLog(largestName)
	first, fork := c.buildBlock(largestName, nil, c.buildBatch(largestName, 1, nil)), c.buildBlock(largestName, nil, c.buildBatch(largestName, 1, nil))
	second := &consensus.Block{Header: c.NewHeader(first.Header, &wire.Header{Term: consensus.FirstTerm, Sections: []*wire.SectionSummary{{}, {}}})}
	checkResponse := func(expectedError string, expectedHeight uint64, blocks ...*wire.Block) {
		t.Helper()
		_, err := log.standby.addBlocks(blocks)
		checkError(t, err, expectedError)
		if height := log.history.committed.Height; height != expectedHeight {
			t.Fatalf("the committed height is %d, expected %d", height, expectedHeight)
		}
	}
	checkResponse("lacks a quorum", 0, c.encodeCertifiedBlock(first, finalize, 2))
	checkResponse("certificate of block 1", 0, first.Encode())
	checkResponse("does not match its header", 0, c.encodeCertifiedBlock(&consensus.Block{Header: first.Header, Batches: fork.Batches}, finalize, 3))
	checkResponse("", 0, c.encodeCertifiedBlock(fork, notarize, 3), c.encodeCertifiedBlock(second, finalize, 3))
	log.standby.endTransfer()
	checkResponse("", 0, c.encodeCertifiedBlock(first, notarize, 3))
	checkResponse("", 2, c.encodeCertifiedBlock(second, finalize, 3))
}
