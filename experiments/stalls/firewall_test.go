package stalls

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// firewallLoad offers the first company 300 additions a second in all its collections, a third of them on two shards.
type firewallLoad struct {
	shardCount, stalledPercent int
	collections                []string
	// prepare runs before the load starts.
	prepare func(*sim.World)
}

// runSeed adds the samples of the second phase, in ms, to samplesByName.
func (l firewallLoad) runSeed(b *testing.B, seed uint64, samplesByName map[string][]float64) {
	topology := sim.NewTopology(l.shardCount, 1, 1, 1, l.collections...)
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	w := require.Value(sim.NewWorld(seed, topology, sim.Options{}))
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	w.Network.MaxJobDelay = time.Millisecond
	w.Start()
	require.NoError(b, w.AwaitConvergence())
	for _, n := range w.Nodes {
		n.Host.SetClockOffset(time.Duration(w.Random.Int64N(int64(2 * time.Millisecond))))
		startStalls(w, n.Host, l.stalledPercent)
	}
	l.prepare(w)
	submit := func() []*sim.Transaction {
		arrival := &workload.Arrival{Operation: workload.Add, Amount: 1, Collection: &w.Workload.Collections[w.Random.IntN(len(w.Collections))]}
		for _, index := range w.Random.Perm(sim.RecordCount)[:1+w.Random.IntN(3)/2] {
			arrival.Keys = append(arrival.Keys, workload.NewBalanceKey(uint64(index)))
		}
		return w.Clients[0].Submit(arrival)
	}
	require.Value(w.RunOpenLoad(300, 5*time.Second, submit))
	addSample := func(name string, latency time.Duration) {
		samplesByName[name] = append(samplesByName[name], latency.Seconds()*1000)
	}
	w.Network.OnLatency = func(host *simnet.Host, stage node.Stage, latency time.Duration) {
		if id := host.GetID(); id.Cluster().Company == 1 && (stage == node.StageCertification || stage == node.StageDeadline) {
			addSample(fmt.Sprintf("row%d-%s", id.Row(), stage[len("filter/"):]), latency)
		}
	}
	transactions := require.Value(w.RunOpenLoad(300, phaseDuration, submit))
	require.NoError(b, w.RunFor(3*time.Second))
	for _, each := range transactions {
		if each.Receipt == nil {
			b.Fatal("a transaction has no receipt")
		}
		addSample("all", time.Duration(each.Entry.CompletedNs-each.Entry.SentNs))
	}
}

func (l firewallLoad) report(b *testing.B) {
	samplesByName := map[string][]float64{}
	for seed := range uint64(3) {
		l.runSeed(b, seed, samplesByName)
	}
	for name, samples := range samplesByName {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2], name+"-p50-ms")
		b.ReportMetric(samples[len(samples)*99/100], name+"-p99-ms")
	}
}

// BenchmarkFirewall reports the times of certifications, the filters' delays and the clients' latency, for three seeds together.
func BenchmarkFirewall(b *testing.B) {
	killFirstNodes := func(w *sim.World) {
		for shard := range w.Parameters.ShardCount {
			cluster := ledger.ClusterID{Company: 1, Shard: shard}
			w.GetNode(cluster.Filter(0, 0)).Crash(sim.KillProcess)
			w.GetNode(cluster.Executor(0)).Crash(sim.KillProcess)
		}
	}
	for _, stalledPercent := range []int{5, 15} {
		b.Run(fmt.Sprint("stalled=", stalledPercent), firewallLoad{4, stalledPercent, []string{"a"}, func(*sim.World) {}}.report)
	}
	b.Run("killed", firewallLoad{4, 5, []string{"a"}, killFirstNodes}.report)
}
