package scenarios

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// addMember returns once all nodes of company are ready.
func (s *scenario) addMember(collection *ledger.Collection, company ledger.CompanyID) {
	s.t.Helper()
	joinCollection, err := s.ApproveAddition(collection, company)
	s.requireNoError(err)
	s.requireNoError(joinCollection())
	s.awaitReadiness(company)
}

func (s *scenario) awaitReadiness(company ledger.CompanyID) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(sim.ConvergenceTimeout, "readiness", func() bool {
		return s.GetOperator(company).IsIdle() && !slices.ContainsFunc(s.listCompanyNodes(company), func(n *sim.Node) bool { return !n.GetStatus().Ready })
	}))
}

// An orderer of c asks the earlier members for every block and batch, also by their digests.
func TestAddedMemberGetsNoEarlierBatch(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a+b", "c"))
	collection := s.FindCollection("a+b")
	sender := s.GetNode(ledger.ClusterID{Company: 3}.Orderer(0))
	s.makeFaulty(sender.ID)
	var submissions [][]byte
	var digests []byte
	s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
		if message.GetSubmission() != nil {
			submissions = append(submissions, message.GetSubmission())
		}
		for _, encoded := range message.GetBatches().GetBatches() {
			digests = append(digests, require.Value(s.Parameters.ParseBatch(collection, encoded)).Digest[:]...)
		}
	})
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	earlier := submissions[0]
	s.addMember(collection, 3)
	submissions = nil
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.runFor(time.Second)
	countCopies := func(submission []byte) *int {
		return s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == 3 && bytes.Contains(wire.Encode(message), submission)
		})
	}
	earlierCount, laterCount := countCopies(earlier), countCopies(submissions[0])
	var requests []*wire.Message
	for height := range s.getTip(collection).Height + 2 {
		for epoch := range uint32(2) {
			requests = append(requests,
				&wire.Message{Epoch: epoch, Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: height}}},
				&wire.Message{Epoch: epoch, Body: &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{
					OfferedDigests: digests, Blocks: []*wire.BlockDigests{{Height: height, Digests: digests}},
				}}})
		}
	}
	for _, request := range requests {
		request.Collection = uint64(collection.ID)
		sender.Host.GetEnv().Send(fetchtest.MarkQuery(request), s.Parameters.ListOrderers(firstCluster)...)
		s.runFor(50 * time.Millisecond)
	}
	s.requireTrue(*laterCount > 0, "c got no batch from after its join block, so the requests prove nothing")
	s.requireTrue(*earlierCount == 0, "c got %d copies of a submission from before its join block", *earlierCount)
}

// d approves the addition, receives no part of the join block, and is stopped when the others commit that.
func TestMemberThatMissesTheJoinBlockCatchesUp(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "e"))
	collection := s.FindCollection("a+b+c+d")
	s.startNodes()
	s.awaitReceipt(s.submitAdd(4, collection, 0))
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 4 && message.Collection == uint64(collection.ID) && (message.GetVotes() != nil || message.GetBlocks() != nil || message.GetProposal() != nil)
	}
	joinCollection := require.Value(s.ApproveAddition(collection, 5))
	s.requireNoError(s.RunUntil(time.Minute, "the join block", func() bool { return s.getTip(collection).HasMember(5) }))
	s.stopCompany(4)
	s.isDropped = nil
	s.runFor(5 * time.Second)
	s.restartNodes()
	s.requireNoError(joinCollection())
	s.awaitReadiness(5)
	s.awaitReadiness(4)
	s.stopCompany(2)
	s.awaitReceipt(s.submitAdd(4, collection, 0))
	s.requireTrue(s.readIncrementCount(1, collection) == 2, "a write is lost")
}

// c never approves the addition of d. The others withdraw d by a removal, and then remove c.
func TestMembersRemoveOneThatBlocksAnAddition(t *testing.T) {
	for name, order := range map[string][]ledger.CompanyID{"newcomer first": {4, 3}, "newcomer last": {3, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c", "d"))
			collection, manifest := s.FindCollection("a+b+c"), s.GetOperator(4).Member.Manifest
			s.startNodes()
			s.awaitReceipt(s.submitAdd(3, collection, 0))
			s.stopCompany(3)
			first := s.GetOperator(1)
			getCollection := func() *ledger.Collection { return first.Member.Directory.FindCollection(collection.ID) }
			addition := require.Value(first.Member.BuildAddition(getCollection(), manifest))
			approveAll := func(approve func(o *sim.Operator, secret *wire.CollectionSecret) (*provision.Member, error)) {
				secret := require.Value(provision.GenerateKeySecret(first.Environment, getCollection()))
				for _, o := range []*sim.Operator{first, s.GetOperator(2)} {
					o.Member = require.Value(approve(o, secret))
					o.UpdateNodes(func(*sim.Node) bool { return true })
					s.requireNoError(s.RunUntil(5*time.Minute, "the updates", o.IsIdle))
				}
			}
			approveAll(func(o *sim.Operator, secret *wire.CollectionSecret) (*provision.Member, error) {
				return o.Member.ApproveAddition(o.Environment, addition, manifest, secret)
			})
			for _, omitted := range order {
				removal := require.Value(first.Member.BuildMembershipChange(getCollection(), []ledger.CompanyID{omitted}, false))
				approveAll(func(o *sim.Operator, secret *wire.CollectionSecret) (*provision.Member, error) {
					return o.Member.ApproveRemoval(o.Environment, removal, secret)
				})
			}
			s.awaitMembershipChange(collection, newRemoval(1, 2))
			s.awaitReceipt(s.submitAdd(2, collection, 0))
			s.requireTrue(s.readIncrementCount(1, collection) == 2, "a write is lost")
		})
	}
}
