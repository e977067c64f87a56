package simnet

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// StartTime is the virtual time at which every network begins.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Failure is a call of Env.Fail, a build error, or a Send that the transport would refuse.
type Failure struct {
	Host  *Host
	Cause error
}

// Misbehavior is a call of Env.ReportMisbehavior.
type Misbehavior struct {
	Reporter *Host
	Peer     ledger.NodeID
	Cause    error
}

// Network is a simulated world. Its exported fields may change between and during events.
type Network struct {
	// DefaultConditions apply to every link without conditions of its own.
	DefaultConditions Conditions
	// MaxJobDelay bounds the time from RunAsync to the job's done callback.
	MaxJobDelay time.Duration
	// OnSend, if set, observes every Send once per destination, even if the link
	// is down. It must neither modify nor retain message.
	OnSend func(from *Host, to ledger.NodeID, message *wire.Message)
	// OnWrite observes each socket write of a host with a CPU.WriteCost.
	OnWrite func(from, to *Host, encodedMessages [][]byte)
	// OnDeliver, if set, observes every decoded message just before its
	// receiver does. If it returns false, the message is dropped. It also sees
	// each chunked response whole, before the first of its parts is sent.
	OnDeliver func(from, to *Host, message *wire.Message) bool
	// OnEventEnd, if set, runs after each event of a host.
	OnEventEnd func(host *Host)
	// OnLatency, if set, observes every call of Env.RecordLatency.
	OnLatency func(host *Host, stage node.Stage, latency time.Duration)
	// Logger is the parent of the logger of each machine started afterwards. The default discards.
	Logger *slog.Logger
	// Failures and Misbehaviors are in order of occurrence.
	Failures     []Failure
	Misbehaviors []Misbehavior

	parameters ledger.Parameters
	random     *rand.Rand
	hosts      []*Host
	hostsByID  map[ledger.NodeID][]*Host
	// directions holds both directions of every link, in order of creation.
	directions       []*direction
	lastClientNumber uint32

	queue        eventQueue
	elapsed      time.Duration
	lastSequence uint64
	eventCount   uint64
	hash         uint64
	// runningHost owns the running event, which BlockJob has delayed by blockedTime.
	runningHost *Host
	blockedTime time.Duration
}

// New returns a network without hosts, with reliable links of 0.2 to 1 ms.
func New(seed uint64, parameters ledger.Parameters) *Network {
	return &Network{
		DefaultConditions: Conditions{MinDelay: 200 * time.Microsecond, MaxDelay: time.Millisecond},
		MaxJobDelay:       time.Millisecond,
		Logger:            slog.New(slog.DiscardHandler),
		parameters:        parameters,
		random:            rand.New(rand.NewPCG(seed, 0)),
		hostsByID:         map[ledger.NodeID][]*Host{},
	}
}

// AddHost adds a host and starts it at once; its machine's Start is the next
// event. A second host with the same id is a twin of the first.
func (n *Network) AddHost(id ledger.NodeID, build BuildFunc) *Host {
	host := n.resolveHosts(id)[0]
	if host.build != nil {
		host = n.createHost(id)
	}
	host.build = build
	n.hosts = append(n.hosts, host)
	host.Restart()
	return host
}

// AddClient adds a host with a new client ID of company.
func (n *Network) AddClient(company ledger.CompanyID, build BuildFunc) *Host {
	n.lastClientNumber++
	return n.AddHost(ledger.NewClientID(company, n.lastClientNumber), build)
}

// resolveHosts returns the hosts with identity id. For an unknown id it creates
// a stopped host, so that dials fail until AddHost starts it.
func (n *Network) resolveHosts(id ledger.NodeID) []*Host {
	if hosts := n.hostsByID[id]; hosts != nil {
		return hosts
	}
	return []*Host{n.createHost(id)}
}

func (n *Network) createHost(id ledger.NodeID) *Host {
	host := &Host{network: n, id: id, wireVersion: wire.CurrentVersion, directionsByPeer: map[*Host]*direction{}}
	n.hostsByID[id] = append(n.hostsByID[id], host)
	return host
}

// ListHosts returns the hosts in the order in which they were added.
func (n *Network) ListHosts() []*Host { return n.hosts[:len(n.hosts):len(n.hosts)] }

// FindHost returns the first host added with identity id, or nil.
func (n *Network) FindHost(id ledger.NodeID) *Host {
	if hosts := n.hostsByID[id]; hosts != nil && hosts[0].build != nil {
		return hosts[0]
	}
	return nil
}

// Now returns the virtual time, without any host's clock offset.
func (n *Network) Now() time.Time { return StartTime.Add(n.elapsed) }

// GetElapsed returns the virtual time since StartTime.
func (n *Network) GetElapsed() time.Duration { return n.elapsed }

// GetRandom returns the seeded generator, from which a test may draw its own choices.
func (n *Network) GetRandom() *rand.Rand { return n.random }

// GetEventHash returns a hash of the times and hosts of all events so far, and of all bytes sent.
func (n *Network) GetEventHash() uint64 { return n.hash }

// CountEvents returns the number of events that have run.
func (n *Network) CountEvents() uint64 { return n.eventCount }

// Schedule calls run after delay, independently of any host.
func (n *Network) Schedule(delay time.Duration, run func()) {
	n.scheduleEvent(nil, n.elapsed+delay, run)
}

// IsQuiescent reports whether no event is pending, except at paused hosts and for periodic timers.
func (n *Network) IsQuiescent() bool {
	return !slices.ContainsFunc(n.queue, func(queued *event) bool { return queued.timer == nil || !queued.timer.isPeriodic })
}

// RunFor advances the virtual time by duration.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil evaluates condition before each event and returns true once it
// holds. It returns false when the virtual time has advanced by timeout.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := n.elapsed + timeout
	for !condition() {
		if !n.runNextEvent(deadline) {
			n.elapsed = deadline
			return false
		}
	}
	return true
}

// RunUntilQuiescent reports whether the network became quiescent within timeout.
func (n *Network) RunUntilQuiescent(timeout time.Duration) bool {
	return n.RunUntil(timeout, n.IsQuiescent)
}

// CheckFailures returns the recorded failures as one error, or nil.
func (n *Network) CheckFailures() error {
	var causes []error
	for _, failure := range n.Failures {
		causes = append(causes, fmt.Errorf("%s failed: %w", failure.Host.id, failure.Cause))
	}
	return errors.Join(causes...)
}

// drawDuration returns a uniform duration in minimum..maximum.
func (n *Network) drawDuration(minimum, maximum time.Duration) time.Duration {
	if maximum <= minimum {
		return minimum
	}
	return minimum + time.Duration(n.random.Int64N(int64(maximum-minimum)+1))
}

func (n *Network) drawBool(probability float64) bool {
	return probability > 0 && n.random.Float64() < probability
}
