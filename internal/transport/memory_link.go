package transport

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MemoryLink is one direction of a connection without its socket. The simulator uses it
// so that a link of limited bandwidth queues, orders and drops messages as a Network does.
type MemoryLink struct {
	queue     linkQueue
	splitter  frameSplitter
	sentBytes uint64
}

// NewMemoryLink returns an empty link from sender to receiver.
func NewMemoryLink(sender, receiver ledger.NodeID) *MemoryLink {
	l := &MemoryLink{splitter: frameSplitter{maxBytes: ledger.MaxMessageBytes}}
	if usesFragments(sender, receiver) {
		l.splitter.bulk = &frameSplitter{maxBytes: ledger.MaxMessageBytes}
	}
	return l
}

// QueueMessage queues or drops message.
func (l *MemoryLink) QueueMessage(message *wire.Message) error {
	frame, err := encodeFrame(message, ledger.MaxMessageBytes)
	if err == nil {
		l.queue.pushFrame(ledger.CollectionID(message.Collection), message, frame, l.splitter.bulk != nil)
	}
	return err
}

// DiscardQueue drops the unsent bytes, as the end of a connection does.
func (l *MemoryLink) DiscardQueue() { l.queue = linkQueue{} }

// TrackTransmission is Network.TrackTransmission for this link.
func (l *MemoryLink) TrackTransmission(collection ledger.CollectionID) func() (sentBytes uint64, isPending bool) {
	isQueued := l.queue.bulk.trackLastFrame(collection)
	return func() (uint64, bool) { return l.sentBytes, isQueued() }
}

// IsEmpty reports whether all queued bytes have been transferred.
func (l *MemoryLink) IsEmpty() bool { return l.queue.isEmpty() }

// TransferBytes moves the next bytes through buffer, and returns the encoded messages that they complete.
func (l *MemoryLink) TransferBytes(buffer []byte) (messages [][]byte, byteCount int, err error) {
	byteCount = l.queue.fillBuffer(buffer)
	l.sentBytes += uint64(byteCount)
	messages, err = l.splitter.appendMessages(nil, buffer[:byteCount])
	return messages, byteCount, err
}
