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

// completeDelivery returns delivery with the streamed batches in place. If one is missing, it returns
// nil, and asks the filter to repeat the block unless that is prepared already.
func (i *inbox) completeDelivery(filter ledger.NodeID, height uint64, delivery *wire.Delivery) *wire.Delivery {
	complete, err := i.streamed.CompleteDelivery(filter, delivery)
	if err != nil {
		i.env.ReportMisbehavior(filter, err)
	} else if complete == nil && height >= i.next {
		i.receiver.SendAck(filter, func(ack *wire.Ack) { ack.Repeat = true })
	}
	return complete
}
