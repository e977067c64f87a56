package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

var (
	errNoUpdate       = errors.New("no update")
	errIsolatedUpdate = errors.New("the nodes of an isolated deployment use derived configurations; run \"cordon dev down\" first")
)

// ApplyUpdates applies the nodes' updates in updateDirectory, confirms their states, and returns their number.
// If the states confirm a rotated key, it also writes and applies the updates that approve it.
func (d *Deployment) ApplyUpdates(ctx context.Context, updateDirectory string) (updateCount int, err error) {
	if d.IsIsolated() {
		return 0, errIsolatedUpdate
	}
	if updateCount, err = d.applyAndConfirm(ctx, updateDirectory); err == nil && updateCount == 0 {
		err = fmt.Errorf("%s has %w for a node of %s", updateDirectory, errNoUpdate, d.Directory)
	}
	return updateCount, err
}

func (d *Deployment) applyAndConfirm(ctx context.Context, updateDirectory string) (int, error) {
	updateCount, err := d.applyByTier(ctx, updateDirectory)
	if err != nil {
		return 0, err
	}
	for _, name := range d.Spec.Companies {
		approvalDirectory := filepath.Join(updateDirectory, "approvals-"+name)
		if err := d.confirmUpdates(name, updateDirectory, approvalDirectory); err != nil {
			return 0, err
		}
		if !durable.IsAbsent(approvalDirectory) {
			approvalCount, err := d.applyAndConfirm(ctx, approvalDirectory)
			if err != nil {
				return 0, err
			}
			updateCount = max(updateCount, approvalCount)
		}
	}
	return updateCount, nil
}

// confirmUpdates gives the named company the states in updateDirectory, if its nodes have its last update.
// It writes the next one to approvalDirectory if that releases the approval of a key.
func (d *Deployment) confirmUpdates(name, updateDirectory, approvalDirectory string) error {
	var statePaths []string
	var updated []Node
	for _, node := range d.Nodes {
		if path := filepath.Join(updateDirectory, node.Name, nodestate.FileName); node.Company == name && !durable.IsAbsent(path) {
			statePaths, updated = append(statePaths, path), append(updated, node)
		}
	}
	if len(updated) == 0 || durable.IsAbsent(d.GetCompanyDirectory(name)) {
		return nil
	}
	nodeConfig, err := config.ReadNodeConfig(updated[0].GetConfigPath())
	if err != nil {
		return err
	}
	return d.useCompany(name, func(directory *company.Directory) error {
		if nodeConfig.Revision != directory.GetRevision() {
			return nil
		}
		_, err := directory.ConfirmStates(statePaths)
		// After the updates of a resharing, the next one must wait for the replacement.
		if err == nil && updated[0].ID.Role() == ledger.RoleOrderer && !slices.ContainsFunc(updated, isResharing) &&
			slices.ContainsFunc(directory.ListWithheldRotations(), company.WithheldRotation.IsConfirmed) {
			_, err = directory.WriteUpdates(company.UpdateOptions{OutputDirectory: approvalDirectory})
		}
		return err
	})
}

func isResharing(node Node) bool {
	nodeConfig, err := config.ReadNodeConfig(node.GetConfigPath())
	return err == nil && len(nodeConfig.Reshare.GetNextShare()) > 0
}

// applyByTier takes the innermost tier first, so that an orderer's cluster is ready for whatever it starts to order.
func (d *Deployment) applyByTier(ctx context.Context, updateDirectory string) (updateCount int, _ error) {
	nodesByRole := map[ledger.Role][]Node{}
	for _, node := range d.Nodes {
		if path := filepath.Join(updateDirectory, node.Name); update.IsUnfinished(path) || lacksState(path) {
			nodesByRole[node.ID.Role()] = append(nodesByRole[node.ID.Role()], node)
			updateCount++
		}
	}
	for _, role := range []ledger.Role{ledger.RoleExecutor, ledger.RoleFilter, ledger.RoleOrderer} {
		if err := runByCluster(nodesByRole[role], func(node Node) error {
			path := filepath.Join(updateDirectory, node.Name)
			if !update.IsUnfinished(path) {
				return nodestate.WriteCurrent(ctx, node.GetConfigPath(), filepath.Join(path, nodestate.FileName))
			}
			_, err := update.Apply(ctx, node.GetConfigPath(), path)
			return err
		}); err != nil {
			return 0, err
		}
	}
	return updateCount, nil
}

// lacksState reports whether path is the directory of an update, not of a replacement's bundle, and has no node state yet.
func lacksState(path string) bool {
	return !durable.IsAbsent(path) && durable.IsAbsent(filepath.Join(path, nodestate.FileName)) && durable.IsAbsent(filepath.Join(path, provision.ConfigName))
}

// runByCluster works on all clusters at once, and on one node of each at a time.
func runByCluster(nodes []Node, runStep func(Node) error) error {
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
				if err := runStep(node); err != nil {
					return fmt.Errorf("%s: %w", node.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
