package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
)

const statusTimeout = 10 * time.Second

// FetchStatus asks a node for its status. It fails for one that is stopped, paused or starting.
func (d *Deployment) FetchStatus(target local.Node) (*host.Status, error) {
	if d.pausedNodes[target.Name] {
		return nil, fmt.Errorf("%s is paused", target.Name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	return host.FetchStatus(ctx, target.GetAdminSocketPath())
}

// GetCollectionStatuses waits for a node's status, and returns its collections by name.
func (d *Deployment) GetCollectionStatuses(target local.Node) map[string]node.CollectionStatus {
	d.t.Helper()
	statuses := map[string]node.CollectionStatus{}
	WaitUntil(d.t, func() error {
		d.requireRunning(target)
		status, err := d.FetchStatus(target)
		if err == nil {
			for _, collection := range status.Collections {
				statuses[collection.Name] = collection
			}
		}
		return err
	})
	return statuses
}

func (d *Deployment) requireRunning(target local.Node) {
	d.t.Helper()
	if d.GetPID(target) == 0 {
		d.t.Fatalf("%s has exited; its log ends with:\n%s", target.Name, selectLastLines(d.ReadLog(target), logLineCount))
	}
}

// WaitUntilReady waits until each of nodes reports that it is ready.
func (d *Deployment) WaitUntilReady(nodes ...local.Node) {
	d.t.Helper()
	for _, target := range nodes {
		WaitUntil(d.t, func() error {
			d.requireRunning(target)
			status, err := d.FetchStatus(target)
			if err == nil && !status.Ready {
				err = fmt.Errorf("%s is not ready: %+v", target.Name, status.Collections)
			}
			return err
		})
	}
}

// ListActiveNodes returns the nodes that are running and not paused.
func (d *Deployment) ListActiveNodes() []local.Node {
	return d.SelectNodes(func(target local.Node) bool { return !d.pausedNodes[target.Name] && d.GetPID(target) != 0 })
}

// FindLeaders returns each collection's leader, according to the active orderer with the highest term.
func (d *Deployment) FindLeaders() map[string]local.Node {
	d.t.Helper()
	leaders, terms := map[string]local.Node{}, map[string]uint64{}
	for _, target := range d.ListActiveNodes() {
		if target.ID.Role() != ledger.RoleOrderer {
			continue
		}
		for name, status := range d.GetCollectionStatuses(target) {
			if status.Term > terms[name] {
				leaders[name], terms[name] = d.FindNode(status.Leader), status.Term
			}
		}
	}
	return leaders
}

// FindClusterLeaders returns one orderer of every cluster: one that leads the most collections.
func (d *Deployment) FindClusterLeaders() []local.Node {
	d.t.Helper()
	collectionCounts := map[ledger.NodeID]int{}
	for _, leader := range d.FindLeaders() {
		collectionCounts[leader.ID]++
	}
	var leaders []local.Node
	for _, cluster := range d.ListClusters() {
		leaders = append(leaders, d.GetNode(slices.MaxFunc(d.Spec.GetParameters(nil).ListOrderers(cluster), func(a, b ledger.NodeID) int {
			return collectionCounts[a] - collectionCounts[b]
		})))
	}
	return leaders
}

// WaitForCheckpoints waits until the stable checkpoint of each of observer's
// collections, or of the named ones, has advanced count times.
func (d *Deployment) WaitForCheckpoints(observer local.Node, count int, collections ...string) {
	d.t.Helper()
	previous, counts := d.GetCollectionStatuses(observer), map[string]int{}
	WaitUntil(d.t, func() (err error) {
		current := d.GetCollectionStatuses(observer)
		for name, status := range current {
			if status.CheckpointHeight > previous[name].CheckpointHeight {
				counts[name]++
			}
			if counts[name] < count && (len(collections) == 0 || slices.Contains(collections, name)) {
				err = fmt.Errorf("%s saw %d checkpoints, expected %d: %+v", observer.Name, counts[name], count, status)
			}
		}
		previous = current
		return err
	})
}

// WaitForConvergence waits until all active orderers and executors are at the
// same position in each collection. No load may be running.
func (d *Deployment) WaitForConvergence() {
	d.t.Helper()
	nodes := slices.DeleteFunc(d.ListActiveNodes(), func(target local.Node) bool { return target.ID.Role() == ledger.RoleFilter })
	WaitUntil(d.t, func() error {
		positions, nodeNames := map[string]uint64{}, map[string]string{}
		for _, target := range nodes {
			for name, status := range d.GetCollectionStatuses(target) {
				if position, isKnown := positions[name]; isKnown && position != status.Position {
					return fmt.Errorf("in collection %s, %s is at position %d and %s at %d", name, nodeNames[name], position, target.Name, status.Position)
				}
				positions[name], nodeNames[name] = status.Position, target.Name
			}
		}
		return nil
	})
}
