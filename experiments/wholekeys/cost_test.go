package wholekeys

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const warmUpDuration, windowDuration = 4 * time.Second, 6 * time.Second

// readExecutorSeconds returns the average processor time, the kernel's included, of the two executors that always run.
func readExecutorSeconds(d *harness.Deployment) (seconds float64) {
	for index := range 2 {
		process := require.Value(procfs.NewProc(d.GetPID(d.GetNode(cluster.Executor(index)))))
		seconds += require.Value(process.Stat()).CPUTime() / 2
	}
	return seconds
}

// measureWindow waits for the warm-up and the window, and returns the window's start and an executor's processor time.
func measureWindow(d *harness.Deployment) (start time.Time, executorSeconds float64) {
	time.Sleep(warmUpDuration)
	start, before := time.Now(), readExecutorSeconds(d)
	time.Sleep(windowDuration)
	return start, readExecutorSeconds(d) - before
}

func reportFigures(b *testing.B, latencies []time.Duration, executorSeconds float64) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(executorSeconds*1e6/float64(len(latencies)), "µs/tx")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50_ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99_ms")
}

// BenchmarkFullLoad runs the load generator, whose clients share their sessions, and checks its history.
func BenchmarkFullLoad(b *testing.B) {
	for _, state := range []string{"up", "down"} {
		b.Run(state, func(b *testing.B) {
			d := startCluster(b)
			if state == "down" {
				d.KillNodes(d.GetNode(cluster.Executor(2)))
			}
			load := d.StartLoad()
			start, executorSeconds := measureWindow(d)
			load.Finish()
			var latencies []time.Duration
			require.NoError(b, history.ReadFile(b.Context(), load.HistoryPath, func(_ int, entry *history.Entry) error {
				if offset := time.Duration(entry.ScheduledNs - start.UnixNano()); offset >= 0 && offset < windowDuration {
					latencies = append(latencies, time.Duration(entry.CompletedNs-entry.ScheduledNs))
				}
				return nil
			}))
			reportFigures(b, latencies, executorSeconds)
		})
	}
}

// BenchmarkSeparateClients offers 5,000 puts per second from 250 clients. Like separate processes, they share no
// session, submission or connection.
func BenchmarkSeparateClients(b *testing.B) {
	const clientCount, interval = 250, 200 * time.Microsecond
	d := startCluster(b)
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index] = require.Value(client.Open(d.GetClientProfilePath("maker", index)))
		b.Cleanup(func() { require.NoError(b, clients[index].Close()) })
	}
	var pending sync.WaitGroup
	var executorSeconds float64
	pending.Go(func() { _, executorSeconds = measureWindow(d) })
	latencies, start := make([]time.Duration, (warmUpDuration+windowDuration)/interval), time.Now()
	for index := range latencies {
		scheduledAt := start.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduledAt))
		pending.Add(1)
		put := client.Transaction{Collection: "maker", Operations: []client.Operation{client.Put(fmt.Sprint("lot/", index), make([]byte, 200))}}
		clients[index%clientCount].SubmitAsync(b.Context(), put, func(result client.Result) {
			defer pending.Done()
			latencies[index] = time.Since(scheduledAt)
			if result.Err != nil {
				b.Error(result.Err)
			}
		})
	}
	pending.Wait()
	reportFigures(b, latencies[warmUpDuration/interval:], executorSeconds)
}

// BenchmarkLoneCommand runs "cordon put" in an otherwise idle cluster. Each process starts a new session.
func BenchmarkLoneCommand(b *testing.B) {
	d := startCluster(b)
	latencies, before := make([]time.Duration, 150), readExecutorSeconds(d)
	for index := range latencies {
		start := time.Now()
		harness.RunCommand(b, "put", "maker", "lot", "released", "--profile", d.GetClientProfilePath("maker", 0))
		latencies[index] = time.Since(start)
	}
	reportFigures(b, latencies, readExecutorSeconds(d)-before)
}
