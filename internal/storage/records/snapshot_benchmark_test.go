package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// BenchmarkSnapshot reports the CPU time of a snapshot after 3 million transactions, all of whose outcomes it holds.
func BenchmarkSnapshot(b *testing.B) {
	m := newTransactionMix(b)
	for m.position < 3_000_000 {
		m.runBlock(b)
	}
	described, stepCount := &wire.Snapshot{Position: m.position, ChunkCost: 256 << 10}, 0
	var computed *wire.Snapshot
	startTime, _ := readResourceUsage()
	for b.Loop() {
		described.Height++
		builder := require.Value(m.store.NewSnapshotBuilder(testCollection, described))
		for computed = nil; computed == nil; stepCount++ {
			computed = require.Value(builder.RunStep())
		}
	}
	endTime, _ := readResourceUsage()
	microseconds := float64((endTime - startTime).Microseconds())
	b.ReportMetric(microseconds/float64(b.N)/float64(m.position), "cpu-us/tx")
	b.ReportMetric(microseconds/float64(stepCount), "cpu-us/step")
	b.ReportMetric(float64(computed.Cost)/float64(m.position), "cost/tx")
}
