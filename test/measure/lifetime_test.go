package measure

import (
	"fmt"
	"os"
	"path/filepath"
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

// BenchmarkRetention prints an orderer's disk use and memory after each window of -history, with a retention of one window. It then empties that orderer.
func BenchmarkRetention(b *testing.B) {
	e := startExperiment(b)
	for _, collection := range e.Workload.Collections {
		for _, member := range collection.Members {
			harness.RunCommand(b, "collection", "retain", "--dir", e.GetCompanyDirectory(member), "--collection", collection.Name,
				"--log", fmt.Sprintf("%.0fs", windowDuration.Seconds()))
		}
	}
	for _, company := range e.Workload.Companies {
		path := filepath.Join(filepath.Dir(e.Directory), "updates-"+company)
		harness.RunCommand(b, "company", "update", "--dir", e.GetCompanyDirectory(company), "--output", path)
		harness.RunCommand(b, "dev", "apply", "--dir", e.Directory, path)
	}
	orderer := e.GetNode(e.ListClusters()[0].Orderer(0))
	var segmentMiB, tableMiB, residentMiB []int64
	for range *historyDuration / *windowDuration {
		time.Sleep(*windowDuration)
		segmentMiB = append(segmentMiB, measureFiles(orderer, "batches-*")>>20)
		tableMiB = append(tableMiB, (measureFiles(orderer, "*.sst")+measureFiles(orderer, "*.blob"))>>20)
		residentMiB = append(residentMiB, int64(e.readResidentBytes(orderer))>>20)
	}
	e.KillNodes(orderer)
	harness.EraseDisk(b, orderer.GetDataDirectory())
	startTime := time.Now()
	e.StartNodes(orderer)
	b.Logf("MiB of segments %v, of tables %v and resident %v; emptied, it is ready after %.1f s with %d MiB of segments",
		segmentMiB, tableMiB, residentMiB, time.Since(startTime).Seconds(), measureFiles(orderer, "batches-*")>>20)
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
