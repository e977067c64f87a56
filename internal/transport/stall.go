package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

// TCP doubles its retransmission timeout after each loss, for data and for connection requests alike. Left to TCP, a
// link would stay silent for seconds after a partition has ended. This file bounds that delay by probeInterval:
//
//   - A dial starts another connection request at each interval, while the earlier ones are unanswered.
//   - A connection whose data TCP has retransmitted twice is stalled. Its dialer then probes the peer's address, and
//     replaces the connection only if a probe succeeds while it is still stalled. A peer that is merely slow answers
//     the old connection first, and keeps it.

const probeInterval = 200 * time.Millisecond

var errStalled = errors.New("connection is stalled, although the peer is reachable again")

// connectTCP returns the first result of overlapping connection requests to address. source may be nil.
func connectTCP(ctx context.Context, source net.Addr, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	dialer := net.Dialer{LocalAddr: source, KeepAliveConfig: keepAlive}
	for {
		go func() {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			select {
			case results <- result{conn, err}:
			case <-returned:
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.conn, first.err
		case <-time.After(probeInterval):
		}
	}
}

// isReachable reports whether address accepts a TCP connection within connectTimeout.
func isReachable(ctx context.Context, source net.Addr, address string) bool {
	conn, err := connectTCP(ctx, source, address)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// sendState describes the data that was written to a socket.
type sendState int

const (
	sendAcknowledged sendState = iota
	sendInFlight
	sendStalled
)

// scheduleStallCheck makes the next check include c, to which data was written, if this node may dial its peer.
func (n *Network) scheduleStallCheck(c *connection) {
	if c.isMonitored || !n.canDial(c.link) {
		return
	}
	c.isMonitored = true
	n.monitored = append(n.monitored, c)
	if len(n.monitored) == 1 {
		time.AfterFunc(probeInterval, func() { n.Post(n.checkStalls) })
	}
}

func (n *Network) checkStalls() {
	connections := n.monitored
	n.monitored = nil
	for _, c := range connections {
		if c.isClosed || n.ctx.Err() != nil {
			continue
		}
		switch getSendState(c.socket.descriptor) {
		case sendAcknowledged:
			c.isMonitored = false
		case sendInFlight:
			c.isMonitored = false
			n.scheduleStallCheck(c)
		case sendStalled:
			n.probePeer(c)
		}
	}
}

func (n *Network) probePeer(c *connection) {
	peer := c.link.peer
	n.goroutines.Go(func() {
		isPeerReachable := isReachable(n.ctx, n.routes.getSourceAddress(peer), n.addresses[peer])
		n.Post(func() {
			c.isMonitored = false
			switch {
			case c.isClosed || n.ctx.Err() != nil:
			case isPeerReachable && getSendState(c.socket.descriptor) == sendStalled:
				n.failConnection(c, errStalled)
			default:
				n.scheduleStallCheck(c)
			}
		})
	})
}

// monitorStalls runs from a write until all written data is acknowledged. It fails the connection as probePeer does.
func (c *ClientConn) monitorStalls() {
	conn := c.session.socket.Conn
	getState := func() (state sendState) {
		_ = controlDescriptor(conn, func(descriptor int) error { // It fails only if conn is closed.
			state = getSendState(descriptor)
			return nil
		})
		return state
	}
	for {
		time.Sleep(probeInterval)
		if getState() == sendStalled && isReachable(context.Background(), nil, conn.RemoteAddr().String()) &&
			getState() == sendStalled {
			_ = c.recordFailure(errStalled)
		}
		// The flag is cleared first, so that a concurrent write is seen here or starts its own monitor.
		c.isMonitored.Store(false)
		if getState() == sendAcknowledged || c.isMonitored.Swap(true) {
			return
		}
	}
}
