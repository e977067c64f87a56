package transport

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// LinkShortage is a group of peers of which a node reaches too few to do its part.
type LinkShortage struct {
	// MissingCount is how many of Disconnected the node needs.
	MissingCount int      `json:"missing_count"`
	Disconnected []string `json:"disconnected"`
}

func (s LinkShortage) String() string {
	return fmt.Sprintf("a connection to %d of %v", s.MissingCount, s.Disconnected)
}

// linkGroup is satisfied by connections to requiredCount of peers.
type linkGroup struct {
	peers         []ledger.NodeID
	requiredCount int
}

// listRequiredLinks returns the links within its company that self needs for a transaction's path.
func listRequiredLinks(p ledger.Parameters, self ledger.NodeID) []linkGroup {
	omitSelf := func(nodes []ledger.NodeID) []ledger.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(node ledger.NodeID) bool { return node == self })
	}
	inner, outer := p.ListInnerNeighbors(self), linkGroup{p.ListOuterNeighbors(self), 1}
	switch {
	case self.Role() == ledger.RoleOrderer:
		return []linkGroup{{inner, 1}, {omitSelf(p.ListOrderers(self.Cluster())), 2 * p.OrdererFaults}}
	case self.Role() == ledger.RoleFilter && inner[0].Role() == ledger.RoleExecutor:
		return []linkGroup{outer, {inner, p.ExecutorFaults + 1}}
	case self.Role() == ledger.RoleFilter:
		return []linkGroup{outer, {inner, 1}}
	}
	// Decryption needs the shares of g+1 executors of the cluster, and a cross-shard transaction the values of g+1 of each shard.
	groups := []linkGroup{outer, {omitSelf(p.ListExecutors(self.Cluster())), p.ExecutorFaults}}
	for shard := range p.ShardCount {
		if cluster := (ledger.ClusterID{Company: self.Cluster().Company, Shard: shard}); cluster != self.Cluster() {
			groups = append(groups, linkGroup{p.ListExecutors(cluster), p.ExecutorFaults + 1})
		}
	}
	return groups
}

// DialRequiredLinks connects before the first message, so that a broken link shows while the node is idle.
// It must precede the first Poll or Wait.
func (n *Network) DialRequiredLinks() {
	for _, group := range listRequiredLinks(n.directory.Parameters, n.self) {
		for _, peer := range group.peers {
			if l := n.links[peer]; l != nil && l.dial == nil && n.canDial(l) {
				n.startDial(l)
			}
		}
	}
}

func (n *Network) listLinkShortages() (shortages []LinkShortage) {
	for _, group := range listRequiredLinks(n.directory.Parameters, n.self) {
		shortage := LinkShortage{MissingCount: group.requiredCount}
		for _, peer := range group.peers {
			if l := n.links[peer]; l != nil && l.connection != nil {
				shortage.MissingCount--
			} else {
				shortage.Disconnected = append(shortage.Disconnected, n.directory.FormatNodeName(peer))
			}
		}
		if shortage.MissingCount > 0 {
			shortages = append(shortages, shortage)
		}
	}
	return shortages
}
