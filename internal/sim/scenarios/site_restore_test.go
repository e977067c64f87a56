package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// siteBackup has a store for the first node of each tier and cluster.
type siteBackup map[ledger.NodeID]*memorykv.Store

func getFirstOfTier(id ledger.NodeID) ledger.NodeID {
	if id.Role() == ledger.RoleOrderer {
		return id.Cluster().Orderer(0)
	}
	return id.Cluster().Executor(0)
}

// backUpTiers copies the stores of company's tiers in the order of roles.
func (s *scenario) backUpTiers(company ledger.CompanyID, roles ...ledger.Role) siteBackup {
	backup := siteBackup{}
	for _, role := range roles {
		s.runFor(300 * time.Millisecond)
		for _, n := range s.listCompanyNodes(company) {
			if n.ID.Role() == role && n.ID.Index() == 0 {
				backup[n.ID] = n.Store.Clone()
			}
		}
	}
	return backup
}

func buildStoreReport(id ledger.NodeID, store *memorykv.Store, directory *ledger.Directory, isSurvivor bool) restoreplan.Report {
	report := &wire.StoreReport{Node: uint32(id), IsSurvivor: isSurvivor}
	for _, collection := range directory.Collections {
		if id.Role() == ledger.RoleOrderer {
			report.Collections = append(report.Collections, require.Value(orderer.ReportCollection(store, directory, id, collection)))
		} else {
			report.Collections = append(report.Collections, require.Value(executor.ReportCollection(records.NewStore(store), directory, collection)))
		}
	}
	return restoreplan.Report{StoreReport: report, Path: id.String()}
}

// restoreSite follows "cordon company restore" for logs that need no restart. The tiers in backup lose their disks, and the
// others survive. If the plan is refused, the company stays stopped with its stores unchanged.
func (s *scenario) restoreSite(company ledger.CompanyID, backup siteBackup) error {
	s.t.Helper()
	s.stopCompany(company)
	directory := s.GetOperator(company).Member.Directory
	nodes := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == company && n.ID.Role() != ledger.RoleFilter })
	stores := map[*sim.Node]*memorykv.Store{}
	var reports []restoreplan.Report
	for _, n := range nodes {
		backedUp, isLost := backup[getFirstOfTier(n.ID)]
		if stores[n] = n.Store.Clone(); isLost {
			stores[n] = backedUp.Clone()
		}
		reports = append(reports, buildStoreReport(n.ID, stores[n], directory, !isLost))
	}
	var plans []*restoreplan.Plan
	for _, collection := range directory.Collections {
		plan, err := restoreplan.Build(directory, collection, reports)
		if err != nil {
			return err
		}
		s.requireTrue(!plan.NeedsRestart, "%s needs a restart", collection.Name)
		plans = append(plans, plan)
	}
	for _, n := range nodes {
		n.Store = stores[n]
		s.applyRestorePlans(n, directory, plans, backup[getFirstOfTier(n.ID)] != nil)
	}
	for _, n := range s.listCompanyNodes(company) {
		n.Restart()
	}
	return nil
}

func (s *scenario) applyRestorePlans(n *sim.Node, directory *ledger.Directory, plans []*restoreplan.Plan, isFromBackup bool) {
	s.t.Helper()
	isOrderer := n.ID.Role() == ledger.RoleOrderer
	if isOrderer && isFromBackup {
		s.requireNoError(orderer.DiscardVotes(n.Store))
	}
	for _, plan := range plans {
		if part := plan.BuildNodePlan(n.ID, nil); isOrderer {
			s.requireNoError(orderer.CheckRestorePlan(n.Store, directory, n.ID, part))
			s.requireNoError(orderer.ApplyRestorePlan(n.Store, directory, n.ID, part))
		} else {
			s.requireNoError(records.NewStore(n.Store).SetRecovering(part.Collection, isFromBackup))
			s.requireNoError(executor.CheckRestorePlan(n.Store, directory, part))
			s.requireNoError(executor.ApplyRestorePlan(n.Store, directory, part))
		}
	}
}

// requireAnswers waits until company's nodes are ready, and each of collections has applied a write on each shard.
func (s *scenario) requireAnswers(company ledger.CompanyID, collections ...*ledger.Collection) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(2*time.Minute, "readiness after the restore", func() bool {
		return len(s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == company && !n.GetStatus().Ready })) == 0
	}))
	for _, collection := range collections {
		for shard := range s.Parameters.ShardCount {
			s.awaitReceipt(s.submitAdd(company, collection, shard))
		}
	}
}

func TestAddedMemberRestoresItsSiteBeforeAnyCheckpoint(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	topology := newTopology(1, "a+b", "a+c")
	topology.CheckpointBytes = 1 << 20
	s := newScenario(t, 0, topology)
	collection := s.FindCollection("a+b")
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	joinCollection, err := s.ApproveAddition(collection, 3)
	s.requireNoError(err)
	s.requireNoError(joinCollection())
	s.runUntil("the updates", s.GetOperator(3).IsIdle)
	s.requireAnswers(1, collection)
	s.requireNoError(s.restoreSite(3, s.backUpTiers(3, ledger.RoleExecutor, ledger.RoleOrderer)))
	s.requireAnswers(3)
	// Every quorum of the three members includes the restored one.
	s.requireAnswers(1, collection)
}

func TestRestoreNamesBlocksThatOnlyRemovedMembersHave(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a+b", "a+c"))
	collection := s.FindCollection("a+b")
	s.startNodes()
	s.requireAnswers(1, collection)
	backups := map[bool]siteBackup{false: s.backUpTiers(1, ledger.RoleOrderer)}
	joinCollection, err := s.ApproveAddition(collection, 3)
	s.requireNoError(err)
	s.requireNoError(joinCollection())
	s.runUntil("the updates", s.GetOperator(3).IsIdle)
	s.requireAnswers(1, collection)
	backups[true] = s.backUpTiers(1, ledger.RoleOrderer)
	s.ChangeMembership(collection, newRemoval(1, 3))
	directory, id := s.GetOperator(1).Member.Directory, firstCluster.Orderer(0)
	collection = directory.FindCollection(collection.ID)
	for isAfterAddition, backup := range backups {
		held := require.Value(orderer.ReportCollection(backup[id], directory, id, collection))
		reports := []restoreplan.Report{{StoreReport: &wire.StoreReport{Node: uint32(id), Collections: []*wire.CollectionReport{held}}}}
		description := restoreplan.Describe([]*restoreplan.Plan{require.Value(restoreplan.Build(directory, collection, reports))}, s.Network.Now())
		s.requireTrue(strings.Contains(description, "nothing is lost") == isAfterAddition, "with a backup after the addition: %t, the plan is %q", isAfterAddition, description)
	}
}

func TestRecentBackupRestoresAfterQuietPeriodAndBurst(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const retention = 5 * time.Minute
	topology := newTopology(1, "a")
	topology.CheckpointBytes = 1 << 20
	s := newScenario(t, 0, topology)
	collection := s.FindCollection("a")
	s.startNodes()
	s.GetOperator(1).RetainLogs(retention)
	s.runUntil("the updates", s.GetOperator(1).IsIdle)
	s.extendLogOnShard0(collection, 40)
	s.runFor(retention + time.Second)
	backup, backedUpAt := s.backUpTiers(1, ledger.RoleExecutor), s.Network.GetElapsed()
	s.extendLogOnShard0(collection, prunableHeight)
	s.runFor(retention / 4)
	s.requireTrue(s.Network.GetElapsed()-backedUpAt < retention, "the backup is older than the retention")
	s.requireNoError(s.restoreSite(1, backup))
	s.requireAnswers(1, collection)
}

// The orderers are lost while the executors install bases. The plan either accepts the surviving executors, or asks for their backups.
func TestAcceptedRestoreEndsWithEveryCollectionAnswering(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for seed, test := range []struct {
		// isDependentQuiet withholds the dependent's checkpoint, and so the installation, until after the backup.
		isDependentQuiet bool
		roundsAfter      int
		expectedRefusal  string
	}{{false, 0, ""}, {false, 1, ""}, {false, 2, ""}, {false, 8, `collection "`}, {true, 0, `collection "a+b"`}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, uint64(seed), sim.NewTopology(1+seed%2, 1, 1, 0, "a+b", "a+b+c"))
			dependent, shared := s.FindCollection("a+b"), s.FindCollection("a+b+c")
			own, partner := firstCluster.Executor(0), ledger.ClusterID{Company: 3}.Executor(0)
			s.startNodes()
			s.GetOperator(1).RetainLogs(time.Hour)
			s.retainVersions(4*time.Second, 1, 2, 3)
			s.awaitReceipt(s.submitCopy(1, dependent, shared))
			advance := func() {
				s.awaitReceipt(s.submitAdd(1, shared, 0))
				s.passCheckpoints(shared, 1)
				if !test.isDependentQuiet {
					s.awaitReceipt(s.submitCopy(1, dependent, shared))
					s.passCheckpoints(dependent, 1)
				}
				s.runFor(time.Second)
			}
			for s.getStatus(partner, shared).ErasedPosition == 0 {
				advance()
			}
			backup := s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)
			for range test.roundsAfter {
				advance()
			}
			if test.isDependentQuiet {
				s.awaitReceipt(s.submitCopy(1, dependent, shared))
				s.passCheckpoints(dependent, 1)
				s.runUntil("the base", func() bool { return s.getStatus(own, shared).ErasedPosition > 0 })
			}
			orderers := siteBackup{}
			for id, store := range backup {
				if id.Role() == ledger.RoleOrderer {
					orderers[id] = store
				}
			}
			err := s.restoreSite(1, orderers)
			s.requireTrue(strings.Contains(fmt.Sprint(err), test.expectedRefusal), "the plan has the error %v", err)
			if err != nil {
				s.requireTrue(strings.Contains(err.Error(), "from an earlier backup"), "the plan has the error %v", err)
				s.requireNoError(s.restoreSite(1, backup))
			}
			s.requireAnswers(1, dependent, shared)
		})
	}
}
