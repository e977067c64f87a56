package main

import (
	"errors"
	"math"
	"os"
	"regexp"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
)

const (
	// flushInterval is how long a load generator collects its calls for one write.
	flushInterval = 3 * time.Millisecond
	// drainTimeout bounds the wait for the receipts after the last phase.
	drainTimeout = 5 * time.Second
	killedPhase  = "killed"
)

type trial struct {
	*sim.World
	load *workload.Workload
	// isObserved is indexed like load.Companies.
	isObserved []bool
	meter      *meter
	// sharedTransactions holds those of all companies in shared collections, for the staleness of reads.
	sharedTransactions []*sim.Transaction
}

func buildTopology(load *workload.Workload) sim.Topology {
	spec := provision.Spec{
		ShardCount: load.ShardCount, OrdererFaults: load.OrdererFaults, ExecutorFaults: load.ExecutorFaults, FilterFaults: load.FilterFaults,
		CheckpointBytes: ledger.DefaultCheckpointBytes, Companies: load.Companies,
	}
	for _, collection := range load.Collections {
		spec.Collections = append(spec.Collections, provision.Collection{Name: collection.Name, Members: collection.Members})
	}
	return sim.Topology{Spec: spec, Format: ledger.Format(*format)}
}

func startTrial(load *workload.Workload) (*trial, error) {
	observedPattern, observedErr := regexp.Compile(*observed)
	slowPattern, slowErr := regexp.Compile(*slowNodes)
	detailPattern, detailErr := regexp.Compile(*detailedNodes)
	suite := &chargingSuite{Suite: fastcrypto.NewSuite()}
	options := sim.Options{Suite: suite}
	if *isLogging {
		options.Trace = os.Stdout
	}
	w, err := sim.NewWorld(*seed, buildTopology(load), options)
	if err := errors.Join(observedErr, slowErr, detailErr, err); err != nil {
		return nil, err
	}
	t := &trial{World: w, load: load}
	for _, company := range load.Companies {
		t.isObserved = append(t.isObserved, observedPattern.MatchString(company))
	}
	w.UsesSDKRetries, w.MaxEventCount = true, math.MaxUint64
	w.Network.DefaultConditions, w.Network.MaxJobDelay = linkConditions, 200*time.Microsecond
	for _, n := range w.Nodes {
		slowDownSyncs(w, n)
	}
	w.Start()
	if err := w.AwaitConvergence(); err != nil {
		return nil, err
	}
	suite.network = w.Network
	if *siteRoundTrip > 0 {
		t.separateSites()
	}
	for _, n := range w.Nodes {
		t.startMachine(n, slowPattern.MatchString(getName(n)))
	}
	for _, c := range w.Clients {
		c.Host.SetCPU(simnet.CPU{WriteCost: time.Microsecond})
	}
	t.meter = newMeter(w, w.ListNodes(func(n *sim.Node) bool {
		return t.isObserved[n.ID.Cluster().Company-1] || detailPattern.MatchString(getName(n))
	}), detailPattern)
	return t, nil
}

func (t *trial) separateSites() {
	const siteCount = 3
	distant := simnet.Conditions{MinDelay: linkConditions.MinDelay + *siteRoundTrip/2, MaxDelay: linkConditions.MaxDelay + *siteRoundTrip/2}
	orderers := t.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	for _, from := range orderers {
		for _, to := range orderers {
			if from.ID.Cluster().Company%siteCount != to.ID.Cluster().Company%siteCount {
				t.Network.SetConditions(from.Host, to.Host, distant)
			}
		}
	}
}

func getName(n *sim.Node) string { return n.Directory.FormatNodeName(n.ID) }

// startMachine gives one core to each filter outside the first company, and two to the other nodes there.
func (t *trial) startMachine(n *sim.Node, isSlow bool) {
	coreCount := 2
	if n.ID.Cluster().Company == 1 {
		coreCount = *firstCoreCount
	} else if n.ID.Role() == ledger.RoleFilter {
		coreCount = 1
	}
	n.Host.SetCPU(newCPU(coreCount, 1))
	n.Host.SetClockOffset(time.Duration(t.Random.Int64N(int64(2 * time.Millisecond))))
	m := &machine{Node: n, stalledShare: min(*stalledShare*t.Random.ExpFloat64(), 0.3), stallFactor: 1}
	if isSlow {
		// The SDK leaves a slow orderer.
		m.stalledShare, t.AvoidedOrderers = *slowShare, append(t.AvoidedOrderers, n.ID)
		m.stallFactor = *slowStall
		n.Host.SetCPU(newCPU(coreCount, *slowCost))
	}
	if m.stalledShare > 0 {
		m.startStalls(t.World)
	}
}

func (t *trial) runSchedules(schedules []*workload.Schedule) error {
	var results []*phaseResult
	for _, schedule := range schedules {
		var killed []*sim.Node
		if schedule.Phase.Name == killedPhase {
			killed = t.listVictims()
		}
		for _, n := range killed {
			n.Crash(sim.KillProcess)
		}
		t.meter.startPhase()
		result, err := t.offerLoad(schedule)
		if err != nil {
			return err
		}
		t.meter.printPhase(schedule.Phase)
		results = append(results, result)
		for _, n := range killed {
			n.Restart()
		}
	}
	for waited := time.Duration(0); waited < drainTimeout && slices.ContainsFunc(results, (*phaseResult).isOpen); waited += 100 * time.Millisecond {
		if err := t.RunFor(100 * time.Millisecond); err != nil {
			return err
		}
	}
	for _, result := range results {
		result.printLatencies(t.World, t.sharedTransactions)
	}
	return nil
}

// listVictims returns a filter and an executor of each cluster, and the leader of the first collection that is led from there.
func (t *trial) listVictims() []*sim.Node {
	getPriority := func(name string) int {
		if memberCount := len(t.load.Collections[t.load.FindCollection(name)].Members); memberCount > 1 {
			return 1 + len(t.load.Companies) - memberCount
		}
		return 0
	}
	return t.ListNodes(func(n *sim.Node) bool {
		cluster := n.ID.Cluster()
		if n.ID.Role() != ledger.RoleOrderer {
			return n.ID == cluster.Executor(0) || n.ID == cluster.Filter(0, 0)
		}
		victim, victimPriority := n.Directory.FormatNodeName(cluster.Orderer(0)), math.MaxInt
		for _, status := range t.GetNode(cluster.Orderer(0)).GetStatus().Collections {
			isLedHere := len(status.Leader) == len(victim) && status.Leader[:len(victim)-1] == victim[:len(victim)-1]
			if priority := getPriority(status.Name); isLedHere && priority < victimPriority {
				victim, victimPriority = status.Leader, priority
			}
		}
		return getName(n) == victim
	})
}

func (t *trial) offerLoad(schedule *workload.Schedule) (*phaseResult, error) {
	result := &phaseResult{name: schedule.Phase.Name, start: t.Network.Now(), transactionsByClass: map[string][]*sim.Transaction{}}
	stream := schedule.NewStream(0, 1, nil)
	arrival, err := stream.DrawArrival()
	for offset := flushInterval; err == nil && offset < schedule.Phase.GetDuration()+flushInterval; offset += flushInterval {
		err = t.RunFor(flushInterval)
		for ; err == nil && arrival != nil && arrival.Offset <= offset; arrival, err = stream.DrawArrival() {
			t.submitArrival(arrival, result)
		}
	}
	return result, err
}

func (t *trial) submitArrival(arrival *workload.Arrival, result *phaseResult) {
	companyIndex, isShared := arrival.Client.CompanyIndex, len(arrival.Collection.Members) > 1
	if !slices.ContainsFunc(arrival.Collection.Members, func(name string) bool { return t.isObserved[slices.Index(t.load.Companies, name)] }) {
		return
	}
	// An observed company has several load generators.
	clientIndex := 0
	if t.isObserved[companyIndex] {
		clientIndex = arrival.Client.Index % sim.ClientsPerCompany
	}
	transactions := t.Clients[companyIndex*sim.ClientsPerCompany+clientIndex].Submit(arrival)
	for _, each := range transactions {
		each.Entry.ScheduledNs = result.start.Add(arrival.Offset).UnixNano()
	}
	if isShared {
		t.sharedTransactions = append(t.sharedTransactions, transactions...)
	}
	if t.isObserved[companyIndex] {
		class := classifyArrival(arrival)
		result.transactionsByClass[class] = append(result.transactionsByClass[class], transactions...)
	}
}

func classifyArrival(arrival *workload.Arrival) string {
	class := "private"
	if memberCount := len(arrival.Collection.Members); arrival.Collection.Name == "all" {
		class = "all"
	} else if memberCount > 1 {
		class = "shared"
	}
	if arrival.Source != nil {
		return class + " read"
	} else if arrival.ShardSpan > 1 {
		return class + " cross-shard"
	}
	return class
}
