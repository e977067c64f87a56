package lanes

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// RequestPeriod is the least time between two status requests to one cluster.
	RequestPeriod = 40 * time.Millisecond
	// SilenceTimeout is the time without an answer to a status request after which an orderer counts as silent.
	SilenceTimeout = time.Second
)

// Status is an orderer's answer to a status request.
type Status struct {
	// StoredHeight is the last block whose batches of its shard the orderer has synced, with those of all earlier blocks.
	StoredHeight uint64
	IsReporting  bool
}

type peerStatus struct {
	Status
	hasAnswered bool
	// unansweredSince is the time of the first request after the last answer, or zero.
	unansweredSince time.Time
}

// StatusTable has the last status of each orderer of one company.
type StatusTable struct {
	parameters ledger.Parameters
	company    ledger.CompanyID
	// statuses is indexed by shard and then by orderer index, and requestedAt by shard.
	statuses    [][]peerStatus
	requestedAt []time.Time
}

// NewStatusTable returns a table without answers.
func NewStatusTable(parameters ledger.Parameters, company ledger.CompanyID) *StatusTable {
	t := &StatusTable{parameters: parameters, company: company, requestedAt: make([]time.Time, parameters.ShardCount)}
	for range parameters.ShardCount {
		t.statuses = append(t.statuses, make([]peerStatus, parameters.OrdererCount()))
	}
	return t
}

// StartRequest returns the orderers to which the caller must send a status request, or nil within RequestPeriod of the last one.
func (t *StatusTable) StartRequest(shard int, now time.Time) []ledger.NodeID {
	if timing.GetRemaining(RequestPeriod, t.requestedAt[shard], now) > 0 {
		return nil
	}
	t.requestedAt[shard] = now
	for index := range t.statuses[shard] {
		if peer := &t.statuses[shard][index]; peer.unansweredSince.IsZero() {
			peer.unansweredSince = now
		}
	}
	return t.parameters.ListOrderers(ledger.ClusterID{Company: t.company, Shard: shard})
}

// SetStatus takes the answer of an orderer of the table's company.
func (t *StatusTable) SetStatus(orderer ledger.NodeID, status Status) {
	t.statuses[orderer.Cluster().Shard][orderer.Index()] = peerStatus{Status: status, hasAnswered: true}
}

// RemoveStatus forgets the answer of an orderer whose connection has ended. It may return with another disk.
func (t *StatusTable) RemoveStatus(orderer ledger.NodeID) {
	t.statuses[orderer.Cluster().Shard][orderer.Index()] = peerStatus{}
}

// ListStorers returns a bit for the index of each orderer of shard that has stored the committed block at height.
func (t *StatusTable) ListStorers(shard int, height uint64) (storers uint32) {
	for index, peer := range t.statuses[shard] {
		if peer.StoredHeight >= height {
			storers |= 1 << index
		}
	}
	return storers
}

// CanReport reports whether 2f+1 orderers of shard may report the batches of the block at height. An orderer
// does not if it is disconnected, silent or recovering, or if it lags by more than the lifetime of a batch.
func (t *StatusTable) CanReport(shard int, height uint64, isLinkDown func(ledger.NodeID) bool, now time.Time) bool {
	cluster, reporterCount := ledger.ClusterID{Company: t.company, Shard: shard}, 0
	for index, peer := range t.statuses[shard] {
		isSilent := !peer.unansweredSince.IsZero() && timing.GetRemaining(SilenceTimeout, peer.unansweredSince, now) == 0
		isUnable := peer.hasAnswered && (!peer.IsReporting || height-min(peer.StoredHeight, height) > ledger.BatchLifetimeBlocks)
		if !isSilent && !isUnable && !isLinkDown(cluster.Orderer(index)) {
			reporterCount++
		}
	}
	return reporterCount > 2*t.parameters.OrdererFaults
}
