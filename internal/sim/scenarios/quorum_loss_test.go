package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// storeBuilder returns the store that replaces that of a stopped orderer.
type storeBuilder func(*scenario, *sim.Node) *memorykv.Store

func buildRestoredStore(s *scenario, n *sim.Node) *memorykv.Store {
	backup := n.CopyDisk()
	s.requireNoError(orderer.DiscardVotes(backup))
	return backup
}

func buildEmptyStore(*scenario, *sim.Node) *memorykv.Store { return memorykv.New() }

func buildSalvagedStore(s *scenario, n *sim.Node) *memorykv.Store {
	store := memorykv.New()
	s.requireNoError(store.Apply(orderer.SalvageVotes(n.Store, n.Directory)))
	return store
}

func TestClusterRecoversFromLossOfMoreThanFVotingRecords(t *testing.T) {
	for name, builders := range map[string][]storeBuilder{
		"two restored":               {buildRestoredStore, buildRestoredStore},
		"two empty":                  {buildEmptyStore, buildEmptyStore},
		"one empty and two salvaged": {buildEmptyStore, buildSalvagedStore, buildSalvagedStore},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, "a", "a+b"), func(s *scenario) {
				private, shared := s.FindCollection("a"), s.FindCollection("a+b")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, private, 0))
				s.awaitReceipt(s.submitAdd(2, shared, 0))
				s.requireNoError(s.AwaitConvergence())
				// The loss of two disks may interrupt a block. That of three could destroy all of its copies.
				if len(builders) == 2 {
					s.submitAdd(1, private, 0)
					s.submitAdd(2, shared, 0)
					s.runFor(time.Duration(s.Random.IntN(10_000)) * time.Microsecond)
				}
				for position, index := range s.Random.Perm(4)[:len(builders)] {
					n := s.GetNode(firstCluster.Orderer(index))
					n.Crash(sim.KillProcess)
					n.Store = builders[position](s, n)
					n.Restart()
				}
				s.awaitReceipt(s.submitAdd(2, shared, 0))
				s.awaitReceipt(s.submitAdd(1, private, 0))
				for _, id := range s.Parameters.ListOrderers(firstCluster) {
					s.runUntil(fmt.Sprintf("the readiness of %s", id), func() bool { return s.GetNode(id).GetStatus().Ready })
				}
			})
		})
	}
}

func TestRestoredOrderersRecoverWithoutFourthMember(t *testing.T) {
	runScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
		shared := s.FindCollection("a+b+c+d")
		s.startNodes()
		for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: 4}) {
			s.GetNode(id).Crash(sim.KillProcess)
		}
		s.awaitReceipt(s.submitAdd(2, shared, 0))
		for index := range 2 {
			n := s.GetNode(firstCluster.Orderer(index))
			n.Crash(sim.KillProcess)
			n.Store = buildRestoredStore(s, n)
			n.Restart()
		}
		s.awaitReceipt(s.submitAdd(2, shared, 0))
		s.restartNodes()
	})
}

// checkRecoveryBesideConnectedMember restores two orderers while the fourth member's links drop the messages that isDropped selects.
func (s *scenario) checkRecoveryBesideConnectedMember(isDropped func(*wire.Message) bool) error {
	shared := s.FindCollection("a+b+c+d")
	s.startNodes()
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 4 && isDropped(message)
	}
	s.awaitReceipt(s.submitAdd(2, shared, 0))
	for index := range 2 {
		n := s.GetNode(firstCluster.Orderer(index))
		n.Crash(sim.KillProcess)
		n.Store = buildRestoredStore(s, n)
		n.Restart()
	}
	transaction := s.submitAdd(2, shared, 0)
	err := s.RunUntil(time.Minute, "a receipt", func() bool { return transaction.Receipt != nil })
	s.isDropped = nil
	s.awaitReceipt(s.submitAdd(2, shared, 0))
	return err
}

func TestRestoredOrderersRecoverBesideSilentFourthMember(t *testing.T) {
	runScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
		s.requireNoError(s.checkRecoveryBesideConnectedMember(func(*wire.Message) bool { return true }))
	})
}

// The fourth member answers status requests, so it appears to complete a quorum for the recovery batches.
func TestRestoredOrderersRecoverBesideMemberThatNeverVotes(t *testing.T) {
	runScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
		s.requireNoError(s.checkRecoveryBesideConnectedMember(func(message *wire.Message) bool { return message.GetProposal() != nil }))
	})
}

// `cordon node apply` does not wait for such a collection, since the replacement of the stopped orderer starts after the updates.
func TestOrderersReportRecoveryThatNeedsStoppedPeer(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		private := s.FindCollection("a")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, private, 0))
		requireReports := func(expected bool) {
			s.runFor(5 * time.Second)
			for _, id := range s.Parameters.ListOrderers(firstCluster)[1:] {
				s.requireTrue(s.getStatus(id, private).LacksPartners == expected, "LacksPartners of %s is not %t", id, expected)
			}
		}
		s.GetNode(firstCluster.Orderer(0)).Crash(sim.KillProcess)
		requireReports(false)
		emptied := s.GetNode(firstCluster.Orderer(1))
		emptied.Crash(sim.KillProcess)
		emptied.Store = memorykv.New()
		emptied.Restart()
		requireReports(true)
		s.restartNodes()
		s.awaitReceipt(s.submitAdd(1, private, 0))
	})
}
