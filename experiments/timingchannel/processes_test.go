package timingchannel

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var (
	warmUpFlag   = flag.Duration("warm-up", 6*time.Second, "`duration` in which the deadlines of real processes settle")
	durationFlag = flag.Duration("duration", 24*time.Second, "`duration` of each measurement of real processes")
)

func TestMain(m *testing.M) { harness.Main(m) }

// prepareCluster prepares the company "maker", alone or with three partners, with which it has eight collections.
func prepareCluster(b *testing.B, hasPartners bool) *harness.Deployment {
	topology := harness.Topology{Companies: []string{"maker"}, ShardCount: 1}
	if hasPartners {
		topology.Companies = []string{"maker", "b", "c", "d"}
		for _, name := range eightCollections[:7] {
			topology.SharedCollections = append(topology.SharedCollections, append([]string{"maker"}, strings.Split(name, "+")[1:]...))
		}
	}
	d := harness.Prepare(b, harness.NewWorkload(topology))
	d.StartOptions.Executable = harness.BuildExecutable(b, "pinegate.example/cordon/experiments/timingchannel/node")
	return d
}

// restartCluster restarts every node in scenario, and returns a new client.
func restartCluster(b *testing.B, d *harness.Deployment, scenario Scenario) *client.Client {
	encoded, err := json.Marshal(scenario)
	require.NoError(b, err)
	d.KillNodes(d.Nodes...)
	d.StartOptions.Environment = []string{"SCENARIO=" + string(encoded)}
	d.StartNodes(d.Nodes...)
	pinNodes(b, d)
	c, err := client.Open(d.GetClientProfilePath("maker", 0))
	require.NoError(b, err)
	_, err = c.Submit(b.Context(), newTransaction("maker"))
	require.NoError(b, err)
	return c
}

// pinNodes gives each node of Cluster two cores of its own, if the machine has enough, and the other nodes the rest.
// Nodes that share a core can signal to each other through its load, whatever the filters do.
func pinNodes(b *testing.B, d *harness.Deployment) {
	reservedCount := 2 * len(d.ListCompanyNodes("maker"))
	if runtime.GOOS != "linux" || runtime.NumCPU() <= reservedCount {
		return
	}
	nextCore := 0
	for _, each := range d.Nodes {
		cores := fmt.Sprintf("%d-%d", reservedCount, runtime.NumCPU()-1)
		if each.ID.Cluster() == Cluster {
			cores, nextCore = fmt.Sprintf("%d,%d", nextCore, nextCore+1), nextCore+2
		}
		require.NoError(b, exec.CommandContext(b.Context(), "taskset", "-apc", cores, strconv.Itoa(d.GetPID(each))).Run())
	}
}

func newTransaction(collection string) client.Transaction {
	return client.Transaction{Collection: collection, Operations: []client.Operation{client.Add("counter", 1)}}
}

// runProcesses offers the maker's collections 500 transactions per second, or none to the probe's receiver, which needs no release.
func runProcesses(b *testing.B, d *harness.Deployment, scenario Scenario) Estimate {
	c := restartCluster(b, d, scenario)
	defer c.Close()
	if scenario.IsExecutorDown {
		d.KillNodes(d.GetNode(Cluster.Executor(2)))
	}
	collections := slices.DeleteFunc(slices.Clone(d.Workload.Collections), func(each workload.Collection) bool {
		return !slices.Contains(each.Members, "maker")
	})
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < *warmUpFlag+*durationFlag; elapsed += rand.N(4 * time.Millisecond) {
		time.Sleep(time.Until(start.Add(elapsed)))
		if scenario.FloodLead == 0 || scenario.TimesBlocks {
			c.SubmitAsync(b.Context(), newTransaction(collections[rand.N(len(collections))].Name), func(client.Result) {})
		}
	}
	d.KillNodes(d.Nodes...)
	samples := readSamples(b, d, scenario.GetReceiver())
	switch honestRow := 1 - scenario.FaultyRow; {
	case scenario.Delay > 0:
		samples = readSamples(b, d, Cluster.Filter(honestRow, 0), Cluster.Filter(honestRow, 1))
	case scenario.TimesBlocks:
		samples = joinBlockSamples(samples, readSamples(b, d, Cluster.Filter(honestRow, 0)))
	}
	samples = slices.DeleteFunc(samples, func(each Sample) bool { return each.TimeNs < start.Add(*warmUpFlag).UnixNano() })
	slices.SortFunc(samples, func(x, y Sample) int { return cmp.Compare(x.TimeNs, y.TimeNs) })
	if len(samples) < 100 {
		b.Fatalf("%s: the receiver has only %d samples", scenario, len(samples))
	}
	return EstimateInformation(samples, scenario.Period)
}

func readSamples(b *testing.B, d *harness.Deployment, receivers ...ledger.NodeID) (samples []Sample) {
	for _, receiver := range receivers {
		for line := range bytes.Lines(require.Value(os.ReadFile(filepath.Join(d.GetNode(receiver).Directory, "samples")))) {
			var sample Sample
			require.NoError(b, json.Unmarshal(line, &sample))
			samples = append(samples, sample)
		}
	}
	return samples
}

// joinBlockSamples gives each block that the receiver sent inward the time until its release, minus the public delay.
func joinBlockSamples(sent, released []Sample) (joined []Sample) {
	releaseTimes := map[uint64]int64{}
	for _, each := range slices.Backward(released) {
		releaseTimes[each.Height] = each.TimeNs
	}
	for _, each := range sent {
		if timeNs, isReleased := releaseTimes[each.Height]; isReleased {
			each.Latency = time.Duration(timeNs - each.TimeNs)
			joined = append(joined, each)
			delete(releaseTimes, each.Height)
		}
	}
	return joined
}

// BenchmarkProcesses runs the encodings that delay releases, under each release policy. It takes about half an hour.
func BenchmarkProcesses(b *testing.B) {
	for _, policy := range Policies {
		for _, collectionCount := range []int{1, 8} {
			for placement, name := range []string{"row0", "row1", "down"} {
				for _, symbolCount := range []int{2, 16, 128} {
					b.Run(fmt.Sprintf("%s/collections=%d/%s/symbols=%d", policy, collectionCount, name, symbolCount), func(b *testing.B) {
						estimate := runProcesses(b, prepareCluster(b, collectionCount > 1), Scenario{
							TickPeriod: filter.TickPeriod, Policy: policy, FaultyRow: placement % 2, IsExecutorDown: placement == 2,
							Period: filter.TickPeriod, Delay: 40 * time.Millisecond, SymbolCount: symbolCount,
						})
						b.ReportMetric(estimate.GetBitsPerSecond(), "bit/s")
					})
				}
			}
		}
	}
}

// timeTransactions submits a transaction every interval or, if that is zero, after the previous one's receipt.
func timeTransactions(b *testing.B, c *client.Client, interval, duration time.Duration) (latencies []time.Duration) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	for start, index := time.Now(), time.Duration(0); time.Since(start) < duration; index++ {
		time.Sleep(time.Until(start.Add(index * interval)))
		pending.Add(1)
		submitTime := time.Now()
		c.SubmitAsync(b.Context(), newTransaction("maker"), func(result client.Result) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(submitTime))
			if result.Err != nil {
				b.Error(result.Err)
			}
		})
		if interval == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkLatency times transactions on an honest cluster, under each release policy: one at a time, and at 5,000 per second.
func BenchmarkLatency(b *testing.B) {
	for _, interval := range []time.Duration{0, 200 * time.Microsecond} {
		for _, policy := range Policies {
			b.Run(fmt.Sprintf("%s/interval=%v", policy, interval), func(b *testing.B) {
				c := restartCluster(b, prepareCluster(b, false), Scenario{TickPeriod: filter.TickPeriod, Policy: policy, IsHonest: true})
				timeTransactions(b, c, interval, *warmUpFlag)
				latencies := timeTransactions(b, c, interval, *durationFlag)
				require.NoError(b, c.Close())
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50_ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99_ms")
			})
		}
	}
}

// BenchmarkFlood runs the flood encodings. The receiver times a probe, against an ordinary and a precise tick, or the blocks.
func BenchmarkFlood(b *testing.B) {
	for _, scenario := range []Scenario{{FloodCount: 1}, {FloodCount: 2000}, {FloodCount: 1, FloodBytes: 512 << 10}} {
		scenario.TickPeriod, scenario.Policy, scenario.Period, scenario.SymbolCount = filter.TickPeriod, Budget, filter.TickPeriod, 2
		for _, receiver := range []string{"imprecise_probe", "probe", "blocks"} {
			scenario.IsTickImprecise, scenario.TimesBlocks = receiver == "imprecise_probe", receiver == "blocks"
			for _, leadMicroseconds := range []int{100, 700, 1500} {
				scenario.FloodLead = time.Duration(leadMicroseconds) * time.Microsecond
				b.Run(fmt.Sprintf("%dx%dB/%s/lead=%dus", scenario.FloodCount, scenario.FloodBytes, receiver, leadMicroseconds), func(b *testing.B) {
					b.ReportMetric(runProcesses(b, prepareCluster(b, false), scenario).GetBitsPerSecond(), "bit/s")
				})
			}
		}
	}
}
