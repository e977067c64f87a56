package transport

import "pinegate.example/cordon/internal/ledger"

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
	return func() (sentBytes uint64, isPending bool) {
		c := l.connection
		if c == nil {
			return 0, isQueued()
		}
		sentBytes = c.writtenBytes - min(countUnsentBytes(c.socket.descriptor), c.writtenBytes)
		if carrier == nil {
			if isQueued() {
				return sentBytes, true
			}
			carrier, endOffset = c, c.writtenBytes+uint64(len(c.socket.output))
		}
		return sentBytes, c == carrier && sentBytes < endOffset
	}
}
