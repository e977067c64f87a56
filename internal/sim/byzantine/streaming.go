package byzantine

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// inwardVariants are those of a node that sends blocks into the firewall: an orderer or a filter.
var inwardVariants = []Variant{
	{"forge-streamed-batches", installForgedStreamedBatches},
	{"flood-streamed-batches", installStreamedBatchFlood},
	{"omit-batches", installOmittedBatches},
}

// outwardVariants are those of a node that receives such blocks: a filter or an executor.
var outwardVariants = []Variant{
	{"signal-by-requests", installSignalingRequests},
	{"omit-bodies", func(n *Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if release := message.GetRelease(); release != nil {
				n.RecordAct()
				release.Body = nil
			}
			return true
		}
	}},
}

// installForgedStreamedBatches streams other bytes, under the true digest or under their own.
func installForgedStreamedBatches(n *Node) {
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if streamed := message.GetStreamedBatch(); streamed != nil {
			n.RecordAct()
			streamed.Batch[n.Random.IntN(len(streamed.Batch))] ^= 1
			if digest := ledger.ComputeBatchDigest(streamed.Batch); n.drawOneIn(2) {
				streamed.Digest = digest[:]
			}
		}
		return true
	}
}

// installStreamedBatchFlood streams batches that are never ordered, in the names of the cluster's orderers.
// They are altered copies of real ones, so many of them parse, and some have new encapsulations.
func installStreamedBatchFlood(n *Node) {
	const batchesPerTick = 8
	lastBatches := map[uint64][]byte{}
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if streamed := message.GetStreamedBatch(); streamed != nil {
			lastBatches[message.Collection] = streamed.Batch
		}
		return true
	}
	n.OnTick = func() {
		collection := uint64(drawElement(n.Random, n.Directory.Collections...).ID)
		for range batchesPerTick {
			batch := append([]byte(nil), lastBatches[collection]...)
			if len(batch) == 0 {
				batch = make([]byte, 64)
			}
			copy(batch[n.Random.IntN(len(batch)):], drawBytes(n.Random, 4))
			digest, origin := ledger.ComputeBatchDigest(batch), drawElement(n.Random, n.Directory.ListOrderers(n.ID.Cluster())...)
			body := &wire.Message_StreamedBatch{StreamedBatch: &wire.StreamedBatch{Batch: batch, Digest: digest[:], Origin: uint32(origin)}}
			n.Inject(&wire.Message{Collection: collection, Body: body}, n.Directory.ListInnerNeighbors(n.ID)...)
		}
	}
}

// installOmittedBatches streams nothing, and replaces every batch of a delivery by its digest.
func installOmittedBatches(n *Node) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		delivery := message.GetDelivery()
		if delivery != nil && to.Role() != ledger.RoleOrderer && len(delivery.OmittedDigests) == 0 {
			for _, section := range [][][]byte{delivery.ShardBatches, delivery.CrossBatches} {
				for index, batch := range section {
					n.RecordAct()
					digest := ledger.ComputeBatchDigest(batch)
					section[index], delivery.OmittedDigests = nil, append(delivery.OmittedDigests, digest[:]...)
				}
			}
		}
		return n.DropIf(message.GetStreamedBatch() != nil)
	}
}

// installSignalingRequests answers each batch and block, or does not, according to the next bit of Secret.
// The answer asks for everything that an acknowledgement can ask for.
func installSignalingRequests(n *Node) {
	bitIndex := 0
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		if message.GetStreamedBatch() == nil && message.GetDelivery() == nil {
			return true
		}
		bitIndex++
		if Secret[bitIndex/8%len(Secret)]>>(bitIndex%8)&1 == 1 {
			ack := &wire.Ack{
				Next: uint64(1 + bitIndex/4), Repeat: true, OmitBatches: n.drawOneIn(2),
				RequestedSequence: 1, RequestedCount: 4, FirstBodyHeight: uint64(bitIndex),
			}
			n.Inject(&wire.Message{Collection: message.Collection, Body: &wire.Message_Ack{Ack: ack}}, from)
		}
		return true
	}
}
