package byzantine

import (
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// laneVariants attack the path of a shared batch through its lane.
var laneVariants = []Variant{
	{"false-lane-reports", installFalseLaneReports},
	{"partial-lane", installPartialLane},
	{"forged-lane-batches", installForgedLaneBatches},
	{"omit-bodies", installOmittedBodies},
}

// InjectReport tells this company's voters that the node holds the batches with the encoded summaries.
func (n *Node) InjectReport(collection *ledger.Collection, height uint64, summaries ...[]byte) {
	report := &wire.LaneMessage{Body: &wire.LaneMessage_Report{Report: &wire.LaneReport{Summaries: summaries, Height: height}}}
	seat := n.getCommittee(collection).GetCluster(n.ID.Cluster().Company)
	if seat.Company != 0 && seat != n.ID.Cluster() {
		n.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Lane{Lane: report}}, n.Directory.ListOrderers(seat)...)
	}
}

// installFalseLaneReports reports each batch on its arrival, sometimes with a changed summary, and discards it. It claims to store every block.
func installFalseLaneReports(n *Node) {
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
		collection := n.findCollection(message)
		if collection == nil || !message.GetBatches().GetInLane() {
			return true
		}
		batches, _ := n.Directory.ParseBatches(collection, message.GetBatches().Batches) // A faulty peer may have sent them.
		for _, batch := range batches {
			summary := &wire.BatchSummary{}
			_ = summary.UnmarshalVT(batch.EncodeSummary()) // It was just encoded.
			if n.drawOneIn(2) {
				mutateMessage(n.Random, summary)
			}
			n.InjectReport(collection, drawElement[uint64](n.Random, 0, 1<<63), wire.Encode(summary))
		}
		return false
	}
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if status := message.GetLane().GetStatus(); status != nil {
			status.StoredHeight, status.IsReporting = 1<<63, true
			n.RecordAct()
		}
		return true
	}
}

// installPartialLane sends its own lane batches to every second member, relays none, and serves no fetch.
func installPartialLane(n *Node) {
	omittedParity := ledger.CompanyID(n.Random.IntN(2))
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		batches := message.GetBatches()
		return n.DropIf(batches.GetInLane() && (batches.Fanout == wire.Fanout_FANOUT_FROM_RELAY || to.Cluster().Company%2 == omittedParity))
	}
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool { return n.DropIf(message.GetBatchFetch() != nil) }
}

// InjectLaneBatch sends an encoded batch to every orderer of this node's lane, as its origin or as a relay, and reports it.
func (n *Node) InjectLaneBatch(collection *ledger.Collection, encoded []byte, fanout wire.Fanout) {
	var lane []ledger.NodeID
	for _, company := range n.getCommittee(collection).Members {
		lane = append(lane, n.Directory.ListOrderers(ledger.ClusterID{Company: company, Shard: n.ID.Cluster().Shard})...)
	}
	lane = slices.DeleteFunc(lane, func(id ledger.NodeID) bool { return id == n.ID || !n.Directory.IsPathAllowed(n.ID, id) })
	batches := &wire.Batches{Batches: [][]byte{encoded}, Fanout: fanout, InLane: true}
	n.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: batches}}, lane...)
	if batch, err := n.Directory.ParseBatch(collection, encoded); err == nil {
		n.InjectReport(collection, 1<<63, batch.EncodeSummary())
	}
}

// installForgedLaneBatches sends batches in which a client's signature is invalid through the lanes that it has seen in use.
func installForgedLaneBatches(n *Node) {
	var collection *ledger.Collection
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
		if message.GetBatches().GetInLane() {
			collection = n.findCollection(message)
		}
		return true
	}
	n.OnTick = func() {
		if collection != nil {
			batch := n.BuildJunkBatch(collection, 100)
			batch.Submissions[0][len(batch.Submissions[0])-crypto.SignatureSize] ^= 1
			n.InjectLaneBatch(collection, wire.Encode(batch), drawElement(n.Random, wire.Fanout_FANOUT_TO_RELAY, wire.Fanout_FANOUT_FROM_RELAY))
		}
	}
}

// installOmittedBodies replaces the single-shard bodies in its blocks and deliveries by their digests, as if a lane held them.
func installOmittedBodies(n *Node) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		collection := n.findCollection(message)
		if collection == nil || len(collection.Committee) == 1 || to.Role() != ledger.RoleOrderer {
			return true
		}
		blocks := slices.Clone(message.GetBlocks().GetBlocks())
		for _, attested := range append(slices.Clone(message.GetHistoryPage().GetBlocks()), message.GetAnchor().GetBlock()) {
			blocks = append(blocks, attested.GetBlock())
		}
		for _, block := range blocks {
			if len(block.GetBatches()) > 0 {
				n.omitOtherShards(collection, block, to.Cluster().Shard)
			}
		}
		if delivery := message.GetDelivery(); len(delivery.GetShardBatches()) > 0 && len(delivery.ShardDigests) == 0 {
			for _, encoded := range delivery.ShardBatches {
				digest := ledger.ComputeBatchDigest(encoded)
				delivery.ShardDigests = append(delivery.ShardDigests, digest[:]...)
			}
			delivery.ShardBatches = nil
			n.RecordAct()
		}
		return true
	}
}

func (n *Node) omitOtherShards(collection *ledger.Collection, block *wire.Block, keptShard int) {
	batches, _ := n.Directory.ParseBatches(collection, block.Batches) // The honest machine encoded them.
	digests := make([][]byte, n.Directory.ShardCount)
	copy(digests, block.RemoteDigests)
	for shard := range digests {
		if shard != keptShard && len(digests[shard]) == 0 {
			digests[shard] = ledger.JoinDigests(ledger.SelectSection(batches, shard))
		}
	}
	kept := slices.Concat(ledger.SelectSection(batches, keptShard), ledger.SelectSection(batches, n.Directory.ShardCount))
	if len(kept) < len(batches) {
		block.Batches, block.RemoteDigests = ledger.EncodeBatches(kept), digests
		n.RecordAct()
	}
}
