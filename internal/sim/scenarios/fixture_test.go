package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// seedCount is the number of message schedules under which each scenario runs.
const seedCount = 3

// scenario is a world whose methods end the test on an error.
type scenario struct {
	*sim.World
	t *testing.T
	// delivered holds the headers that honest orderers have delivered, by collection and height.
	// World.ListHeaders lags, since it follows their writes.
	delivered map[ledger.CollectionID][]*ledger.Header
	// documentBytes, if positive, makes runDenseLoad also write documents of that size.
	documentBytes int
	// isDropped, if set, selects the messages that the network loses.
	isDropped func(to ledger.NodeID, message *wire.Message) bool
}

// runScenario runs steps on a world that has not started, once per seed, and then World.Finish.
func runScenario(t *testing.T, topology sim.Topology, steps func(*scenario)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, topology, steps)
		})
	}
}

func runSeed(t *testing.T, seed uint64, topology sim.Topology, steps func(*scenario)) {
	s := newScenario(t, seed, topology)
	steps(s)
	s.isDropped = nil
	s.requireNoError(s.Finish())
}

func newScenario(t *testing.T, seed uint64, topology sim.Topology) *scenario {
	return newScenarioWithOptions(t, seed, topology, sim.Options{})
}

func newScenarioWithOptions(t *testing.T, seed uint64, topology sim.Topology, options sim.Options) *scenario {
	w, err := sim.NewWorld(seed, topology, options)
	s := &scenario{World: w, t: t, delivered: map[ledger.CollectionID][]*ledger.Header{}}
	s.requireNoError(err)
	for _, collection := range w.Collections {
		s.recordDeliveries(collection)
	}
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return s.isDropped == nil || !s.isDropped(to.GetID(), message)
	}
	return s
}

func (s *scenario) recordDeliveries(collection *ledger.Collection) {
	s.delivered[collection.ID] = s.ListHeaders(collection)
	s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if message.GetDelivery() == nil || message.Collection != uint64(collection.ID) || s.GetNode(from).IsByzantine() {
			return
		}
		if header, err := s.Parameters.ParseHeader(collection, message.GetDelivery().Header); err == nil && header.Height == s.getTip(collection).Height+1 {
			s.requireNoError(header.ResolveVector(s.getTip(collection)))
			s.delivered[collection.ID] = append(s.delivered[collection.ID], header)
		}
	})
}

func newTopology(shardCount int, collections ...string) sim.Topology {
	return sim.NewTopology(shardCount, 1, 1, 1, collections...)
}

func (s *scenario) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) requireTrue(condition bool, format string, arguments ...any) {
	s.t.Helper()
	if !condition {
		s.t.Fatalf("at %v: %s", s.Network.GetElapsed(), fmt.Sprintf(format, arguments...))
	}
}

func (s *scenario) runFor(duration time.Duration) {
	s.t.Helper()
	s.requireNoError(s.RunFor(duration))
}

func (s *scenario) runUntil(description string, condition func() bool) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(20*time.Second, description, condition))
}

// startNodes starts the world, and waits until the nodes are ready.
func (s *scenario) startNodes() {
	s.t.Helper()
	s.Start()
	s.runFor(time.Second)
}

// losePower stops every node, and drops all of its unsynced writes.
func (s *scenario) losePower() {
	for _, n := range s.Nodes {
		n.Host.CrashSilently()
		if n.Store != nil {
			n.Store.Crash(0)
		}
	}
}

func (s *scenario) restartNodes() {
	for _, n := range s.Nodes {
		n.Restart()
	}
}

// faultyNode is a Byzantine node whose variant a test changes.
type faultyNode struct {
	*byzantine.Node
	variant byzantine.Variant
}

const scriptedVariantName = "scripted"

// makeFaulty makes a node Byzantine, with honest behavior until setVariant.
func (s *scenario) makeFaulty(id ledger.NodeID) *faultyNode {
	s.t.Helper()
	z := &faultyNode{variant: byzantine.Honest}
	s.requireTrue(s.GetNode(id).RunVariants(0, byzantine.Variant{Name: scriptedVariantName, Install: func(n *byzantine.Node) {
		z.Node = n
		z.variant.Install(n)
	}}), "%s exceeds the fault bound", id)
	return z
}

// setVariant replaces the behavior of the running node, and of its later starts.
func (z *faultyNode) setVariant(variant byzantine.Variant) {
	z.Hooks, z.variant = byzantine.Hooks{}, variant
	variant.Install(z.Node)
}

func (s *scenario) findVariant(role ledger.Role, name string) byzantine.Variant {
	s.t.Helper()
	variants, err := byzantine.FindVariants(role, name)
	s.requireNoError(err)
	return variants[0]
}

// countActs returns the number of acts of the nodes of role that makeFaulty returned.
func (s *scenario) countActs(role ledger.Role) int {
	return s.Counters[sim.GetActCounterName(role, scriptedVariantName)]
}

// countMessages returns a counter of the messages sent from now on for which isSelected holds.
func (s *scenario) countMessages(isSelected func(from, to ledger.NodeID, message *wire.Message) bool) *int {
	count := new(int)
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if isSelected(from, to, message) {
			*count++
		}
	})
	return count
}

// recordProposals returns the distinct headers that are proposed in collection from now on.
func (s *scenario) recordProposals(collection *ledger.Collection) *[]*ledger.Header {
	headers := new([]*ledger.Header)
	s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
		header, err := s.Parameters.ParseHeader(collection, message.GetProposal().GetHeader())
		if err == nil && !slices.ContainsFunc(*headers, func(other *ledger.Header) bool { return other.Hash == header.Hash }) {
			*headers = append(*headers, header)
		}
	})
	return headers
}

func (s *scenario) isReported(peer ledger.NodeID) bool {
	return slices.ContainsFunc(s.Network.Misbehaviors, func(report simnet.Misbehavior) bool { return report.Peer == peer })
}

func (s *scenario) getLeader(collection *ledger.Collection, term uint64) ledger.NodeID {
	return consensus.NewCommittee(s.Parameters, collection).GetLeader(term)
}

// getFollowingOrderer returns the next orderer of the cluster of id.
func (s *scenario) getFollowingOrderer(id ledger.NodeID) ledger.NodeID {
	return id.Cluster().Orderer((id.Index() + 1) % s.Parameters.OrdererCount())
}

// getTip returns the last header that an honest orderer has delivered.
func (s *scenario) getTip(collection *ledger.Collection) *ledger.Header {
	headers := s.delivered[collection.ID]
	return headers[len(headers)-1]
}

func (s *scenario) isCommitted(collection *ledger.Collection, header *ledger.Header) bool {
	return slices.ContainsFunc(s.delivered[collection.ID], func(other *ledger.Header) bool { return other.Hash == header.Hash })
}

func (s *scenario) getStatus(id ledger.NodeID, collection *ledger.Collection) (status node.CollectionStatus) {
	for _, c := range s.GetNode(id).GetStatus().Collections {
		if c.Name == collection.Name {
			return c
		}
	}
	return status
}

// getClient returns the first client of company.
func (s *scenario) getClient(company ledger.CompanyID) *sim.Client {
	return s.Clients[int(company-1)*sim.ClientsPerCompany]
}

// findRecord returns the index of a genesis record on shard.
func (s *scenario) findRecord(shard int) (index uint64) {
	for workload.ComputeShard(index, s.Parameters.ShardCount) != shard {
		index++
	}
	return index
}

func (s *scenario) newArrival(operation workload.Operation, collection *ledger.Collection, keys ...workload.Key) *workload.Arrival {
	return &workload.Arrival{Operation: operation, Collection: &s.Workload.Collections[s.Workload.FindCollection(collection.Name)], Keys: keys}
}

// submitAdd increments one balance on each of shards.
func (s *scenario) submitAdd(company ledger.CompanyID, collection *ledger.Collection, shards ...int) *sim.Transaction {
	arrival := s.newArrival(workload.Add, collection)
	arrival.Amount = 1
	for _, shard := range shards {
		arrival.Keys = append(arrival.Keys, workload.NewBalanceKey(s.findRecord(shard)))
	}
	return s.getClient(company).Submit(arrival)[0]
}

// submitLargePut writes half of a checkpoint interval on shard 0.
func (s *scenario) submitLargePut(collection *ledger.Collection) *sim.Transaction {
	arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(0)))
	arrival.Document = make([]byte, s.Parameters.CheckpointBytes/2)
	return s.getClient(1).Submit(arrival)[0]
}

// submitCopy reads from source the balance that submitAdd increments on shard 0.
func (s *scenario) submitCopy(company ledger.CompanyID, collection, source *ledger.Collection) *sim.Transaction {
	arrival := s.newArrival(workload.Copy, collection, workload.NewBalanceKey(s.findRecord(s.Parameters.ShardCount-1)))
	arrival.Source, arrival.SourceKey = s.newArrival(workload.Get, source).Collection, workload.NewBalanceKey(s.findRecord(0))
	return s.getClient(company).Submit(arrival)[0]
}

// awaitReceipt returns the transaction's latency.
func (s *scenario) awaitReceipt(t *sim.Transaction) time.Duration {
	s.t.Helper()
	s.runUntil("a receipt", func() bool { return t.Receipt != nil })
	return time.Duration(t.Entry.CompletedNs - t.Entry.ScheduledNs)
}
