package sim

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim/simnet"
)

// heightKey names one node's height in one collection.
type heightKey struct {
	node       ledger.NodeID
	collection string
}

// nodeStart is a start of an orderer or an executor that has not reported ready yet.
type nodeStart struct {
	// lowestHeights holds the lowest height at which each other node has run since the start.
	lowestHeights map[heightKey]uint64
}

func (s *nodeStart) observeHeights(id ledger.NodeID, status node.Status) {
	for _, progress := range status.Collections {
		key := heightKey{id, progress.Name}
		if lowest, isKnown := s.lowestHeights[key]; !isKnown || progress.Height < lowest {
			s.lowestHeights[key] = progress.Height
		}
	}
}

// readinessMonitor requires that a node has caught up when it first reports ready. It uses the true
// heights of the node's sources, not their answers, and takes a Byzantine source to be at height 0.
type readinessMonitor struct {
	world  *World
	starts map[*Node]*nodeStart
}

// observeStart takes the status of a machine that has just been built. Only a start can lower a height.
func (m *readinessMonitor) observeStart(started *Node, status node.Status) {
	if started.ID.Role() == ledger.RoleFilter {
		return
	}
	start := &nodeStart{lowestHeights: map[heightKey]uint64{}}
	m.starts[started] = start
	for _, other := range m.world.Nodes {
		if other.ID.Role() == started.ID.Role() && other != started {
			start.observeHeights(other.ID, other.GetStatus())
		}
	}
	for _, pending := range m.starts { // The order has no effect.
		pending.observeHeights(started.ID, status)
	}
}

// checkHost runs after each event of host.
func (m *readinessMonitor) checkHost(host *simnet.Host) {
	n := m.world.GetNode(host.GetID())
	start := m.starts[n]
	if start == nil || n.isByzantine {
		return
	}
	status := n.GetStatus()
	if !status.Ready {
		return
	}
	delete(m.starts, n)
	m.world.Counters["event/readiness checked"]++
	for _, progress := range status.Collections {
		reached := m.listReachedNodes(start, progress)
		if n.ID.Role() == ledger.RoleOrderer {
			m.checkOrderer(n, progress, reached)
		} else if countInTier(reached, n.ID.Cluster(), ledger.RoleExecutor) <= m.world.Parameters.ExecutorFaults {
			m.world.ReportViolation("%s is ready at block %d of %s, before it has caught up", n.ID, progress.Height, progress.Name)
		}
	}
}

// listReachedNodes returns the nodes that could have stated a height of at most progress.Height since start.
func (m *readinessMonitor) listReachedNodes(start *nodeStart, progress node.CollectionStatus) (reached []ledger.NodeID) {
	for _, other := range m.world.Nodes {
		lowest, hasRun := start.lowestHeights[heightKey{other.ID, progress.Name}]
		if other.isByzantine || hasRun && lowest <= progress.Height {
			reached = append(reached, other.ID)
		}
	}
	return reached
}

// checkOrderer accepts the sources of any epoch that the orderer has been in, since it stays caught up in later ones.
func (m *readinessMonitor) checkOrderer(n *Node, progress node.CollectionStatus, reached []ledger.NodeID) {
	w, company := m.world, n.ID.Cluster().Company
	c := w.monitor.findChain(w.FindCollection(progress.Name).ID)
	if progress.Height > c.getTip().Height {
		return // No honest orderer has stored this block yet.
	}
	if slices.Contains(c.excluded, company) || progress.IsClosed && company != c.owner {
		return // The chain is not this company's log.
	}
	isAbandoned := progress.IsUnstarted && n.Directory.FindCollection(c.collection.ID).IsAbandoned
	if committees := append(slices.Clip(c.pastCommittees), c.committee); !isAbandoned && int(progress.Epoch) < len(committees) {
		generation := committees[progress.Epoch].Genesis.GetGeneration(company)
		if generation < n.Directory.FindCompany(company).GetKeyGeneration(n.ID) {
			w.ReportViolation("%s is ready in generation %d of %s, before its key is committed", n.ID, generation, progress.Name)
		}
	}
	if collection := n.Directory.FindCollection(c.collection.ID); progress.IsUnstarted {
		seat := consensus.NewCommittee(w.Parameters, collection).GetCluster(company)
		if progress.Height >= collection.GetFirstHeight() || countInTier(reached, seat, ledger.RoleOrderer) <= 2*w.Parameters.OrdererFaults {
			w.ReportViolation("%s is ready without %s, which its seat has started", n.ID, progress.Name)
		}
		return
	}
	hasReachedSources := func(committee *consensus.Committee) bool {
		if committee.Epoch > progress.Epoch {
			return false
		}
		if cluster := committee.GetCluster(company); cluster != n.ID.Cluster() {
			return countInTier(reached, cluster, ledger.RoleOrderer) > 2*w.Parameters.OrdererFaults
		}
		lacksVoters := func(member ledger.CompanyID) bool {
			return countInTier(reached, committee.GetCluster(member), ledger.RoleOrderer) <= 2*w.Parameters.OrdererFaults
		}
		hasApprovers := func(change *ledger.MembershipChange) bool { return !slices.ContainsFunc(change.Approvers, lacksVoters) }
		return committee.ContainsQuorum(reached) || slices.ContainsFunc(n.Directory.FindCollection(c.collection.ID).ListMembershipChanges(), hasApprovers)
	}
	if !hasReachedSources(c.committee) && !slices.ContainsFunc(c.pastCommittees, hasReachedSources) {
		w.ReportViolation("%s is ready at block %d of %s, before it has caught up", n.ID, progress.Height, progress.Name)
	}
}

func countInTier(ids []ledger.NodeID, cluster ledger.ClusterID, role ledger.Role) (count int) {
	for _, id := range ids {
		if id.Cluster() == cluster && id.Role() == role {
			count++
		}
	}
	return count
}
