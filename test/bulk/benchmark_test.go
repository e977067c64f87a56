package bulk

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkMillionRecords compares cordon load with one transaction for each record. Run it with -benchtime 1x.
func BenchmarkMillionRecords(b *testing.B) {
	const recordCount, pendingCount = 1_000_000, 20_000
	formatKey := func(index int) string { return fmt.Sprintf("%014d", index*7919%recordCount) }
	formatValue := func(index int) string { return fmt.Sprintf("%0100d", index) }
	startDeployment := func(b *testing.B) *harness.Deployment {
		return harness.Start(b, harness.NewWorkload(harness.Topology{Companies: []string{collection}, ShardCount: 2}))
	}
	b.Run("SubmitAsync", func(b *testing.B) {
		submitter, results := harness.OpenClient(b, startDeployment(b).GetClientProfilePath(collection, 0)), make(chan client.Result, pendingCount)
		for b.Loop() {
			for index := range recordCount + pendingCount {
				if index >= pendingCount {
					require.NoError(b, (<-results).Err)
				}
				if index < recordCount {
					transaction := client.Transaction{Collection: collection, Operations: []client.Operation{client.Put(formatKey(index), []byte(formatValue(index)))}}
					submitter.SubmitAsync(b.Context(), transaction, func(result client.Result) { results <- result })
				}
			}
		}
	})
	b.Run("load", func(b *testing.B) {
		d, path, content := startDeployment(b), filepath.Join(b.TempDir(), "records.csv"), bytes.NewBufferString("key,value\n")
		for index := range recordCount {
			fmt.Fprintf(content, "%s,%s\n", formatKey(index), formatValue(index))
		}
		require.NoError(b, os.WriteFile(path, content.Bytes(), 0o600))
		for b.Loop() {
			harness.RunCommand(b, "load", collection, path, "--profile", d.GetClientProfilePath(collection, 0))
		}
	})
}
