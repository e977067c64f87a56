package peers

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// BrokenLinkSet collects the peers whose links have broken. A faulty peer can break its own link at any time, so
// only an honest one's is evidence of a network fault. The zero value is empty.
type BrokenLinkSet struct {
	peers []ledger.NodeID
}

// AddPeer reports whether the set now has more than faultBound peers of one cluster, and empties it if so.
func (s *BrokenLinkSet) AddPeer(peer ledger.NodeID, faultBound int) (hasHonestPeer bool) {
	if !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
	peerCount := 0
	for _, other := range s.peers {
		if other.Cluster() == peer.Cluster() {
			peerCount++
		}
	}
	if peerCount > faultBound {
		s.peers = nil
	}
	return peerCount > faultBound
}
