package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const defaultMaxEventCount = 20_000_000

// ErrTimeout is wrapped by the error of a wait whose virtual time ran out.
var ErrTimeout = errors.New("timeout")

// Options configure a World.
type Options struct {
	// UsesRealCrypto selects package crypto instead of package fastcrypto.
	UsesRealCrypto bool
	// Suite, if set, replaces both.
	Suite crypto.Suite
	// Trace, if set, receives a line per fault, commit, receipt and log record.
	Trace io.Writer
	// TracesMessages adds a line per message to Trace.
	TracesMessages bool
	// Prepare, if set, runs at the end of NewWorld, before any node has started.
	Prepare func(*World)
}

// World is one simulated consortium with its clients. It runs on the caller's goroutine.
type World struct {
	Topology   Topology
	Parameters ledger.Parameters
	// Consortium and Workload are shared between worlds, and read-only.
	Consortium *provision.Consortium
	Workload   *workload.Workload
	// Collections is aligned with Workload.Collections.
	Collections []*ledger.Collection
	// Network injects link faults. The world uses its OnSend; see SendObservers.
	Network *simnet.Network
	// Random is the source of the choices of the load and the faults.
	Random *rand.Rand
	// Nodes is in order of company, shard and depth, and Clients in order of company.
	Nodes   []*Node
	Clients []*Client
	// SendObservers see each message once per destination, and must not modify or retain it. They see a
	// chunked response whole, when its last chunk is sent.
	SendObservers []func(from, to ledger.NodeID, message *wire.Message)
	// AvoidedOrderers get no first copy of a submission, as if the clients had found them slow.
	AvoidedOrderers []ledger.NodeID
	// UsesSDKRetries makes later requests choose their orderer and time out as in the SDK. The default is a random
	// orderer and a short random timeout, which finds more races, but multiplies the load of a slow cluster.
	UsesSDKRetries bool
	// HasShortRetention tells Finish that a retention of versions causes probes every few seconds.
	HasShortRetention bool
	// MaxEventCount ends a run whose machines exchange messages without bound.
	MaxEventCount uint64
	// MaxDocumentBytes, a power of two, bounds the values that DrawArrival writes.
	MaxDocumentBytes int
	// BusyBytesPerSecond is the argument of Orderer.SetBusyBytesPerSecond at each start of an orderer.
	BusyBytesPerSecond int
	Counters           Counters

	options   Options
	nodesByID map[ledger.NodeID]*Node
	monitor   *monitor
	// transactions holds every submitted transaction, of which pendingCount have no receipt.
	transactions []*Transaction
	pendingCount int
	queries      queryLoad
	contracts    contractLoad
	violation    error
	// capture is nil before CaptureOutcomes.
	capture *outcomeCapture
	// operators is indexed by company ID minus one.
	operators                                    []*Operator
	hasChanges, hasCollectionChanges, hasUpgrade bool
	// lateApprovers had not approved the format when the faults ended, although another company had.
	lateApprovers []*Operator
}

// NewWorld returns a world whose nodes have their initial disks and have not started.
func NewWorld(seed uint64, topology Topology, options Options) (*World, error) {
	d, err := getDeployment(topology, options)
	if err != nil {
		return nil, fmt.Errorf("provision %s: %w", topology, err)
	}
	w := &World{
		Topology: topology, Parameters: d.consortium.Parameters, Consortium: d.consortium, Workload: d.workload,
		Network: simnet.New(seed, d.consortium.Parameters), Random: rand.New(rand.NewPCG(seed, 2)),
		Counters: Counters{}, MaxEventCount: defaultMaxEventCount, MaxDocumentBytes: 1 << 10, options: options, nodesByID: map[ledger.NodeID]*Node{},
	}
	for _, collection := range topology.Collections {
		directory := w.GetDirectory(topology.GetCompanyID(collection.Members[0]))
		w.Collections = append(w.Collections, directory.FindCollection(w.Parameters.ComputeCollectionID(collection.Name)))
	}
	for index, config := range d.consortium.Nodes {
		n := &Node{ID: ledger.NodeID(config.Node), Config: config, Factory: w.newMachine, world: w, wireVersion: wire.CurrentVersion}
		n.Directory = w.GetDirectory(n.ID.Cluster().Company)
		if store := d.initialStores[index]; store != nil {
			n.Store = store.Clone()
		}
		w.Nodes, w.nodesByID[n.ID] = append(w.Nodes, n), n
	}
	for companyIndex, identities := range d.identities {
		for index, identity := range identities {
			w.Clients = append(w.Clients, newClient(w, workload.Client{CompanyIndex: companyIndex, Index: index}, identity))
		}
	}
	w.monitor, w.operators = newMonitor(w), newOperators(w)
	w.installTracing()
	w.Network.OnEventEnd = w.monitor.readiness.checkHost
	responses := chunkedResponses{}
	w.Network.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		w.checkWireVersion(from, to, message)
		if message = responses.assembleMessage(from.GetID(), to, message); message == nil {
			return
		}
		w.monitor.observeMessage(from.GetID(), to, message)
		for _, observe := range w.SendObservers {
			observe(from.GetID(), to, message)
		}
	}
	if options.Prepare != nil {
		options.Prepare(w)
	}
	return w, nil
}

// Start starts every node and client.
func (w *World) Start() {
	for _, n := range w.Nodes {
		n.Host = w.Network.AddHost(n.ID, n.buildMachine)
	}
	for _, c := range w.Clients {
		c.start()
	}
}

// GetDirectory returns what a company knew before any change.
func (w *World) GetDirectory(company ledger.CompanyID) *ledger.Directory {
	return w.Consortium.GetMember(company).Directory
}

// GetNode returns the node with the given ID, or nil.
func (w *World) GetNode(id ledger.NodeID) *Node { return w.nodesByID[id] }

// FindCollection returns the named collection, which must exist.
func (w *World) FindCollection(name string) *ledger.Collection {
	return w.Collections[w.Workload.FindCollection(name)]
}

// ListNodes returns the nodes for which isSelected holds.
func (w *World) ListNodes(isSelected func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return !isSelected(n) })
}

// Isolate separates nodes from all other hosts, clients included, until Network.Heal.
func (w *World) Isolate(nodes []*Node, mode simnet.PartitionMode) {
	inside, outside := w.splitHosts(nodes)
	w.Network.Partition(inside, outside, mode)
}

func (w *World) splitHosts(nodes []*Node) (inside, outside []*simnet.Host) {
	for _, host := range w.Network.ListHosts() {
		if slices.Contains(nodes, w.GetNode(host.GetID())) {
			inside = append(inside, host)
		} else {
			outside = append(outside, host)
		}
	}
	return inside, outside
}

// ReportViolation records a broken invariant. The first one ends the run.
func (w *World) ReportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %w", w.Network.GetElapsed(), fmt.Errorf(format, arguments...))
	}
}

// RunUntil runs events until condition, which it evaluates after each, holds. It
// returns the first violation, or ErrTimeout with what the nodes are waiting for.
func (w *World) RunUntil(timeout time.Duration, description string, condition func() bool) error {
	if !w.runEvents(timeout, condition) {
		return fmt.Errorf("at %v: %w after %v waiting for %s\n%s", w.Network.GetElapsed(), ErrTimeout, timeout, description, w.DescribeState())
	}
	return w.violation
}

// RunFor advances the virtual time by duration, and returns the first violation.
func (w *World) RunFor(duration time.Duration) error {
	w.runEvents(duration, func() bool { return false })
	return w.violation
}

func (w *World) runEvents(timeout time.Duration, condition func() bool) bool {
	return w.Network.RunUntil(timeout, func() bool {
		w.monitor.checkReports()
		if w.Network.CountEvents() > w.MaxEventCount {
			w.ReportViolation("the run exceeds %d events", w.MaxEventCount)
		}
		return w.violation != nil || condition()
	})
}

// drawDuration returns a duration in minimum..maximum whose logarithm is roughly uniform.
func (w *World) drawDuration(minimum, maximum time.Duration) time.Duration {
	doublingCount := 0
	for minimum<<(doublingCount+1) < maximum {
		doublingCount++
	}
	lower := minimum << w.Random.IntN(doublingCount+1)
	return lower + time.Duration(w.Random.Int64N(int64(min(2*lower, maximum)-lower)+1))
}

// drawElement returns a uniformly chosen element of a non-empty slice.
func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
