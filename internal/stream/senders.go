package stream

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// Senders sends the same entries to several receivers.
type Senders []*Sender

// NewSenders returns one Sender per receiver.
func NewSenders(env node.Env, collection ledger.CollectionID, receivers []ledger.NodeID, load func(number uint64) *wire.Message) Senders {
	senders := make(Senders, len(receivers))
	for index, receiver := range receivers {
		senders[index] = NewSender(env, collection, receiver, load)
	}
	return senders
}

// Start restarts every sender.
func (senders Senders) Start() {
	for _, s := range senders {
		s.Restart()
	}
}

// SetRange calls SetRange on every sender.
func (senders Senders) SetRange(first, end uint64) {
	for _, s := range senders {
		s.SetRange(first, end)
	}
}

// SetCheckpoint calls SetCheckpoint on every sender.
func (senders Senders) SetCheckpoint(checkpoint ledger.Checkpoint) {
	for _, s := range senders {
		s.SetCheckpoint(checkpoint)
	}
}

// HandleAck passes ack to the sender for from, if there is one.
func (senders Senders) HandleAck(from ledger.NodeID, ack *wire.Ack) {
	for _, s := range senders {
		if s.receiver == from {
			s.HandleAck(ack)
		}
	}
}

// HandleLinkUp restarts the sender for peer, if there is one.
func (senders Senders) HandleLinkUp(peer ledger.NodeID) {
	for _, s := range senders {
		if s.receiver == peer {
			s.Restart()
		}
	}
}

// SendProbe announces the range of the sender for receiver, if there is one.
func (senders Senders) SendProbe(receiver ledger.NodeID) {
	for _, s := range senders {
		if s.receiver == receiver {
			s.sendProbe()
		}
	}
}
