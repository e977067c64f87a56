package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxHandshakeCount bounds a listener's unauthenticated connections. A new one
	// ends the oldest, so that idle connections cannot shut out a peer.
	maxHandshakeCount = 1024
	acceptRetryDelay  = 100 * time.Millisecond
	// refusalLogInterval is the rate limit of a listener's log lines.
	refusalLogInterval = time.Second
)

// handshakeQueue holds the cancellations of a listener's newest handshakes.
type handshakeQueue []context.CancelFunc

// addHandshake returns the context of a new handshake, and ends the oldest one past maxHandshakeCount.
func (q *handshakeQueue) addHandshake(parent context.Context) (context.Context, context.CancelFunc) {
	if len(*q) == maxHandshakeCount {
		(*q)[0]()
		*q = (*q)[1:]
	}
	ctx, cancel := context.WithCancel(parent)
	*q = append(*q, cancel)
	return ctx, cancel
}

func (n *Network) acceptConnections(listener net.Listener) {
	var isLogMuted atomic.Bool
	logRefusal := func(err error) {
		if isClosedByDialer(err) {
			n.logger.Debug("inbound connection closed during the handshake", "cause", err)
		} else if n.ctx.Err() == nil && isLogMuted.CompareAndSwap(false, true) {
			n.logger.Warn("inbound connection failed", "cause", err)
			time.AfterFunc(refusalLogInterval, func() { isLogMuted.Store(false) })
		}
	}
	var handshakes handshakeQueue
	for n.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			logRefusal(err)
			select {
			case <-n.ctx.Done():
			case <-time.After(acceptRetryDelay):
			}
			continue
		}
		ctx, cancel := handshakes.addHandshake(n.ctx)
		n.goroutines.Go(func() {
			defer cancel()
			s, err := n.authenticator.acceptSession(ctx, conn, func(peer ledger.NodeID) error { return n.checkDialer(peer, conn) })
			if err == nil {
				err = s.socket.detach()
			}
			if err != nil {
				logRefusal(err)
				return
			}
			n.Post(func() { n.admitSession(s) })
		})
	}
}

// isClosedByDialer recognizes the loser of a simultaneous dial and a reachability
// probe. A dialer that refuses this node's certificate sends a TLS alert instead.
func isClosedByDialer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// checkDialer returns an error unless peer may dial this node over conn. It is safe for concurrent use.
func (n *Network) checkDialer(peer ledger.NodeID, conn net.Conn) error {
	_, isListed := n.addresses[peer]
	if !isListed && peer.Role() != ledger.RoleClient || !n.directory.IsPathAllowed(n.self, peer) ||
		n.directory.GetDepth(peer) > n.directory.GetDepth(n.self) {
		return fmt.Errorf("%s may not dial %s", n.directory.FormatNodeName(peer), n.directory.FormatNodeName(n.self))
	}
	if err := n.routes.checkConnection(peer, conn); err != nil {
		return fmt.Errorf("%s %w", n.directory.FormatNodeName(peer), err)
	}
	return nil
}

// admitSession decides on an authenticated inbound connection. Neither side
// sends a frame before the decision, so a refusal loses no message.
func (n *Network) admitSession(s *session) {
	if n.ctx.Err() != nil {
		s.socket.closeDescriptor()
		return
	}
	if s.peer.Role() == ledger.RoleClient {
		n.admitClient(s)
		return
	}
	l := n.links[s.peer]
	switch {
	case IsEarlierCertificate(s.getCertificate(), l.certificate):
		refuseSession(s, verdictCertificateReplaced)
	case s.greeting.isOlderThan(l.peerGreeting):
		refuseSession(s, verdictSuperseded)
	case l.dial != nil && l.dial.isRunning && n.self < s.peer && !l.dial.hasSuperseded:
		// Of two simultaneous dials, that of the lower ID wins. It does so only
		// once, since it may be unable to reach the peer.
		l.dial.hasSuperseded = true
		refuseSession(s, verdictSuperseded)
	default:
		n.attachSession(l, s, n.getNextGreeting().encode())
	}
}
