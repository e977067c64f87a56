package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const pairCollection, fullCollection = "maker+supplier", "maker+supplier+carrier"

var threeCompanies = harness.Topology{
	Companies: []string{"maker", "supplier", "carrier"}, ShardCount: 2,
	SharedCollections: [][]string{{"maker", "supplier"}, {"maker", "supplier", "carrier"}},
}

// upgrade is a deployment that an earlier release has created, under the load of this release's SDK.
type upgrade struct {
	*harness.Deployment
	t                      testing.TB
	load                   *harness.Load
	release                harness.Release
	oldProgram, newProgram string
}

// startPreviousRelease takes the load's rate in transactions per second.
func startPreviousRelease(t testing.TB, release harness.Release, rate float64) *upgrade {
	parent, w := harness.ReserveMachine(t), harness.NewWorkload(threeCompanies)
	u := &upgrade{t: t, release: release, oldProgram: harness.BuildRelease(t, release), newProgram: harness.BuildExecutable(t, harness.CordonPackage)}
	w.Phases[0].Rate = rate
	directory, workloadPath := filepath.Join(parent, "deployment"), filepath.Join(parent, "workload.json")
	require.NoError(t, os.WriteFile(workloadPath, require.Value(json.Marshal(w)), 0o600))
	u.runProgram(u.oldProgram, "bench prepare --workload %s --dir %s", workloadPath, directory)
	u.Deployment = harness.Open(t, w, directory)
	u.StartOptions.Executable = u.oldProgram
	u.StartNodes(u.Nodes...)
	u.load = u.StartLoad()
	u.load.WaitForReceipts()
	return u
}

func (u *upgrade) getPath(name string) string { return filepath.Join(filepath.Dir(u.Directory), name) }

// startProgram starts a command whose words are separated by spaces.
func (u *upgrade) startProgram(program, format string, arguments ...any) *harness.Command {
	return harness.StartProgram(u.t, program, nil, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

func (u *upgrade) runProgram(program, format string, arguments ...any) string {
	u.t.Helper()
	return u.startProgram(program, format, arguments...).WaitForSuccess()
}

// expectError requires that a command fails, with expected in its standard error.
func (u *upgrade) expectError(expected, program, format string, arguments ...any) {
	u.t.Helper()
	command := u.startProgram(program, format, arguments...)
	if err := command.WaitForExit(); err == nil || !strings.Contains(command.GetStandardError(), expected) {
		u.t.Fatalf("cordon %s: error %v and output %q, expected %q", fmt.Sprintf(format, arguments...), err, command.GetStandardError(), expected)
	}
}

func (u *upgrade) getClientFlags(company string) string {
	return fmt.Sprintf("--profile %s --timeout %s", u.GetClientProfilePath(company, 0), harness.Timeout)
}

// installProgram restarts the nodes of companies with program, one node of each cluster at a time.
func (u *upgrade) installProgram(program string, stopNodes func(...local.Node) error, companies ...string) {
	u.t.Helper()
	nodes := u.SelectNodes(func(node local.Node) bool { return slices.Contains(companies, node.Company) })
	clusterSize := len(u.Nodes) / len(u.ListClusters())
	for step := range clusterSize {
		var restarted []local.Node
		for cluster := range slices.Chunk(nodes, clusterSize) {
			// Every order must work. Shard 0 begins with its orderers, and shard 1 with its executors.
			node := cluster[[]int{step, clusterSize - 1 - step}[cluster[0].ID.Cluster().Shard]]
			restarted, u.StartOptions.NodeExecutables[node.Name] = append(restarted, node), program
		}
		require.NoError(u.t, stopNodes(restarted...))
		u.StartNodes(restarted...)
	}
	u.load.WaitForReceipts()
}

func (u *upgrade) confirmStates(company string) {
	u.t.Helper()
	stateDirectory := u.getPath("states-" + company)
	for _, node := range u.ListCompanyNodes(company) {
		u.runProgram(u.newProgram, "node state --config %s --output %s/%s.json", node.GetConfigPath(), stateDirectory, node.Name)
	}
	u.runProgram(u.newProgram, "company confirm --dir %s %s", u.GetCompanyDirectory(company), stateDirectory)
}

// approveFormat follows docs/upgrade.md until the updates are written.
func (u *upgrade) approveFormat(company string) (updateDirectory string) {
	u.t.Helper()
	u.confirmStates(company)
	updateDirectory = u.getPath("updates-" + company)
	u.runProgram(u.newProgram, "collection upgrade --dir %s", u.GetCompanyDirectory(company))
	u.runProgram(u.newProgram, "company update --dir %s --output %s", u.GetCompanyDirectory(company), updateDirectory)
	return updateDirectory
}

// waitForFormats waits until the nodes of companies report the old format for the keys of missingApprovals, and otherwise the current one.
func (u *upgrade) waitForFormats(missingApprovals map[string][]string, companies ...string) {
	u.t.Helper()
	for _, node := range u.SelectNodes(func(node local.Node) bool { return slices.Contains(companies, node.Company) }) {
		harness.WaitUntil(u.t, func() error {
			for name, status := range u.GetCollectionStatuses(node) {
				expected, isVoter := ledger.CurrentFormat, status.Leader != ""
				if missingApprovals[name] != nil {
					expected = u.release.Format
				}
				if status.Format != expected || isVoter && !slices.Equal(status.MissingFormatApprovals, missingApprovals[name]) {
					return fmt.Errorf("%s has the status %+v, expected format %d without the approvals of %v", node.Name, status, expected, missingApprovals[name])
				}
			}
			return nil
		})
	}
}

// startOldClient increments a counter with the previous release's command line, and requires the right value in each receipt.
func (u *upgrade) startOldClient(company, collection string) (stop func()) {
	var isStopped atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		arguments := strings.Fields(fmt.Sprintf("add %s old-client/%s 1 --json %s", collection, company, u.getClientFlags(company)))
		for count := 1; !isStopped.Load(); count++ {
			output, err := exec.CommandContext(u.t.Context(), u.oldProgram, arguments...).CombinedOutput()
			if err != nil || !strings.Contains(string(output), `"value":"`+strconv.Itoa(count)+`"`) {
				return errors.Join(fmt.Errorf("increment %d of the old client of %s printed %q", count, company, output), err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
	stop = sync.OnceFunc(func() {
		isStopped.Store(true)
		if err := group.Wait(); err != nil {
			u.t.Error(err)
		}
	})
	u.t.Cleanup(stop)
	return stop
}
