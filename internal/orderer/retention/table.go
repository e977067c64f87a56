package retention

import (
	"math"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Table holds each orderer's last status of one collection, including the own one.
type Table struct {
	parameters ledger.Parameters
	company    ledger.CompanyID
	statuses   map[ledger.NodeID]*wire.RetentionStatus
}

// NewTable returns the empty table of an orderer of company.
func NewTable(parameters ledger.Parameters, company ledger.CompanyID) *Table {
	return &Table{parameters: parameters, company: company, statuses: map[ledger.NodeID]*wire.RetentionStatus{}}
}

// SetStatus copies the status of an orderer. Its heights may decrease, as after a restore.
func (t *Table) SetStatus(orderer ledger.NodeID, status *wire.RetentionStatus) {
	t.statuses[orderer] = &wire.RetentionStatus{
		ReleasedHeight: status.GetReleasedHeight(), CompanyHeight: status.GetCompanyHeight(), Horizon: status.GetHorizon(),
	}
}

// findCommonHeight returns the highest height that ordererCount orderers of cluster have reached.
func (t *Table) findCommonHeight(cluster ledger.ClusterID, ordererCount int, getHeight func(*wire.RetentionStatus) uint64) uint64 {
	var heights []uint64
	for _, orderer := range t.parameters.ListOrderers(cluster) {
		heights = append(heights, getHeight(t.statuses[orderer]))
	}
	slices.Sort(heights)
	return heights[len(heights)-ordererCount]
}

// GetShardHeight returns the height that 2f+1 orderers of one of this company's shards have released.
func (t *Table) GetShardHeight(shard int) uint64 {
	cluster := ledger.ClusterID{Company: t.company, Shard: shard}
	return t.findCommonHeight(cluster, 2*t.parameters.OrdererFaults+1, (*wire.RetentionStatus).GetReleasedHeight)
}

// GetMemberHeight returns the height that all clusters of the company with seat have released.
func (t *Table) GetMemberHeight(seat ledger.ClusterID) uint64 {
	if seat.Company != t.company {
		return t.findCommonHeight(seat, t.parameters.OrdererFaults+1, (*wire.RetentionStatus).GetCompanyHeight)
	}
	height := uint64(math.MaxUint64)
	for shard := range t.parameters.ShardCount {
		height = min(height, t.GetShardHeight(shard))
	}
	return height
}

// FindHighestHorizon returns the highest horizon that an orderer of cluster states, which may be false.
func (t *Table) FindHighestHorizon(cluster ledger.ClusterID) uint64 {
	return t.findCommonHeight(cluster, 1, (*wire.RetentionStatus).GetHorizon)
}

// ComputeHorizon returns the height that the companies of all seats have released, up to maxHeight, or a higher horizon that
// an honest orderer of this company has. Only voters hear from other companies, so a follower relies on the latter.
func (t *Table) ComputeHorizon(seats []ledger.ClusterID, maxHeight uint64) uint64 {
	horizon := min(maxHeight, t.GetMemberHeight(ledger.ClusterID{Company: t.company}))
	for _, seat := range seats {
		horizon = min(horizon, t.GetMemberHeight(seat))
	}
	for shard := range t.parameters.ShardCount {
		cluster := ledger.ClusterID{Company: t.company, Shard: shard}
		horizon = max(horizon, t.findCommonHeight(cluster, t.parameters.OrdererFaults+1, (*wire.RetentionStatus).GetHorizon))
	}
	return horizon
}
