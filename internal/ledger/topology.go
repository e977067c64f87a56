package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// DefaultCheckpointBytes is the checkpoint interval of a new consortium.
const DefaultCheckpointBytes = 16 << 20

// Parameters are the constants of a consortium.
type Parameters struct {
	ConsortiumID    []byte
	ShardCount      int
	OrdererFaults   int
	ExecutorFaults  int
	FilterFaults    int
	CheckpointBytes uint64
}

// ParseParameters validates encoded parameters.
func ParseParameters(encoded *wire.Parameters) (Parameters, error) {
	p := Parameters{
		ConsortiumID:    encoded.GetConsortiumId(),
		ShardCount:      int(encoded.GetShardCount()),
		OrdererFaults:   int(encoded.GetOrdererFaults()),
		ExecutorFaults:  int(encoded.GetExecutorFaults()),
		FilterFaults:    int(encoded.GetFilterFaults()),
		CheckpointBytes: encoded.GetCheckpointBytes(),
	}
	switch {
	case p.ShardCount < 1 || p.ShardCount > MaxShardCount:
		return p, fmt.Errorf("shard count %d is outside 1..%d", p.ShardCount, MaxShardCount)
	case max(p.OrdererFaults, p.ExecutorFaults, p.FilterFaults) > MaxFaultBound:
		return p, fmt.Errorf("fault bounds f=%d g=%d h=%d exceed %d",
			p.OrdererFaults, p.ExecutorFaults, p.FilterFaults, MaxFaultBound)
	case p.CheckpointBytes < MaxBlocksPerCheckpoint:
		return p, fmt.Errorf("checkpoint interval %d is below %d bytes", p.CheckpointBytes, MaxBlocksPerCheckpoint)
	}
	return p, nil
}

// OrdererCount returns 3f+1.
func (p Parameters) OrdererCount() int { return 3*p.OrdererFaults + 1 }

// ExecutorCount returns 2g+1.
func (p Parameters) ExecutorCount() int { return 2*p.ExecutorFaults + 1 }

// RowCount returns h+1: the number of rows, and of filters in each.
func (p Parameters) RowCount() int { return p.FilterFaults + 1 }

// ListTier returns the nodes of a cluster at one depth: the orderers at depth
// 0, filter row r at depth r+1, then the executors. Other depths are empty.
func (p Parameters) ListTier(cluster ClusterID, depth int) []NodeID {
	var first NodeID
	var count int
	switch {
	case depth == 0:
		first, count = cluster.Orderer(0), p.OrdererCount()
	case depth > 0 && depth <= p.RowCount():
		first, count = cluster.Filter(depth-1, 0), p.RowCount()
	case depth == p.RowCount()+1:
		first, count = cluster.Executor(0), p.ExecutorCount()
	}
	nodes := make([]NodeID, count)
	for index := range nodes {
		nodes[index] = first + NodeID(index)
	}
	return nodes
}

// GetDepth returns the depth of node as ListTier counts it, or -1 for a client.
func (p Parameters) GetDepth(node NodeID) int {
	switch node.Role() {
	case RoleOrderer:
		return 0
	case RoleFilter:
		return node.Row() + 1
	case RoleExecutor:
		return p.RowCount() + 1
	default:
		return -1
	}
}

// ListOrderers returns the orderers of cluster.
func (p Parameters) ListOrderers(cluster ClusterID) []NodeID { return p.ListTier(cluster, 0) }

// ListExecutors returns the executors of cluster.
func (p Parameters) ListExecutors(cluster ClusterID) []NodeID {
	return p.ListTier(cluster, p.RowCount()+1)
}

// ListInnerNeighbors returns the tier of node's cluster one step toward the executors.
func (p Parameters) ListInnerNeighbors(node NodeID) []NodeID {
	return p.ListTier(node.Cluster(), p.GetDepth(node)+1)
}

// ListOuterNeighbors returns the tier of node's cluster one step toward the orderers.
func (p Parameters) ListOuterNeighbors(node NodeID) []NodeID {
	return p.ListTier(node.Cluster(), p.GetDepth(node)-1)
}

// ListCompanyNodes returns every node of company, by shard and then by depth.
func (p Parameters) ListCompanyNodes(company CompanyID) []NodeID {
	var nodes []NodeID
	for shard := range p.ShardCount {
		for depth := range p.RowCount() + 2 {
			nodes = append(nodes, p.ListTier(ClusterID{company, shard}, depth)...)
		}
	}
	return nodes
}

// IsNode reports whether id names an orderer, filter or executor of this topology.
func (p Parameters) IsNode(id NodeID) bool {
	return id.Cluster().Shard < p.ShardCount && slices.Contains(p.ListTier(id.Cluster(), p.GetDepth(id)), id)
}

// IsPathAllowed reports whether the topology links a and b.
func (p Parameters) IsPathAllowed(a, b NodeID) bool {
	if p.GetDepth(a) > p.GetDepth(b) {
		a, b = b, a
	}
	isSameCompany := a.Cluster().Company == b.Cluster().Company
	switch {
	case a == b:
		return false
	case a.Role() == RoleClient:
		return b.Role() == RoleOrderer && isSameCompany
	case b.Role() == RoleOrderer:
		return true
	case a.Role() == RoleExecutor:
		return isSameCompany
	default:
		return a.Cluster() == b.Cluster() && p.GetDepth(b) == p.GetDepth(a)+1
	}
}

// ComputeShard returns the shard of key: the first 8 bytes of its SHA-256, as a
// big-endian integer, modulo shardCount. If the first "{" of key is followed by
// a non-empty tag and a "}", only that tag is hashed.
func ComputeShard(key []byte, shardCount int) int { return ComputeShardHash(key).GetShard(shardCount) }

// ShardHash is the integer from which a key's shard follows.
type ShardHash uint64

// GetShard returns the key's shard.
func (h ShardHash) GetShard(shardCount int) int { return int(uint64(h) % uint64(shardCount)) }

// ComputeShardHash is the part of ComputeShard that does not depend on the shard count.
func ComputeShardHash(key []byte) ShardHash {
	if _, rest, isOpened := bytes.Cut(key, []byte("{")); isOpened {
		if tag, _, isClosed := bytes.Cut(rest, []byte("}")); isClosed && len(tag) > 0 {
			key = tag
		}
	}
	digest := sha256.Sum256(key)
	return ShardHash(binary.BigEndian.Uint64(digest[:]))
}
