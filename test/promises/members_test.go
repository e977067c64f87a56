package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	// changedCollection starts with a, b and c. It gains d, and then loses c.
	changedCollection = "all"
	// versionRetention exceeds the time in which a worker resolves an outcome while the faults are within the bounds.
	versionRetention = 30 * time.Second
)

var shouldChangeMembers = flag.Bool("member-changes", false, "run TestPromisesHoldAcrossMemberChangesAndRetention, which takes minutes")

func TestPromisesHoldAcrossMemberChangesAndRetention(t *testing.T) {
	if !*shouldChangeMembers {
		t.Skip("needs -member-changes")
	}
	companies, remaining := []string{"a", "b", "c", "d"}, []string{"a", "b", "d"}
	l := layout{ShardCount: 2, Members: map[string][]string{"a": {"a"}, "b": {"b"}, "a+b": {"a", "b"}, changedCollection: companies}}
	initial := layout{ShardCount: l.ShardCount, Members: maps.Clone(l.Members)}
	initial.Members[changedCollection], initial.Members["c"], initial.Members["d"] = companies[:3], []string{"c"}, []string{"d"}
	d := prepareDeployment(t, filepath.Join(harness.ReserveMachine(t), "deployment"), initial, companies)
	in, ld := newInjector(t, d), newLoad(l)
	in.load = ld
	exportReceiptKeys(t, d)
	d.StartNodes(d.Nodes...)
	finishApplications := startApplications(t, d, companies[:3], *seed)
	ld.addCompany(t, d, "a", *seed)
	ld.addCompany(t, d, "b", *seed)
	for _, w := range ld.workers {
		w.resolvesAtOnce = true
	}
	ld.startWorkersAndFollowers(t, *seed)
	in.saveHistoryOnFailure()
	for _, collection := range []string{"a", "b", "a+b"} {
		ld.startUpgrades(t, collection)
	}
	in.startMirror(changedCollection, "b")
	leaver := in.addMemberWorker("c")
	leaverTask, approvers, generation := ld.startTask(t, leaver.runSteps), append(ld.listFirstWorkers(changedCollection), leaver), int64(0)
	// No approval is concurrent with a change of members, whose exact position clients do not learn.
	runRounds := func(names ...string) {
		for _, name := range names {
			generation++
			ld.submitApprovals(approvers, generation)
			in.runRound(name)
		}
	}
	runRounds("power-loss", "mixed")

	in.addMember("d", companies[:3])
	joiner := in.addMemberWorker("d")
	ld.startTask(t, joiner.runSteps)
	approvers = append(approvers, joiner)
	runRounds("mixed", "executor-disks", "power-loss")

	// The leaver could not resolve an outcome after its removal.
	leaverTask.stopAndWait()
	isLeaver := func(w *worker) bool { return w == leaver }
	approvers = slices.DeleteFunc(approvers, isLeaver)
	in.removeMember("c", remaining)
	ld.submitRequest(leaver.primary, leaver.newRequest(leaver.primary, []operation{leaver.drawIncrement()}), callTimeout)
	ld.recordQuery(leaver.primary, leaver.primary, &query{Kind: queryScan, Collection: changedCollection}, 1000, callTimeout)
	in.runAs("c", "collection close --collection %s --alone", changedCollection)
	in.updateNodes("c", t.TempDir())
	ld.workers = slices.DeleteFunc(ld.workers, isLeaver)
	runRounds("mixed", "power-loss")

	in.startRetention(remaining)
	for !in.hasPrunedHistory(approvers[0], changedCollection) {
		if generation == maxGeneration {
			t.Fatalf("%s still has its first version after %d rounds", changedCollection, generation)
		}
		runRounds("mixed")
	}
	runRounds("executor-disks", "mixed", "power-loss", "executor-restarts")
	violations := finishApplications(remaining)
	ld.finishLoad(t)
	in.finishMirror()
	d.KillNodes(d.ListCompanyNodes("c")...)
	d.WaitForConvergence()
	final := maps.Clone(l.Members)
	final[changedCollection] = remaining
	in.checkRecord(append(violations, ld.auditLogs(t, d, final)...), "pruned get", "pruned scan", "pruned history", "pruned feed")
}

// addMemberWorker returns a worker of company in changedCollection, with a new profile.
func (in *injector) addMemberWorker(company string) *worker {
	w := in.load.addWorker(flow{company, changedCollection}, *seed)
	s := in.load.issueSession(in.t, in.Deployment, &credential{Name: "member", Company: company}, "--administer-contracts")
	w.primary, w.secondary, w.gateway, w.purger, w.restricted, w.users = s, s, s, s, []*session{s}, []*session{s}
	w.foreignCollection, w.resolvesAtOnce = "", true
	return w
}

// fetchPosition returns the latest position of changedCollection.
func (in *injector) fetchPosition() uint64 {
	ctx, cancel := context.WithTimeout(in.t.Context(), finalTimeout)
	defer cancel()
	position, err := in.load.workers[0].primary.GetPosition(ctx, changedCollection)
	require.NoError(in.t, err)
	return position
}

// changeMembers has each approver update its nodes while every cluster of the other companies has nodes down.
func (in *injector) changeMembers(change memberChange, approvers []string, exchange string) {
	change.Collection, change.PositionBefore = changedCollection, in.fetchPosition()
	command := fmt.Sprintf("collection change-members --collection %s --exchange %s --%s %s",
		changedCollection, exchange, map[bool]string{false: "add", true: "remove"}[change.IsRemoval], change.Company)
	for _, company := range in.Spec.Companies {
		in.runAs(company, "company manifest --exchange %s", exchange)
	}
	in.runAs(approvers[0], "%s", command)
	for _, company := range approvers[1:] {
		in.runAs(company, "%s --from %s", command, approvers[0])
	}
	for index, company := range approvers {
		in.killNodeOfEachTier(func(other string) bool { return other != company })
		in.updateNodes(company, in.t.TempDir())
		if index < len(approvers)-1 {
			in.StartNodes(in.Nodes...)
		}
	}
	harness.WaitUntil(in.t, func() error {
		for _, node := range in.ListActiveNodes() {
			if isOrderer(node) && slices.Contains(approvers, node.Company) && in.GetCollectionStatuses(node)[changedCollection].PendingChangeCount > 0 {
				return fmt.Errorf("%s has a pending change in %s", node.Name, changedCollection)
			}
		}
		return nil
	})
	change.PositionAfter, change.End = in.fetchPosition(), in.load.getTime()
	in.load.MemberChanges = append(in.load.MemberChanges, change)
	in.LaunchNodes(in.Nodes...)
	in.WaitUntilReady(in.SelectNodes(func(node local.Node) bool { return slices.Contains(approvers, node.Company) })...)
}

func (in *injector) addMember(added string, members []string) {
	exchange := in.t.TempDir()
	selection := fmt.Sprintf("--collection %s --exchange %s", changedCollection, exchange)
	in.changeMembers(memberChange{Company: added}, members, exchange)
	in.runAs(added, "collection join %s --from %s", selection, members[0])
	var exports []string
	for _, company := range members[:2] {
		exports = nil
		for _, node := range in.ListCompanyNodes(company) {
			if node.ID.Role() == ledger.RoleExecutor && node.ID.Index() <= in.Spec.ExecutorFaults {
				path := filepath.Join(exchange, "export-"+node.Name)
				harness.RunCommand(in.t, "node", "export-state", "--config", node.GetConfigPath(), "--collection", changedCollection, "--member", added, "--output", path)
				exports = append(exports, path)
			}
		}
		in.runAs(company, "collection invite %s --exports %s", selection, strings.Join(exports, ","))
	}
	in.runAs(added, "collection join %s --from %s --exports %s", selection, strings.Join(members[:2], ","), strings.Join(exports, ","))
	in.StartNodes(in.Nodes...)
	in.updateNodes(added, in.t.TempDir())
	in.t.Logf("%s: added %s", in.load.getTime().Round(time.Second), added)
}

func (in *injector) removeMember(removed string, remaining []string) {
	in.changeMembers(memberChange{Company: removed, IsRemoval: true}, remaining, in.t.TempDir())
	in.t.Logf("%s: removed %s", in.load.getTime().Round(time.Second), removed)
}

// startRetention gives changedCollection versionRetention, and keeps advancing it at each member.
func (in *injector) startRetention(members []string) {
	in.load.Retentions = map[string]time.Duration{changedCollection: versionRetention}
	for _, company := range members {
		in.runAs(company, "collection retain --collection %s --versions %s", changedCollection, versionRetention)
		in.updateNodes(company, in.t.TempDir())
		operator := harness.OpenClient(in.t, issueProfile(in.t, in.Deployment, &credential{Name: "retention", Company: company}))
		in.load.startTask(in.t, func(ctx context.Context) {
			for ; ctx.Err() == nil; sleepUntilCanceled(ctx, time.Second) {
				for _, collection := range operator.ListCollections() {
					_ = operator.AdvanceRetention(ctx, collection) // hasPrunedHistory shows whether it works.
				}
			}
		})
	}
}

func (in *injector) hasPrunedHistory(w *worker, collection string) bool {
	q := &query{Kind: queryGet, Collection: collection, Keys: counterKeys, At: new(uint64(1))}
	in.load.recordQuery(w.primary, w.primary, q, 0, finalTimeout)
	return q.Failure == failurePruned
}
