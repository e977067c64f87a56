package simnet

import (
	"container/heap"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// BuildFunc constructs a host's machine, once per start.
type BuildFunc func(env node.Env) (node.Machine, error)

// Host is one simulated computer.
type Host struct {
	// RequestedRestart is set while the machine that it asks for is built.
	RequestedRestart *node.RestartError

	network     *Network
	id          ledger.NodeID
	build       BuildFunc
	clockOffset time.Duration
	wireVersion wire.ProtocolVersion
	// directions holds the outgoing direction of each link, in order of creation.
	directions       []*direction
	directionsByPeer map[*Host]*direction

	// env is nil while the host is stopped.
	env      *hostEnv
	machine  node.Machine
	isPaused bool
	// deferred holds the events that became due during the pause.
	deferred  []*event
	processor processor
	output    output
	// JobDelay precedes each job of the host, as a disk that hangs would.
	JobDelay time.Duration
}

// GetID returns the host's identity.
func (h *Host) GetID() ledger.NodeID { return h.id }

// GetMachine returns the running machine, or nil.
func (h *Host) GetMachine() node.Machine { return h.machine }

// GetEnv returns the running machine's Env, or nil. A test may call it between events.
func (h *Host) GetEnv() node.Env {
	if h.env == nil {
		return nil
	}
	return h.env
}

// IsRunning reports whether the host has a machine, which may be paused.
func (h *Host) IsRunning() bool { return h.env != nil }

// SetClockOffset sets the error of the host's clock. Timers are not affected.
func (h *Host) SetClockOffset(offset time.Duration) { h.clockOffset = offset }

// SetWireVersion sets the highest version of the host's later connections. The default is wire.CurrentVersion.
func (h *Host) SetWireVersion(version wire.ProtocolVersion) { h.wireVersion = version }

// PredictWireVersion returns the version of the connection on which a message that the running host now sends to peer can travel.
func (h *Host) PredictWireVersion(peer ledger.NodeID) wire.ProtocolVersion {
	if version, isNegotiated := h.env.wireVersions[peer]; isNegotiated {
		return version
	}
	if target := h.network.FindHost(peer); target != nil {
		return min(h.wireVersion, target.wireVersion)
	}
	return h.wireVersion
}

// Pause defers the host's events until Resume. Its links stay up.
func (h *Host) Pause() { h.isPaused = h.IsRunning() }

// Resume runs the deferred events in their original order.
func (h *Host) Resume() {
	for _, deferred := range h.deferred {
		if deferred.run != nil {
			heap.Push(&h.network.queue, deferred)
		}
	}
	h.isPaused, h.deferred = false, nil
	h.dispatchEvents()
}

// Crash discards the machine with its timers, jobs and incoming messages. Its
// peers receive the messages in flight and then HandleLinkDown.
func (h *Host) Crash() { h.stop(true) }

// CrashSilently is Crash without HandleLinkDown at the peers, as after a power loss.
func (h *Host) CrashSilently() { h.stop(false) }

func (h *Host) stop(isNoticed bool) {
	if h.env == nil {
		return
	}
	h.env, h.machine, h.isPaused = nil, nil, false
	h.network.cancelHostEvents(h)
	h.dispatchEvents()
	h.discardOutput()
	for _, outgoing := range h.directions {
		outgoing.state, outgoing.pending, outgoing.isDialing = stateUnknown, nil, false
		outgoing.disconnect(isNoticed && !outgoing.isBlocked)
	}
}

// Restart crashes the host if it is running, and builds and starts a new machine.
func (h *Host) Restart() {
	h.Crash()
	env := newHostEnv(h)
	h.env = env
	var machine node.Machine
	// Start is scheduled first, so that it precedes any event that build causes.
	env.schedule(0, func() { machine.Start() })
	machine, err := h.build(env)
	if err != nil {
		env.Fail(fmt.Errorf("build machine: %w", err))
	}
	if env.isStopped() {
		return
	}
	h.machine = machine
	parameters := h.network.parameters
	if h.id.Role() != ledger.RoleClient {
		for _, neighbor := range slices.Concat(parameters.ListOuterNeighbors(h.id), parameters.ListInnerNeighbors(h.id)) {
			for _, peer := range h.network.resolveHosts(neighbor) {
				h.getDirection(peer).dial()
			}
		}
	}
	for _, outgoing := range h.directions {
		outgoing.scheduleConnect()
	}
}
