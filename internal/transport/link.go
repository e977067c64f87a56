package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/poller"
	"pinegate.example/cordon/internal/wire"
)

// link is the state for one peer. A node's link outlives its connections; a client's does not.
type link struct {
	peer       ledger.NodeID
	connection *connection
	queue      linkQueue
	// isDown is true if the last event was HandleLinkDown. A link without a
	// connection that is not down has never been up.
	isDown bool
	// isRevoked is set for a client whose certificate is revoked.
	isRevoked bool
	hidden    HiddenCollections
	// hasRequestedSupplement is set for a client that has had its answer.
	hasRequestedSupplement bool
	// peerGreeting and wireVersion are those of the latest connection.
	peerGreeting greeting
	wireVersion  wire.ProtocolVersion

	// certificate is the latest one that the peer has shown, or nil.
	certificate *x509.Certificate

	// dial is the attempt that is scheduled or running, if any.
	dial        *dialAttempt
	redialDelay time.Duration
	// lastDialError keeps repeated failures out of the log.
	lastDialError string
	// isUnresponsive means that no process answered the last dial.
	isUnresponsive bool
}

// connection is a link's established, non-blocking socket.
type connection struct {
	link          *link
	socket        *socket
	tls           *tls.Conn
	establishedAt time.Time
	isClosed      bool

	splitter frameSplitter
	// inbox[inboxHead:] are the undelivered messages of the last read.
	inbox     [][]byte
	inboxHead int

	// isUnflushed and isUndelivered tell whether the connection is in those lists of the Network.
	isUnflushed, isUndelivered bool
	// isMonitored is true while the connection awaits a stall check or a probe.
	isMonitored bool
	// isFull is true from an incomplete write until the socket is writable.
	isFull, isWritableWatched bool
	// writtenBytes counts the ciphertext that the kernel has taken.
	writtenBytes uint64
	// readBytes counts the ciphertext that was read.
	readBytes uint64
	activity  activity
	// noticedAt is the time of the last transfer notice to a client.
	noticedAt time.Time
	// accountedBytes is a client connection's share of clientAccounts.bufferedBytes.
	accountedBytes int
}

type dialAttempt struct {
	cancel    context.CancelFunc
	isRunning bool
	// hasSuperseded is true once the attempt took precedence over a connection from the peer.
	hasSuperseded bool
}

// getNextGreeting returns the greeting for a new dial or acceptance.
func (n *Network) getNextGreeting() greeting {
	n.lastGreeting.Sequence++
	return n.lastGreeting
}

// attachSession makes s the connection of l, in place of any other. preamble is sent before any frame.
func (n *Network) attachSession(l *link, s *session, preamble []byte) {
	n.cancelDial(l)
	if l.connection != nil {
		n.closeConnection(l.connection)
	}
	c := &connection{link: l, socket: s.socket, tls: s.tls, establishedAt: time.Now()}
	c.splitter = n.newSplitter(l.peer)
	l.connection, l.peerGreeting, l.queue.regular.remainder = c, s.greeting, preamble
	l.certificate, l.wireVersion = s.getCertificate(), s.getWireVersion()
	n.connections[c.socket.descriptor] = c
	err := n.poller.Add(c.socket.descriptor)
	if err == nil && n.isBetweenCompanies(l) {
		err = limitUnsentBytes(c.socket.descriptor, bulkChunkBytes)
	}
	if err != nil {
		n.failConnection(c, err)
		return
	}
	if l.isDown {
		n.logger.Debug("link is up", "peer", n.directory.FormatNodeName(l.peer))
	}
	l.isDown, l.isUnresponsive, l.lastDialError = false, false, ""
	n.scheduleFlush(c)
	if n.isOwnOrdererLink(l) {
		n.sendRevocationNotices(l, n.notices.stored.CertificateRevocations...)
	}
	n.handler.HandleLinkUp(l.peer)
	// The handshake may have read past the greeting.
	n.decryptInput(c, nil)
	if n.isBetweenCompanies(l) {
		n.closeRetiredConnections(l.peer.Cluster().Company)
	}
}

// isBetweenCompanies selects the links that may be slow, on which votes must not wait behind buffered bulk frames.
func (n *Network) isBetweenCompanies(l *link) bool {
	return l.peer.Cluster().Company != n.self.Cluster().Company
}

// newSplitter returns a splitter that accepts what an honest peer sends.
func (n *Network) newSplitter(peer ledger.NodeID) frameSplitter {
	splitter := frameSplitter{maxBytes: ledger.MaxMessageBytes}
	switch {
	case peer.Role() == ledger.RoleClient:
		splitter.maxBytes = MaxClientMessageBytes
	case usesFragments(n.self, peer):
		splitter.bulk = &frameSplitter{maxBytes: ledger.MaxMessageBytes}
	case slices.Contains(n.directory.ListInnerNeighbors(n.self), peer):
		for _, collection := range n.directory.Collections {
			splitter.maxBytes = max(splitter.maxBytes, collection.ComputeMaxReleaseBytes())
		}
	}
	return splitter
}

// refuseSession answers the greeting of s with reason, as far as the socket takes it, and closes s.
func refuseSession(s *session, reason verdict) {
	if _, err := s.tls.Write(greeting{Verdict: reason}.encode()); err == nil {
		_, _ = poller.Write(s.socket.descriptor, s.socket.output)
	}
	s.socket.closeDescriptor()
}

// closeConnection releases c and the frames that were queued for it.
func (n *Network) closeConnection(c *connection) {
	_ = n.poller.Remove(c.socket.descriptor) // Fails only if Add did.
	c.socket.closeDescriptor()
	delete(n.connections, c.socket.descriptor)
	c.isClosed = true
	c.link.connection, c.link.queue = nil, linkQueue{}
}

// failConnection closes c, unless it is closed, and reports its link as down.
func (n *Network) failConnection(c *connection, cause error) {
	if c.isClosed {
		return
	}
	n.closeConnection(c)
	l := c.link
	if l.peer.Role() == ledger.RoleClient {
		n.removeClient(c)
	} else {
		n.logger.Info("link is down", "peer", n.directory.FormatNodeName(l.peer), "cause", cause)
		if time.Since(c.establishedAt) > stableConnectionAge {
			l.redialDelay = 0
		}
		n.scheduleRedial(l)
	}
	n.reportLinkDown(l)
}

func (n *Network) reportLinkDown(l *link) {
	if !l.isDown {
		l.isDown, l.queue = true, linkQueue{}
		n.handler.HandleLinkDown(l.peer)
	}
}
