package byzantine

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/test/harness"
)

// minRoundDuration precedes the wait for the round's receipts.
const minRoundDuration = 500 * time.Millisecond

func TestMain(m *testing.M) { harness.Main(m) }

// attack is a consortium under load, with a faulty node of each role in every cluster.
type attack struct {
	*harness.Deployment
	t         *testing.T
	adversary *Adversary
	load      *harness.Load
	// The same filters and executors are faulty throughout. The faulty orderers are the leaders of each round.
	filters, executors []local.Node
}

// Every round has another variant in each role, and ends once all arrivals so far have receipts.
func TestConsortiumToleratesEveryVariant(t *testing.T) {
	companies := []string{"maker", "supplier"}
	w := harness.NewWorkload(harness.Topology{Companies: companies, ShardCount: 2, SharedCollections: [][]string{companies}})
	a := &attack{Deployment: harness.Prepare(t, w, harness.UseFrequentCheckpoints), t: t}
	for index, cluster := range a.ListClusters() {
		a.filters = append(a.filters, a.GetNode(cluster.Filter(index%2, index/2%2)))
		a.executors = append(a.executors, a.GetNode(cluster.Executor(0)))
	}
	orderers := a.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer })
	controlled := slices.Concat(orderers, a.filters, a.executors)
	a.adversary = NewAdversary(t, a.Deployment, controlled...)
	a.StartNodes(a.Nodes...)
	a.load = a.StartLoad()
	stopClients := []func(){startFaultyClient(t, a.Deployment, companies[0]), startFaultyClient(t, a.Deployment, companies[1])}

	getName := func(role ledger.Role, round int) string {
		variants := byzantine.ListVariants(role)
		return variants[round%len(variants)].Name
	}
	for round := range byzantine.ListVariants(ledger.RoleOrderer) {
		a.runRound(getName(ledger.RoleOrderer, round), getName(ledger.RoleFilter, round), getName(ledger.RoleExecutor, round))
	}

	for _, stop := range stopClients {
		stop()
	}
	a.adversary.SetVariant(byzantine.Honest.Name, controlled...)
	a.load.FinishAndCheck(controlled...)
	a.WaitUntilReady(a.Nodes...)
	for _, node := range a.Nodes {
		if strings.Contains(a.ReadLog(node), byzantine.Secret) {
			t.Errorf("the log of %s holds the secret", node.Name)
		}
	}
}

// corruptOrderers switches one orderer of each cluster to variant, and returns them.
func (a *attack) corruptOrderers(variant string, leaders []local.Node) []local.Node {
	orderers := leaders
	if variant == "false-reports" {
		// Only a voter reports, and only to a new leader.
		orderers = nil
		for _, leader := range leaders {
			orderers = append(orderers, a.GetNode(leader.ID.Cluster().Orderer((leader.ID.Index()+2)%4)))
		}
	}
	a.adversary.SetVariant(variant, orderers...)
	if variant == "false-reports" {
		a.KillNodes(leaders...)
		a.StartNodes(leaders...)
	}
	return orderers
}

func (a *attack) runRound(ordererVariant, filterVariant, executorVariant string) {
	startTime := time.Now()
	a.adversary.SetVariant(filterVariant, a.filters...)
	a.adversary.SetVariant(executorVariant, a.executors...)
	leaders := a.FindClusterLeaders()
	orderers := a.corruptOrderers(ordererVariant, leaders)
	if executorVariant == "corrupt-transfer" {
		// Executor 2 asks executor 0 first.
		target := a.GetNode(a.ListClusters()[0].Executor(2))
		a.KillNodes(target)
		require.NoError(a.t, os.RemoveAll(target.GetDataDirectory()))
		a.StartNodes(target)
	}
	time.Sleep(minRoundDuration)
	harness.WaitUntil(a.t, func() error {
		// Complaints from the previous round may replace the leaders before they act.
		if current := a.FindClusterLeaders(); !slices.Equal(current, leaders) && !a.adversary.HasActed(ordererVariant, orderers...) {
			a.adversary.SetVariant(byzantine.Honest.Name, orderers...)
			leaders, orderers = current, a.corruptOrderers(ordererVariant, current)
		}
		if !a.adversary.HasActed(ordererVariant, orderers...) || !a.adversary.HasActed(filterVariant, a.filters...) ||
			!a.adversary.HasActed(executorVariant, a.executors...) {
			return fmt.Errorf("one of orderer %s, filter %s and executor %s has not acted", ordererVariant, filterVariant, executorVariant)
		}
		return nil
	})
	a.load.WaitForReceipts()
	a.adversary.SetVariant(byzantine.Honest.Name, orderers...)
	a.t.Logf("%4.1f s: orderer %s, filter %s, executor %s", time.Since(startTime).Seconds(), ordererVariant, filterVariant, executorVariant)
}
