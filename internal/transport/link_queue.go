package transport

import (
	"encoding/binary"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// Bulk frames get 1/bulkShareDivisor of each write while other frames wait.
	bulkShareDivisor = 4
	// minDeduplicatedBytes is the size from which a frame is not queued behind a copy of itself.
	minDeduplicatedBytes = 16 << 10
	// The small parts of fetched responses take turns with the other frames like one further collection.
	// Behind a large bulk frame, their receiver would see no progress, and would ask another peer.
	fetchedPartsQueue ledger.CollectionID = 0
)

// linkQueue holds a link's unsent frames. Bulk frames form a byte stream of their own, which is
// sent in fragments between the other frames. The zero value is empty.
type linkQueue struct{ regular, bulk sendQueue }

func usesFragments(self, peer ledger.NodeID) bool {
	return self.Role() == ledger.RoleOrderer && peer.Role() == ledger.RoleOrderer
}

// isBulk selects the transfers between orderers that consensus messages may overtake.
func isBulk(message *wire.Message) bool {
	switch message.Body.(type) {
	case *wire.Message_Batches, *wire.Message_Blocks, *wire.Message_Anchor, *wire.Message_HistoryPage:
		return true
	default:
		return false
	}
}

// isRepeatedInOrder selects the messages whose copies differ in effect. A receiver drops a delivery
// that arrives out of order, and answers each copy of a submission.
func isRepeatedInOrder(message *wire.Message) bool {
	return message.GetDelivery() != nil || message.GetSubmission() != nil
}

func (q *linkQueue) isEmpty() bool { return q.regular.isEmpty() && q.bulk.isEmpty() }

func (q *linkQueue) countBytes() int {
	return q.regular.totalBytes + len(q.regular.remainder) + q.bulk.totalBytes + len(q.bulk.remainder)
}

// pushFrame queues frame, the encoding of message, unless a limit is exceeded or a copy is still unsent.
func (q *linkQueue) pushFrame(
	collection ledger.CollectionID, message *wire.Message, frame []byte, canFragment bool,
) (isQueued bool) {
	target := &q.regular
	if message.Fetch.GetPart() > wire.FetchPart_FETCH_PART_QUERY {
		collection = fetchedPartsQueue
	} else if canFragment && isBulk(message) {
		target = &q.bulk
	}
	if len(frame) >= minDeduplicatedBytes && !isRepeatedInOrder(message) && target.containsFrame(collection, frame) {
		return false
	}
	return target.pushFrame(collection, frame)
}

// fillBuffer moves bytes from the queue to buffer, and returns their count.
func (q *linkQueue) fillBuffer(buffer []byte) (length int) {
	// A fragment can start only at the end of a regular frame, which each fill reaches unless buffer is full.
	length = q.regular.fillBuffer(buffer[:min(len(buffer), len(q.regular.remainder))])
	length += q.fillFragment(buffer[length:min(len(buffer), length+len(buffer)/bulkShareDivisor)])
	length += q.regular.fillBuffer(buffer[length:])
	return length + q.fillFragment(buffer[length:])
}

func (q *linkQueue) fillFragment(buffer []byte) (length int) {
	if len(buffer) <= frameHeaderBytes || q.bulk.isEmpty() {
		return 0
	}
	length = q.bulk.fillBuffer(buffer[frameHeaderBytes:])
	binary.BigEndian.PutUint32(buffer, fragmentFlag|uint32(length))
	return frameHeaderBytes + length
}
