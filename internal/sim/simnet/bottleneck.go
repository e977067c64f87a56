package simnet

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// segmentBytes is what a connection transfers in one turn at a bottleneck.
const segmentBytes = 4 << 10

// Bottleneck is a bandwidth limit that several connections share equally.
type Bottleneck struct {
	// TransferredBytes counts all bytes that have passed.
	TransferredBytes int

	network        *Network
	bytesPerSecond int
	// turns holds the directions with queued bytes. The first one is transferring a segment.
	turns  []*direction
	buffer [segmentBytes]byte
}

// LimitBandwidth routes all later messages from sources to targets through a new bottleneck.
func (n *Network) LimitBandwidth(sources, targets []*Host, bytesPerSecond int) *Bottleneck {
	b := &Bottleneck{network: n, bytesPerSecond: bytesPerSecond}
	for _, source := range sources {
		for _, target := range targets {
			if source != target {
				source.getDirection(target).bottleneck = b
			}
		}
	}
	return b
}

// SetBandwidth changes the limit from the next segment on.
func (b *Bottleneck) SetBandwidth(bytesPerSecond int) { b.bytesPerSecond = bytesPerSecond }

func (d *direction) discardQueue() {
	if d.queue != nil {
		d.queue.DiscardQueue()
		d.queue = nil
	}
}

// TrackTransmission implements node.Env. Only a bottleneck delays a transmission.
func (e *hostEnv) TrackTransmission(collection ledger.CollectionID, peer ledger.NodeID) node.TransmissionTracker {
	switch d := e.host.directionsByPeer[e.network.FindHost(peer)]; {
	case d != nil && d.bottleneck != nil && len(d.pending) > 0:
		// A real link queues the messages that wait for its first connection too.
		var getProgress node.TransmissionTracker
		return func() (uint64, bool) {
			if getProgress == nil && len(d.pending) > 0 {
				return 0, true
			} else if getProgress == nil {
				getProgress = e.TrackTransmission(collection, peer)
			}
			return getProgress()
		}
	case d != nil && d.queue != nil:
		return d.queue.TrackTransmission(collection)
	}
	return func() (uint64, bool) { return 0, false }
}

func (b *Bottleneck) queueMessage(d *direction, encoded []byte) {
	if d.queue == nil || d.queuedConnection != d.connection {
		d.discardQueue()
		d.queue, d.queuedConnection = transport.NewMemoryLink(d.source.id, d.target.id), d.connection
	}
	message := &wire.Message{}
	err := message.UnmarshalVTUnsafe(encoded)
	if err == nil {
		err = d.queue.QueueMessage(message)
	}
	if err != nil {
		d.source.env.Fail(err)
	} else if !slices.Contains(b.turns, d) {
		if b.turns = append(b.turns, d); len(b.turns) == 1 {
			b.transferSegment()
		}
	}
}

func (b *Bottleneck) transferSegment() {
	d := b.turns[0]
	connection := d.queuedConnection
	messages, byteCount, err := d.queue.TransferBytes(b.buffer[:])
	if err != nil {
		b.network.Failures = append(b.network.Failures, Failure{d.source, err})
	}
	b.TransferredBytes += byteCount
	b.network.Schedule(time.Duration(byteCount)*time.Second/time.Duration(b.bytesPerSecond), func() {
		for _, encoded := range messages {
			if d.isCarrying(connection) {
				d.propagate(connection, encoded)
			}
		}
		if b.turns = b.turns[1:]; !d.isCarrying(d.queuedConnection) {
			d.discardQueue()
		} else if !d.queue.IsEmpty() {
			b.turns = append(b.turns, d)
		}
		if len(b.turns) > 0 {
			b.transferSegment()
		}
	})
}
