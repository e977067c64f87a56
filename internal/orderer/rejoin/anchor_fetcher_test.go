package rejoin

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestRetiredKeysDoNotDisplaceAnchorOfLaterGeneration(t *testing.T) {
	suite := fastcrypto.NewSuite()
	retired := provisiontest.NewConsortium(suite, provision.Spec{
		ShardCount: 2, OrdererFaults: 1, CheckpointBytes: ledger.DefaultCheckpointBytes,
		Companies: []string{"a"}, Collections: []provision.Collection{{Name: "a", Members: []string{"a"}}},
	}).GetMember(1)
	collection, current := retired.Directory.Collections[0], retired
	seat := collection.Committee[0]
	for index := range 2 {
		current = require.Value(current.ReplaceOrdererKey(provisiontest.NewEnvironment(suite), seat.Orderer(index)))
	}
	directory := current.Directory
	buildHeader := func(height uint64, parent *ledger.Header, fields *wire.Header) *ledger.Header {
		parent.Height, fields.TimestampNs = height-1, int64(height)
		fields.Sections, _ = directory.SummarizeSections(nil, ledger.CurrentFormat.GetRules())
		return directory.NewHeader(parent, fields)
	}
	attestHeader := func(member *provision.Member, header *ledger.Header) *wire.AttestedBlock {
		block := &wire.AttestedBlock{Block: &wire.Block{Header: header.Encoded}}
		for index := range 2 {
			signer := require.Value(suite.NewSigner(member.Clusters[seat.Shard].OrdererSeeds[index]))
			signature := signer.Sign(ledger.FrameBlockAttestation(header.Hash))
			block.Attestations = append(block.Attestations, &wire.Signature{Signer: uint32(seat.Orderer(index)), Signature: signature})
		}
		return block
	}
	buildAnchor := func(member *provision.Member, height uint64, committee *consensus.Committee) *wire.Anchor {
		buildBlock := func(height uint64) *wire.AttestedBlock {
			return attestHeader(member, buildHeader(height, committee.Genesis, &wire.Header{Term: committee.GetFirstTerm()}))
		}
		return &wire.Anchor{Block: buildBlock(height), Tip: buildBlock(height + ledger.BatchLifetimeBlocks)}
	}
	committee := consensus.NewCommittee(directory.Parameters, collection)
	change := wire.Encode(current.BuildSeatChange(collection, seat.Shard))
	approval := require.Value(suite.NewSigner(current.AuthoritySeed)).Sign(collection.FrameChange(change))
	end := buildHeader(1, committee.Genesis, &wire.Header{
		Term: consensus.FirstTerm, SignedChange: &wire.SignedChange{Change: change, Signatures: [][]byte{approval}},
	})
	const expectedHeight = 10
	forged, genuine := buildAnchor(retired, 1000, committee), buildAnchor(current, expectedHeight, committee.BuildNext(directory, 1, end))
	attestedEnd := attestHeader(current, end)
	genuine.EpochEnds = []*wire.EpochEnd{{Proof: &wire.Blocks{Blocks: []*wire.Block{attestedEnd.Block}}, Attestations: attestedEnd.Attestations}}

	orderers := directory.ListOrderers(ledger.ClusterID{Company: 1, Shard: 1 - seat.Shard})
	for _, answers := range [][]*wire.Anchor{{forged, genuine}, {genuine, forged}} {
		var height uint64
		network := simnet.New(1, directory.Parameters)
		self := fetchtest.AddNode(network, directory.Parameters, orderers[0])
		config := Config{Self: orderers[0], Directory: directory, ClusterPeers: orderers[1:], Fetcher: self.Fetcher}
		NewAnchorFetcher(self.Env, config, func(anchors map[ledger.CollectionID]*Anchor) { height = anchors[collection.ID].Header.Height }).Start()
		for index, answer := range answers {
			fetchtest.AddNode(network, directory.Parameters, orderers[1+index]).Response = &wire.Message{Body: &wire.Message_Anchor{Anchor: answer}}
			network.RunFor(time.Second)
		}
		if height != expectedHeight {
			t.Errorf("the anchor's height is %d, expected %d", height, expectedHeight)
		}
	}
}
