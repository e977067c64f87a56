package stream

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// requestDelayPerByte limits the answers to one receiver's requests in one collection to 100 MB/s.
const requestDelayPerByte = 10 * time.Nanosecond

// MaxRequestedReleases bounds the releases that one acknowledgement requests.
const MaxRequestedReleases = 16

// NewBodyQuota returns the quota of the bundle bodies that a filter or an executor caches for its
// outer neighbors: 256 KiB per collection and 96 MiB in all at the default checkpoint interval.
func NewBodyQuota(parameters ledger.Parameters) *Quota {
	return NewQuota(int(parameters.CheckpointBytes/64), int(6*parameters.CheckpointBytes))
}

// ReleaseLoader returns the message of a release, or nil if it cannot be read now. The message
// has no body if the release is of a block before firstBodyHeight.
type ReleaseLoader func(sequence, firstBodyHeight uint64) *wire.Message

// ReleaseSender is the Sender of a stream of releases. It omits the bodies that the receiver has
// declined, and repeats complete releases on request. No receiver therefore has to retain a body.
type ReleaseSender struct {
	sender *Sender
	load   ReleaseLoader
	// firstBodyHeight is from the receiver's last acknowledgement.
	firstBodyHeight uint64
	// The receiver has requested the releases requestedNext..requestedEnd-1.
	requestedNext, requestedEnd uint64
	// rateTimer runs while the last answer to a request delays the next one.
	rateTimer node.Timer
}

// NewReleaseSender returns a sender with no releases. Call Restart to begin, and again whenever the
// link to receiver comes up.
func NewReleaseSender(env node.Env, collection ledger.CollectionID, receiver ledger.NodeID, load ReleaseLoader) *ReleaseSender {
	s := &ReleaseSender{load: load}
	s.sender = NewSender(env, collection, receiver, func(sequence uint64) *wire.Message {
		return load(sequence, s.firstBodyHeight)
	})
	s.rateTimer = env.NewTimer(s.answerRequest)
	return s
}

// Restart forgets the receiver's progress and asks for it.
func (s *ReleaseSender) Restart() { s.sender.Restart() }

// SetRange declares that the owner holds the releases first..end-1, and sends what is due. The owner
// also calls it when a release that could not be read has become available.
func (s *ReleaseSender) SetRange(first, end uint64) {
	s.sender.SetRange(first, end)
	s.answerRequest()
}

// HandleAck processes an acknowledgement from the receiver.
func (s *ReleaseSender) HandleAck(ack *wire.Ack) {
	s.firstBodyHeight = ack.FirstBodyHeight
	s.sender.HandleAck(ack)
	if ack.RequestedSequence > 0 && ack.RequestedSequence < ack.Next {
		s.requestedNext = ack.RequestedSequence
		s.requestedEnd = s.requestedNext + min(uint64(ack.RequestedCount), MaxRequestedReleases, ack.Next-s.requestedNext)
		s.answerRequest()
	}
}

// GetFirstBodyHeight returns the first height whose bodies the receiver needs. isKnown is false
// while the receiver is disconnected or does not answer.
func (s *ReleaseSender) GetFirstBodyHeight() (height uint64, isKnown bool) {
	return s.firstBodyHeight, s.sender.isSynchronized && !s.sender.env.IsLinkDown(s.sender.receiver)
}

func (s *ReleaseSender) answerRequest() {
	isHeld := s.requestedNext >= s.sender.first && s.requestedNext < s.sender.end
	if !isHeld || s.requestedNext >= s.requestedEnd || s.rateTimer.IsRunning() {
		return
	}
	if message := s.load(s.requestedNext, 0); message != nil {
		s.requestedNext++
		s.sender.env.Send(message, s.sender.receiver)
		s.rateTimer.Reset(time.Duration(message.SizeVT()) * requestDelayPerByte)
	}
}

// OmitBody returns the message of a release without its body.
func OmitBody(message *wire.Message) *wire.Message {
	release := message.GetRelease()
	return &wire.Message{Collection: message.Collection, Body: &wire.Message_Release{Release: &wire.Release{
		Statement: release.Statement, Signature: release.Signature, ShareGeneration: release.ShareGeneration,
		NextSignature: release.NextSignature,
	}}}
}
