package wholekeys

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var usesWholeKeys = flag.Bool("whole-keys", false, "give every executor the whole collection keys")

var cluster = ledger.ClusterID{Company: 1}

// workloadText is the single-shard mix of workloads/one-company.json, at one cluster's share of its highest rate.
const workloadText = `{
	"name": "whole-keys", "seed": 1, "shards": 1, "initial_balance": 1000, "clients": 500, "companies": ["maker"],
	"collections": [{"name": "maker", "members": ["maker"], "records": 200000}],
	"phases": [{"name": "peak", "duration_s": 600, "rate": 25000, "mix": [
		{"weight": 45, "operation": "put", "collections": ["maker"], "keys": 1, "shard_span": 1,
			"distribution": {"kind": "uniform"}, "value_bytes": 200},
		{"weight": 55, "operation": "transfer", "collections": ["maker"], "keys": 2, "shard_span": 1,
			"distribution": {"kind": "zipf", "s": 0.99}}
	]}]
}`

func TestMain(m *testing.M) { harness.Main(m) }

// buildWholeKeyCommand builds cordon with a keyring.Deal that returns its argument.
func buildWholeKeyCommand(b *testing.B, outputDirectory string) string {
	sourcePath := harness.GetRepositoryPath(b, "internal/keyring/deal.go")
	source := regexp.MustCompile(`(?m)^func Deal\(.*$`).ReplaceAll(require.Value(os.ReadFile(sourcePath)), []byte("$0\nreturn secret, nil"))
	replacementPath, overlayPath := filepath.Join(outputDirectory, "deal.go"), filepath.Join(outputDirectory, "overlay.json")
	overlay := require.Value(json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: replacementPath}}))
	require.NoError(b, os.WriteFile(replacementPath, source, 0o600))
	require.NoError(b, os.WriteFile(overlayPath, overlay, 0o600))
	executable := filepath.Join(outputDirectory, "cordon")
	runProgram(b, "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", executable, harness.CordonPackage)
	return executable
}

func runProgram(b *testing.B, arguments ...string) {
	if output, err := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		b.Fatalf("%s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

// startCluster starts one cluster with the keys that the flag selects.
func startCluster(b *testing.B) *harness.Deployment {
	root, executable := harness.ReserveMachine(b), harness.BuildExecutable(b, harness.CordonPackage)
	if *usesWholeKeys {
		executable = buildWholeKeyCommand(b, root)
	}
	workloadPath, directory := filepath.Join(root, "workload.json"), filepath.Join(root, "deployment")
	require.NoError(b, os.WriteFile(workloadPath, []byte(workloadText), 0o600))
	runProgram(b, executable, "bench", "prepare", "--workload", workloadPath, "--dir", directory)
	d := harness.Open(b, require.Value(workload.Load(workloadPath)), directory)
	secret := require.Value(config.ReadNodeConfig(d.GetNode(cluster.Executor(0)).GetConfigPath())).CollectionSecrets[0]
	if hasWholeKey := secret.Share == nil; hasWholeKey != *usesWholeKeys {
		b.Fatalf("the executor has the whole key: %v, expected %v", hasWholeKey, *usesWholeKeys)
	}
	d.StartNodes(d.Nodes...)
	return d
}
