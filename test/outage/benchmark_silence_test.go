package outage

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/bench/load"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const oneClusterWorkload = `{"shards":1,"initial_balance":7,"clients":2,"companies":["a"],
	"collections":[{"name":"a","members":["a"],"records":100}],"phases":[{"name":"peak","duration_s":2,"rate":50,
	"mix":[{"weight":1,"operation":"add","collections":["a"],"keys":1,"shard_span":1,"distribution":{"kind":"uniform"}}]}]}`

// The nodes are paused for good, and keep their connections open.
func TestBenchmarkEndsWithCauseIfDeploymentGoesSilent(t *testing.T) {
	for _, stage := range []string{"peak", workload.ReadbackPhase} {
		t.Run(stage, func(t *testing.T) {
			root := harness.ReserveMachine(t)
			workloadPath := filepath.Join(root, "workload.json")
			options := bench.RunOptions{Directory: filepath.Join(root, "deployment"), HistoryPath: filepath.Join(root, "history.jsonl"), DrainTimeout: 4 * time.Second}
			require.NoError(t, os.WriteFile(workloadPath, []byte(oneClusterWorkload), 0o600))
			w := require.Value(workload.Load(workloadPath))
			harness.RunCommand(t, "bench", "prepare", "--workload", workloadPath, "--dir", options.Directory)
			d := harness.Open(t, w, options.Directory)
			d.StartNodes(d.Nodes...)
			var pause sync.Once
			options.OnProgress = func(progress load.Progress) {
				if progress.Stage == stage {
					pause.Do(func() { d.PauseNodes(d.Nodes...) })
				}
			}
			summary, err := bench.Run(t.Context(), w, options)
			if summary == nil || err == nil || !strings.Contains(err.Error(), "the deployment has stopped answering") {
				t.Fatalf("the run returned the summary %v and the error %v, expected a summary and the cause", summary != nil, err)
			}
			if _, err := bench.CheckFile(t.Context(), w, options.HistoryPath, check.Options{}); err == nil {
				t.Error("the history passes the check")
			}
		})
	}
}
