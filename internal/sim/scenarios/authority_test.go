package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// startUpdates gives all nodes of companies their operator's configuration, one node at a time.
func (s *scenario) startUpdates(companies ...ledger.CompanyID) {
	for _, company := range companies {
		s.GetOperator(company).UpdateNodes(func(*sim.Node) bool { return true })
	}
}

func (s *scenario) acceptAuthority(company ledger.CompanyID, partners ...ledger.CompanyID) {
	for _, partner := range partners {
		s.GetOperator(partner).AcceptAuthority(s.GetOperator(company))
	}
}

// holdConfiguration makes n ignore its updates until the returned function restarts it.
func (s *scenario) holdConfiguration(n *sim.Node) (release func()) {
	factory, heldConfig, heldDirectory := n.Factory, n.Config, n.Directory
	n.Factory = func(env node.Env, _ *wire.NodeConfig, _ *ledger.Directory, store kv.Store) (node.Machine, error) {
		return factory(env, heldConfig, heldDirectory, store)
	}
	return func() {
		n.Factory = factory
		n.Crash(sim.KillProcess)
		n.Restart()
	}
}

// awaitAuthorityEpoch waits until each of collections trusts exactly the keys of company from firstEpoch through epoch 1.
func (s *scenario) awaitAuthorityEpoch(company ledger.CompanyID, firstEpoch uint32, collections ...*ledger.Collection) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(sim.ConvergenceTimeout, "the authority change", func() bool {
		return s.GetOperator(company).IsIdle() && !slices.ContainsFunc(collections, func(collection *ledger.Collection) bool {
			entry := s.getTip(collection).GetAuthorityEpochs().Find(company)
			return entry.GetEpoch() != 1 || entry.GetFirstTrustedEpoch() != firstEpoch
		})
	}))
}

// submitUnauthorized submits an increment of the first client of company on each of shards, and waits until executors have refused it.
func (s *scenario) submitUnauthorized(company ledger.CompanyID, collection *ledger.Collection, shards ...int) *sim.Transaction {
	s.t.Helper()
	const counterName = "client/not executed: REASON_UNAUTHORIZED"
	earlierCount, transaction := s.Counters[counterName], s.submitAdd(company, collection, shards...)
	s.requireNoError(s.RunUntil(sim.ReceiptTimeout, "a refusal", func() bool { return transaction.Receipt != nil || s.Counters[counterName] > earlierCount }))
	s.requireTrue(transaction.Receipt == nil, "a credential that %s must not trust has a final receipt", collection.Name)
	return transaction
}

func (s *scenario) reissueProfiles(company ledger.CompanyID) {
	for _, client := range s.Clients {
		if client.Company == company {
			s.requireNoError(client.ReissueProfile())
		}
	}
}

// Both companies rotate, in overlapping procedures. Finish checks the history, and that all replicas are equal.
func TestAuthorityRotationToleratesByzantineNodes(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(2, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		for _, id := range []ledger.NodeID{s.getLeader(shared, 1), s.getLeader(private, 1), firstCluster.Executor(0), firstCluster.Filter(1, 0)} {
			variants := byzantine.ListVariants(id.Role())
			s.Random.Shuffle(len(variants), func(a, b int) { variants[a], variants[b] = variants[b], variants[a] })
			s.GetNode(id).RunVariants(time.Second, variants...)
		}
		s.startNodes()
		stopLoad := s.StartLoad(time.Second)
		s.GetOperator(1).RotateAuthority()
		s.GetOperator(2).RotateAuthority()
		s.startUpdates(1, 2)
		s.awaitAuthorityEpoch(1, 0, private)
		s.requireTrue(len(s.getTip(shared).GetAuthorityEpochs()) == 0, "the shared collection has adopted a key that a member has not accepted")
		s.acceptAuthority(1, 2)
		s.acceptAuthority(2, 1)
		s.startUpdates(1, 2)
		for company := range ledger.CompanyID(2) {
			s.awaitAuthorityEpoch(company+1, 0, shared)
			s.reissueProfiles(company + 1)
			s.GetOperator(company + 1).RetireAuthority()
			s.startUpdates(company + 1)
		}
		s.awaitAuthorityEpoch(1, 1, shared, private)
		s.awaitAuthorityEpoch(2, 1, shared)
		stopLoad()
	})
}

// The monitor requires equal releases from all honest executors of a cluster, and Finish equal records at both companies.
func TestExecutorsWithDifferentAuthorityKeysAgree(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		collection, maker := s.FindCollection("a+b"), s.GetOperator(1)
		s.startNodes()
		earlierIdentity, releaseExecutor := s.getClient(1).Identity, s.holdConfiguration(s.GetNode(firstCluster.Executor(0)))
		maker.RotateAuthority()
		s.startUpdates(1)
		s.runUntil("the updates", maker.IsIdle)
		s.requireNoError(s.getClient(1).ReissueProfile())
		early := s.submitUnauthorized(1, collection, 0, 1)

		s.acceptAuthority(1, 2)
		s.startUpdates(2)
		s.awaitAuthorityEpoch(1, 0, collection)
		s.awaitReceipt(early)
		adoptionHeight := s.getTip(collection).Height
		s.requireTrue(s.getStatus(firstCluster.Executor(0), collection).Height < adoptionHeight, "an executor without the adopted key has executed block %d", adoptionHeight)
		releaseExecutor()
		s.getClient(1).Identity = earlierIdentity
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))

		maker.RetireAuthority()
		s.startUpdates(1)
		s.awaitAuthorityEpoch(1, 1, collection)
		late := s.submitUnauthorized(1, collection, 0, 1)
		s.reissueProfiles(1)
		s.awaitReceipt(late)
		s.requireTrue(s.GetNode(firstCluster.Executor(1)).EraseDisk(), "an empty disk exceeds the fault bound")
	})
}

// The lagging voter has its company's approval of the removal, but not the later update with the partner's key.
func TestVoterWithoutLaterKeyBlamesNoLeaderForRemoval(t *testing.T) {
	for seed := range uint64(seedCount) {
		var trace strings.Builder
		s := newScenarioWithOptions(t, seed, newTopology(1, "a+b+c"), sim.Options{Trace: &trace})
		collection, removal := s.FindCollection("a+b+c"), newRemoval(1, 2)
		s.startNodes()
		s.GetOperator(1).RotateAuthority()
		s.ChangeMembership(collection, removal)
		s.runUntil("the updates", s.GetOperator(2).IsIdle)
		releaseVoter := s.holdConfiguration(s.GetNode(collection.Committee[1].Orderer(3)))
		s.acceptAuthority(1, 2)
		s.startUpdates(2)
		s.awaitAuthorityEpoch(1, 0, collection)
		s.requireTrue(!strings.Contains(trace.String(), "refused to vote"), "a voter has blamed an honest leader")
		releaseVoter()
		s.awaitMembershipChange(collection, removal)
		s.reissueProfiles(1)
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.requireTrue(s.readIncrementCount(2, collection) == 1, "the partner lacks the increment under the new key")
	}
}

func TestAddedMembersEarlierKeyIsNeverTrusted(t *testing.T) {
	runMembershipScenario(t, newTopology(2, "a+b", "c"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.GetOperator(3).RotateAuthority()
		s.startUpdates(3)
		s.awaitAuthorityEpoch(3, 0, s.FindCollection("c"))
		joinCollection, err := s.ApproveAddition(collection, 3)
		s.requireNoError(err)
		s.requireNoError(joinCollection())
		joinBlock := s.GetOperator(3).Member.Directory.FindCollection(collection.ID).JoinBlock
		s.requireTrue(!joinBlock.GetAuthorityEpochs().TrustsCredentials(3, 0), "the join block trusts the added member's earlier key")
		s.runUntil("the added member's seat", func() bool {
			headers := s.ListHeaders(collection)
			return !headers[len(headers)-1].IsJoining(3) && s.GetOperator(3).IsIdle()
		})
		s.reissueProfiles(3)
		s.awaitReceipt(s.submitAdd(3, collection, 0, 1))
		s.requireTrue(s.readIncrementCount(1, collection) == 1, "an earlier member lacks the added member's increment")
	})
}

// No company directory rotates before all of its collections have format 5. The logs must also be safe without that check.
func TestAdoptionWaitsForFormat5(t *testing.T) {
	topology := newTopology(1, "a+b")
	topology.Format = ledger.Format4
	runScenario(t, topology, func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.GetOperator(1).ApproveFormat()
		s.GetOperator(1).RotateAuthority()
		s.acceptAuthority(1, 2)
		s.startUpdates(1, 2)
		s.runFor(10 * time.Second)
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		tip := s.getTip(collection)
		s.requireTrue(tip.GetFormat() == ledger.Format4 && len(tip.AuthorityEpochs) == 0, "the log has format %d and the epochs %v", tip.GetFormat(), tip.AuthorityEpochs)
		s.GetOperator(2).ApproveFormat()
		s.acceptAuthority(1, 2)
		s.startUpdates(2)
		s.awaitAuthorityEpoch(1, 0, collection)
		s.reissueProfiles(1)
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	})
}
