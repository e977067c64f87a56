package stream

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A socket write costs as much as tens of kilobytes of data. See journal/deferred-blocks.md.
const (
	// A link that defers a delivery is written deliveryPeriod after its last write, and one that defers a streamed batch after batchPeriod.
	deliveryPeriod = 32 * time.Millisecond
	batchPeriod    = 8 * time.Millisecond
	// A message within writeDuration of a write usually joins it, because an event loop writes only at the end of its round.
	writeDuration = 200 * time.Microsecond
	// maxLinkBytes bounds the deferred messages of a link.
	maxLinkBytes = 128 << 10
	// MaxUnawaitedBytes is the size up to which the socket writes of a block or a batch cost more than its execution.
	MaxUnawaitedBytes = 4 << 10
)

// Urgency says which clients of a company may be waiting for one cluster to execute a block.
type Urgency uint8

// The urgencies of a block.
const (
	// Awaited is the urgency of a block that the cluster must execute at once.
	Awaited Urgency = iota
	// AwaitedElsewhere means that another shard has a section. That shard needs this one only for earlier cross sections.
	AwaitedElsewhere
	// Unawaited means that no client of the company waits for this copy of the block.
	Unawaited
)

// Deferrer is the Env of a node's BlockSenders in all collections. Streamed batches and unawaited deliveries
// share their link's next write, and keep their order. An idle link defers nothing.
//
// The time of a deferred write depends on other collections. An orderer must therefore announce a block without waiting for it.
type Deferrer struct {
	node.Env
	// IsPrimarySender is set in an orderer. Its deliveries to any other filter are unawaited, unless it is that filter's source.
	IsPrimarySender func(filter ledger.NodeID) bool
	// links is indexed like the next tier.
	links []*deferredLink
}

type deferredLink struct {
	receiver  ledger.NodeID
	writtenAt time.Time
	// timer fires period after writtenAt, while there are messages.
	timer  node.Timer
	period time.Duration

	messages        []*wire.Message
	byteCount       int
	hasCrossSection bool
}

// NewDeferrer returns the deferrer of the links to receivers, which are a whole tier.
func NewDeferrer(env node.Env, receivers []ledger.NodeID) *Deferrer {
	d := &Deferrer{Env: env}
	for _, receiver := range receivers {
		link := &deferredLink{receiver: receiver}
		link.timer = env.NewTimer(func() { d.flushLink(link) })
		d.links = append(d.links, link)
	}
	return d
}

// Send implements node.Env for the next tier. The message follows the deferred ones.
func (d *Deferrer) Send(message *wire.Message, to ...ledger.NodeID) {
	for _, receiver := range to {
		d.flushLink(d.links[receiver.Index()])
	}
	d.Env.Send(message, to...)
}

func (d *Deferrer) sendDelivery(message *wire.Message, receiver ledger.NodeID, urgency Urgency) {
	link := d.links[receiver.Index()]
	if urgency == Awaited || urgency == AwaitedElsewhere && link.hasCrossSection || !d.tryDefer(link, message, deliveryPeriod) {
		d.Send(message, receiver)
	} else if len(message.GetDelivery().CrossBatches) > 0 {
		link.hasCrossSection = true
	}
}

func (d *Deferrer) sendBatch(message *wire.Message, receivers []ledger.NodeID) {
	receivers = slices.DeleteFunc(receivers, func(receiver ledger.NodeID) bool {
		return d.tryDefer(d.links[receiver.Index()], message, batchPeriod)
	})
	if len(receivers) > 0 {
		d.Send(message, receivers...)
	}
}

// tryDefer retains message until at most period after the link's last write, and reports whether it has.
func (d *Deferrer) tryDefer(link *deferredLink, message *wire.Message, period time.Duration) bool {
	remaining, byteCount := timing.GetRemaining(period, link.writtenAt, d.Now()), link.byteCount+message.SizeVT()
	if remaining == 0 || period-remaining < writeDuration || byteCount > maxLinkBytes {
		return false
	}
	link.messages, link.byteCount = append(link.messages, message), byteCount
	if !link.timer.IsRunning() || period < link.period {
		link.period = period
		link.timer.Reset(remaining)
	}
	return true
}

func (d *Deferrer) flushLink(link *deferredLink) {
	for _, message := range link.messages {
		d.Env.Send(message, link.receiver)
	}
	link.discardMessages()
	if now := d.Now(); timing.GetRemaining(writeDuration, link.writtenAt, now) == 0 {
		link.writtenAt = now
	}
}

func (l *deferredLink) discardMessages() {
	clear(l.messages)
	l.messages, l.byteCount, l.hasCrossSection = l.messages[:0], 0, false
	l.timer.Stop()
}

// HandleLinkUp discards the messages for an earlier connection to peer. It must precede that of the BlockSenders.
func (d *Deferrer) HandleLinkUp(peer ledger.NodeID) {
	for _, link := range d.links {
		if link.receiver == peer {
			link.discardMessages()
		}
	}
}
