package company

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
)

// recordLaterRevisions saves the revisions in files that this directory has not issued, forgets those that their
// nodes have left, and returns the error of checkCurrent.
func (d *Directory) recordLaterRevisions(files []string) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	later := map[uint32]uint64{}
	maps.Copy(later, d.state.LaterRevisions)
	for _, path := range files {
		state, err := nodestate.Load(path, member.Directory)
		if err != nil && !errors.Is(err, transport.ErrLaterGeneration) || state.Node.Cluster().Company != member.GetID() || d.mayBeFromThief(state.Certificate) {
			continue
		}
		if d.lacksUpdate(state.Node, state.Revision, state.Certificate) {
			later[uint32(state.Node)] = state.Revision
			// The updates after the recovery need the keys of the machines that the lost directory has replaced.
			if err := d.adoptEnvelopeKey(state); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		} else if state.Revision > later[uint32(state.Node)] {
			delete(later, uint32(state.Node))
		}
	}
	if d.state.LaterRevisions = later; len(later) == 0 {
		return nil
	}
	return cmp.Or(d.saveState(), d.checkCurrent())
}

// lacksUpdate reports whether the revision of node is above this directory's or, by its DER certificate, is the same but from another copy.
func (d *Directory) lacksUpdate(node ledger.NodeID, revision uint64, certificate []byte) bool {
	return revision > d.state.Revision+d.state.RevisionGap ||
		revision == d.state.Revision && transport.HasOtherRevisionTag(certificate, node, 0, d.state.RevisionTags)
}

// maxSkippedClaimCount bounds the revisions that one update skips because of a node's state, which may be false.
const maxSkippedClaimCount = 16

// computeNextRevision also exceeds LaterRevisions, since a node refuses an update with a revision that it has reached.
func (d *Directory) computeNextRevision() uint64 {
	issued := d.state.Revision + d.state.RevisionGap
	last := issued
	for _, revision := range d.state.LaterRevisions {
		last = max(last, min(revision, issued+maxSkippedClaimCount))
	}
	return last + 1
}

// checkCurrent fails once more nodes of one tier of a cluster have signed a later revision than can be faulty.
func (d *Directory) checkCurrent() error {
	if !d.hasAuthorityKey() {
		return errNoAuthorityKey
	}
	return d.checkLaterRevisions()
}

func (d *Directory) checkLaterRevisions() error {
	parameters := d.company.Parameters
	faultBounds := [...]int{ledger.RoleOrderer: parameters.OrdererFaults, ledger.RoleFilter: parameters.FilterFaults, ledger.RoleExecutor: parameters.ExecutorFaults}
	for id := range d.state.LaterRevisions {
		if node := ledger.NodeID(id); d.countTierNodes(node, func(revision uint64) bool { return revision > 0 }) > faultBounds[node.Role()] {
			return fmt.Errorf("nodes have a revision above this directory's, so it is an old copy; restore the latest one, or confirm every node's state and %s",
				d.describeRecovery())
		}
	}
	return nil
}

func (d *Directory) listNodesAhead() []ledger.NodeID {
	return slices.DeleteFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), func(node ledger.NodeID) bool { return d.state.LaterRevisions[uint32(node)] == 0 })
}

// countTierNodes counts the nodes with the cluster and role of node whose entry in LaterRevisions satisfies isCounted.
func (d *Directory) countTierNodes(node ledger.NodeID, isCounted func(revision uint64) bool) (nodeCount int) {
	for id, revision := range d.state.LaterRevisions {
		if other := ledger.NodeID(id); other.Cluster() == node.Cluster() && other.Role() == node.Role() && isCounted(revision) {
			nodeCount++
		}
	}
	return nodeCount
}

// describeRecovery names the configurations that RecoverState needs: those of the f+1 or more orderers of one cluster
// with the highest revision, of each orderer with another one, and of the nodes that are ahead of them.
func (d *Directory) describeRecovery() string {
	parameters, revisions := d.company.Parameters, d.state.LaterRevisions
	nodes := parameters.ListCompanyNodes(d.company.GetID())
	cluster, agreedRevision := nodes[0].Cluster(), uint64(0)
	for _, node := range nodes {
		revision := revisions[uint32(node)]
		if node.Role() == ledger.RoleOrderer && revision > agreedRevision &&
			d.countTierNodes(node, func(other uint64) bool { return other == revision }) > parameters.OrdererFaults {
			cluster, agreedRevision = node.Cluster(), revision
		}
	}
	var sources, executors []string
	for _, node := range nodes {
		switch revision, name := revisions[uint32(node)], node.FormatName(d.getName()); {
		case node.Role() == ledger.RoleOrderer && (node.Cluster() == cluster || revision != agreedRevision):
			sources = append(sources, name)
		case node.Role() == ledger.RoleExecutor && revision > agreedRevision:
			executors = append(executors, name)
		}
	}
	step := `run "cordon company recover" with a --from for the config.json of each of ` + strings.Join(sources, ", ")
	if len(executors) > 0 {
		step += `, and for the output of "jq '{format_version, node, revision, directory}' config.json" on each of ` + strings.Join(executors, ", ")
	}
	return step
}

// describeNextUpdate names those of nodes whose states lack a collection that an earlier update has introduced.
func (d *Directory) describeNextUpdate(nodes []ledger.NodeID) string {
	isMissing := map[string]bool{}
	var lacking []ledger.NodeID
	for _, node := range nodes {
		state, hasState := d.findNodeState(node)
		for name, c := range d.state.Collections {
			isIssued, id := c.IsAccepted && c.Agreement.Secret == nil, d.company.Parameters.ComputeCollectionID(name)
			if isIssued && hasState && state.FindCollection(id).ID != id && node.Role() != ledger.RoleFilter {
				isMissing[name], lacking = true, append(lacking, node)
			}
		}
	}
	const step = `run "cordon company update"`
	if len(lacking) == 0 {
		return step
	}
	return fmt.Sprintf("import any records of %q again, %s, and apply it with --after-loss on those of %s that have never had them",
		slices.Sorted(maps.Keys(isMissing)), step, d.formatNodeNames(slices.Compact(lacking)))
}

// listCollectionsWithUncopiedKey finds each withheld key of which one of nodes has confirmed no share, and no update can issue one again.
func (d *Directory) listCollectionsWithUncopiedKey(nodes []ledger.NodeID) (names []string) {
	for name, c := range d.state.Collections {
		for keyEpoch, key := range c.WithheldKeys {
			if slices.ContainsFunc(key.ExecutorsWithoutCopy, func(executor ledger.NodeID) bool {
				state, _ := d.findNodeState(executor)
				keys := state.FindCollection(d.company.Parameters.ComputeCollectionID(name)).Keys
				return slices.Contains(nodes, executor) && !slices.ContainsFunc(keys, func(held nodestate.Key) bool { return held.KeyEpoch == keyEpoch })
			}) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// describeLostUpdate returns the steps for the case that nodes cannot get the last update.
func (d *Directory) describeLostUpdate(nodes []ledger.NodeID) string {
	step := d.describeNextUpdate(nodes)
	if names := d.listCollectionsWithUncopiedKey(nodes); len(names) > 0 {
		step = fmt.Sprintf("first repeat the key rotation of %q, and then %s", names, step)
	}
	// A recovery takes no replacement of a node from only as many nodes as can be faulty.
	if d.state.RecoveryTimeNs > 0 {
		step += "; replace a node that still refuses the update as from an old copy after a recovery with its configuration"
	}
	return step
}
