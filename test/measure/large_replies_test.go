package measure

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkLargeReplies reads 2 MiB 400 times in turn and 320 times from 32 goroutines, restarts every
// filter, and reads once more. It reports the peak resident memory of each role.
func BenchmarkLargeReplies(b *testing.B) {
	const maxFilterMiB = 768
	d := harness.Prepare(b, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}))
	d.StartNodes(d.Nodes...)
	c, err := client.Open(d.GetClientProfilePath("maker", 0))
	require.NoError(b, err)
	defer c.Close()
	read, value := client.Transaction{Collection: "maker"}, bytes.Repeat([]byte{1}, ledger.MaxValueBytes-1024)
	for index := range ledger.MaxResultBytes / ledger.MaxValueBytes {
		key := fmt.Sprint("large", index)
		_, err := c.Submit(b.Context(), client.Transaction{Collection: "maker", Operations: []client.Operation{client.Put(key, value)}})
		require.NoError(b, err)
		read.Operations = append(read.Operations, client.Get(key))
	}
	runPhase := func(name string, readerCount, readCount int) {
		startTime := time.Now()
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for range readCount {
					if _, err := c.Submit(b.Context(), read); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		readers.Wait()
		peaks := readPeakMiB(b, d)
		b.Logf("%s: %.1f s; peak MiB: orderer %.0f, filter %.0f, executor %.0f",
			name, time.Since(startTime).Seconds(), peaks[ledger.RoleOrderer], peaks[ledger.RoleFilter], peaks[ledger.RoleExecutor])
		reportFigure(b, peaks[ledger.RoleFilter], maxFilterMiB, name+"-filter-MiB")
	}
	runPhase("sequential", 1, 400)
	runPhase("concurrent", 32, 10)
	filters := d.SelectNodes(func(n local.Node) bool { return n.ID.Role() == ledger.RoleFilter })
	d.KillNodes(filters...)
	d.StartNodes(filters...)
	runPhase("restarted", 1, 1)
}

func readPeakMiB(b *testing.B, d *harness.Deployment) map[ledger.Role]float64 {
	peaks := map[ledger.Role]float64{}
	for _, n := range d.Nodes {
		process, err := procfs.NewProc(d.GetPID(n))
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		peaks[n.ID.Role()] = max(peaks[n.ID.Role()], convertToMiB(int(status.VmHWM)))
	}
	return peaks
}
