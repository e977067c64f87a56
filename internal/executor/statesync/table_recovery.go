package statesync

import (
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// tableRecoveryInterval is both the pause between attempts and the silence that ends the fetching in one.
const tableRecoveryInterval = 16 * time.Second

// tableRecovery runs beside the transfer of a genesis or a base. If no peer supplies a chunk, each may have other damage in it.
// An attempt then fetches every peer's copy of that chunk's table, and passes the combined chunks to the transfer.
// If that fails for a base, it abandons the transfer, since the peers may have another origin.
type tableRecovery struct {
	scope
	transfer *partTransfer
	combine  combineFunc
	timer    node.Timer
	// part is the missing part of the current attempt.
	part uint32
	// copies and requests are aligned with peers, and nil unless the attempt is fetching.
	copies    [][]byte
	requests  []*fetch.Transfer
	isStopped bool
	// cutoff ends the fetching after the first peer has finished, since a faulty one could prolong it with every page.
	// Its delay doubles with cutoffCount, so that a slow honest peer finishes in a later attempt.
	cutoff      node.Timer
	cutoffCount int
}

// combineFunc is the type of records.SnapshotReceiver.CombineTableCopies. It runs in a job.
type combineFunc func(chunkIndex int, copies [][]byte, faultBound int) (map[int][]byte, error)

func (t *partTransfer) startTableRecovery(combine combineFunc) {
	r := &tableRecovery{scope: t.scope, transfer: t, combine: combine}
	r.timer = r.env.NewTimer(r.handleTimeout)
	r.cutoff = r.env.NewTimer(func() {
		r.cutoffCount++
		r.combineCopies()
	})
	r.timer.Reset(tableRecoveryInterval)
	t.recovery = r
}

// stopRecovery accepts a nil r.
func (r *tableRecovery) stopRecovery() {
	if r == nil {
		return
	}
	if r.copies != nil {
		r.isRecoveringTable = false
	}
	r.isStopped = true
	r.stopFetching()
}

func (r *tableRecovery) stopFetching() {
	for _, request := range r.requests {
		request.Cancel()
	}
	r.copies, r.requests = nil, nil
	r.timer.Stop()
	r.cutoff.Stop()
}

func (r *tableRecovery) handleTimeout() {
	if r.copies != nil {
		r.combineCopies()
		return
	}
	r.timer.Reset(tableRecoveryInterval)
	t := r.transfer
	failedIndex := slices.IndexFunc(t.requested, func(request *partRequest) bool { return t.failureCounts[request.part] > 0 })
	if failedIndex < 0 || t.receiver == nil || r.isRecoveringTable {
		return
	}
	r.isRecoveringTable, r.part = true, t.requested[failedIndex].part
	r.copies, r.requests = make([][]byte, len(r.peers)), make([]*fetch.Transfer, len(r.peers))
	for index := range r.peers {
		r.requestPage(index)
	}
}

func (r *tableRecovery) requestPage(peerIndex int) {
	query := &wire.PartRequest{Part: r.part, Height: r.transfer.height, TablePage: uint32(1 + len(r.copies[peerIndex])/records.TablePageBytes)}
	handlePage := func(_ ledger.NodeID, data []byte) { r.handlePage(peerIndex, data) }
	r.requests[peerIndex] = r.fetcher.StartTransfer(r.buildPartRequest(query, r.peers[peerIndex:peerIndex+1], handlePage))
}

func (r *tableRecovery) handlePage(peerIndex int, data []byte) {
	r.timer.Reset(tableRecoveryInterval)
	r.requests[peerIndex], r.copies[peerIndex] = nil, append(r.copies[peerIndex], data...)
	switch {
	case len(data) == records.TablePageBytes && len(r.copies[peerIndex]) < records.MaxTableBytes:
		r.requestPage(peerIndex)
	case !slices.ContainsFunc(r.requests, (*fetch.Transfer).IsActive):
		r.combineCopies()
	case !r.cutoff.IsRunning():
		const maxDelay = (records.MaxTableBytes/records.TablePageBytes + 1) * tableRecoveryInterval
		r.cutoff.Reset(timing.ComputeBackoff(tableRecoveryInterval, maxDelay, r.cutoffCount))
	}
}

func (r *tableRecovery) combineCopies() {
	copies, chunkIndex := r.copies, int(r.part)-1
	r.stopFetching()
	var chunks map[int][]byte
	r.runJob(func() (err error) {
		chunks, err = r.combine(chunkIndex, copies, len(r.peers)/2)
		return err
	}, func() {
		if r.isRecoveringTable = false; r.isStopped {
			return
		}
		if chunks == nil && r.transfer.height != genesisHeight {
			r.transfer.abandon()
			r.transfer.advance()
			return
		}
		r.timer.Reset(tableRecoveryInterval)
		for _, index := range slices.Sorted(maps.Keys(chunks)) {
			r.transfer.storePart(uint32(index)+1, chunks[index], func(error) {})
		}
	})
}
