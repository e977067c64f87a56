package measure

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

var partitionDuration = flag.Duration("partition", 10*time.Second, "`duration` of the partition in Healing")

const (
	maxResumptionMs = 1000
	// loadAroundPartition is the duration of the load before the partition, and of that after it.
	loadAroundPartition = 3 * time.Second
)

// BenchmarkHealing runs every node, and the clients, in a network namespace. It removes some interfaces from their
// bridges, which drops their packets silently, and times the receipts once they are back. It needs iproute2.
func BenchmarkHealing(b *testing.B) {
	b.Run("clients", func(b *testing.B) {
		measureHealing(b, func(*harness.Deployment, ledger.ClusterID) []string { return []string{local.ClientsMachine} })
	})
	for depth, tier := range []string{"orderers", "row0", "row1", "executors"} {
		b.Run(tier, func(b *testing.B) {
			measureHealing(b, func(d *harness.Deployment, cluster ledger.ClusterID) (names []string) {
				for _, id := range d.Spec.GetParameters(nil).ListTier(cluster, depth) {
					names = append(names, d.GetNode(id).Name)
				}
				return names
			})
		})
	}
}

// measureHealing cuts the outer interface of the machines that listMachines selects, given the first leader's cluster.
func measureHealing(b *testing.B, listMachines func(*harness.Deployment, ledger.ClusterID) []string) {
	root := harness.ReserveMachine(b)
	w, historyPath := loadWorkload(b), filepath.Join(root, "history.jsonl")
	w.Phases[0].DurationSeconds = (*partitionDuration + 2*loadAroundPartition).Seconds()
	workloadFlag := "--workload=" + writeFile(b, root, "workload.json", string(require.Value(json.Marshal(w))))
	d := startIsolatedDeployment(b, w, workloadFlag, filepath.Join(root, "deployment"))
	cutPorts, restorePorts := preparePartition(b, d, listMachines(d, d.FindLeaders()[w.Collections[0].Name].ID.Cluster()))

	startTime := time.Now().Add(3 * time.Second).Truncate(time.Second)
	generator := harness.StartCommand(b, nil, "dev", "exec", "--dir", d.Directory, local.ClientsMachine, "--",
		d.StartOptions.Executable, "bench", "run", workloadFlag, "--dir", d.Directory, "--history", historyPath,
		fmt.Sprint("--start-at=", startTime.Unix()), fmt.Sprint("--max-open=", math.MaxInt32))
	time.Sleep(time.Until(startTime.Add(loadAroundPartition)))
	cutPorts()
	time.Sleep(*partitionDuration)
	// The figures include the time of the command.
	healedNs := time.Now().UnixNano()
	restorePorts()
	generator.WaitForSuccess()
	harness.RunCommand(b, "bench", "check", workloadFlag, "--history", historyPath)

	firstReceiptsNs, drainedNs := slices.Repeat([]int64{math.MaxInt64}, w.ShardCount), healedNs
	require.NoError(b, history.ReadFile(b.Context(), historyPath, func(_ int, entry *history.Entry) error {
		if entry.CompletedNs > healedNs && entry.ShardSpan == 1 {
			shard := workload.ComputeShard(entry.Keys[0].GetIndex(), w.ShardCount)
			firstReceiptsNs[shard] = min(firstReceiptsNs[shard], entry.CompletedNs)
		}
		if entry.ScheduledNs < healedNs {
			drainedNs = max(drainedNs, entry.CompletedNs)
		}
		return nil
	}))
	resumptionMs := float64(slices.Max(firstReceiptsNs)-healedNs) / 1e6
	b.Logf("every shard had a receipt after %.0f ms, and the backlog had drained after %d ms", resumptionMs, (drainedNs-healedNs)/1e6)
	b.ReportMetric(0, "ns/op")
	reportFigure(b, resumptionMs, maxResumptionMs, "resumption-ms")
}

func writeFile(b *testing.B, directory, name, content string) (path string) {
	path = filepath.Join(directory, name)
	require.NoError(b, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startIsolatedDeployment gives the clients the orderers' planned addresses, so that no forwarder hides a lost packet.
func startIsolatedDeployment(b *testing.B, w *workload.Workload, workloadFlag, directory string) *harness.Deployment {
	harness.RunCommand(b, "bench", "prepare", workloadFlag, "--dir", directory)
	d := harness.Open(b, w, directory)
	require.NoError(b, d.StartIsolation(b.Context(), d.StartOptions))
	b.Cleanup(func() { require.NoError(b, d.StopIsolation()) })
	d.StartNodes(d.Nodes...)
	plan := require.Value(d.BuildPlan())
	editClientEndpoints(b, d, func(endpoints []*wire.Endpoint) {
		for _, endpoint := range endpoints {
			orderer := ledger.NodeID(endpoint.Node)
			endpoint.Address = plan.GetAddress(ledger.NewClientID(orderer.Cluster().Company, 0), orderer)
		}
	})
	return d
}

// editClientEndpoints edits each company's first profile, whose connections its clients share.
func editClientEndpoints(b *testing.B, d *harness.Deployment, edit func([]*wire.Endpoint)) {
	for _, company := range d.Workload.Companies {
		path := d.GetClientProfilePath(company, 0)
		profile, err := config.LoadClientProfile(path)
		require.NoError(b, err)
		edit(profile.Orderers)
		require.NoError(b, config.SaveClientProfile(path, profile))
	}
}

// preparePartition returns the functions that remove the outer interfaces of machines from their bridges, and add them again.
func preparePartition(b *testing.B, d *harness.Deployment, machines []string) (cutPorts, restorePorts func()) {
	runIP := func(arguments ...string) string {
		prefix := []string{"dev", "exec", "--dir", d.Directory, namespaces.SwitchesName, "--", "ip"}
		return harness.RunCommand(b, append(prefix, arguments...)...)
	}
	var ports []struct{ IfName, IfAlias, Master string }
	require.NoError(b, json.Unmarshal([]byte(runIP("-json", "link")), &ports))
	var cutScript, restoreScript strings.Builder
	for _, port := range ports {
		if slices.Contains(machines, strings.TrimSuffix(port.IfAlias, "/eth0")) {
			fmt.Fprintf(&cutScript, "link set dev %s nomaster\n", port.IfName)
			fmt.Fprintf(&restoreScript, "link set dev %s master %s\n", port.IfName, port.Master)
		}
	}
	if cutScript.Len() == 0 {
		b.Fatalf("no bridge has a port of the machines %q", machines)
	}
	runScript := func(script string) { runIP("-batch", writeFile(b, filepath.Dir(d.Directory), "ports.txt", script)) }
	return func() { runScript(cutScript.String()) }, func() { runScript(restoreScript.String()) }
}
