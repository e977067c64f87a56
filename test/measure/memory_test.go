package measure

import (
	"errors"
	"flag"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var memoryDuration = flag.Duration("memory-duration", 8*time.Minute, "`duration` of each Memory measurement; caches take minutes to fill")

const (
	intervalCount  = 8
	sampleInterval = time.Second
	// heapSampleStride spaces the samples of the live heap, each of which forces a garbage collection.
	heapSampleStride = 8
	// maxGrowthRatio bounds the figure of the last quarter against that of the third.
	maxGrowthRatio = 1.1
	// maxPeakExcessMiB is what an executor's two compactions may add for a moment. Each holds
	// 32 KiB per 4 KiB of old versions in a 16 MiB table, and the collector doubles that.
	maxPeakExcessMiB = 2 * 128 * 2
	// sessionCacheMiB is the size of an executor's full cache of sessions. Ratios exclude it, since it would hide growth.
	sessionCacheMiB = 40
	// residentBytesPerLiveByte is 2 because the collector lets the heap grow to twice its live size.
	residentBytesPerLiveByte = 2
)

var heapStatisticsPattern = regexp.MustCompile(`(?s)# HeapAlloc = (\d+).*# HeapIdle = (\d+).*# HeapReleased = (\d+)`)

// heapSample describes a node's heap after a garbage collection.
type heapSample struct {
	liveBytes int
	// freeBytes are the resident pages without an object, which the runtime keeps for the next cycle's garbage.
	freeBytes int
}

// memorySeries holds, by interval, the largest figure of any node of one role, in MiB.
type memorySeries struct {
	// residentFloor and heapFloor take each node's lowest sample, which a leak raises and a compaction does not.
	// residentFloor omits heapSample.freeBytes, which follow the garbage of a cycle and not what the node keeps.
	residentFloor, heapFloor, residentPeak [intervalCount]float64
}

func convertToMiB(byteCount int) float64 { return float64(byteCount) / (1 << 20) }

func computeGrowthRatio(series [intervalCount]float64, excludedMiB float64) float64 {
	return (max(series[6], series[7]) - excludedMiB) / (max(series[4], series[5]) - excludedMiB)
}

// BenchmarkMemory records the resident memory and the live heap of the other nodes
// while one node of each tier of every cluster is out of service. The control has no fault.
func BenchmarkMemory(b *testing.B) {
	doNothing := func(*harness.Deployment, ...local.Node) {}
	// controlPeakMiB is the executors' peak without a fault, or zero if the control has not run.
	var controlPeakMiB float64
	for _, f := range []fault{{"control", doNothing, doNothing}, killFault, pauseFault} {
		b.Run(f.name, func(b *testing.B) {
			e := prepareExperiment(b)
			e.minimizeCaches()
			e.StartNodes(e.Nodes...)
			e.fillSessionCaches()
			e.load = e.StartLoad()
			b.ReportMetric(0, "ns/op")
			e.load.WaitForReceipts()
			removeFault := e.injectFault(f, e.listTargetsInEveryTier())
			seriesByRole := e.recordMemory()
			removeFault()
			e.load.WaitForReceipts()
			e.load.FinishAndCheck()
			for role := ledger.RoleOrderer; role <= ledger.RoleExecutor; role++ {
				series, excludedMiB := seriesByRole[role], 0.0
				if role == ledger.RoleExecutor {
					excludedMiB = sessionCacheMiB
				}
				excludedResidentMiB := residentBytesPerLiveByte * excludedMiB
				if heapMiB, residentMiB := slices.Min(series.heapFloor[:]), slices.Min(series.residentFloor[:]); heapMiB <= excludedMiB || residentMiB <= excludedResidentMiB {
					b.Fatalf("a heap of %.0f MiB with %.0f MiB resident cannot hold a full cache of sessions", heapMiB, residentMiB)
				}
				b.Logf("largest %s, in MiB, every %s: resident floor %.0f, heap floor %.1f, resident peak %.0f",
					role, *memoryDuration/intervalCount, series.residentFloor, series.heapFloor, series.residentPeak)
				reportFigure(b, computeGrowthRatio(series.residentFloor, excludedResidentMiB), maxGrowthRatio, role.String()+"-resident-ratio")
				reportFigure(b, computeGrowthRatio(series.heapFloor, excludedMiB), maxGrowthRatio, role.String()+"-heap-ratio")
				if role == ledger.RoleExecutor {
					peakMiB := slices.Max(series.residentPeak[:])
					reportFigure(b, peakMiB-slices.Max(series.residentFloor[:]), maxPeakExcessMiB, "executor-peak-excess-MiB")
					if f.name == "control" {
						controlPeakMiB = peakMiB
					} else if controlPeakMiB > 0 {
						reportFigure(b, (peakMiB-excludedResidentMiB)/(controlPeakMiB-excludedResidentMiB), maxGrowthRatio, "executor-peak-to-control")
					}
				} else {
					reportFigure(b, computeGrowthRatio(series.residentPeak, excludedResidentMiB), maxGrowthRatio, role.String()+"-peak-ratio")
				}
			}
		})
	}
}

// minimizeCaches gives each node the smallest share of the machine, and so a block
// cache of 16 MiB. A larger one would fill for the whole measurement, like a leak.
func (e *experiment) minimizeCaches() {
	for _, node := range e.Nodes {
		nodeConfig, err := config.LoadNodeConfig(node.GetConfigPath())
		if err == nil {
			nodeConfig.NodesOnMachine = local.MaxNodeCount
			err = config.SaveNodeConfig(node.GetConfigPath(), nodeConfig)
		}
		if err != nil {
			e.b.Fatal(err)
		}
	}
}

// fillSessionCaches fills every executor's bounded cache of sessions, which takes the load longer than the measurement.
// A read takes one session for each seal.SessionBytes of its result.
func (e *experiment) fillSessionCaches() {
	const sessionCount, valueBytes = 16384, ledger.MaxValueBytes
	var clusters errgroup.Group
	for _, company := range e.Spec.Companies {
		c := harness.OpenClient(e.b, e.GetClientProfilePath(company, 0))
		collection := e.Spec.Collections[slices.IndexFunc(e.Spec.Collections, func(candidate provision.Collection) bool {
			return slices.Contains(candidate.Members, company)
		})]
		for shard := range e.Spec.ShardCount {
			key := "large"
			for index := 0; ledger.ComputeShard([]byte(key), e.Spec.ShardCount) != shard; index++ {
				key = "large" + strconv.Itoa(index)
			}
			submitOperation := func(operation client.Operation) error {
				_, err := c.Submit(e.b.Context(), client.Transaction{Collection: collection.Name, Operations: []client.Operation{operation}})
				return err
			}
			clusters.Go(func() error {
				err := submitOperation(client.Put(key, make([]byte, valueBytes)))
				for byteCount := 0; err == nil && byteCount < sessionCount*seal.SessionBytes; byteCount += valueBytes {
					err = submitOperation(client.Get(key))
				}
				return err
			})
		}
	}
	require.NoError(e.b, clusters.Wait())
	// The nodes must return the reads' garbage to the system, since it would raise the floors and the control's peak.
	for _, node := range e.Nodes {
		_, err := e.fetchHeapSample(node)
		require.NoError(e.b, err)
	}
	time.Sleep(*memoryDuration / intervalCount)
}

func (e *experiment) recordMemory() (seriesByRole [ledger.RoleExecutor + 1]memorySeries) {
	nodes := e.ListActiveNodes()
	for index := range intervalCount {
		residentBytes, usedBytes, heapBytes := make([][]int, len(nodes)), make([][]int, len(nodes)), make([][]int, len(nodes))
		for count, endTime := 0, time.Now().Add(*memoryDuration/intervalCount); count == 0 || time.Now().Before(endTime); count++ {
			for nodeIndex, node := range nodes {
				earlierBytes := e.readResidentBytes(node)
				residentBytes[nodeIndex] = append(residentBytes[nodeIndex], earlierBytes)
				if count%heapSampleStride == 0 {
					heap, err := e.fetchHeapSample(node)
					require.NoError(e.b, err)
					heapBytes[nodeIndex] = append(heapBytes[nodeIndex], heap.liveBytes)
					// The runtime may take or release pages on either side of the sample.
					usedBytes[nodeIndex] = append(usedBytes[nodeIndex], max(earlierBytes, e.readResidentBytes(node))-heap.freeBytes)
				}
			}
			time.Sleep(sampleInterval)
		}
		for nodeIndex, node := range nodes {
			series := &seriesByRole[node.ID.Role()]
			series.residentFloor[index] = max(series.residentFloor[index], convertToMiB(slices.Min(usedBytes[nodeIndex])))
			series.heapFloor[index] = max(series.heapFloor[index], convertToMiB(slices.Min(heapBytes[nodeIndex])))
			series.residentPeak[index] = max(series.residentPeak[index], convertToMiB(slices.Max(residentBytes[nodeIndex])))
		}
	}
	return seriesByRole
}

func (e *experiment) fetchHeapSample(node local.Node) (heapSample, error) {
	request, err := http.NewRequestWithContext(e.b.Context(), http.MethodGet, "http://node/debug/pprof/heap?gc=1&debug=1", nil)
	if err != nil {
		return heapSample{}, err
	}
	response, err := host.NewAdminClient(node.GetAdminSocketPath()).Do(request)
	if err != nil {
		return heapSample{}, err
	}
	defer func() { _ = response.Body.Close() }()
	profile, err := io.ReadAll(response.Body)
	match := heapStatisticsPattern.FindSubmatch(profile)
	if match == nil {
		return heapSample{}, errors.Join(errors.New("profile has no heap statistics"), err)
	}
	parseBytes := func(index int) int { return require.Value(strconv.Atoi(string(match[index]))) }
	return heapSample{liveBytes: parseBytes(1), freeBytes: parseBytes(2) - parseBytes(3)}, nil
}

func (e *experiment) readResidentBytes(node local.Node) int {
	process, err := procfs.NewProc(e.GetPID(node))
	var stat procfs.ProcStat
	if err == nil {
		stat, err = process.Stat()
	}
	if err != nil {
		e.b.Fatalf("read the memory of %s: %v", node.Name, err)
	}
	return stat.ResidentMemory()
}
