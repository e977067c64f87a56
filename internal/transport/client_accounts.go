package transport

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// MaxClientCount bounds an orderer's client connections.
	MaxClientCount = ledger.ConnectionNumberCount
	// maxClientBufferBytes bounds the partial input and queued output of all clients together.
	maxClientBufferBytes = 256 << 20
)

// clientAccounts tracks the resources that an orderer's clients hold.
type clientAccounts struct {
	count         int
	lastNumber    uint32
	bufferedBytes int
}

// computeClientID numbers a client by its certificate's key, so that reconnecting
// does not reset its quotas. Two clients whose numbers collide share their quotas.
func computeClientID(s *session) ledger.NodeID {
	digest := sha256.Sum256(s.tls.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	return ledger.NewClientID(s.peer.Cluster().Company, binary.BigEndian.Uint32(digest[:]))
}

// admitClient accepts s at the connection limit only in place of a connection of a client with more of them.
func (n *Network) admitClient(s *session) {
	client := computeClientID(s)
	if n.clients.count >= MaxClientCount {
		largest, counts := n.findLargestClient(func(*connection) int { return 1 })
		if counts[largest.link.peer.GetClient()] <= counts[client]+1 {
			refuseSession(s, verdictTooManyClients)
			return
		}
		n.failConnection(largest, errors.New("client has the most connections"))
	}
	var id ledger.NodeID
	for id == 0 || n.links[id] != nil {
		n.clients.lastNumber++
		id = client.WithConnection(n.clients.lastNumber)
	}
	n.clients.count++
	certificate := s.tls.ConnectionState().PeerCertificates[0]
	n.links[id] = &link{peer: id, isRevoked: n.isRejectedClient(certificate), hidden: FindHiddenCollections(n.directory, certificate)}
	n.attachSession(n.links[id], s, n.getNextGreeting().encode())
}

func (n *Network) removeClient(c *connection) {
	delete(n.links, c.link.peer)
	n.clients.count--
	n.clients.bufferedBytes -= c.accountedBytes
}

// updateClientAccount records the memory of c, if it is a client's connection.
func (n *Network) updateClientAccount(c *connection) {
	if c.link.peer.Role() != ledger.RoleClient || c.isClosed {
		return
	}
	bufferedBytes := cap(c.splitter.partial) + c.link.queue.countBytes() + cap(c.socket.output)
	n.clients.bufferedBytes += bufferedBytes - c.accountedBytes
	c.accountedBytes = bufferedBytes
}

// evictClients disconnects the clients that hold the most memory until the rest fit the limit.
func (n *Network) evictClients() {
	for n.clients.bufferedBytes > maxClientBufferBytes {
		largest, byteCounts := n.findLargestClient(func(c *connection) int { return c.accountedBytes })
		cause := fmt.Errorf("client holds %d of the %d buffer bytes of all clients", byteCounts[largest.link.peer.GetClient()], maxClientBufferBytes)
		n.logger.Warn("disconnecting client", "peer", n.directory.FormatNodeName(largest.link.peer), "cause", cause)
		n.failConnection(largest, cause)
	}
}

// findLargestClient sums getUsage over each client's connections. It returns the
// sums, and the connection with the highest usage of the client with the highest sum.
func (n *Network) findLargestClient(getUsage func(*connection) int) (largest *connection, sums map[ledger.NodeID]int) {
	sums = map[ledger.NodeID]int{}
	for _, c := range n.connections {
		if c.link.peer.Role() == ledger.RoleClient {
			sums[c.link.peer.GetClient()] += getUsage(c)
		}
	}
	largestSum := 0
	for _, c := range n.connections {
		if sum := sums[c.link.peer.GetClient()]; sum > largestSum || sum > 0 && sum == largestSum && getUsage(c) > getUsage(largest) {
			largest, largestSum = c, sum
		}
	}
	return largest, sums
}
