package stalls

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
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

func runStragglers(b *testing.B, seed uint64, slowDown func(*simnet.Host)) {
	topology := sim.NewTopology(4, 1, 0, 0, allCompanies, "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	w, err := sim.NewWorld(seed, topology, sim.Options{})
	require.NoError(b, err)
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	w.Start()
	require.NoError(b, w.AwaitConvergence())
	private := w.FindCollection("a")
	leaderIndex := consensus.NewCommittee(w.Parameters, private).GetLeader(1).Index()
	orderers := w.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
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
	var orderingTime time.Duration
	orderingCount, companyMessageCount, messageCounts := 0, 0, map[string]int{}
	w.Network.OnLatency = func(_ *simnet.Host, stage node.Stage, latency time.Duration) {
		if stage == node.StageOrdering {
			orderingTime, orderingCount = orderingTime+latency, orderingCount+1
		}
	}
	w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from.Role() == ledger.RoleOrderer && from.Cluster().Company == 1 {
			companyMessageCount++
		}
		for direction, id := range map[string]ledger.NodeID{"sent": from, "received": to} {
			if id.Role() == ledger.RoleOrderer && id.Cluster() == private.Committee[0] && id.Index() == (leaderIndex+1)%w.Parameters.OrdererCount() {
				messageCounts[direction+" "+strings.TrimPrefix(fmt.Sprintf("%T", message.Body), "*wire.Message_")]++
			}
		}
	})
	runClasses(b, w, 2*time.Second)
	for _, phase := range []string{"before", "kill", "killed"} {
		for _, n := range orderers {
			if phase == "kill" && n.ID.Index() == leaderIndex {
				n.Crash(sim.KillProcess)
			} else if phase == "kill" && isStraggler(n) {
				slowDown(n.Host)
			}
		}
		orderingTime, orderingCount, companyMessageCount = 0, 0, 0
		clear(messageCounts)
		const duration = 4 * time.Second
		line := ""
		for index, transactions := range runClasses(b, w, duration) {
			report := w.MeasureLatency(transactions)
			line += fmt.Sprintf("%s %d / %d, ", loadClasses[index].name, report.Median.Milliseconds(), report.P99.Milliseconds())
		}
		maps.DeleteFunc(messageCounts, func(_ string, count int) bool { return count < 100 })
		b.Logf("%-6s %smean ordering %d us, %d messages\nmessages of the seat's straggler: %v",
			phase, line, (orderingTime / time.Duration(orderingCount)).Microseconds(), companyMessageCount, messageCounts)
	}
}
