package transport

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxCollectionQueueBytes holds stream.WindowBytes, the entry that passes it, and other messages.
	maxCollectionQueueBytes = ledger.MaxMessageBytes + 12<<20
	// maxLinkQueueBytes bounds a sendQueue, except that each collection
	// can always queue reservedQueueBytes, so that none can shut out another's votes.
	maxLinkQueueBytes  = 128 << 20
	reservedQueueBytes = 256 << 10
	// Once the reserves hold maxReservedBytes together, each shrinks to minReservedQueueBytes.
	maxReservedBytes      = 4 << 20
	minReservedQueueBytes = 4 << 10
	// frameOverheadBytes is charged per frame for its slice header.
	frameOverheadBytes = 24
	// quantumBytes ends a collection's turn, at the next frame boundary.
	quantumBytes = 16 << 10
	// maxRetainedFrameSlots bounds the memory that an empty collectionQueue keeps for reuse.
	maxRetainedFrameSlots = 64
)

// sendQueue holds unsent frames, and serves their collections in turn.
// The zero value is empty.
type sendQueue struct {
	// remainder is the unsent part of current, the frame in progress.
	current, remainder []byte
	// active has the non-empty queues, and beyond its length empty ones for reuse.
	active     []collectionQueue
	turnIndex  int
	turnBytes  int
	totalBytes int
}

type collectionQueue struct {
	collection ledger.CollectionID
	// frames[head:] are unsent.
	frames     [][]byte
	head       int
	totalBytes int
}

func (q *sendQueue) isEmpty() bool { return len(q.remainder) == 0 && len(q.active) == 0 }

// computeFrameCost charges at most ledger.MaxMessageBytes, so that a larger release fits wherever any other frame does.
func computeFrameCost(frame []byte) int {
	return min(len(frame), frameHeaderBytes+ledger.MaxMessageBytes) + frameOverheadBytes
}

// containsFrame reports whether a frame that equals frame is queued or in progress.
func (q *sendQueue) containsFrame(collection ledger.CollectionID, frame []byte) bool {
	isCopy := func(queued []byte) bool { return bytes.Equal(queued, frame) }
	return isCopy(q.current) || slices.ContainsFunc(q.listFrames(collection), isCopy)
}

// trackLastFrame returns a function that reports whether the frame that collection has queued last is still unsent.
// If all of its frames have started, it tracks the frame in progress.
func (q *sendQueue) trackLastFrame(collection ledger.CollectionID) (isQueued func() bool) {
	last := q.current
	if frames := q.listFrames(collection); len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	isTracked := func(frame []byte) bool { return len(frame) > 0 && len(last) > 0 && &frame[0] == &last[0] }
	return func() bool { return isTracked(q.current) || slices.ContainsFunc(q.listFrames(collection), isTracked) }
}

// listFrames returns the frames of collection that have not started.
func (q *sendQueue) listFrames(collection ledger.CollectionID) [][]byte {
	for _, queue := range q.active {
		if queue.collection == collection {
			return queue.frames[queue.head:]
		}
	}
	return nil
}

// pushFrame queues frame, which it shares with other links, unless a limit is exceeded.
func (q *sendQueue) pushFrame(collection ledger.CollectionID, frame []byte) (isQueued bool) {
	index := 0
	for index < len(q.active) && q.active[index].collection != collection {
		index++
	}
	cost := computeFrameCost(frame)
	collectionBytes := cost
	if index < len(q.active) {
		collectionBytes += q.active[index].totalBytes
	}
	if collectionBytes > maxCollectionQueueBytes || collectionBytes > reservedQueueBytes && q.totalBytes+cost > maxLinkQueueBytes ||
		collectionBytes > minReservedQueueBytes && q.totalBytes+cost > maxLinkQueueBytes+maxReservedBytes {
		return false
	}
	if index == len(q.active) {
		q.active = slices.Grow(q.active, 1)[:index+1]
	}
	queue := &q.active[index]
	if queue.head > len(queue.frames)/2 {
		queue.frames, queue.head = slices.Delete(queue.frames, 0, queue.head), 0
	}
	queue.collection, queue.frames, queue.totalBytes = collection, append(queue.frames, frame), collectionBytes
	q.totalBytes += cost
	return true
}

// fillBuffer moves bytes from the queue to buffer, and returns their count.
func (q *sendQueue) fillBuffer(buffer []byte) (length int) {
	for length < len(buffer) && !q.isEmpty() {
		if len(q.remainder) == 0 {
			q.current = q.popFrame()
			q.remainder = q.current
		}
		count := copy(buffer[length:], q.remainder)
		length += count
		if q.remainder = q.remainder[count:]; len(q.remainder) == 0 {
			q.current, q.remainder = nil, nil
		}
	}
	return length
}

func (q *sendQueue) popFrame() []byte {
	// The turn passes here and not after a frame, so that it includes collections
	// that became active while that frame was being sent.
	if q.turnBytes >= quantumBytes {
		q.turnIndex, q.turnBytes = q.turnIndex+1, 0
	}
	if q.turnIndex >= len(q.active) {
		q.turnIndex = 0
	}
	queue := &q.active[q.turnIndex]
	frame := queue.frames[queue.head]
	queue.frames[queue.head] = nil
	queue.head++
	queue.totalBytes -= computeFrameCost(frame)
	q.totalBytes -= computeFrameCost(frame)
	q.turnBytes += len(frame)
	if queue.head == len(queue.frames) {
		var spare collectionQueue
		if cap(queue.frames) <= maxRetainedFrameSlots {
			spare.frames = queue.frames[:0]
		}
		last := len(q.active) - 1
		copy(q.active[q.turnIndex:], q.active[q.turnIndex+1:])
		q.active[last] = spare
		q.active, q.turnBytes = q.active[:last], 0
	}
	return frame
}
