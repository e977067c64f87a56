package scenarios

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// addIdleChecks gives each orderer and executor the periodic tests of a real process. It precedes startNodes.
func (s *scenario) addIdleChecks() {
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() != ledger.RoleFilter }) {
		n.Factory = func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
			machine, err := daemon.NewMachine(env, config, directory, store)
			if err != nil {
				return nil, err
			}
			return daemon.AddIdleChecks(env, machine, store.Sync), nil
		}
	}
}

// startIdleCompany returns two clusters, one of which holds the seat, after their last transaction's checkpoint.
func startIdleCompany(t *testing.T) *scenario {
	s := newScenario(t, 0, newTopology(2, "a"))
	s.addIdleChecks()
	s.startNodes()
	s.writeToEachShard(s.FindCollection("a"), time.Second)
	s.runFor(time.Minute)
	s.requireUnready("")
	return s
}

// requireUnready requires that exactly the expected nodes are not ready, and that the status of each contains cause.
func (s *scenario) requireUnready(cause string, expected ...ledger.NodeID) {
	s.t.Helper()
	actual := s.listUnreadyNodes()
	s.requireTrue(slices.Equal(actual, expected), "%v are not ready, expected %v", actual, expected)
	for _, id := range expected {
		actualCause := s.GetNode(id).GetStatus().UnreadyCause
		s.requireTrue(strings.Contains(actualCause, cause), "%s has the cause %q, expected %q", id, actualCause, cause)
	}
}

func TestIdleNodeWithFaultyDiskIsNotReady(t *testing.T) {
	t.Parallel()
	const detectionTime = node.ContributionTimeout + 6*time.Second
	s := startIdleCompany(t)
	for _, id := range []ledger.NodeID{firstCluster.Orderer(3), firstCluster.Executor(0)} {
		n := s.GetNode(id)
		n.Host.JobDelay = node.ContributionTimeout - time.Second
		s.requireTrue(!s.Network.RunUntil(2*detectionTime, func() bool { return !n.GetStatus().Ready }), "%s is not ready with a slow disk", id)
		n.Host.JobDelay = 0
		s.runFor(detectionTime)

		n.Host.JobDelay = 2 * detectionTime
		s.runFor(detectionTime)
		s.requireUnready("has not finished a write", id)
		n.Host.JobDelay = 0
		s.runFor(2 * detectionTime)
		s.requireUnready("")

		n.Store.SetSyncError(syscall.EIO)
		s.runFor(detectionTime)
		s.requireUnready(syscall.EIO.Error(), id)
		n.Store.SetSyncError(syscall.ENOSPC)
		s.runFor(detectionTime)
		s.requireUnready("")
		n.Store.SetSyncError(nil)
	}
}

// The executor takes the lowest acknowledgement of its filters for its peers' progress, so that one shows no lag.
func TestFilterThatAcknowledgesNothingHidesNoHungDisk(t *testing.T) {
	t.Parallel()
	topology := newTopology(1, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	collection, executor := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0))
	s.addIdleChecks()
	s.startNodes()
	s.writeToEachShard(collection, time.Second)
	s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		return from.GetID() != firstCluster.Filter(1, 0) || to != executor.Host || message.GetAck() == nil
	}
	executor.Host.JobDelay = time.Hour
	s.writeToEachShard(collection, node.ContributionTimeout+6*time.Second)
	s.requireUnready("disk", executor.ID)
}

func TestIdleOrdererWithSteppedClockIsNotReady(t *testing.T) {
	t.Parallel()
	const detectionTime = 2500 * time.Millisecond
	s := startIdleCompany(t)
	for _, cluster := range []ledger.ClusterID{firstCluster, {Company: 1, Shard: 1}} {
		n := s.GetNode(cluster.Orderer(3))
		// Each step follows the previous one's detection at once.
		for _, offset := range []time.Duration{-2 * time.Minute, 0, 2 * time.Hour, ledger.MaxClockError - time.Second, -time.Hour, 0} {
			n.Host.SetClockOffset(offset)
			isSkewed := offset.Abs() > ledger.MaxClockError
			s.requireNoError(s.RunUntil(detectionTime, "a change of readiness", func() bool { return n.GetStatus().Ready != isSkewed }))
			if isSkewed {
				s.requireUnready("clock", n.ID)
			} else {
				s.requireUnready("")
			}
		}
	}
}

// An operator's script continues at the first report of readiness.
func TestOrdererThatStartsWithWrongClockIsNeverReady(t *testing.T) {
	t.Parallel()
	s := startIdleCompany(t)
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
		if n.Crash(sim.KillProcess); n.ID.Index() == 0 {
			s.requireTrue(n.EraseDisk(), "%s cannot lose its disk", n.ID)
		}
		n.Host.SetClockOffset(-2 * time.Minute)
		if n.ID.Index() == 1 {
			// The connections begin between two periodic requests.
			s.cutLinks([]ledger.NodeID{n.ID}, slices.DeleteFunc(s.Parameters.ListCompanyNodes(1), func(id ledger.NodeID) bool { return id == n.ID }))
			s.Network.Schedule(100*time.Millisecond, s.Network.Heal)
		}
		n.Restart()
		s.requireTrue(!s.Network.RunUntil(5*time.Second, func() bool { return n.GetStatus().Ready }), "%s is ready", n.ID)
		s.requireUnready("clock", n.ID)
		n.Host.SetClockOffset(0)
		s.requireNoError(s.RunUntil(time.Minute, "readiness", func() bool { return len(s.listUnreadyNodes()) == 0 }))
	}
}

func TestPausesAndWrongClockOfPeerLeaveIdleOrdererReady(t *testing.T) {
	t.Parallel()
	s := startIdleCompany(t)
	n := s.GetNode(firstCluster.Orderer(0))
	s.GetNode(firstCluster.Orderer(3)).Host.SetClockOffset(time.Hour)
	// The pauses delay first the requests, and then the answers.
	for _, paused := range []*sim.Node{s.GetNode(firstCluster.Orderer(1)), n} {
		hasAsked := false
		s.Network.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			hasAsked = hasAsked || from == n.Host && message.GetClockCheck() != nil && !message.GetClockCheck().Answer
		}
		s.requireNoError(s.RunUntil(time.Minute, "a request", func() bool { return hasAsked }))
		paused.Host.Pause()
		s.runFor(2 * ledger.MaxClockError)
		paused.Host.Resume()
		s.requireTrue(!s.Network.RunUntil(5*time.Second, func() bool { return n.GetStatus().UnreadyCause != "" }), "a pause of %s is a fault of %s", paused.ID, n.ID)
	}
}
