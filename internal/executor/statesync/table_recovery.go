package statesync

import (
	"maps"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// tableRecoveryInterval is both the pause between attempts and the silence that ends the fetching in one.
const tableRecoveryInterval = 2 * maxTransferTimeout

// tableRecovery runs beside the transfer of a genesis. If no peer supplies a chunk, each may have other damage in it.
// An attempt then fetches every peer's copy of that chunk's table, and passes the combined chunks to the transfer.
type tableRecovery struct {
	scope
	transfer *partTransfer
	timer    node.Timer
	// part is the missing part of the current attempt.
	part uint32
	// copies is aligned with peers, and nil unless the attempt is fetching. awaitedPeers have an open request.
	copies       [][]byte
	awaitedPeers map[ledger.NodeID]bool
	isStopped    bool
	// cutoff ends the fetching after the first peer has finished, since a faulty one could prolong it with every page.
	// Its delay doubles with cutoffCount, so that a slow honest peer finishes in a later attempt.
	cutoff      node.Timer
	cutoffCount int
}

func startTableRecovery(transfer *partTransfer) *tableRecovery {
	r := &tableRecovery{scope: transfer.scope, transfer: transfer}
	r.timer = r.env.NewTimer(r.handleTimeout)
	r.cutoff = r.env.NewTimer(func() {
		r.cutoffCount++
		r.combineCopies()
	})
	r.timer.Reset(tableRecoveryInterval)
	return r
}

func (r *tableRecovery) stopRecovery() {
	if r.copies != nil {
		r.isRecoveringTable = false
	}
	r.isStopped = true
	r.timer.Stop()
	r.cutoff.Stop()
}

func (r *tableRecovery) handleTimeout() {
	if r.copies != nil {
		r.combineCopies()
		return
	}
	r.timer.Reset(tableRecoveryInterval)
	if r.transfer.attemptCount <= len(r.peers) || len(r.transfer.requested) == 0 || r.transfer.receiver == nil || r.isRecoveringTable {
		return
	}
	r.isRecoveringTable, r.part = true, r.transfer.requested[0].part
	r.copies, r.awaitedPeers = make([][]byte, len(r.peers)), map[ledger.NodeID]bool{}
	for index := range r.peers {
		r.requestPage(index)
	}
}

func (r *tableRecovery) getNextPage(peerIndex int) uint32 {
	return uint32(1 + len(r.copies[peerIndex])/records.TablePageBytes)
}

func (r *tableRecovery) requestPage(peerIndex int) {
	r.awaitedPeers[r.peers[peerIndex]] = true
	request := &wire.PartRequest{Part: r.part, TablePage: r.getNextPage(peerIndex)}
	r.sendMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: request}}, r.peers[peerIndex])
}

func (r *tableRecovery) handlePage(peerIndex int, page *wire.StatePart) {
	if !r.awaitedPeers[r.peers[peerIndex]] || page.Part != r.part || page.TablePage != r.getNextPage(peerIndex) {
		return
	}
	r.timer.Reset(tableRecoveryInterval)
	delete(r.awaitedPeers, r.peers[peerIndex])
	r.copies[peerIndex] = append(r.copies[peerIndex], page.Data...)
	switch {
	case len(page.Data) == records.TablePageBytes && len(r.copies[peerIndex]) < records.MaxTableBytes:
		r.requestPage(peerIndex)
	case len(r.awaitedPeers) == 0:
		r.combineCopies()
	case !r.cutoff.IsRunning():
		const maxDelay = (records.MaxTableBytes/records.TablePageBytes + 1) * tableRecoveryInterval
		r.cutoff.Reset(timing.ComputeBackoff(tableRecoveryInterval, maxDelay, r.cutoffCount))
	}
}

func (r *tableRecovery) combineCopies() {
	copies, chunkIndex := r.copies, int(r.part)-1
	r.copies, r.awaitedPeers = nil, nil
	r.timer.Stop()
	r.cutoff.Stop()
	var chunks map[int][]byte
	r.runJob(func() (err error) {
		chunks, err = r.store.CombineTableCopies(r.getID(), chunkIndex, copies, len(r.peers)/2)
		return err
	}, func() {
		if r.isRecoveringTable = false; r.isStopped {
			return
		}
		r.timer.Reset(tableRecoveryInterval)
		for _, index := range slices.Sorted(maps.Keys(chunks)) {
			r.supplyPart(&wire.StatePart{Part: uint32(index) + 1, Data: chunks[index]})
		}
	})
}

// supplyPart passes a verified part to the transfer, as the answer of no peer, unless the transfer has it already.
func (r *tableRecovery) supplyPart(part *wire.StatePart) {
	const noPeer = 0
	t := r.transfer
	if index := slices.IndexFunc(t.requested, func(request partRequest) bool { return request.part == part.Part }); index >= 0 {
		t.closePart(t.requested[index].peer)
		t.requested = slices.Delete(t.requested, index, index+1)
	} else if index := slices.Index(t.unrequested, part.Part); index >= 0 {
		t.unrequested = slices.Delete(t.unrequested, index, index+1)
	} else {
		return
	}
	t.requested = append(t.requested, partRequest{part.Part, noPeer})
	t.openCounts[noPeer]++
	t.handlePart(noPeer, part)
}
