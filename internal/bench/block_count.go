package bench

import (
	"context"
	"sync"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
)

// heightTimeout bounds the wait for a paused or overloaded executor.
const heightTimeout = time.Second

// clusterLog is one cluster's copy of a collection.
type clusterLog struct {
	cluster    ledger.ClusterID
	collection string
}

// heightSample holds the highest executed block of each log. Read heightByLog only after readers has finished.
type heightSample struct {
	readers     sync.WaitGroup
	mutex       sync.Mutex
	heightByLog map[clusterLog]uint64
}

// startHeightSample asks the executors among nodes for their heights, in the background.
func startHeightSample(ctx context.Context, nodes []local.Node) *heightSample {
	sample := &heightSample{heightByLog: map[clusterLog]uint64{}}
	for _, node := range nodes {
		if node.ID.Role() == ledger.RoleExecutor {
			sample.readers.Go(func() { sample.readHeights(ctx, node) })
		}
	}
	return sample
}

func (s *heightSample) readHeights(ctx context.Context, node local.Node) {
	ctx, cancel := context.WithTimeout(ctx, heightTimeout)
	defer cancel()
	status, err := host.FetchStatus(ctx, node.GetAdminSocketPath())
	if err != nil {
		return // The cluster's other executors report the same logs.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, collection := range status.Collections {
		log := clusterLog{node.ID.Cluster(), collection.Name}
		s.heightByLog[log] = max(s.heightByLog[log], collection.Height)
	}
}

// countBlocksSince counts each block once per cluster that executed it. It omits a log that either sample lacks.
func (s *heightSample) countBlocksSince(earlier *heightSample) (blockCount uint64) {
	s.readers.Wait()
	earlier.readers.Wait()
	for log, startHeight := range earlier.heightByLog {
		blockCount += max(s.heightByLog[log], startHeight) - startHeight
	}
	return blockCount
}
