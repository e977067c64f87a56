package sim

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

const (
	minFaultDuration = 4 * time.Millisecond
	// maxClockSkew keeps any two clocks within the error that voters accept.
	maxClockSkew = 12 * time.Second
	// maxClockError bounds an error that all orderers' clocks share.
	maxClockError = 1000 * 24 * time.Hour
)

// faultKind is one kind of random fault. inject reports whether it found a target.
type faultKind struct {
	name   string
	weight int
	inject func(*injector) bool
}

var faultKinds = []faultKind{
	{"message loss", 3, func(i *injector) bool {
		return i.degradeLinks(func(c *simnet.Conditions) { c.LossProbability = drawElement(i.Random, []float64{0.02, 0.1, 0.3, 0.6}) })
	}},
	{"message delay", 2, func(i *injector) bool {
		return i.degradeLinks(func(c *simnet.Conditions) { c.MaxDelay += i.drawDuration(5*time.Millisecond, time.Second) })
	}},
	{"message duplication", 1, func(i *injector) bool {
		return i.degradeLinks(func(c *simnet.Conditions) {
			c.DuplicateProbability, c.MaxReorderDelay = 0.3, i.drawDuration(time.Millisecond, 2*time.Second)
		})
	}},
	{"message reordering", 2, func(i *injector) bool {
		return i.degradeLinks(func(c *simnet.Conditions) {
			c.ReorderProbability, c.MaxReorderDelay = 0.3, i.drawDuration(time.Millisecond, 2*time.Second)
		})
	}},
	{"loss of one message type", 4, (*injector).dropMessageType},
	{"crash just after a send", 4, (*injector).crashAfterSend},
	{"partition, noticed", 2, func(i *injector) bool { return i.partition(simnet.PartitionNoticed) }},
	{"partition, silent", 2, func(i *injector) bool { return i.partition(simnet.PartitionSilent) }},
	{"partition, one-way", 2, func(i *injector) bool { return i.partition(simnet.PartitionOneWay) }},
	{"connection reset", 1, (*injector).resetConnections},
	{"clock skew", 1, (*injector).skewClocks},
	{"clock jump", 1, (*injector).jumpClock},
	{"clock error of all orderers", 1, (*injector).jumpAllClocks},
	{"pause", 3, (*injector).pauseNodes},
	{"slow disk and workers", 1, (*injector).delayJobs},
	{"process kill", 3, func(i *injector) bool { return i.crashNodes(i.drawNodes(), KillProcess) }},
	{"machine reset", 3, func(i *injector) bool { return i.crashNodes(i.drawNodes(), ResetMachine) }},
	{"power loss of some nodes", 3, func(i *injector) bool { return i.crashNodes(i.drawNodes(), LosePower) }},
	{"power loss of all nodes", 1, func(i *injector) bool { return i.crashNodes(i.Nodes, LosePower) }},
	{"storage error", 2, (*injector).failStorage},
	{"empty orderer disk", 3, func(i *injector) bool { return i.replaceDisk(ledger.RoleOrderer, diskEmpty) }},
	{"empty executor disk", 2, func(i *injector) bool { return i.replaceDisk(ledger.RoleExecutor, diskEmpty) }},
	{"rolling disk replacement", 1, (*injector).replaceDisksInTurn},
	{"old orderer disk", 2, func(i *injector) bool { return i.replaceDisk(ledger.RoleOrderer, diskOld) }},
	{"old executor disk", 2, func(i *injector) bool { return i.replaceDisk(ledger.RoleExecutor, diskOld) }},
}

// injector injects random faults, each of which it ends after a random time.
type injector struct {
	*World
	// weights is aligned with faultKinds. Each run omits some kinds, so that the others are denser.
	weights                  []int
	maxInterval, maxDuration time.Duration
	baseConditions           simnet.Conditions
	baseJobDelay             time.Duration
	backups                  map[*Node]*memorykv.Store
	// repairs holds the functions that end the faults. Each acts once.
	repairs   []func()
	isStopped bool
	// dropRules and crashRules are the active faults that act on one message type.
	dropRules, crashRules []*messageRule
}

// StartFaults injects random faults within the fault budget. The returned
// function stops that, and ends every fault except clock skew.
func (w *World) StartFaults() (stop func()) {
	i := &injector{
		World: w, baseConditions: w.Network.DefaultConditions, baseJobDelay: w.Network.MaxJobDelay,
		maxInterval: w.drawDuration(500*time.Millisecond, 2*time.Second), maxDuration: w.drawDuration(time.Second, 8*time.Second),
		backups: map[*Node]*memorykv.Store{},
	}
	for _, kind := range faultKinds {
		i.weights = append(i.weights, kind.weight*drawElement(w.Random, []int{0, 1, 1, 4}))
	}
	i.weights[w.Random.IntN(len(i.weights))]++
	for _, n := range w.Nodes {
		if n.Store != nil {
			i.backups[n] = n.CopyDisk()
		}
	}
	i.installMessageRules()
	i.scheduleFault()
	return func() {
		w.Tracef("faults end")
		i.isStopped = true
		for _, repair := range i.repairs {
			repair()
		}
	}
}

func (i *injector) scheduleFault() {
	i.Network.Schedule(i.drawDuration(i.maxInterval/256, i.maxInterval), func() {
		if i.isStopped {
			return
		}
		if kind := faultKinds[drawWeighted(i.Random, i.weights...)]; kind.inject(i) {
			i.Tracef("fault: %s", kind.name)
			i.Counters["fault/"+kind.name]++
		}
		if n := drawElement(i.Random, i.Nodes); n.Store != nil {
			i.backups[n] = n.CopyDisk()
		}
		i.scheduleFault()
	})
}

// scheduleRepair calls repair after a random time, or when the faults stop.
func (i *injector) scheduleRepair(repair func()) {
	isDone := false
	repairOnce := func() {
		if !isDone {
			isDone = true
			repair()
		}
	}
	i.repairs = append(i.repairs, repairOnce)
	i.Network.Schedule(i.drawDuration(minFaultDuration, i.maxDuration), repairOnce)
}

// drawNode prefers orderers, and among them the current leaders.
func (i *injector) drawNode() *Node {
	switch drawWeighted(i.Random, 2, 1, 3) {
	case 0:
		c := drawElement(i.Random, i.monitor.chains)
		return i.GetNode(c.committee.GetLeader(max(c.getTip().Term, c.committee.GetFirstTerm()) + uint64(drawWeighted(i.Random, 3, 1))))
	case 1:
		return drawElement(i.Random, i.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer }))
	default:
		return drawElement(i.Random, i.Nodes)
	}
}

// drawNodes returns one node, some or all of its tier, its cluster, its company, or nodes from everywhere.
func (i *injector) drawNodes() []*Node {
	first, scope := i.drawNode(), drawWeighted(i.Random, 10, 4, 2, 1, 1, 2)
	return i.ListNodes(func(n *Node) bool {
		isSameCluster := n.ID.Cluster() == first.ID.Cluster()
		isSameTier := isSameCluster && i.Parameters.GetDepth(n.ID) == i.Parameters.GetDepth(first.ID)
		return n == first || []bool{
			false, isSameTier && i.Random.IntN(2) == 0, isSameTier, isSameCluster,
			n.ID.Cluster().Company == first.ID.Cluster().Company, i.Random.IntN(4) == 0,
		}[scope]
	})
}

// degradeLinks changes the conditions of all links, or of those of some nodes.
func (i *injector) degradeLinks(change func(*simnet.Conditions)) bool {
	if i.Random.IntN(2) == 0 {
		change(&i.Network.DefaultConditions)
		i.scheduleRepair(func() { i.Network.DefaultConditions = i.baseConditions })
		return true
	}
	conditions := i.Network.DefaultConditions
	change(&conditions)
	for _, n := range i.drawNodes() {
		for _, peer := range i.Network.ListHosts() {
			if i.Parameters.IsPathAllowed(n.ID, peer.GetID()) {
				i.Network.SetConditions(n.Host, peer, conditions)
				i.Network.SetConditions(peer, n.Host, conditions)
			}
		}
	}
	i.scheduleRepair(i.Network.ClearConditions)
	return true
}

func (i *injector) partition(mode simnet.PartitionMode) bool {
	first, second := i.splitHosts(i.drawNodes())
	if i.Random.IntN(4) == 0 {
		// The remaining hosts reach both sides.
		second, _ = i.splitHosts(i.drawNodes())
	}
	if i.Random.IntN(2) == 0 {
		first, second = second, first
	}
	i.Network.Partition(first, second, mode)
	i.scheduleRepair(i.Network.Heal)
	return len(first) > 0 && len(second) > 0
}

func (i *injector) resetConnections() bool {
	n := i.drawNode()
	for _, peer := range i.Network.ListHosts() {
		if i.Parameters.IsPathAllowed(n.ID, peer.GetID()) && i.Random.IntN(2) == 0 {
			i.Network.ResetConnection(n.Host, peer)
		}
	}
	return true
}

func (i *injector) drawSigned(minimum, maximum time.Duration) time.Duration {
	return i.drawDuration(minimum, maximum) * time.Duration(1-2*i.Random.IntN(2))
}

func (i *injector) skewClocks() bool {
	for _, n := range i.drawNodes() {
		if !n.isReserved {
			n.Host.SetClockOffset(i.drawSigned(10*time.Millisecond, maxClockSkew))
		}
	}
	return true
}

// jumpClock moves one clock past what voters accept, which makes its node faulty.
func (i *injector) jumpClock() bool {
	n := i.drawNode()
	if n.isReserved || !n.CanBecomeFaulty() {
		return false
	}
	n.isReserved = true
	offset := i.drawSigned(time.Minute, 24*time.Hour)
	i.Tracef("%s: clock offset %v", n.ID, offset)
	n.Host.SetClockOffset(offset)
	i.scheduleRepair(func() {
		n.isReserved = false
		n.Host.SetClockOffset(0)
	})
	return true
}

// jumpAllClocks gives every orderer the same wrong time, as a wrong time server does. Blocks then commit with that time.
func (i *injector) jumpAllClocks() bool {
	setOffsets := func(offset time.Duration) {
		i.Tracef("all orderers: clock offset %v", offset)
		for _, n := range i.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
			n.Host.SetClockOffset(offset)
		}
	}
	setOffsets(i.drawSigned(20*time.Second, maxClockError))
	i.scheduleRepair(func() { setOffsets(0) })
	return true
}

func (i *injector) pauseNodes() bool {
	for _, n := range i.drawNodes() {
		i.Tracef("%s: pause", n.ID)
		n.Host.Pause()
		i.scheduleRepair(n.Host.Resume)
	}
	return true
}

func (i *injector) delayJobs() bool {
	i.Network.MaxJobDelay = i.drawDuration(5*time.Millisecond, 500*time.Millisecond)
	i.scheduleRepair(func() { i.Network.MaxJobDelay = i.baseJobDelay })
	return true
}

func (i *injector) crashNodes(nodes []*Node, mode CrashMode) bool {
	for _, n := range nodes {
		n.Crash(mode)
		i.scheduleRepair(n.Restart)
	}
	return true
}
