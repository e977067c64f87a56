package executor

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// firewallQuotas bound, over all collections, what an executor holds for its streams with the last row of filters.
type firewallQuotas struct {
	bodies *stream.Quota
	// batches is indexed like the row.
	batches []*stream.Quota
}

func newFirewallQuotas(parameters ledger.Parameters) firewallQuotas {
	return firewallQuotas{stream.NewBodyQuota(parameters), stream.NewReceivedBatchQuotas(parameters, parameters.RowCount())}
}

// addStreamedBatch holds a batch until a delivery names it. It returns the batch if this is its first copy.
// Only the digest is verified: the batch may be malformed, and may never be committed.
func (i *inbox) addStreamedBatch(filter ledger.NodeID, streamed *wire.StreamedBatch) *stream.Batch {
	batch, err := i.streamed.AddBatch(filter, streamed)
	if err != nil {
		i.env.ReportMisbehavior(filter, err)
	}
	return batch
}

// completeDelivery returns delivery with the streamed batches in place, or nil if one is missing.
func (i *inbox) completeDelivery(filter ledger.NodeID, header *ledger.Header, delivery *wire.Delivery) *wire.Delivery {
	complete, err := i.streamed.CompleteDelivery(filter, delivery)
	if state := &i.filters[filter.Index()]; err != nil {
		i.env.ReportMisbehavior(filter, err)
	} else if complete == nil && header.Height >= i.next {
		state.missedHeight, state.missTimeout = header.Height, stream.ComputeMissTimeout(header, i.worker.cluster.Shard)
		i.watchMisses()
	}
	return complete
}

// hasMissedNextBlock reports whether filter has sent the next block or a later one without all batches, and no other copy can replace that.
// An unverified copy counts only until one has been invalid, since a faulty filter could keep sending them.
func (i *inbox) hasMissedNextBlock(state *filterState) bool {
	next := i.getAckedNext()
	return state.missedHeight >= next && (i.pending[next] == nil || i.invalidHeight == next)
}

// watchMisses runs after each change of the next block or of its copies. Only one filter sends a large batch,
// so another one's delivery can overtake it. That filter is asked for a repetition only after a timeout.
func (i *inbox) watchMisses() {
	for index := range i.filters {
		switch state := &i.filters[index]; {
		case !i.hasMissedNextBlock(state):
			state.missTimer.Stop()
		case state.timedHeight != i.getAckedNext() || !state.missTimer.IsRunning():
			state.timedHeight = i.getAckedNext()
			state.missTimer.Reset(state.missTimeout)
		}
	}
}

func (i *inbox) requestRepetition(filter ledger.NodeID) {
	if state := &i.filters[filter.Index()]; i.hasMissedNextBlock(state) {
		state.missedHeight = 0
		i.receiver.SendAck(filter, func(ack *wire.Ack) { ack.Repeat = true })
	}
}
