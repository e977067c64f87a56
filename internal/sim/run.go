package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/wire"
)

// Result describes one run.
type Result struct {
	Seed      uint64
	Topology  Topology
	EventHash uint64
	Counters  Counters
	// Err is nil if the run passed every check.
	Err error
}

// RunSeed runs the topology, the load and the faults of a seed, and checks the outcome.
func RunSeed(seed uint64, options Options) (result Result) {
	result = Result{Seed: seed, Topology: DrawTopology(seed)}
	if HasCollectionChanges(seed) {
		result.Topology.LateCollections = result.Topology.drawLateCollections()
	}
	if HasUpgrade(seed) {
		result.Topology.Format = DrawFirstFormat(seed)
	}
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w, err := NewWorld(seed, result.Topology, options)
	if err != nil {
		result.Err = err
		return result
	}
	w.BusyBytesPerSecond = drawBusyBytesPerSecond(seed)
	if HasByzantineNodes(seed) {
		w.drawByzantineNodes()
	}
	w.hasChanges, w.hasCollectionChanges = HasChanges(seed), HasCollectionChanges(seed)
	if w.hasUpgrade = HasUpgrade(seed); w.hasUpgrade {
		for _, n := range w.Nodes {
			n.SetWireVersion(drawElement(w.Random, []wire.ProtocolVersion{result.Topology.Format.GetWireVersion(), wire.CurrentVersion}))
		}
	}
	result.Err = w.runRandomScenario(HasOutcomeExpiry(seed), DrawVersionRetention(seed))
	if result.Err == nil && HasMembershipChanges(seed) {
		result.Err = w.RunMembershipChanges(1 + w.Random.IntN(3))
	}
	w.countCollectionChanges()
	w.countErasingExecutors()
	w.Counters["run/events"] = int(w.Network.CountEvents())
	w.Counters["run/virtual seconds"] = int(w.Network.GetElapsed().Seconds())
	for _, collection := range w.Collections {
		w.Counters[fmt.Sprintf("topology/committee of %d", len(collection.Committee))]++
	}
	p := w.Parameters
	for name, value := range map[string]int{"shards": p.ShardCount, "f": p.OrdererFaults, "g": p.ExecutorFaults, "h": p.FilterFaults} {
		w.Counters[fmt.Sprintf("topology/%s=%d", name, value)]++
	}
	result.EventHash, result.Counters = w.Network.GetEventHash(), w.Counters
	return result
}

// drawBusyBytesPerSecond makes half of the seeds use lanes under any load, and a quarter change between the routes.
func drawBusyBytesPerSecond(seed uint64) int {
	return drawElement(rand.New(rand.NewPCG(seed, 53)), []int{0, 1, 1, 32 << 10})
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines, until
// ctx is done. The caller must drain the results, which are in order of completion.
func RunSeeds(ctx context.Context, firstSeed uint64, seedCount, workerCount int, options Options) <-chan Result {
	results := make(chan Result)
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= uint64(seedCount) && ctx.Err() == nil; count = startedCount.Add(1) {
				results <- RunSeed(firstSeed+count-1, options)
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}
