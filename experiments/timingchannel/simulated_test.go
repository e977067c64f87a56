package timingchannel

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// newSimulatedWorld returns a world that has not started, in which the faulty nodes' jobs take no time.
func newSimulatedWorld(t testing.TB, scenario Scenario, collections []string, samples *[]Sample) *sim.World {
	topology := sim.NewTopology(1, 1, 1, 1, collections...)
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	w, err := sim.NewWorld(1, topology, sim.Options{})
	require.NoError(t, err)
	factory := NewFactory(scenario, Platform{
		Schedule: func(env node.Env, at time.Time, run func()) { env.NewTimer(run).Reset(at.Sub(env.Now())) },
		Record:   func(sample Sample) { *samples = append(*samples, sample) },
	})
	for _, n := range w.Nodes {
		n.Factory = factory
	}
	for _, id := range []ledger.NodeID{Cluster.Executor(0), Cluster.Filter(scenario.FaultyRow, 0)} {
		w.GetNode(id).Factory = removeJobDelay(factory)
	}
	return w
}

// runSimulated offers one collection 500 transactions per second, on links of 0.05 to 0.25 ms with jobs of up to 1 ms.
func runSimulated(t testing.TB, scenario Scenario, duration time.Duration, hasClockSkew bool) Estimate {
	var samples []Sample
	w := newSimulatedWorld(t, scenario, []string{"a"}, &samples)
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: 50 * time.Microsecond, MaxDelay: 250 * time.Microsecond}
	w.Start()
	if hasClockSkew {
		// The filters of the honest row tick half a period apart, which doubles the receiver's resolution.
		w.GetNode(Cluster.Filter(1-scenario.FaultyRow, 1)).Host.SetClockOffset(scenario.TickPeriod / 2)
	}
	require.NoError(t, w.AwaitConvergence())
	if scenario.IsExecutorDown {
		w.GetNode(Cluster.Executor(2)).Crash(sim.KillProcess)
	}
	for end := w.Network.GetElapsed() + duration; w.Network.GetElapsed() < end; {
		key := workload.NewBalanceKey(0)
		w.Clients[0].Submit(&workload.Arrival{Operation: workload.Get, Collection: &w.Workload.Collections[0], Keys: []workload.Key{key}})
		require.NoError(t, w.RunFor(time.Duration(w.Random.ExpFloat64()*float64(2*time.Millisecond))))
	}
	return EstimateInformation(samples, scenario.Period)
}

// findBestEncoding searches the periods and symbol counts for the highest information rate.
func findBestEncoding(t testing.TB, placement Scenario, duration time.Duration, hasClockSkew bool) (best Scenario, estimate Estimate) {
	// Each encoding is a period in milliseconds and a symbol count.
	encodings := [][2]int{{1, 2}, {1, 4}, {2, 2}, {4, 2}, {8, 2}, {16, 2}}
	if placement.IsExecutorDown {
		encodings = [][2]int{{1, 8}, {2, 16}, {4, 2}, {4, 16}, {8, 2}, {8, 4}, {16, 2}, {16, 4}, {16, 8}, {32, 4}}
	}
	for _, encoding := range encodings {
		placement.Period, placement.SymbolCount = time.Duration(encoding[0])*time.Millisecond, encoding[1]
		if actual := runSimulated(t, placement, duration, hasClockSkew); actual.GetBitsPerSecond() >= estimate.GetBitsPerSecond() {
			best, estimate = placement, actual
		}
	}
	return best, estimate
}

func BenchmarkSimulated(b *testing.B) {
	for tickPeriod, policy := range map[time.Duration]PolicyName{NoTick: "", filter.TickPeriod: NextTick} {
		for index := range 8 {
			placement := Scenario{TickPeriod: tickPeriod, Policy: policy, FaultyRow: index & 1, IsExecutorDown: index&2 != 0}
			if hasClockSkew := index&4 != 0; !hasClockSkew || tickPeriod == filter.TickPeriod {
				best, estimate := findBestEncoding(b, placement, 6*time.Second, hasClockSkew)
				b.Logf("%s skew=%v: %.0f bit/s, %+.2f", best, hasClockSkew, estimate.GetBitsPerSecond(), estimate)
			}
		}
	}
}

func TestTickCutsTimingChannel(t *testing.T) {
	require.SkipIfShort(t)
	for faultyRow := range 2 {
		scenario := Scenario{FaultyRow: faultyRow, IsExecutorDown: true, Period: filter.TickPeriod, SymbolCount: 8, TickPeriod: NoTick}
		before := runSimulated(t, scenario, 10*time.Second, false)
		scenario.TickPeriod, scenario.Policy = filter.TickPeriod, NextTick
		if after := runSimulated(t, scenario, 10*time.Second, false); before.BitsPerSymbol < 1.5 || after.BitsPerSymbol > 0.05 {
			t.Errorf("row %d: the phase within a period carries %+v without the tick and %+v with it", faultyRow, before, after)
		}
	}
}

type instantJobEnv struct{ node.Env }

func (e instantJobEnv) RunAsync(work, done func()) {
	work()
	e.NewTimer(done).Reset(0)
}

func removeJobDelay(factory daemon.MachineFactory) daemon.MachineFactory {
	return func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
		return factory(instantJobEnv{env}, config, directory, store)
	}
}
