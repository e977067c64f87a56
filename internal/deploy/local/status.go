package local

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/node/host"
)

const (
	// statusTimeout bounds the wait for a paused or overloaded node.
	statusTimeout     = 3 * time.Second
	statusReaderCount = 256
)

// Status is the state of one node.
type Status struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Company string `json:"company"`
	Shard   int    `json:"shard"`
	// PID is zero for a stopped node.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	Ready         bool   `json:"ready"`
	// WaitingFor says why the node is not ready.
	WaitingFor string `json:"-"`
}

// GetPID returns the ID of the node's process, or zero if the node is stopped.
func (n Node) GetPID() (int, error) { return daemon.FindLockHolder(n.GetDataDirectory()) }

// GetStatuses returns the status of each of nodes.
func GetStatuses(ctx context.Context, nodes ...Node) ([]Status, error) {
	statuses := make([]Status, len(nodes))
	var group errgroup.Group
	group.SetLimit(statusReaderCount)
	for index, node := range nodes {
		group.Go(func() (err error) {
			statuses[index], err = node.getStatus(ctx)
			return err
		})
	}
	return statuses, group.Wait()
}

func (n Node) getStatus(ctx context.Context) (Status, error) {
	pid, err := n.GetPID()
	status := Status{
		Name:          n.Name,
		Role:          n.ID.Role().String(),
		Company:       n.Company,
		Shard:         n.ID.Cluster().Shard,
		PID:           pid,
		DataDirectory: n.GetDataDirectory(),
		WaitingFor:    "its process to start",
	}
	if pid != 0 {
		status.Ready, status.WaitingFor = n.fetchReadiness(ctx)
	}
	return status, err
}

func (n Node) fetchReadiness(ctx context.Context) (isReady bool, waitingFor string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reported, err := host.FetchStatus(ctx, n.GetAdminSocketPath())
	if err != nil {
		return false, "its administration socket to answer"
	}
	if reported.Ready {
		return true, ""
	}
	for _, collection := range reported.Collections {
		if collection.WaitingFor != "" {
			return false, collection.WaitingFor + " in collection " + collection.Name
		}
	}
	if shortages := reported.Network.LinkShortages; len(shortages) > 0 {
		return false, shortages[0].String()
	}
	return false, "its peers"
}
