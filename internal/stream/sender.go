package stream

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// The window of a Sender. It stops at either limit, so the last entry may pass WindowBytes.
const (
	WindowBytes   = 8 << 20
	WindowEntries = 512
)

const (
	minProbeTimeout = 600 * time.Millisecond
	maxProbeTimeout = 2 * time.Second
)

// MinRepetitionDelay is how long a Sender waits for an acknowledgement before it repeats its window.
const MinRepetitionDelay = minProbeTimeout

// Sender sends entries to one receiver.
type Sender struct {
	env        node.Env
	collection ledger.CollectionID
	receiver   ledger.NodeID
	load       func(number uint64) *wire.Message
	// sendEntry sends the message that load has just returned, and returns what that adds to the window.
	sendEntry func(*wire.Message) int

	// The owner holds the entries first..end-1.
	first, end uint64
	checkpoint ledger.Checkpoint

	// isSynchronized is true once the receiver has answered on this connection.
	isSynchronized        bool
	isPaused              bool
	ackedNext             uint64
	ackedCheckpointHeight uint64
	// confirmedEnd is ackedNext, limited to the entries that existed then. Later entries need another
	// acknowledgement, so that one wrong acknowledgement does not end the stream.
	confirmedEnd uint64
	// inFlight holds the sizes of the entries just before cursor, the next one to send.
	cursor        uint64
	inFlight      []int
	inFlightBytes int
	// repeatedEnd follows the last entry that was repeated at the end of a pause or on request.
	repeatedEnd uint64

	probeTimer   node.Timer
	probeBackoff timing.Backoff
	// timedCursor was the cursor when probeTimer started.
	timedCursor uint64
}

// NewSender returns a sender with no entries. load returns the message for an
// entry in the current range, or nil if it cannot be read now. Call Restart to
// begin, and again whenever the link to receiver comes up.
func NewSender(env node.Env, collection ledger.CollectionID, receiver ledger.NodeID, load func(number uint64) *wire.Message) *Sender {
	s := &Sender{
		env: env, collection: collection, receiver: receiver, load: load,
		first: 1, end: 1, cursor: 1, probeBackoff: timing.Backoff{Initial: minProbeTimeout, Max: maxProbeTimeout},
	}
	s.sendEntry = func(message *wire.Message) int {
		env.Send(message, receiver)
		return message.SizeVT()
	}
	s.probeTimer = env.NewTimer(s.handleTimeout)
	return s
}

// Restart forgets the receiver's progress and asks for it.
func (s *Sender) Restart() {
	s.isSynchronized, s.repeatedEnd = false, 0
	s.probeBackoff.Reset()
	s.probeTimer.Stop()
	s.sendProbe()
}

// SetRange declares that the owner holds the entries first..end-1, and sends the new ones.
func (s *Sender) SetRange(first, end uint64) {
	s.first, s.end = first, end
	// The owner may have withdrawn entries. They are sent again when they return, unless they were acknowledged.
	for ; s.cursor > end && len(s.inFlight) > 0; s.cursor-- {
		last := len(s.inFlight) - 1
		s.inFlight, s.inFlightBytes = s.inFlight[:last], s.inFlightBytes-s.inFlight[last]
	}
	if s.cursor < first && s.isSynchronized {
		// The probe tells the receiver that the entries before first are gone.
		s.sendProbe()
	}
	s.advanceCursor(first)
	s.sendEntries()
}

// SetCheckpoint announces a stable checkpoint until the receiver acknowledges
// it, and drops the blocks that it covers from the range.
func (s *Sender) SetCheckpoint(checkpoint ledger.Checkpoint) {
	s.checkpoint, s.repeatedEnd = checkpoint, 0
	s.first = checkpoint.Height + 1
	s.end = max(s.end, s.first)
	s.advanceCursor(s.first)
	s.sendProbe()
}

// HandleAck processes an acknowledgement from the receiver.
func (s *Sender) HandleAck(ack *wire.Ack) {
	if ack.Next != s.ackedNext || ack.CheckpointHeight != s.ackedCheckpointHeight {
		s.probeBackoff.Reset()
		// Partial progress does not extend the timeout. It may be the work of a
		// slow, faulty sender, while this sender's entries or probe were lost.
		if (s.isSynchronized || ack.Rewind) && ack.Next >= s.timedCursor {
			s.probeTimer.Stop()
		}
	}
	// Entries are repeated after a timeout or a restart, and once each after a
	// pause or on request, so that a receiver cannot make this node send them without limit.
	isResuming := (s.isPaused && !ack.Paused || ack.Repeat) && ack.Next >= s.repeatedEnd
	if isResuming {
		s.repeatedEnd = max(s.repeatedEnd, s.cursor)
	}
	if ack.Rewind && !s.isSynchronized || isResuming {
		s.cursor, s.inFlight, s.inFlightBytes = s.first, s.inFlight[:0], 0
	}
	s.isSynchronized = s.isSynchronized || ack.Rewind
	s.isPaused = ack.Paused
	s.ackedNext, s.ackedCheckpointHeight = ack.Next, ack.CheckpointHeight
	s.confirmedEnd = min(ack.Next, s.end)
	s.advanceCursor(ack.Next)
	s.sendEntries()
}

// advanceCursor stops tracking the entries before number.
func (s *Sender) advanceCursor(number uint64) {
	for len(s.inFlight) > 0 && s.cursor-uint64(len(s.inFlight)) < number {
		s.inFlightBytes -= s.inFlight[0]
		s.inFlight = s.inFlight[1:]
	}
	s.cursor = max(s.cursor, number)
}

func (s *Sender) sendEntries() {
	if s.env.IsLinkDown(s.receiver) {
		s.probeTimer.Stop()
		return
	}
	for s.isSynchronized && !s.isPaused && s.cursor < s.end && s.inFlightBytes < WindowBytes && len(s.inFlight) < WindowEntries {
		message := s.load(s.cursor)
		if message == nil {
			break
		}
		size := s.sendEntry(message)
		s.inFlight = append(s.inFlight, size)
		s.inFlightBytes += size
		s.cursor++
	}
	// The checkpoint of a join block has no proof to acknowledge.
	if s.isSynchronized && s.confirmedEnd >= s.end && (s.ackedCheckpointHeight >= s.checkpoint.Height || s.checkpoint.Proof == nil) {
		s.probeTimer.Stop()
	} else {
		s.startProbeTimer()
	}
}

func (s *Sender) startProbeTimer() {
	if !s.probeTimer.IsRunning() {
		s.timedCursor = s.cursor
		s.probeTimer.Reset(s.probeBackoff.GetDelay())
	}
}

func (s *Sender) handleTimeout() {
	s.isSynchronized = false
	s.probeBackoff.IncreaseDelay()
	s.sendProbe()
}

func (s *Sender) sendProbe() {
	if s.env.IsLinkDown(s.receiver) {
		return
	}
	probe := &wire.Probe{First: s.first, End: s.end, Checkpoint: s.checkpoint.Proof}
	s.env.Send(&wire.Message{Collection: uint64(s.collection), Body: &wire.Message_Probe{Probe: probe}}, s.receiver)
	s.startProbeTimer()
}
