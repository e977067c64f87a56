package scenarios

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

var runsEveryCombination = flag.Bool("every-combination", false, "run each event of TestLatencyRecoversAfterEachEvent in every layout")

// combinationLayout selects the routes of batches and blocks.
type combinationLayout struct {
	shardCount int
	format     ledger.Format
	// isBusy makes every shared collection use its lanes. hasOldNodes gives half of the nodes the wire version of v0.4.0.
	isBusy, hasOldNodes bool
}

var combinationLayouts = []combinationLayout{
	{shardCount: 2, isBusy: true}, {shardCount: 1, isBusy: true}, {shardCount: 2}, {shardCount: 2, format: ledger.Format4, hasOldNodes: true},
}

// combinationEvents happen under load. Each returns once the operator would consider it complete.
var combinationEvents = []struct {
	name  string
	start func(s *scenario, all *ledger.Collection)
}{
	{"restore", func(s *scenario, _ *ledger.Collection) {
		s.requireNoError(s.restoreSite(3, s.backUpTiers(3, ledger.RoleExecutor, ledger.RoleOrderer)))
		s.awaitReadiness(3)
	}},
	{"restored executors", func(s *scenario, _ *ledger.Collection) {
		s.requireNoError(s.restoreSite(1, s.backUpTiers(1, ledger.RoleExecutor)))
		s.awaitReadiness(1)
	}},
	{"added member", func(s *scenario, all *ledger.Collection) { s.addMember(all, 4) }},
	{"removed member", func(s *scenario, all *ledger.Collection) {
		s.removeAllBut(all, 1, 2)
		s.closeAlone(3, all)
	}},
	{"emptied disks", func(s *scenario, all *ledger.Collection) {
		s.eraseDisksInTurn(firstCluster.Executor(0), all.Committee[0].Orderer(0), firstCluster.Executor(1), all.Committee[1].Orderer(1))
	}},
	{"emptied executor without a filter", func(s *scenario, _ *ledger.Collection) {
		s.GetNode(firstCluster.Filter(1, 0)).Crash(sim.LosePower)
		s.eraseDisksInTurn(firstCluster.Executor(0))
		s.GetNode(firstCluster.Executor(1)).Crash(sim.LosePower)
	}},
	{"retention and emptied disks", func(s *scenario, all *ledger.Collection) {
		s.CaptureOutcomes()
		s.HasShortRetention = true
		s.setVersionRetention(all, 4*time.Second)
		s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
		s.eraseDisksInTurn(firstCluster.Executor(0), firstCluster.Orderer(0))
	}},
	{"clocks ahead", func(s *scenario, _ *ledger.Collection) { s.shiftClocksBriefly(time.Hour) }},
	{"clocks behind", func(s *scenario, _ *ledger.Collection) { s.shiftClocksBriefly(-time.Hour) }},
	{"new key generation", func(s *scenario, _ *ledger.Collection) {
		o := s.GetOperator(1)
		s.requireTrue(o.ReplaceOrderer(s.GetNode(firstCluster.Orderer(1))), "the replacement exceeds the fault bound")
		s.awaitReadiness(1)
		o.RefuseRetiredKeys()
		s.awaitReadiness(1)
	}},
	{"moved seat or upgrade", func(s *scenario, all *ledger.Collection) {
		s.GetOperator(1).MoveSeat(all, s.Parameters.ShardCount-1-all.Committee[0].Shard)
		for company := ledger.CompanyID(1); company <= 3; company++ {
			s.GetOperator(company).UpgradeNodes()
			s.awaitReadiness(company)
			s.GetOperator(company).ApproveFormat()
			s.awaitReadiness(company)
		}
	}},
	{"power loss", func(s *scenario, _ *ledger.Collection) {
		s.losePower()
		s.restartNodes()
	}},
}

// shiftClocksBriefly gives every node's clock the offset for two seconds.
func (s *scenario) shiftClocksBriefly(offset time.Duration) {
	for _, each := range []time.Duration{offset, 0} {
		for _, n := range s.Nodes {
			n.Host.SetClockOffset(each)
		}
		s.runFor(2 * time.Second)
	}
}

// startMixedLoad has the first two companies submit 40 writes, cross-shard writes, large values and dependency reads per second.
// takeTransactions returns those since its last call.
func (s *scenario) startMixedLoad(collections ...*ledger.Collection) (takeTransactions func() []*sim.Transaction, stop func()) {
	var transactions []*sim.Transaction
	var submitNext func()
	isStopped := false
	submitNext = func() {
		if isStopped {
			return
		}
		collection, shards := collections[s.Random.IntN(len(collections))], s.Random.Perm(s.Parameters.ShardCount)
		company := collection.Committee[s.Random.IntN(min(len(collection.Committee), 2))].Company
		switch kind := s.Random.IntN(8); {
		case kind == 0:
			arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(shards[0])))
			arrival.Document = make([]byte, 20<<10)
			transactions = append(transactions, s.getClient(company).Submit(arrival)...)
		case kind == 1 && collection != collections[0]:
			transactions = append(transactions, s.submitCopy(company, collection, collections[0]))
		case kind <= 3:
			transactions = append(transactions, s.submitAdd(company, collection, shards...))
		default:
			transactions = append(transactions, s.submitAdd(company, collection, shards[0]))
		}
		s.Network.Schedule(time.Duration(s.Random.ExpFloat64()*float64(time.Second/40)), submitNext)
	}
	submitNext()
	return func() (taken []*sim.Transaction) {
		taken, transactions = transactions, nil
		return taken
	}, func() { isStopped = true }
}

// The random runs allow a minute for a receipt, so they miss a deferred message, a relay or a source that only a timeout replaces.
func TestLatencyRecoversAfterEachEvent(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for eventIndex, event := range combinationEvents {
		for layoutIndex, layout := range combinationLayouts {
			if !*runsEveryCombination && layoutIndex != eventIndex%len(combinationLayouts) {
				continue
			}
			t.Run(fmt.Sprintf("%s, layout %d", event.name, layoutIndex), func(t *testing.T) {
				t.Parallel()
				checkRecovery(t, layout, event.start)
			})
		}
	}
}

func checkRecovery(t *testing.T, layout combinationLayout, startEvent func(*scenario, *ledger.Collection)) {
	const settlingTime, maxLatency = 4 * time.Second, 250 * time.Millisecond
	topology := newTopology(layout.shardCount, "a+b+c", "a+b", "a", "d")
	topology.Format, topology.CheckpointBytes = layout.format, 4<<20
	runSeed(t, 0, topology, func(s *scenario) {
		if s.UsesSDKRetries = true; layout.isBusy {
			s.BusyBytesPerSecond = 1
		}
		for _, n := range s.Nodes {
			if layout.hasOldNodes && s.Random.IntN(2) == 0 {
				n.SetWireVersion(wire.Version4)
			}
		}
		s.startOnVirtualMachines()
		takeTransactions, stop := s.startMixedLoad(s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.FindCollection("a"))
		s.runFor(3 * time.Second)
		before := takeTransactions()
		startEvent(s, s.FindCollection("a+b+c"))
		s.runFor(settlingTime)
		during := takeTransactions()
		s.runFor(3 * time.Second)
		stop()
		s.runFor(maxLatency)
		after := s.MeasureLatency(takeTransactions())
		t.Logf("\nbefore: %v\nduring: %v\nafter: %v", s.MeasureLatency(before), s.MeasureLatency(during), after)
		s.requireTrue(after.Max < maxLatency, "%v after the event, the latencies are %v", settlingTime, after)
	})
}
