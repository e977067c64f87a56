package stalls

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const (
	// The length of a stall has a Pareto distribution, whose mean is about meanStall.
	minStall, meanStall, maxStall = 1500 * time.Microsecond, 4 * time.Millisecond, 40 * time.Millisecond
	stallExponent                 = 1.5

	meanArrivalInterval = 4 * time.Millisecond
	phaseDuration       = 15 * time.Second
)

// startStalls pauses host for about stalledPercent of the time.
func startStalls(w *sim.World, host *simnet.Host, stalledPercent int) {
	interval := w.Random.ExpFloat64() * float64(meanStall) * float64(100-stalledPercent) / float64(stalledPercent)
	stall := min(float64(minStall)*math.Exp(w.Random.ExpFloat64()/stallExponent), float64(maxStall))
	w.Network.Schedule(time.Duration(interval), host.Pause)
	w.Network.Schedule(time.Duration(interval+stall), func() {
		host.Resume()
		startStalls(w, host, stalledPercent)
	})
}

func startWorld(b *testing.B, shardCount, stalledPercent int) *sim.World {
	topology := sim.NewTopology(shardCount, 1, 1, 1, "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	w, err := sim.NewWorld(1, topology, sim.Options{})
	require.NoError(b, err)
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	w.Network.MaxJobDelay = 1400 * time.Microsecond
	w.Start()
	require.NoError(b, w.AwaitConvergence())
	for _, n := range w.Nodes {
		// Separate machines' ticks are not aligned.
		n.Host.SetClockOffset(time.Duration(w.Random.Int64N(int64(2 * time.Millisecond))))
		if stalledPercent > 0 {
			startStalls(w, n.Host, stalledPercent)
		}
	}
	return w
}

// runPhase returns the transactions of each collection.
func runPhase(b *testing.B, w *sim.World, duration time.Duration) [][]*sim.Transaction {
	transactions := make([][]*sim.Transaction, len(w.Collections))
	for end := w.Network.GetElapsed() + duration; w.Network.GetElapsed() < end; {
		index, key := w.Random.IntN(len(w.Collections)), workload.NewBalanceKey(w.Random.Uint64N(sim.RecordCount))
		arrival := &workload.Arrival{Operation: workload.Add, Amount: 1, Collection: &w.Workload.Collections[index], Keys: []workload.Key{key}}
		transactions[index] = append(transactions[index], w.Clients[0].Submit(arrival)...)
		require.NoError(b, w.RunFor(time.Duration(w.Random.ExpFloat64()*float64(meanArrivalInterval))))
	}
	return transactions
}

// sumRevealedBits returns the bits that the first cluster's filters have counted, per row.
func sumRevealedBits(w *sim.World) (bitCount float64) {
	for _, n := range w.Nodes {
		if n.ID.Role() == ledger.RoleFilter && n.ID.Cluster() == (ledger.ClusterID{Company: 1}) {
			bitCount += float64(n.Host.GetMachine().GetStatus().TimingChannel.BitCount)
		}
	}
	return bitCount / float64(w.Parameters.RowCount())
}

func reportLatencies(b *testing.B, name string, transactions []*sim.Transaction, percentiles ...int) {
	var latenciesMs []float64
	for _, each := range transactions {
		if each.Receipt == nil {
			b.Fatalf("a transaction of %s has no receipt", name)
		}
		latenciesMs = append(latenciesMs, float64(each.Entry.CompletedNs-each.Entry.SentNs)/1e6)
	}
	slices.Sort(latenciesMs)
	for _, percentile := range percentiles {
		b.ReportMetric(latenciesMs[(len(latenciesMs)-1)*percentile/100], fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

func BenchmarkStalls(b *testing.B) {
	for _, stalledPercent := range []int{0, 5, 15} {
		b.Run(fmt.Sprint(stalledPercent), func(b *testing.B) {
			w := startWorld(b, 1, stalledPercent)
			runPhase(b, w, phaseDuration)
			startBitCount := sumRevealedBits(w)
			messageCount := 0
			w.SendObservers = append(w.SendObservers, func(_, _ ledger.NodeID, _ *wire.Message) { messageCount++ })
			transactions := runPhase(b, w, phaseDuration)
			b.ReportMetric(float64(messageCount)/phaseDuration.Seconds(), "messages/s")
			b.ReportMetric(startBitCount, "start-bits")
			b.ReportMetric((sumRevealedBits(w)-startBitCount)/phaseDuration.Seconds(), "bit/s")
			require.NoError(b, w.RunFor(5*time.Second))
			for index, collection := range w.Collections {
				reportLatencies(b, collection.Name, transactions[index], 50, 99)
			}
		})
	}
}
