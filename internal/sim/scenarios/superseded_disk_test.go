package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// detachDisks makes nodes recover on empty disks in turn, and returns their previous stores.
func (s *scenario) detachDisks(nodes ...ledger.NodeID) (stores []*memorykv.Store) {
	for _, id := range nodes {
		stores = append(stores, s.GetNode(id).CopyDisk())
		s.eraseDisksInTurn(id)
	}
	return stores
}

func (s *scenario) restartOnStore(id ledger.NodeID, store *memorykv.Store) {
	n := s.GetNode(id)
	n.Crash(sim.KillProcess)
	n.Store = store
	n.Restart()
	s.runFor(3 * time.Second)
}

func (s *scenario) countRecoveryClaims(cluster ledger.ClusterID) *int {
	return s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
		return from.Cluster() == cluster && message.GetStatus().GetRecovering()
	})
}

// Three superseded disks return while their cluster follows, so they have the only votes of epoch 2.
func TestIncarnationOfEarlierEpochDiscardsNoVotesOfNewSeat(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := collection.Committee[0]
		orderers := s.Parameters.ListOrderers(cluster)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		stores := s.detachDisks(orderers[:3]...)
		s.GetOperator(1).MoveSeat(collection, getFollowingCluster(collection).Shard)
		s.awaitEpoch(collection, 1)
		for index, store := range stores {
			s.restartOnStore(orderers[index], store)
		}
		claimCount := s.countRecoveryClaims(cluster)
		// The followers catch up after their updates, before the change commits.
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetProposal() != nil }
		s.GetOperator(1).MoveSeat(collection, cluster.Shard)
		s.runFor(10 * time.Second)
		s.isDropped = nil
		s.awaitEpoch(collection, 2)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.restartOnStore(orderers[3], s.GetNode(orderers[3]).Store)
		s.requireTrue(*claimCount == 0, "voters with complete records sent %d recovery claims", *claimCount)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	})
}

// The follower is down during the seat move, so it has not caught up when it enters epoch 1.
func TestSecondRecoveryOfFollowerSupersedesFirst(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := getFollowingCluster(collection)
		id := cluster.Orderer(3)
		s.startNodes()
		s.eraseDisksInTurn(id)
		stores := s.detachDisks(id)
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetProposal() != nil }
		s.GetOperator(1).MoveSeat(collection, cluster.Shard)
		s.runFor(10 * time.Second)
		s.GetNode(id).Crash(sim.KillProcess)
		s.isDropped = nil
		s.runUntil("epoch 1", func() bool { return s.GetCommittee(collection).Epoch == 1 })
		s.runFor(time.Second)
		s.GetNode(id).Restart()
		s.awaitEpoch(collection, 1)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		claimCount := s.countRecoveryClaims(cluster)
		s.restartOnStore(id, stores[0])
		s.requireTrue(*claimCount > 0, "%s does not recover on the disk of its first recovery", id)
	})
}

// moveSeatDuringOutage gives cluster the seat while stopped are down, and leaves them so. They have approved the move.
func (s *scenario) moveSeatDuringOutage(collection *ledger.Collection, cluster ledger.ClusterID, stopped ...ledger.NodeID) {
	epoch := s.GetCommittee(collection).Epoch
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetProposal() != nil }
	s.GetOperator(cluster.Company).MoveSeat(collection, cluster.Shard)
	s.runFor(10 * time.Second)
	for _, id := range stopped {
		s.GetNode(id).Crash(sim.KillProcess)
	}
	s.isDropped = nil
	s.runUntil("the next epoch", func() bool { return s.GetCommittee(collection).Epoch > epoch })
	s.runFor(4 * time.Second)
}

// Three superseded disks return while their cluster follows, and are down while it gets the seat.
func TestOutageDuringSeatMoveDoesNotHaltReturnedDisks(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := collection.Committee[0]
		returned := s.Parameters.ListOrderers(cluster)[:3]
		s.startNodes()
		stores := s.detachDisks(returned...)
		s.GetOperator(1).MoveSeat(collection, getFollowingCluster(collection).Shard)
		s.awaitEpoch(collection, 1)
		for index, store := range stores {
			s.restartOnStore(returned[index], store)
		}
		s.moveSeatDuringOutage(collection, cluster, returned...)
		s.restartNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	})
}

// requireReturnedDisksRecover starts returned on stores at once, and requires that each claims a recovery as a voter.
func (s *scenario) requireReturnedDisksRecover(returned []ledger.NodeID, stores []*memorykv.Store) {
	var claimCounts []*int
	for index, id := range returned {
		s.GetNode(id).Crash(sim.KillProcess)
		s.GetNode(id).Store = stores[index]
		claimCounts = append(claimCounts, s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == id && message.GetStatus().GetRecovering()
		}))
	}
	for _, id := range returned {
		s.GetNode(id).Restart()
	}
	s.runFor(5 * time.Second)
	for index, id := range returned {
		s.requireTrue(*claimCounts[index] > 0, "%s does not recover on its superseded disk", id)
	}
}

// Orderer 0 has seen nothing of epoch 1, and forms a quorum with the two original disks.
func TestFollowerThatMissedSeatMoveDetectsSupersededDisks(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := getFollowingCluster(collection)
		orderers := s.Parameters.ListOrderers(cluster)
		s.startNodes()
		stores := s.detachDisks(orderers[2:]...)
		s.moveSeatDuringOutage(collection, cluster, orderers[0])
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.GetNode(orderers[1]).Crash(sim.KillProcess)
		s.GetNode(orderers[0]).Restart()
		s.requireReturnedDisksRecover(orderers[2:], stores)
	})
}

// Only the partner's first seat has witnessed the recovery of the whole cluster.
func TestPartnersNewSeatDetectsSupersededDisks(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		orderers := s.Parameters.ListOrderers(shared.Committee[0])
		s.startNodes()
		var stores []*memorykv.Store
		for _, id := range orderers {
			n := s.GetNode(id)
			n.Crash(sim.KillProcess)
			stores, n.Store = append(stores, n.CopyDisk()), memorykv.New()
		}
		s.restartNodes()
		s.GetOperator(2).MoveSeat(shared, 1-shared.Committee[1].Shard)
		s.awaitEpoch(shared, 1)
		s.awaitReceipt(s.submitAdd(1, shared, 0, 1))
		s.requireReturnedDisksRecover(orderers, stores)
	})
}

func (s *scenario) copyDisks(nodes []ledger.NodeID) (stores []*memorykv.Store) {
	for _, id := range nodes {
		stores = append(stores, s.GetNode(id).CopyDisk())
	}
	return stores
}

// returnDisksBeforeWitness restarts a following cluster, its first orderers on stores, and its last one once the others are ready.
func (s *scenario) returnDisksBeforeWitness(orderers []ledger.NodeID, stores []*memorykv.Store) {
	s.t.Helper()
	for _, id := range orderers {
		s.GetNode(id).Crash(sim.KillProcess)
	}
	for index, store := range stores {
		s.GetNode(orderers[index]).Store = store
	}
	for _, id := range orderers[:3] {
		s.GetNode(id).Restart()
	}
	s.runFor(3 * time.Second)
	for _, id := range orderers[:3] {
		s.requireTrue(s.GetNode(id).GetStatus().Ready, "%s is not ready without the witness", id)
	}
	s.GetNode(orderers[3]).Restart()
	s.runFor(5 * time.Second)
}

// The witness's answers of its first 5 s are lost.
func TestLateWitnessMakesReturnedFollowersRecoverBeforeSeatMove(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := getFollowingCluster(collection)
		orderers := s.Parameters.ListOrderers(cluster)
		s.startNodes()
		stores := s.copyDisks(orderers[:3])
		s.eraseDisksInTurn(orderers[:3]...)
		isAnswerLost := false
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return len(message.GetApprovals().GetApprovals()) > 0 ||
				isAnswerLost && len(message.GetCatchUpAnswer().GetWitness().GetIncarnations()) > 0
		}
		// The update restarts the orderers, so it precedes the return of the disks.
		s.GetOperator(1).MoveSeat(collection, cluster.Shard)
		s.runFor(10 * time.Second)
		isAnswerLost = true
		s.returnDisksBeforeWitness(orderers, stores)
		isAnswerLost = false
		s.runFor(5 * time.Second)
		s.requireTrue(s.GetCommittee(collection).Epoch == 0, "the seat moved without approvals")
		claimCount := s.countRecoveryClaims(cluster)
		s.isDropped = nil
		s.awaitEpoch(collection, 1)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.requireTrue(*claimCount == 0, "the new voters sent %d recovery claims", *claimCount)
	})
}

// Only orderer 3 has the incarnations of two recoveries that did not end, since orderer 2 was down.
func TestUnfinishedRecoveriesOfFollowersBlockNoLaterReplacement(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		orderers := s.Parameters.ListOrderers(getFollowingCluster(s.FindCollection("a")))
		s.startNodes()
		s.GetNode(orderers[2]).Crash(sim.KillProcess)
		stores := s.copyDisks(orderers[:2])
		for _, id := range orderers[:2] {
			s.restartOnStore(id, memorykv.New())
		}
		s.returnDisksBeforeWitness(orderers, stores)
		s.eraseDisksInTurn(orderers[2])
	})
}

// The later disks were a quorum, which may have voted in epoch 1 without the witness.
func TestSeatMoveBeforeWitnessReturnsNeedsLaterDisksOrRestart(t *testing.T) {
	runSeed(t, 0, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := getFollowingCluster(collection)
		orderers := s.Parameters.ListOrderers(cluster)
		s.startNodes()
		stores := s.copyDisks(orderers[:3])
		s.eraseDisksInTurn(orderers[:3]...)
		laterStores := s.copyDisks(orderers[:3])
		restartReturned := func(stores []*memorykv.Store) {
			for _, id := range orderers {
				s.GetNode(id).Crash(sim.KillProcess)
			}
			for index, store := range stores {
				s.restartOnStore(orderers[index], store)
			}
		}
		restartReturned(stores)
		s.moveSeatDuringOutage(collection, cluster, orderers...)
		for _, id := range slices.Backward(orderers) {
			s.restartOnStore(id, s.GetNode(id).Store)
		}
		if s.runFor(20 * time.Second); s.GetNode(orderers[0]).GetStatus().Ready {
			t.Fatal("a superseded disk is ready")
		}
		if plan := s.planRestore(collection); !plan.NeedsRestart || !plan.Tip.EndsEpoch() {
			t.Errorf("a restore continues after block %d, and NeedsRestart is %t; expected a restart after the seat's move", plan.Tip.Height, plan.NeedsRestart)
		}
		restartReturned(laterStores)
	})
}

// Three voters without a voting record would halt the collection.
func TestSeatMoveWaitsForRecoveryOfEmptiedFollowers(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := getFollowingCluster(collection)
		s.startNodes()
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.GetCatchUpRequest().GetIncarnation() != nil
		}
		for _, id := range s.Parameters.ListOrderers(cluster)[:3] {
			s.restartOnStore(id, memorykv.New())
		}
		s.GetOperator(1).MoveSeat(collection, cluster.Shard)
		s.runFor(15 * time.Second)
		s.requireTrue(s.GetCommittee(collection).Epoch == 0, "the seat moved to a cluster with three recovering orderers")
		s.isDropped = nil
		s.awaitEpoch(collection, 1)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	})
}

// planRestore returns what "cordon company restore" decides from the reports of all orderers.
func (s *scenario) planRestore(collection *ledger.Collection) *restoreplan.Plan {
	var reports []restoreplan.Report
	orderers := s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	for _, n := range orderers {
		held := require.Value(orderer.ReportCollection(n.Store, n.Directory, n.ID, collection))
		reports = append(reports, restoreplan.Report{StoreReport: &wire.StoreReport{Node: uint32(n.ID), IsSurvivor: true, Collections: []*wire.CollectionReport{held}}})
	}
	return require.Value(restoreplan.Build(orderers[0].Directory, collection, reports))
}
