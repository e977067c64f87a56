package scenarios

import (
	"context"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// prunableHeight exceeds the number of blocks that an orderer always keeps.
const prunableHeight = ledger.BatchLifetimeBlocks + 420

func (s *scenario) retainLogs(companies ...ledger.CompanyID) {
	for _, company := range companies {
		s.GetOperator(company).RetainLogs(time.Second)
		s.runUntil("the updates", s.GetOperator(company).IsIdle)
	}
}

func (s *scenario) waitUntilPruned(collection *ledger.Collection, height uint64) {
	s.t.Helper()
	s.runUntil("pruning", func() bool {
		return len(s.ListNodes(func(n *sim.Node) bool {
			return n.ID.Role() == ledger.RoleOrderer && collection.HasMember(n.ID.Cluster().Company) && s.getStatus(n.ID, collection).FirstHeight < height
		})) == 0
	})
}

func (s *scenario) auditPrunedLog(collection *ledger.Collection, directory *ledger.Directory) (audit.Result, error) {
	s.runFor(2 * time.Second)
	now := time.Unix(0, s.getTip(collection).TimestampNs)
	return audit.VerifyLogAt(s.t.Context(), now, directory, 1, collection.Name, 0, func(_ context.Context, id ledger.NodeID, name string, firstHeight uint64) ([]*wire.Block, error) {
		page, err := orderer.ReadCertifiedHeaders(s.GetNode(id).Store, s.Parameters, s.FindCollection(name), firstHeight, 512)
		return page.GetBlocks(), err
	})
}

func TestPruningRacesWithOutagesAndRebuiltNodes(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		first, second := collection.Committee[0], getFollowingCluster(collection)
		s.startNodes()
		s.extendLog(collection, 20)
		s.GetOperator(1).MoveSeat(collection, second.Shard)
		s.runUntil("the next epoch", func() bool { return s.GetCommittee(collection).Epoch == 1 })
		s.retainLogs(1)
		s.extendLog(collection, prunableHeight)
		s.waitUntilPruned(collection, 100)

		stopLoad, stopFaults := s.StartLoad(20*time.Millisecond), s.StartFaults()
		s.runFor(15 * time.Second)
		stopFaults()
		s.requireNoError(s.RunUntil(time.Minute, "readiness", func() bool {
			return len(s.ListNodes(func(n *sim.Node) bool { return !n.GetStatus().Ready })) == 0
		}))
		s.eraseDisksInTurn(append(s.Parameters.ListOrderers(second), first.Orderer(0), first.Executor(0))...)
		stopLoad()

		s.requireNoError(s.AwaitReceipts())
		s.waitUntilPruned(collection, s.getTip(collection).Height-prunableHeight)
		result, err := s.auditPrunedLog(collection, s.GetOperator(1).Member.Directory)
		s.requireTrue(err == nil && result.FirstHeight > 100 && result.Height == s.getTip(collection).Height, "the audit gives %+v and %v", result, err)
	})
}

func TestLaggingMemberHoldsBackOnlyItsCollections(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(1, "a", "a+b", "a+b+c"), func(s *scenario) {
		private, pair, all := s.FindCollection("a"), s.FindCollection("a+b"), s.FindCollection("a+b+c")
		observer := private.Committee[0].Orderer(0)
		s.startNodes()
		s.retainLogs(1, 2, 3)
		// The last block of the pair names a block of all that will be pruned.
		s.commitBlocks(all, 5)
		s.awaitReceipt(s.submitCopy(1, pair, all))
		stopped := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 3 && n.ID.Role() != ledger.RoleOrderer })
		for _, n := range stopped {
			n.Crash(sim.KillProcess)
		}
		for s.getTip(all).Height < prunableHeight {
			s.submitAdd(1, private, 0)
			s.awaitReceipt(s.submitAdd(1, all, 0))
		}
		s.waitUntilPruned(private, 100)
		s.runFor(5 * time.Second)
		status := s.getStatus(observer, all)
		s.requireTrue(status.FirstHeight == 1 && slices.Equal(status.RetentionBlockers, []string{"c"}), "the status is %+v, expected a whole log that waits for c", status)

		for _, n := range stopped {
			n.Restart()
		}
		s.waitUntilPruned(all, 100)
		s.eraseDisksInTurn(observer)
		s.awaitReceipt(s.submitCopy(1, private, pair))
		result, err := s.auditPrunedLog(private, s.GetOperator(1).Member.Directory)
		s.requireTrue(err == nil && result.Height == s.getTip(private).Height, "the audit gives %+v and %v", result, err)
		_, err = s.auditPrunedLog(private, require.Value(ledger.NewDirectory(s.GetNode(private.Committee[0].Executor(0)).Config.Directory, s.GetDirectory(1).Suite)))
		s.requireTrue(err != nil, "an audit without a retention accepts missing blocks")
	})
}
