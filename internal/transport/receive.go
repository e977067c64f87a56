package transport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/poller"
	"pinegate.example/cordon/internal/wire"
)

// One Poll takes at most this much from each link.
const (
	readChunkBytes     = 128 << 10
	maxMessagesPerPoll = 128
)

func (n *Network) readSocket(c *connection) {
	n.readCount++
	count, err := poller.Read(c.socket.descriptor, n.ciphertext[:readChunkBytes])
	switch {
	case errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR):
	case err != nil:
		n.failConnection(c, err)
	case count == 0:
		n.failConnection(c, io.EOF)
	default:
		c.readBytes += uint64(count)
		n.decryptInput(c, n.ciphertext[:count])
	}
}

// decryptInput consumes ciphertext, and moves the messages that it completes to the inbox of c.
func (n *Network) decryptInput(c *connection, ciphertext []byte) {
	c.socket.input = ciphertext
	var readErr, frameErr error
	for readErr == nil && frameErr == nil {
		var count int
		count, readErr = c.tls.Read(n.plaintext)
		c.inbox, frameErr = c.splitter.appendMessages(c.inbox, n.plaintext[:count])
	}
	c.socket.input = nil
	switch {
	case frameErr != nil:
		n.rejectInput(c, frameErr)
	case !errors.Is(readErr, errNoInput):
		n.failConnection(c, readErr)
	case len(c.inbox) > 0:
		c.isUndelivered = true
		n.undelivered = append(n.undelivered, c)
	}
	n.sendTransferNotice(c)
	n.updateClientAccount(c)
}

func (n *Network) rejectInput(c *connection, cause error) {
	n.handler.ReportMisbehavior(c.link.peer, cause)
	n.failConnection(c, cause)
}

// deliverMessages gives each connection with undelivered messages one turn.
func (n *Network) deliverMessages() {
	n.undelivered = slices.DeleteFunc(n.undelivered, func(c *connection) bool {
		for end := min(len(c.inbox), c.inboxHead+maxMessagesPerPoll); c.inboxHead < end && !c.isClosed; c.inboxHead++ {
			n.deliverMessage(c, c.inbox[c.inboxHead])
		}
		if c.inboxHead < len(c.inbox) && !c.isClosed {
			return false
		}
		clear(c.inbox)
		if c.inbox = c.inbox[:0]; cap(c.inbox) > maxMessagesPerPoll {
			c.inbox = nil
		}
		c.inboxHead, c.isUndelivered = 0, false
		return true
	})
}

func (n *Network) deliverMessage(c *connection, encoded []byte) {
	message, err := decodeMessage(c.link.peer.Role(), n.self.Role(), encoded)
	if err != nil {
		n.rejectInput(c, err)
		return
	}
	if n.isHeartbeat(c.link, message) {
		return
	}
	traffic := n.traffic.findEntry(encoded)
	traffic.ReceivedMessages++
	traffic.ReceivedBytes += uint64(frameHeaderBytes + len(encoded))
	peer := c.link.peer
	switch collection := n.directory.FindCollection(ledger.CollectionID(message.Collection)); {
	case peer.Role() == ledger.RoleClient && message.GetPing() != nil:
		// Send fails only for a large message or a forbidden collection, and this message has neither.
		_ = n.Send(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, peer)
	case message.GetCertificateRevocation() != nil && (peer.Role() == ledger.RoleClient || n.isOwnOrdererLink(c.link)):
		n.handleRevocationNotice(c, message.GetCertificateRevocation())
	case peer.Role() == ledger.RoleClient && message.GetSupplementRequest() != nil:
		n.handleSupplementRequest(c, message.GetSupplementRequest())
	case c.link.isRevoked && len(message.GetSubmission()) > 0:
		n.rejectSubmission(peer, message, wire.RejectionReason_REJECTION_REASON_CERTIFICATE_REVOKED)
	case message.GetChangeNotice() != nil && (c.link.isRevoked || c.link.hidden[ledger.CollectionID(message.Collection)]):
		// The answer would show a position.
	case c.link.hidden.isProbedBy(collection, message):
		n.rejectSubmission(peer, message, wire.RejectionReason_REJECTION_REASON_UNKNOWN_COLLECTION)
	case isPermitted(collection, peer):
		n.handler.HandleMessage(peer, message)
	case collection != nil:
		n.handler.ReportMisbehavior(peer, fmt.Errorf("message for collection %016x, which the two companies do not share", message.Collection))
	default:
		// The peer may have a new collection that this node's configuration will have.
		traffic.DroppedMessages++
	}
}

// isPermitted reports whether a message of collection, nil if unknown, may cross
// the link to peer. A client is of this node's company, and may name an unknown
// collection, for which it gets a rejection.
func isPermitted(collection *ledger.Collection, peer ledger.NodeID) bool {
	if collection == nil {
		return peer.Role() == ledger.RoleClient
	}
	return collection.HasMember(peer.Cluster().Company)
}
