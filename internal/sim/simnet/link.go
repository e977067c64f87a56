package simnet

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// linkState is the last link event that a machine received.
type linkState uint8

const (
	stateUnknown linkState = iota
	stateUp
	stateDown
)

// link is the state that the two directions between two hosts share.
type link struct {
	// isUsed is set by the first dial. Only a used link reconnects.
	isUsed             bool
	isConnectScheduled bool
	isConnected        bool
	// connection counts the link's connections.
	connection uint64
}

// direction carries the messages of source to target, and holds source's view of the link.
type direction struct {
	link           *link
	reverse        *direction
	source, target *Host

	// conditions is nil for the network's defaults.
	conditions *Conditions
	isBlocked  bool
	// lastArrival keeps messages and link events in order.
	lastArrival time.Duration

	// bottleneck is nil for unlimited bandwidth. queue holds the messages of queuedConnection that wait for it.
	bottleneck       *Bottleneck
	queue            *transport.MemoryLink
	queuedConnection uint64

	state linkState
	// connection is the one that source last saw come up.
	connection uint64
	// pending holds the messages sent during the first dial.
	isDialing bool
	pending   [][]byte
	// buffered holds the messages of the next write.
	buffered [][]byte
}

func (h *Host) getDirection(peer *Host) *direction {
	outgoing := h.directionsByPeer[peer]
	if outgoing == nil {
		outgoing = &direction{link: &link{}, source: h, target: peer}
		outgoing.reverse = &direction{link: outgoing.link, reverse: outgoing, source: peer, target: h}
		for _, created := range []*direction{outgoing, outgoing.reverse} {
			created.source.directions = append(created.source.directions, created)
			created.source.directionsByPeer[created.target] = created
			h.network.directions = append(h.network.directions, created)
		}
	}
	return outgoing
}

func (d *direction) getConditions() *Conditions {
	if d.conditions != nil {
		return d.conditions
	}
	return &d.source.network.DefaultConditions
}

func (d *direction) drawDelay() time.Duration {
	conditions := d.getConditions()
	return d.source.network.drawDuration(conditions.MinDelay, conditions.MaxDelay)
}

// drawOrderedArrival returns an arrival time no earlier than the previous one.
func (d *direction) drawOrderedArrival() time.Duration {
	d.lastArrival = max(d.lastArrival, d.source.network.elapsed+d.drawDelay())
	return d.lastArrival
}

func (d *direction) send(encoded []byte) {
	switch {
	case d.state == stateUp:
		d.transmit(encoded)
	case d.state == stateUnknown && d.target.id.Role() != ledger.RoleClient:
		d.pending = append(d.pending, encoded)
		d.dial()
	}
}

func (d *direction) transmit(encoded []byte) {
	switch {
	case !d.isCarrying(d.connection) || d.source.network.drawBool(d.getConditions().LossProbability):
	case d.bottleneck != nil:
		d.bottleneck.queueMessage(d, encoded)
	case d.source.processor.WriteCost > 0 && d.getConditions().LossProbability == 0:
		d.bufferMessage(encoded)
	default:
		d.propagate(d.connection, encoded)
	}
}

func (d *direction) isCarrying(connection uint64) bool {
	return d.link.isConnected && connection == d.link.connection && !d.isBlocked
}

// propagate delivers a message after the link's delay.
func (d *direction) propagate(connection uint64, encoded []byte) {
	n, conditions := d.source.network, d.getConditions()
	deliver := func() { d.deliver(connection, encoded) }
	arrival := d.drawOrderedArrival()
	if n.drawBool(conditions.ReorderProbability) {
		arrival += conditions.drawReorderDelay(n)
	}
	n.scheduleEvent(d.target, arrival, deliver)
	if n.drawBool(conditions.DuplicateProbability) {
		n.scheduleEvent(d.target, arrival+conditions.drawReorderDelay(n), deliver)
	}
}

func (d *direction) deliver(connection uint64, encoded []byte) {
	if d.reverse.state != stateUp || d.reverse.connection != connection {
		return
	}
	d.target.processor.chargeBytes(len(encoded))
	message := &wire.Message{}
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		d.target.env.ReportMisbehavior(d.source.id, fmt.Errorf("decode message: %w", err))
		return
	}
	env, observe := d.target.env, d.source.network.OnDeliver
	if (observe == nil || observe(d.source, d.target, message)) && !env.isStopped() {
		d.target.machine.HandleMessage(d.source.id, message)
	}
}

func (d *direction) dial() {
	d.isDialing, d.link.isUsed = true, true
	d.scheduleConnect()
}

// scheduleConnect tries to connect a used link after one round trip.
func (d *direction) scheduleConnect() {
	if d.link.isUsed && !d.link.isConnected && !d.link.isConnectScheduled {
		d.link.isConnectScheduled = true
		d.source.network.Schedule(d.drawDelay()+d.reverse.drawDelay(), d.connect)
	}
}

func (d *direction) connect() {
	d.link.isConnectScheduled = false
	if d.source.IsRunning() && d.target.IsRunning() && !d.isBlocked && !d.reverse.isBlocked {
		d.link.isConnected = true
		d.link.connection++
	}
	for _, end := range []*direction{d, d.reverse} {
		if connection, version := d.link.connection, min(d.source.wireVersion, d.target.wireVersion); d.link.isConnected {
			end.scheduleLinkEvent(end.reverse.lastArrival, func() { end.reportUp(connection, version) })
		} else if end.isDialing {
			end.scheduleLinkEvent(end.reverse.lastArrival, end.reportDown)
		}
	}
}

// scheduleLinkEvent runs report at source, if that is running.
func (d *direction) scheduleLinkEvent(at time.Duration, report func()) {
	if d.source.IsRunning() {
		d.source.network.scheduleEvent(d.source, at, report)
	}
}

// disconnect breaks the connection. If isNoticed, target learns it after the messages in flight.
func (d *direction) disconnect(isNoticed bool) {
	if d.link.isConnected && isNoticed {
		d.reverse.scheduleLinkEvent(d.drawOrderedArrival(), d.reverse.reportDown)
	}
	d.link.isConnected = false
}

func (d *direction) reportUp(connection uint64, version wire.ProtocolVersion) {
	d.source.env.wireVersions[d.target.id] = version
	pending := d.pending
	d.state, d.connection, d.isDialing, d.pending = stateUp, connection, false, nil
	for _, encoded := range pending {
		d.transmit(encoded)
	}
	delete(d.source.env.downPeers, d.target.id)
	d.source.machine.HandleLinkUp(d.target.id)
}

// reportDown tells the machine, unless a twin of target is still connected.
func (d *direction) reportDown() {
	d.state, d.isDialing, d.pending = stateDown, false, nil
	isTwinUp := slices.ContainsFunc(d.source.network.hostsByID[d.target.id], func(twin *Host) bool {
		other := d.source.directionsByPeer[twin]
		return other != nil && other.state == stateUp
	})
	if env := d.source.env; !isTwinUp && !env.downPeers[d.target.id] {
		env.downPeers[d.target.id] = true
		d.source.machine.HandleLinkDown(d.target.id)
	}
}
