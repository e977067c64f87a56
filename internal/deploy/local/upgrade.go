package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// approvalDirectoryName holds the states and updates of ApproveFormat, and exists until that is complete.
const approvalDirectoryName = "format-approval"

// ApproveFormat does for every company what docs/upgrade.md asks of its operator, and returns the collections that lacked
// an approval of ledger.CurrentFormat. It starts no node if all are stopped. A call after an interruption performs the remaining steps.
func (d *Deployment) ApproveFormat(ctx context.Context, options StartOptions) ([]*ledger.Collection, error) {
	workDirectory := filepath.Join(d.Directory, approvalDirectoryName)
	unapproved, err := d.listUnapprovedCollections(ledger.CurrentFormat)
	if err != nil || len(unapproved) == 0 && durable.IsAbsent(workDirectory) {
		return nil, err
	}
	if d.IsIsolated() {
		return nil, fmt.Errorf("%w: an isolated deployment needs \"cordon dev down\" first", company.ErrNotUpgradable)
	}
	if err := d.restartOutdatedNodes(ctx, options); err != nil {
		return nil, err
	}
	// No company takes the irreversible step unless all can.
	for _, isCheckOnly := range []bool{true, false} {
		for _, name := range d.Spec.Companies {
			if err := d.approveCompanyFormat(ctx, name, filepath.Join(workDirectory, "states-"+name), isCheckOnly); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range d.Spec.Companies {
		if err := d.updateCompany(ctx, name, filepath.Join(workDirectory, "updates-"+name)); err != nil {
			return nil, fmt.Errorf("update the nodes for format %d: %w", ledger.CurrentFormat, err)
		}
	}
	return unapproved, os.RemoveAll(workDirectory)
}

// restartOutdatedNodes replaces the processes of an earlier program, one node of each cluster at a time. It first starts
// the stopped nodes, which an interrupted call leaves, since a restart would otherwise be a cluster's second fault.
func (d *Deployment) restartOutdatedNodes(ctx context.Context, options StartOptions) error {
	hasRunningNode, hasUnsupportedNode := false, false
	otherNodes := slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) (isOutdated bool) {
		status, err := host.FetchStatus(ctx, node.GetAdminSocketPath())
		hasRunningNode = hasRunningNode || err == nil
		hasUnsupportedNode = hasUnsupportedNode || err == nil && wire.ProtocolVersion(status.NewestFormat) < wire.OldestVersion
		return err == nil && status.NewestFormat < ledger.CurrentFormat
	})
	if hasUnsupportedNode {
		// A program before v0.4.0 does not connect to this one.
		if err := StopNodes(d.Nodes...); err != nil {
			return err
		}
		return StartNodes(ctx, options, d.Nodes...)
	}
	if hasRunningNode {
		if err := StartNodes(ctx, options, otherNodes...); err != nil {
			return err
		}
	}
	return runByCluster(d.Nodes, func(node Node) error { return restartOutdatedNode(ctx, options, node) })
}

// restartOutdatedNode replaces a running process of an earlier program. It waits for the node if that was ready.
func restartOutdatedNode(ctx context.Context, options StartOptions, node Node) error {
	if pid, err := node.GetPID(); err != nil || pid == 0 {
		return err
	}
	status, err := host.FetchStatus(ctx, node.GetAdminSocketPath())
	if err != nil || status.NewestFormat >= ledger.CurrentFormat {
		return err
	}
	if err := StopNodes(node); err != nil {
		return err
	}
	options.SkipWait, options.OnProgress = !status.Ready, nil
	return StartNodes(ctx, options, node)
}

func (d *Deployment) approveCompanyFormat(ctx context.Context, name, stateDirectory string, isCheckOnly bool) error {
	for _, node := range d.Nodes {
		if node.Company == name && isCheckOnly {
			if err := nodestate.WriteCurrent(ctx, node.GetConfigPath(), filepath.Join(stateDirectory, node.Name+".json")); err != nil {
				return err
			}
		}
	}
	return d.useCompany(name, func(directory *company.Directory) error {
		if _, err := directory.ConfirmStates([]string{stateDirectory}); err != nil {
			return fmt.Errorf("%w: %w", company.ErrNotUpgradable, err)
		}
		_, err := directory.ApproveFormat(company.FormatOptions{IsCheckOnly: isCheckOnly, StartsStoppedNodes: true})
		return err
	})
}

// WaitForFormat returns once every executor has switched its part of collections to ledger.CurrentFormat.
func (d *Deployment) WaitForFormat(ctx context.Context, collections []*ledger.Collection) error {
	isAwaited := func(status node.CollectionStatus) bool {
		return status.Format < ledger.CurrentFormat &&
			slices.ContainsFunc(collections, func(c *ledger.Collection) bool { return c.Name == status.Name && !c.IsAbandoned })
	}
	for _, executor := range d.Nodes {
		for executor.ID.Role() == ledger.RoleExecutor {
			status, err := host.FetchStatus(ctx, executor.GetAdminSocketPath())
			if err != nil {
				return errors.Join(fmt.Errorf("%s has not reached format %d; see \"cordon status\"", executor.Name, ledger.CurrentFormat), err)
			}
			if !slices.ContainsFunc(status.Collections, isAwaited) {
				break
			}
			time.Sleep(readinessPollInterval)
		}
	}
	return nil
}
