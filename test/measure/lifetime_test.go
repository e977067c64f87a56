package measure

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkBackup times each backup command on one orderer and one executor under load. -record-scale sets the executor's size.
func BenchmarkBackup(b *testing.B) {
	e := startExperiment(b)
	time.Sleep(*historyDuration)
	timeCommand := func(label string, arguments ...string) string {
		startTime := time.Now()
		output, _, _ := strings.Cut(harness.RunCommand(b, arguments...), " /")
		return fmt.Sprintf("%s %.2f s %.24s", label, time.Since(startTime).Seconds(), strings.TrimPrefix(output, arguments[len(arguments)-1]))
	}
	cluster := e.ListClusters()[0]
	for _, node := range []local.Node{e.GetNode(cluster.Orderer(0)), e.GetNode(cluster.Executor(0))} {
		path := filepath.Join(filepath.Dir(e.Directory), node.Name)
		backUp := []string{"node", "backup", "--config", node.GetConfigPath(), "--output", path}
		figures := []string{timeCommand("first", backUp...)}
		time.Sleep(timelineStep)
		figures = append(figures, timeCommand("second", backUp...), timeCommand("verify", "backup", "verify", path))
		e.KillNodes(node)
		harness.EraseDisk(b, node.GetDataDirectory())
		figures = append(figures, timeCommand("restore", "node", "restore", "--config", node.GetConfigPath(), path))
		startTime := time.Now()
		e.StartNodes(node)
		b.Logf("%s: %s; ready after %.2f s", node.ID.Role(), strings.Join(figures, "; "), time.Since(startTime).Seconds())
	}
	e.finishHistory()
}

// BenchmarkRetention prints the disk use and memory of an orderer and an executor after each window of -history,
// with a retention of one window. It then empties both.
func BenchmarkRetention(b *testing.B) {
	e := startExperiment(b)
	for _, collection := range e.Workload.Collections {
		for _, member := range collection.Members {
			harness.RunCommand(b, "collection", "retain", "--dir", e.GetCompanyDirectory(member), "--collection", collection.Name,
				"--versions", fmt.Sprintf("%.0fs", windowDuration.Seconds()), "--log", fmt.Sprintf("%.0fs", windowDuration.Seconds()))
		}
	}
	for _, company := range e.Workload.Companies {
		path := filepath.Join(filepath.Dir(e.Directory), "updates-"+company)
		harness.RunCommand(b, "company", "update", "--dir", e.GetCompanyDirectory(company), "--output", path)
		harness.RunCommand(b, "dev", "apply", "--dir", e.Directory, path)
	}
	cluster := e.ListClusters()[0]
	nodes := []local.Node{e.GetNode(cluster.Orderer(0)), e.GetNode(cluster.Executor(0))}
	patterns := [][]string{{"batches-*", "*.sst"}, {"values-*", "index-*", "snapshot-*"}}
	samples := map[string][]int64{}
	addSample := func(node local.Node, name string, byteCount int64) {
		key := fmt.Sprint(node.ID.Role(), " ", name)
		samples[key] = append(samples[key], byteCount>>20)
	}
	for range *historyDuration / *windowDuration {
		time.Sleep(*windowDuration)
		for index, node := range nodes {
			addSample(node, "resident", int64(e.readResidentBytes(node)))
			for _, pattern := range patterns[index] {
				addSample(node, pattern, measureFiles(node, pattern))
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(samples)) {
		b.Logf("%s, MiB: %v", key, samples[key])
	}
	for _, node := range nodes {
		e.KillNodes(node)
		harness.EraseDisk(b, node.GetDataDirectory())
		startTime := time.Now()
		e.StartNodes(node)
		b.Logf("the emptied %s is ready after %.1f s with %d MiB", node.ID.Role(), time.Since(startTime).Seconds(), measureFiles(node, "*.cordon")>>20)
	}
	e.finishHistory()
}

func measureFiles(node local.Node, pattern string) (byteCount int64) {
	for _, path := range require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), pattern))) {
		if info, err := os.Stat(path); err == nil { // The node may have deleted it.
			byteCount += info.Size()
		}
	}
	return byteCount
}
