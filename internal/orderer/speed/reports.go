package speed

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	reportPeriod   = time.Second
	reportLifetime = 10 * reportPeriod
)

// Reports tells orderers of other clusters which peers this one finds slow, and collects their reports.
type Reports struct {
	env        node.Env
	parameters ledger.Parameters
	cluster    ledger.ClusterID
	table      *peers.SpeedTable
	sentAt     map[ledger.NodeID]time.Time
	received   map[ledger.NodeID]report
}

type report struct {
	indexMask  uint32
	receivedAt time.Time
}

// NewReports takes the table of an orderer of cluster.
func NewReports(env node.Env, parameters ledger.Parameters, cluster ledger.ClusterID, table *peers.SpeedTable) *Reports {
	return &Reports{
		env: env, parameters: parameters, cluster: cluster, table: table,
		sentAt: map[ledger.NodeID]time.Time{}, received: map[ledger.NodeID]report{},
	}
}

// SendReport names the slow peers, if there are any, to an orderer of one of collection's members.
func (r *Reports) SendReport(collection ledger.CollectionID, to ledger.NodeID) {
	slow := &wire.SlowOrderers{}
	for index := range r.parameters.OrdererCount() {
		if r.table.IsSlow(r.cluster.Orderer(index)) {
			slow.IndexMask |= 1 << index
		}
	}
	if slow.IndexMask != 0 && timing.GetRemaining(reportPeriod, r.sentAt[to], r.env.Now()) == 0 {
		r.sentAt[to] = r.env.Now()
		r.env.Send(&wire.Message{Collection: uint64(collection), Body: &wire.Message_SlowOrderers{SlowOrderers: slow}}, to)
	}
}

// HandleReport takes an orderer's report about its own cluster.
func (r *Reports) HandleReport(from ledger.NodeID, slow *wire.SlowOrderers) {
	r.received[from] = report{slow.GetIndexMask(), r.env.Now()}
}

// IsReportedSlow reports whether f+1 orderers of id's cluster have recently named it.
func (r *Reports) IsReportedSlow(id ledger.NodeID) bool {
	reporterCount := 0
	for index := range r.parameters.OrdererCount() {
		received := r.received[id.Cluster().Orderer(index)]
		if received.indexMask&(1<<id.Index()) != 0 && timing.GetRemaining(reportLifetime, received.receivedAt, r.env.Now()) > 0 {
			reporterCount++
		}
	}
	return reporterCount > r.parameters.OrdererFaults
}
