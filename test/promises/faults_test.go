package promises

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	variants "pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/test/byzantine"
	"pinegate.example/cordon/test/harness"
)

const (
	minFaultDuration = time.Second
	// progressReceiptCount is how many new receipts show that a flow makes progress.
	progressReceiptCount = 6
	oldCopySuffix        = ".old"
)

var (
	nodeFaults = []string{"kill", "pause", "old-disk", "empty-disk", "byzantine"}
	// firstRounds starts with a power loss, which saves the old disks.
	firstRounds = []string{"power-loss", "mixed", "cluster-outage", "company-outage", "executor-restarts"}
	laterRounds = slices.Concat(firstRounds, nodeFaults, []string{"mixed", "mixed", "byzantine", "byzantine", "byzantine"},
		operationRounds, []string{"orderer-disks", "executor-disks"})
)

// injector runs one round of faults at a time. A round ends when every node is ready and
// every flow has made progress, so that a restored disk no longer counts as a fault.
type injector struct {
	*harness.Deployment
	t         *testing.T
	random    *rand.Rand
	adversary *byzantine.Adversary
	load      *load
	mirror    *mirror
	// reportableNodes holds the nodes that were Byzantine or had an old disk, which peers may report.
	reportableNodes []local.Node
	// actedVariants holds the role and name of each variant that has deviated from the protocol.
	actedVariants map[string]bool
	// undrawn holds, by category, the names that drawName has not returned in this cycle.
	undrawn map[string][]string
	// hasNewCollection is set by the round "create-collection".
	hasNewCollection bool
	// discardUnsyncedWrites is nil without -discard-unsynced.
	discardUnsyncedWrites func()
}

// drawName returns each of names once, in random order, before it repeats one.
func (in *injector) drawName(category string, names []string) string {
	if len(in.undrawn[category]) == 0 {
		for _, index := range in.random.Perm(len(names)) {
			in.undrawn[category] = append(in.undrawn[category], names[index])
		}
	}
	name := in.undrawn[category][0]
	in.undrawn[category] = in.undrawn[category][1:]
	return name
}

func listVariantNames(role ledger.Role) (names []string) {
	for _, variant := range variants.ListVariants(role) {
		names = append(names, variant.Name)
	}
	return names
}

func (in *injector) runRound(name string) {
	if count := in.load.countInvalidReceipts(); count > 0 && len(in.reportableNodes) == 0 {
		in.t.Errorf("%d receipts failed verification before any node was Byzantine", count)
	}
	startTime := time.Now()
	switch name {
	case "power-loss":
		in.runPowerLoss()
	case "executor-restarts":
		in.waitForIndexMerge()
		in.restartExecutors()
	case "orderer-disks":
		in.replaceOrdererDisks()
	case "executor-disks":
		in.replaceDisks(in.drawNodeGroups(3, ledger.ClusterID.Executor))
	case "cluster-outage", "company-outage":
		in.runOutage(name == "company-outage")
	default:
		if slices.Contains(operationRounds, name) {
			in.runOperation(name)
		} else {
			in.runNodeFaults(name)
		}
	}
	in.StartNodes(in.Nodes...)
	in.waitForProgress("")
	in.restartMirror()
	in.t.Logf("%s: %s took %.1f s", in.load.getTime().Round(time.Second), name, time.Since(startTime).Seconds())
}

// waitForProgress requires new receipts in every collection of which excludedCompany is no member.
func (in *injector) waitForProgress(excludedCompany string) {
	in.t.Helper()
	since := in.load.getTime()
	harness.WaitUntil(in.t, func() error {
		counts := in.load.countReceipts(since)
		for _, w := range in.load.workers {
			if counts[w.flow] < progressReceiptCount && !slices.Contains(in.load.layout.Members[w.flow.collection], excludedCompany) {
				return fmt.Errorf("flow %+v has %d receipts since %s, expected %d", w.flow, counts[w.flow], since, progressReceiptCount)
			}
		}
		return nil
	})
}

// runOutage exceeds the fault bounds in one company.
func (in *injector) runOutage(isWholeCompany bool) {
	sample := drawElement(in.random, in.Nodes...)
	victims := in.SelectNodes(func(node local.Node) bool {
		return node.ID.Cluster() == sample.ID.Cluster() || isWholeCompany && node.Company == sample.Company
	})
	if in.drawName("outage", []string{"kill", "pause"}) == "kill" {
		in.KillNodes(victims...)
	} else {
		in.PauseNodes(victims...)
		defer in.ResumeNodes(victims...)
	}
	time.Sleep(callTimeout)
	in.waitForProgress(sample.Company)
}

// runNodeFaults makes one orderer, one executor and one filter of every cluster faulty at once.
func (in *injector) runNodeFaults(name string) {
	victims, variantNames := map[string][]local.Node{}, map[local.Node]string{}
	for _, leader := range in.FindClusterLeaders() {
		cluster := leader.ID.Cluster()
		for _, id := range []ledger.NodeID{
			drawElement(in.random, leader.ID, leader.ID, cluster.Orderer(in.random.IntN(4))),
			cluster.Executor(in.random.IntN(3)),
			cluster.Filter(in.random.IntN(2), in.random.IntN(2)),
		} {
			fault := name
			if name == "mixed" {
				fault = in.drawName(fmt.Sprint("fault of ", id.Role()), nodeFaults)
			}
			victims[fault] = append(victims[fault], in.GetNode(id))
			if fault == "byzantine" {
				variantNames[in.GetNode(id)] = in.drawName(fmt.Sprint("variant of ", id.Role()), listVariantNames(id.Role()))
			}
		}
	}
	in.reportableNodes = slices.Concat(in.reportableNodes, victims["byzantine"], victims["old-disk"])
	in.startVariants(variantNames)
	in.PauseNodes(victims["pause"]...)
	in.KillNodes(slices.Concat(victims["kill"], victims["old-disk"], victims["empty-disk"])...)
	for _, node := range slices.Concat(victims["old-disk"], victims["empty-disk"]) {
		if node.ID.Role() != ledger.RoleFilter && slices.Contains(victims["old-disk"], node) {
			in.replaceDirectory(node.GetDataDirectory(), node.GetDataDirectory()+oldCopySuffix)
		} else {
			require.NoError(in.t, os.RemoveAll(node.GetDataDirectory()))
		}
	}
	in.LaunchNodes(slices.Concat(victims["old-disk"], victims["empty-disk"])...)
	time.Sleep(minFaultDuration)
	in.waitForProgress("")
	in.ResumeNodes(victims["pause"]...)
	in.stopVariants(variantNames)
}

// startVariants restarts executors and filters with the faulty executable. Orderers
// always run it, because a restarted one would no longer lead.
func (in *injector) startVariants(names map[local.Node]string) {
	replaced := slices.DeleteFunc(slices.Collect(maps.Keys(names)), isOrderer)
	byzantine.NewAdversary(in.t, in.Deployment, replaced...)
	in.KillNodes(replaced...)
	in.StartNodes(replaced...)
	for node, name := range names {
		in.adversary.SetVariant(name, node)
	}
}

// stopVariants also stops the nodes. Peers believe what a node has said about its own
// progress until its connection ends, so only a restart repairs a Byzantine node.
func (in *injector) stopVariants(names map[local.Node]string) {
	in.adversary.SetVariant(variants.Honest.Name, slices.Collect(maps.Keys(names))...)
	for node, name := range names {
		if in.adversary.HasActed(name, node) {
			in.actedVariants[fmt.Sprint(node.ID.Role(), "/", name)] = true
		}
		in.KillNodes(node)
		if !isOrderer(node) {
			delete(in.StartOptions.NodeExecutables, node.Name)
		}
	}
}

func isOrderer(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer }

func (in *injector) replaceDirectory(destination, source string) {
	require.NoError(in.t, os.RemoveAll(destination))
	require.NoError(in.t, os.CopyFS(destination, os.DirFS(source)))
	harness.HideCopy(in.t, destination)
	in.syncTree(destination)
}
