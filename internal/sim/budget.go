package sim

import (
	"slices"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
)

// The fault budget keeps the faulty nodes of each cluster within f, g and h. A
// node is faulty while it is Byzantine, has not recovered from the loss of its
// disk, has a wrong clock, or stays stopped although progress is required.
// Temporary crashes, pauses and link faults are free: they only delay.

// diskLoss is the loss from which a node has yet to recover.
type diskLoss uint8

const (
	diskIntact diskLoss = iota
	diskEmpty
	diskOld
)

// MakeByzantine counts the node against its cluster's bound for the rest of the
// run, exempts it from all checks, and builds its machine with factory from its
// next start. It does nothing and returns false if the bound is reached.
func (n *Node) MakeByzantine(factory daemon.MachineFactory) bool {
	if !n.CanBecomeFaulty() {
		return false
	}
	n.isByzantine, n.Factory = true, factory
	n.world.Counters["fault/byzantine "+n.ID.Role().String()]++
	return true
}

// IsByzantine reports whether MakeByzantine has succeeded.
func (n *Node) IsByzantine() bool { return n.isByzantine }

// CanBecomeFaulty reports whether the node's cluster stays within its bound if the node is faulty.
func (n *Node) CanBecomeFaulty() bool {
	p, faultyCount := n.world.Parameters, 1
	for _, other := range n.world.Nodes {
		if other != n && other.ID.Cluster() == n.ID.Cluster() && other.ID.Role() == n.ID.Role() && other.isFaulty() {
			faultyCount++
		}
	}
	return faultyCount <= [...]int{ledger.RoleOrderer: p.OrdererFaults, ledger.RoleFilter: p.FilterFaults, ledger.RoleExecutor: p.ExecutorFaults}[n.ID.Role()]
}

func (n *Node) isFaulty() bool {
	if n.diskLoss != diskIntact && n.hasRecovered() {
		n.diskLoss = diskIntact
		n.world.Counters["event/"+n.ID.Role().String()+" recovered from disk loss"]++
	}
	return n.isByzantine || n.isReserved || n.isRetiring || n.diskLoss != diskIntact
}

// hasRecovered reports whether the node is ready. An old disk does not know that
// it is old, so its node also needs a block that was proposed after its start:
// an orderer in each collection in which it votes, and an executor in all. For an
// executor it also suffices that its whole tier is ready, which is what operators wait for.
func (n *Node) hasRecovered() bool {
	status := n.GetStatus()
	if !status.Ready || n.diskLoss != diskOld {
		return status.Ready
	}
	isUnreadyPeer := func(other *Node) bool {
		return other.ID.Cluster() == n.ID.Cluster() && other.ID.Role() == n.ID.Role() && !other.isByzantine && !other.GetStatus().Ready
	}
	if n.ID.Role() == ledger.RoleExecutor && !slices.ContainsFunc(n.world.Nodes, isUnreadyPeer) {
		return true
	}
	for _, progress := range status.Collections {
		c := n.world.monitor.findChain(n.world.FindCollection(progress.Name).ID)
		header := c.getTip()
		if n.ID.Role() == ledger.RoleExecutor {
			header = c.headers[min(progress.Height, header.Height)]
		} else if !c.hasSeat(n.ID.Cluster()) {
			continue
		}
		if c.proposedAt[string(header.Encoded)] <= n.startedAt {
			return false
		}
	}
	return true
}
