package transport

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// congestedDuration is the age from which a transmission also awaits TCP's acknowledgement. That costs a
// round trip, but a congested link loses packets, so its last bytes may arrive long after they were sent.
const congestedDuration = 100 * time.Millisecond

// TrackTransmission implements node.Env.TrackTransmission.
func (n *Network) TrackTransmission(collection ledger.CollectionID, peer ledger.NodeID) func() (sentBytes uint64, isPending bool) {
	l := n.links[peer]
	if l == nil {
		return func() (uint64, bool) { return 0, false }
	}
	isQueued := l.queue.bulk.trackLastFrame(collection)
	// The frame has left the kernel once carrier has sent endOffset bytes.
	var carrier *connection
	var endOffset uint64
	startedAt := time.Now()
	return func() (sentBytes uint64, isPending bool) {
		c := l.connection
		if c == nil {
			return 0, isQueued()
		}
		unsentBytes := countUnsentBytes(c.socket.descriptor, time.Since(startedAt) >= congestedDuration)
		sentBytes = c.writtenBytes - min(countUnsentBytes(c.socket.descriptor, true), c.writtenBytes)
		if carrier == nil {
			if isQueued() {
				return sentBytes, true
			}
			carrier, endOffset = c, c.writtenBytes+uint64(len(c.socket.output))
		}
		return sentBytes, c == carrier && c.writtenBytes < endOffset+unsentBytes
	}
}
