package stalls

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// loadClass is one kind of transaction of the first company.
type loadClass struct {
	name, collection, source string
	ratePerSecond            float64
}

const allCompanies = "a+b+c+d"

var loadClasses = []loadClass{{"local", "a", "", 300}, {"read", "a", allCompanies, 40}, {"pair", "a+b", "", 30}, {"pair-read", "a+b", allCompanies, 10}, {"all", allCompanies, "", 100}}

// runClasses returns the transactions of each of loadClasses.
func runClasses(b *testing.B, w *sim.World, duration time.Duration) [][]*sim.Transaction {
	transactions, totalRate := make([][]*sim.Transaction, len(loadClasses)), 0.0
	for _, class := range loadClasses {
		totalRate += class.ratePerSecond
	}
	findCollection := func(name string) *workload.Collection {
		return &w.Workload.Collections[w.Workload.FindCollection(name)]
	}
	drawKey := func() workload.Key { return workload.NewBalanceKey(w.Random.Uint64N(sim.RecordCount)) }
	_, err := w.RunOpenLoad(totalRate, duration, func() []*sim.Transaction {
		index, draw := 0, w.Random.Float64()*totalRate
		for ; draw > loadClasses[index].ratePerSecond; index++ {
			draw -= loadClasses[index].ratePerSecond
		}
		class := loadClasses[index]
		arrival := &workload.Arrival{Operation: workload.Add, Amount: 1, Collection: findCollection(class.collection), Keys: []workload.Key{drawKey()}}
		if class.source != "" {
			arrival.Operation, arrival.Amount, arrival.Source, arrival.SourceKey = workload.Copy, 0, findCollection(class.source), drawKey()
		}
		transactions[index] = append(transactions[index], w.Clients[0].Submit(arrival)...)
		return nil
	})
	require.NoError(b, err)
	return transactions
}

// BenchmarkStragglers kills the private collection's leader, and the orderer with its index in every other cluster. Every machine
// stalls for a tenth of the time, and those with the next index become stragglers at the kill. Only orderers pay for their events.
func BenchmarkStragglers(b *testing.B) {
	for name, slowDown := range map[string]func(*simnet.Host){
		"none":    nil,
		"stalled": func(host *simnet.Host) { host.StallRandomly(2*time.Millisecond, 40*time.Millisecond, 0.5) },
		"starved": func(host *simnet.Host) { host.SetCPU(newOrdererCPU(6)) },
	} {
		for seed := range uint64(4) {
			b.Run(fmt.Sprint(name, "-seed", seed), func(b *testing.B) { runStragglers(b, seed, slowDown) })
		}
	}
}

func newOrdererCPU(slowdown time.Duration) simnet.CPU {
	return simnet.CPU{EventCost: slowdown * 40 * time.Microsecond, SendCost: slowdown * 80 * time.Microsecond, WorkFactor: float64(slowdown)}
}

// BenchmarkUnequalMachines takes 60% of the time of a quarter of the orderers, among them the private collection's leader, and 5% of the others'.
func BenchmarkUnequalMachines(b *testing.B) {
	for seed := range uint64(4) {
		b.Run(fmt.Sprint("unequal-seed", seed), func(b *testing.B) {
			w, orderers := startOrderers(b, seed)
			leader := consensus.NewCommittee(w.Parameters, w.FindCollection("a")).GetLeader(1)
			for _, n := range orderers {
				stalledShare := 0.05
				if w.Random.IntN(4) == 0 || n.ID == leader {
					stalledShare, w.AvoidedOrderers = 0.6, append(w.AvoidedOrderers, n.ID)
				}
				n.Host.SetCPU(newOrdererCPU(1))
				n.Host.StallRandomly(time.Millisecond, 14*time.Millisecond, stalledShare)
			}
			runClasses(b, w, 8*time.Second)
			measurePhase(b, w, "settled")
		})
	}
}

// startOrderers returns a ready world and its orderers.
func startOrderers(b *testing.B, seed uint64) (*sim.World, []*sim.Node) {
	topology := sim.NewTopology(4, 1, 0, 0, allCompanies, "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	w, err := sim.NewWorld(seed, topology, sim.Options{})
	require.NoError(b, err)
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	w.Start()
	require.NoError(b, w.AwaitConvergence())
	return w, w.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
}

func runStragglers(b *testing.B, seed uint64, slowDown func(*simnet.Host)) {
	w, orderers := startOrderers(b, seed)
	leaderIndex := consensus.NewCommittee(w.Parameters, w.FindCollection("a")).GetLeader(1).Index()
	isStraggler := func(n *sim.Node) bool {
		return slowDown != nil && n.ID.Index() == (leaderIndex+1)%w.Parameters.OrdererCount()
	}
	for _, n := range orderers {
		n.Host.SetCPU(newOrdererCPU(2))
		startStalls(w, n.Host, 10)
		// The simulated clients have no failover by latency.
		if isStraggler(n) || n.ID.Index() == leaderIndex {
			w.AvoidedOrderers = append(w.AvoidedOrderers, n.ID)
		}
	}
	runClasses(b, w, 2*time.Second)
	measurePhase(b, w, "before")
	for _, n := range orderers {
		if n.ID.Index() == leaderIndex {
			n.Crash(sim.KillProcess)
		} else if isStraggler(n) {
			slowDown(n.Host)
		}
	}
	measurePhase(b, w, "kill")
	measurePhase(b, w, "killed")
}

// measurePhase logs the median and the p99 of each class, in ms.
func measurePhase(b *testing.B, w *sim.World, phase string) {
	messageCount, line := 0, ""
	w.SendObservers = []func(from, to ledger.NodeID, message *wire.Message){func(from, _ ledger.NodeID, _ *wire.Message) {
		if from.Role() == ledger.RoleOrderer && from.Cluster().Company == 1 {
			messageCount++
		}
	}}
	for index, transactions := range runClasses(b, w, 4*time.Second) {
		report := w.MeasureLatency(transactions)
		line += fmt.Sprintf("%s %d / %d, ", loadClasses[index].name, report.Median.Milliseconds(), report.P99.Milliseconds())
	}
	b.Logf("%-7s %s%d messages of the company's orderers, %d leader changes so far", phase, line, messageCount, w.Counters["event/leader change"])
}
