package delivery

import (
	"errors"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A response to a DeliveryRequest ends at either limit.
	maxFetchedBlocks = 16
	maxFetchedBytes  = ledger.MaxBlockBytes
	// maxUnreportedLag is the number of blocks by which an acknowledgement of a healthy follower may lag.
	maxUnreportedLag = 8
)

// probeLaggingFollower tells a follower that has paused this voter how far it lags. A stream is
// silent while its receiver makes any progress, and a busy shared collection sends no separate attestations.
func (d *Deliverer) probeLaggingFollower(follower ledger.NodeID, ack *wire.Ack) {
	if height := d.log.GetDelivered().Height; ack.Paused && !ack.Rewind && ack.Next < height && height-ack.Next >= maxUnreportedLag {
		d.senders.SendProbe(follower)
	}
}

// handleDeliveryRequest serves the delivered blocks that this cluster has ordered, as its streams do.
func (d *Deliverer) handleDeliveryRequest(follower ledger.NodeID, message *wire.Message) error {
	if follower.Cluster() == d.Self.Cluster() {
		return errors.New("delivery request is from this cluster, or has no request ID")
	}
	request := message.GetDeliveryRequest()
	d.Fetcher.ServeQuery(follower, message, fetch.SelectPriority(request.GetFirstHeight(), d.log.GetDelivered().Height), func(respond fetch.Responder) {
		var heights []uint64
		lastHeight := min(request.GetLastHeight(), d.log.GetDelivered().Height)
		for height := request.GetFirstHeight(); height >= d.log.GetFirstHeight() && height <= lastHeight && d.isVoterAt(height); height++ {
			if heights = append(heights, height); len(heights) == maxFetchedBlocks {
				break
			}
		}
		d.log.ReadDeliveries(heights, follower.Cluster().Shard, maxFetchedBytes, func(deliveries []*wire.Delivery) {
			response := &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: deliveries}}}
			respond(response, len(deliveries)*peers.BlockReadCostBytes)
		})
	})
	return nil
}
