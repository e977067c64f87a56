package transport

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// TCP cannot detect a proxy that acknowledges a connection's data and no longer forwards it. Nodes of one tier, which may
// be in different sites, therefore send heartbeats on idle connections, and replace a connection that carries nothing.
//
// Links between tiers have no heartbeats. They lie on one segment, so the peer's own kernel acknowledges,
// and the timing of an outward heartbeat would be a channel through the firewall.
const (
	heartbeatInterval = 5 * time.Second
	// A peer writes at least every second interval. The event loop counts the intervals, so its own pause is only one.
	maxSilentIntervals = 4
	// maxConnectionBytes keeps each AES-GCM key within the limit of RFC 8446, section 5.5. crypto/tls never starts a key update.
	maxConnectionBytes = 1 << 38
)

var (
	errSilent   = errors.New("connection carries no data and no heartbeat")
	errKeyLimit = errors.New("connection has reached the byte limit of its TLS keys")
	heartbeat   = &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}
)

// activity is a connection's state at the last check.
type activity struct {
	readBytes, writtenBytes uint64
	silentIntervalCount     int
}

func (n *Network) hasHeartbeats(l *link) bool {
	return l.peer.Role() == n.self.Role() && l.peer.Role() != ledger.RoleFilter
}

func (n *Network) isHeartbeat(l *link, message *wire.Message) bool {
	return message.Collection == 0 && message.GetPing() != nil && n.hasHeartbeats(l)
}

func (n *Network) scheduleActivityCheck() {
	n.activityTimer = time.AfterFunc(heartbeatInterval, func() {
		n.Post(func() {
			if n.ctx.Err() == nil {
				n.checkActivity()
				n.scheduleActivityCheck()
			}
		})
	})
}

// checkActivity sends the heartbeats that are due, and fails each connection that is silent or has reached maxConnectionBytes.
func (n *Network) checkActivity() {
	frame, _ := encodeFrame(heartbeat, ledger.MaxMessageBytes) // It fails only for a large message.
	for _, c := range n.connections {
		previous := c.activity
		c.activity = activity{readBytes: c.readBytes, writtenBytes: c.writtenBytes}
		if c.readBytes == previous.readBytes && !c.isUndelivered {
			c.activity.silentIntervalCount = previous.silentIntervalCount + 1
		}
		switch {
		case max(c.readBytes, c.writtenBytes) >= maxConnectionBytes:
			n.failConnection(c, errKeyLimit)
		case !n.hasHeartbeats(c.link):
		case c.activity.silentIntervalCount >= maxSilentIntervals:
			n.failConnection(c, errSilent)
		case c.writtenBytes == previous.writtenBytes:
			n.queueFrame(c.link, 0, heartbeat, frame)
		}
	}
}
