package scenarios

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

const (
	slowNodeDelay = 40 * time.Millisecond
	// adaptationPeriod is how long a slow node may affect latency.
	adaptationPeriod = 3 * time.Second
)

// newSpeedTopology has one executor and one filter per cluster, since only the orderers matter.
func newSpeedTopology(shardCount int, collections ...string) sim.Topology {
	topology := sim.NewTopology(shardCount, 1, 0, 0, collections...)
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	return topology
}

// runDenseLoad submits about 60 transactions per second to random members and shards, a tenth of them to two shards.
func (s *scenario) runDenseLoad(collection *ledger.Collection, duration time.Duration) (transactions []*sim.Transaction) {
	for end := s.Network.GetElapsed() + duration; s.Network.GetElapsed() < end; {
		shards := s.Random.Perm(s.Parameters.ShardCount)[:min(1+s.Random.IntN(10)/9, s.Parameters.ShardCount)]
		company := collection.Committee[s.Random.IntN(len(collection.Committee))].Company
		transactions = append(transactions, s.submitAdd(company, collection, shards...))
		if s.documentBytes > 0 {
			arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(shards[0])))
			arrival.Document = make([]byte, s.documentBytes)
			transactions = append(transactions, s.getClient(company).Submit(arrival)...)
		}
		s.runFor(time.Duration(s.Random.ExpFloat64() * float64(time.Second/60)))
	}
	return transactions
}

// measureTailLatency returns the 99th percentile of the latencies under runDenseLoad.
func (s *scenario) measureTailLatency(collection *ledger.Collection, duration time.Duration) time.Duration {
	var latencies []time.Duration
	for _, transaction := range s.runDenseLoad(collection, duration) {
		latencies = append(latencies, s.awaitReceipt(transaction))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// requireAdaptation injects a fault, and requires the tail latency of before once adaptationPeriod has passed.
// It returns the highest latency in that period.
func (s *scenario) requireAdaptation(collection *ledger.Collection, injectFault func()) time.Duration {
	s.t.Helper()
	before := s.measureTailLatency(collection, 3*time.Second)
	s.requireTerm(collection, 1)
	injectFault()
	during := s.awaitMaxLatency(s.runDenseLoad(collection, adaptationPeriod))
	after := s.measureTailLatency(collection, 3*time.Second)
	s.t.Logf("p99 %v, then a maximum of %v, then p99 %v in term %d", before, during, after, s.getTip(collection).Term)
	s.requireTrue(after <= before*5/4, "p99 is %v with the fault, and was %v without", after, before)
	return during
}

func (s *scenario) requireTerm(collection *ledger.Collection, expected uint64) {
	s.t.Helper()
	s.requireTrue(s.getTip(collection).Term == expected, "the term is %d, expected %d", s.getTip(collection).Term, expected)
}

// delayLinks adds delay to each direction of a link for which isSelected holds.
func (s *scenario) delayLinks(delay time.Duration, isSelected func(from, to ledger.NodeID) bool) {
	conditions := s.Network.DefaultConditions
	conditions.MinDelay += delay
	conditions.MaxDelay += delay
	for _, from := range s.Network.ListHosts() {
		for _, to := range s.Network.ListHosts() {
			if s.Parameters.IsPathAllowed(from.GetID(), to.GetID()) && isSelected(from.GetID(), to.GetID()) {
				s.Network.SetConditions(from, to, conditions)
			}
		}
	}
}

func (s *scenario) delaySends(id ledger.NodeID) {
	s.AvoidedOrderers = append(s.AvoidedOrderers, id)
	s.delayLinks(slowNodeDelay, func(from, _ ledger.NodeID) bool { return from == id })
}

// pauseRepeatedly stops an orderer for nine tenths of each period during the next 8 s.
func (s *scenario) pauseRepeatedly(id ledger.NodeID, period time.Duration) {
	s.AvoidedOrderers = append(s.AvoidedOrderers, id)
	host := s.GetNode(id).Host
	for start := time.Duration(0); start < 8*time.Second; start += period {
		s.Network.Schedule(start, host.Pause)
		s.Network.Schedule(start+period*9/10, host.Resume)
	}
}

// startOnVirtualMachines starts the nodes with the round trips of 2 to 3 ms that separate virtual machines have.
func (s *scenario) startOnVirtualMachines() {
	s.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	s.startNodes()
}
