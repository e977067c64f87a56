package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/ledger"
)

var errNoUpdate = errors.New("no update")

// ApplyUpdates applies the nodes' updates in updateDirectory, and returns their number. It takes the
// innermost tier first, so that an orderer's cluster is ready for whatever it starts to order.
func (d *Deployment) ApplyUpdates(ctx context.Context, updateDirectory string) (updateCount int, err error) {
	if d.IsIsolated() {
		return 0, errors.New("the nodes of an isolated deployment use derived configurations; run \"cordon dev down\" first")
	}
	nodesByRole := map[ledger.Role][]Node{}
	for _, node := range d.Nodes {
		if update.IsUnfinished(filepath.Join(updateDirectory, node.Name)) {
			nodesByRole[node.ID.Role()] = append(nodesByRole[node.ID.Role()], node)
			updateCount++
		}
	}
	if updateCount == 0 {
		return 0, fmt.Errorf("%s has %w for a node of %s", updateDirectory, errNoUpdate, d.Directory)
	}
	for _, role := range []ledger.Role{ledger.RoleExecutor, ledger.RoleFilter, ledger.RoleOrderer} {
		if err := applyByCluster(ctx, nodesByRole[role], updateDirectory); err != nil {
			return 0, err
		}
	}
	return updateCount, nil
}

// applyByCluster works on all clusters at once, and on one node of each at a time.
func applyByCluster(ctx context.Context, nodes []Node, updateDirectory string) error {
	var group errgroup.Group
	for len(nodes) > 0 {
		clusterSize := slices.IndexFunc(nodes, func(node Node) bool { return node.ID.Cluster() != nodes[0].ID.Cluster() })
		if clusterSize < 0 {
			clusterSize = len(nodes)
		}
		cluster := nodes[:clusterSize]
		nodes = nodes[clusterSize:]
		group.Go(func() error {
			for _, node := range cluster {
				if _, err := update.Apply(ctx, node.GetConfigPath(), filepath.Join(updateDirectory, node.Name)); err != nil {
					return fmt.Errorf("%s: %w", node.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
