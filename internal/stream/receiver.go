package stream

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// ackPeriod is the longest delay of an acknowledgement. It equals the periods of gossip and of broadcast announcements, whose writes it shares.
const ackPeriod = 250 * time.Millisecond

// Receiver acknowledges a stream to its senders. The owner stores the entries,
// and drops any that it cannot take yet.
type Receiver struct {
	env        node.Env
	collection ledger.CollectionID
	senders    []ledger.NodeID
	buildAck   func(sender ledger.NodeID) *wire.Ack

	ackTimer                     node.Timer
	unackedBytes, unackedEntries int
}

// NewReceiver returns a receiver. buildAck returns the owner's current progress.
func NewReceiver(env node.Env, collection ledger.CollectionID, senders []ledger.NodeID, buildAck func(sender ledger.NodeID) *wire.Ack) *Receiver {
	r := &Receiver{env: env, collection: collection, senders: senders, buildAck: buildAck}
	r.ackTimer = env.NewTimer(r.SendAcks)
	return r
}

// NoteProgress schedules acknowledgements after the owner took an entry of byteCount bytes.
func (r *Receiver) NoteProgress(byteCount int) {
	r.unackedBytes += byteCount
	r.unackedEntries++
	if r.unackedBytes >= WindowBytes/4 || r.unackedEntries >= WindowEntries/4 {
		r.SendAcks()
	} else {
		node.StartAlignedTimer(r.env, r.ackTimer, ackPeriod)
	}
}

// SendAcks acknowledges to every sender now.
func (r *Receiver) SendAcks() {
	r.ackTimer.Stop()
	r.unackedBytes, r.unackedEntries = 0, 0
	for _, sender := range r.senders {
		r.sendAck(sender, r.buildAck(sender))
	}
}

// SendAck acknowledges to sender now. addRequest adds a request to the acknowledgement.
func (r *Receiver) SendAck(sender ledger.NodeID, addRequest func(*wire.Ack)) {
	ack := r.buildAck(sender)
	addRequest(ack)
	r.sendAck(sender, ack)
}

// AnswerProbe tells a sender where to resume. The owner first takes the probe's
// checkpoint, and passes its own if that is later and the sender may learn it.
func (r *Receiver) AnswerProbe(sender ledger.NodeID, laterCheckpoint *wire.StableCheckpoint) {
	ack := r.buildAck(sender)
	ack.Rewind, ack.Checkpoint = true, laterCheckpoint
	r.sendAck(sender, ack)
}

func (r *Receiver) sendAck(sender ledger.NodeID, ack *wire.Ack) {
	r.env.Send(&wire.Message{Collection: uint64(r.collection), Body: &wire.Message_Ack{Ack: ack}}, sender)
}
