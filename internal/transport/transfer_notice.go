package transport

import (
	"encoding/binary"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// transferNoticePeriod is the least time between two notices on one connection.
const transferNoticePeriod = 100 * time.Millisecond

// isInLargeFrame reports whether a frame of several TLS records is incomplete.
func (s *frameSplitter) isInLargeFrame() bool {
	return len(s.partial) > 0 && binary.BigEndian.Uint32(s.header[:]) > tlsRecordBytes
}

// sendTransferNotice tells a client that its large frame is arriving, which buffers on the way hide from it.
func (n *Network) sendTransferNotice(c *connection) {
	if c.link.peer.Role() == ledger.RoleClient && c.splitter.isInLargeFrame() && time.Since(c.noticedAt) >= transferNoticePeriod {
		c.noticedAt = time.Now()
		// Send fails only for a large message or a forbidden collection, and this message has neither.
		_ = n.Send(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{Answer: true}}}, c.link.peer)
	}
}

// isTransferNotice tells a notice from the answer to a client's ping, which has no field set.
func isTransferNotice(message *wire.Message) bool { return message.GetPing().GetAnswer() }

// GetLastTransferTime returns when a part of a large message last arrived at either end. It is safe for concurrent use.
func (c *ClientConn) GetLastTransferTime() time.Time {
	if last := c.transferredAt.Load(); last != nil {
		return *last
	}
	return time.Time{}
}
