package sessionkeys

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// publishPeriod is the shortest time between two writes of values that no committed block needs yet. Ordering takes longer under load.
	publishPeriod = 8 * time.Millisecond
	// maxDeferredCount bounds the messages that wait for such a write.
	maxDeferredCount = 32
)

// publisher sends this executor's values to its peers. Those of streamed batches share a socket write, unless the links are idle.
type publisher struct {
	env      node.Env
	peerIDs  []ledger.NodeID
	deferred []*wire.Message
	// timer fires publishPeriod after sentAt, while messages are deferred.
	timer  node.Timer
	sentAt time.Time
}

func newPublisher(env node.Env, peerIDs []ledger.NodeID) *publisher {
	p := &publisher{env: env, peerIDs: peerIDs}
	p.timer = env.NewTimer(p.flushMessages)
	return p
}

func (p *publisher) publishMessages(messages []*wire.Message, isCommitted bool) {
	p.deferred = append(p.deferred, messages...)
	if remaining := timing.GetRemaining(publishPeriod, p.sentAt, p.env.Now()); isCommitted || remaining == 0 || len(p.deferred) >= maxDeferredCount {
		p.flushMessages()
	} else {
		node.StartTimer(p.timer, remaining)
	}
}

func (p *publisher) flushMessages() {
	for _, message := range p.deferred {
		p.env.Send(message, p.peerIDs...)
		p.sentAt = p.env.Now()
	}
	p.deferred = nil
	p.timer.Stop()
}
