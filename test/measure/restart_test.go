package measure

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	restartWriteCount = 200_000
	restartValueBytes = 200
)

// BenchmarkRestart writes records, stops or kills every node of four shards, and times "cordon dev up"
// and the first answer from all shards. Both times run from the start of that command.
func BenchmarkRestart(b *testing.B) {
	w := harness.NewWorkload(harness.Topology{Companies: []string{queryCollection}, ShardCount: 4})
	w.Collections[0].RecordCount = uint64(*queryKeyCount)
	e := &queryExperiment{Deployment: harness.Start(b, w), b: b}
	timeRestart := func(name string, stopNodes func()) {
		e.writeRecords(name)
		stopNodes()
		startedAt := time.Now()
		runCordon(b, "dev", "up", "--dir", e.Directory)
		readyDuration := time.Since(startedAt)
		// The prefix selects the last smallItemCount records that were written.
		if count := e.runCommand(fmt.Sprintf("scan %s/%06d", name, restartWriteCount/smallItemCount-1)); count != smallItemCount {
			b.Fatalf("the scan after the %s returned %d records, expected %d", name, count, smallItemCount)
		}
		fmt.Printf("restart after a %s: ready in %d ms, first scan in %d ms\n", name, readyDuration.Milliseconds(), time.Since(startedAt).Milliseconds())
	}
	timeRestart("stop", func() { runCordon(b, "dev", "down", "--dir", e.Directory) })
	timeRestart("kill", func() { e.KillNodes(e.Nodes...) })
	b.ReportMetric(0, "ns/op")
}

// writeRecords puts restartWriteCount records, whose keys are prefix, a slash and seven digits.
func (e *queryExperiment) writeRecords(prefix string) {
	e.ledger = require.Value(client.Open(e.GetClientProfilePath(queryCollection, 0)))
	defer e.ledger.Close()
	value := []byte(strings.Repeat("v", restartValueBytes))
	var group errgroup.Group
	var startedCount atomic.Int64
	for range maxCallerCount {
		group.Go(func() error {
			for count := startedCount.Add(1); count <= restartWriteCount; count = startedCount.Add(1) {
				if _, err := e.submit(e.b.Context(), "", client.Put(fmt.Sprintf("%s/%07d", prefix, count-1), value)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(e.b, group.Wait())
}
