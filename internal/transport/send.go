package transport

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/poller"
	"pinegate.example/cordon/internal/wire"
)

const (
	// writeChunkBytes is the plaintext of one write.
	writeChunkBytes = 256 << 10
	// bulkChunkBytes replaces it while bulk frames wait for another company, since nothing overtakes a chunk.
	bulkChunkBytes = 32 << 10
	// maxBytesPerFlush bounds the time that one link takes from the event loop.
	maxBytesPerFlush = 4 * writeChunkBytes
)

// Send encodes message and queues it for each peer until the next Flush. It drops
// the message for a peer whose link is down, full or nonexistent, or still holds a large copy of it.
// An error is a broken invariant: ErrMessageSize, or a peer must not see its collection.
func (n *Network) Send(message *wire.Message, to ...ledger.NodeID) error {
	if len(to) == 0 {
		return nil
	}
	collection := n.directory.FindCollection(ledger.CollectionID(message.Collection))
	maxBytes := ledger.MaxMessageBytes
	if collection != nil && message.GetRelease() != nil {
		maxBytes = collection.ComputeMaxReleaseBytes()
	}
	frame, err := encodeFrame(message, maxBytes)
	if err != nil {
		return err
	}
	// The rejections of all unknown collections share one queue.
	var queueID ledger.CollectionID
	if collection != nil {
		queueID = collection.ID
	}
	traffic := n.traffic.findEntry(frame[frameHeaderBytes:])
	for _, peer := range to {
		if !isPermitted(collection, peer) {
			return fmt.Errorf("refusing to send %T to %s, whose company is not a member of collection %016x",
				message.Body, n.directory.FormatNodeName(peer), message.Collection)
		}
		if n.queueFrame(n.links[peer], queueID, message, frame) {
			traffic.SentMessages++
			traffic.SentBytes += uint64(len(frame))
		} else {
			traffic.DroppedMessages++
		}
	}
	return nil
}

func (n *Network) queueFrame(l *link, collection ledger.CollectionID, message *wire.Message, frame []byte) (isQueued bool) {
	switch {
	case l == nil || l.isDown || l.connection == nil && !n.canDial(l):
		return false
	case l.connection != nil:
		n.scheduleFlush(l.connection)
	case l.dial == nil:
		n.startDial(l)
	}
	return l.queue.pushFrame(collection, message, frame, usesFragments(n.self, l.peer))
}

func (n *Network) scheduleFlush(c *connection) {
	if !c.isUnflushed {
		c.isUnflushed = true
		n.unflushed = append(n.unflushed, c)
	}
}

// HasUnflushedOutput reports whether Flush has anything to do.
func (n *Network) HasUnflushedOutput() bool { return len(n.unflushed) > 0 }

// Flush writes each link's queued frames, in one system call if they fit in
// writeChunkBytes. It never blocks and never calls the handler. For a link that
// it leaves unfinished, Poll reports an event when another Flush can continue.
func (n *Network) Flush() {
	for _, c := range n.unflushed {
		c.isUnflushed = false
		if c.isClosed {
			continue
		}
		if err := n.flushConnection(c); err != nil {
			n.Post(func() { n.failConnection(c, err) })
		}
		n.updateClientAccount(c)
	}
	clear(n.unflushed)
	n.unflushed = n.unflushed[:0]
}

func (n *Network) flushConnection(c *connection) error {
	chunkBytes := writeChunkBytes
	if !c.link.queue.bulk.isEmpty() && n.isBetweenCompanies(c.link) {
		chunkBytes = bulkChunkBytes
	}
	for byteCount := 0; byteCount < maxBytesPerFlush && !c.isFull && c.hasOutput(); byteCount += chunkBytes {
		if err := n.writeChunk(c, chunkBytes); err != nil {
			return err
		}
	}
	if c.isWritableWatched == c.hasOutput() {
		return nil
	}
	c.isWritableWatched = !c.isWritableWatched
	return n.poller.WatchWritable(c.socket.descriptor, c.isWritableWatched)
}

func (c *connection) hasOutput() bool { return len(c.socket.output) > 0 || !c.link.queue.isEmpty() }

// writeChunk writes the ciphertext that the socket did not take earlier, or else the next chunk of the queue.
func (n *Network) writeChunk(c *connection, chunkBytes int) error {
	isBufferShared := len(c.socket.output) == 0
	var err error
	if isBufferShared {
		c.socket.output = n.ciphertext[:0]
		_, err = c.tls.Write(n.plaintext[:c.link.queue.fillBuffer(n.plaintext[:chunkBytes])])
	}
	unsent := c.socket.output
	c.socket.output = nil
	if err != nil {
		return err
	}
	n.writeCount++
	n.scheduleStallCheck(c)
	count, err := poller.Write(c.socket.descriptor, unsent)
	if err != nil && !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
		return err
	}
	c.writtenBytes += uint64(count)
	if c.isFull = count < len(unsent); c.isFull {
		c.socket.output = unsent[count:]
		if isBufferShared {
			c.socket.output = bytes.Clone(c.socket.output)
		}
	}
	return nil
}
