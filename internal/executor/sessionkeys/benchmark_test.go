package sessionkeys

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

var partitionModes = map[string]simnet.PartitionMode{"down": simnet.PartitionNoticed, "silent": simnet.PartitionSilent}

// BenchmarkExchange reports one executor's time per new session. The whole cluster and the simulated network run on
// one goroutine, so the figure includes encoding and decoding, but neither TLS nor the kernel.
func BenchmarkExchange(b *testing.B) {
	for _, state := range []string{"healthy", "down", "silent"} {
		for _, batchSize := range []int{1, 4, 16} {
			b.Run(fmt.Sprintf("%s/sessions=%d", state, batchSize), func(b *testing.B) {
				c := newCluster(b, 1, 1)
				running := c.executors
				c.requireComplete(time.Second, c.commitBatch(c.newBatch(1), running...))
				if state != "healthy" {
					running = slices.Delete(slices.Clone(running), 1, 2)
					c.Isolate(c.executors[1].Host, partitionModes[state])
				}
				c.RunFor(time.Second)
				batches := make([]*batch, b.N)
				for index := range batches {
					batches[index] = c.newBatch(batchSize)
				}
				b.ResetTimer()
				for _, next := range batches {
					c.requireComplete(time.Second, c.commitBatch(next, running...))
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*batchSize*len(running)), "µs/session")
			})
		}
	}
}

// BenchmarkWholeKey is the baseline: an executor that holds the private key.
func BenchmarkWholeKey(b *testing.B) {
	c := newCluster(b, 1, 0)
	encapsulation := c.newBatch(1).encapsulations[0]
	for b.Loop() {
		require.Value(c.key.OpenSession(encapsulation[:], nil))
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N), "µs/session")
}
