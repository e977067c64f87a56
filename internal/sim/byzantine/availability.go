package byzantine

import (
	"bytes"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/wire"
)

// availabilityVariants attack the path of a batch from its origin to its block.
var availabilityVariants = []Variant{
	{"partial-batches", installPartialBatches},
	{"unorderable-batches", installUnorderableBatches},
	{"forged-submissions", installForgedSubmissions},
	{"false-availability", installFalseAvailability},
	{"repeat-batches", installRepeatedBatches},
	{"invented-batches", installInventedBatches},
}

// GetDeliveredHeight returns the honest machine's height in collection.
func (n *Node) GetDeliveredHeight(collection *ledger.Collection) uint64 {
	for _, status := range n.Honest.GetStatus().Collections {
		if status.Name == collection.Name {
			return status.Height
		}
	}
	return 0
}

// SignAvailability returns this node's availability vote for encoded summaries, whether or not it holds their batches.
func (n *Node) SignAvailability(collection *ledger.Collection, height uint64, summaries ...[]byte) *wire.Availability {
	return mempool.SignVote(mempool.Config{Self: n.ID, Collection: collection, Signer: n.signer}, height, summaries)
}

// installPartialBatches gives its batches to as few peers as a certificate needs, and serves no fetch.
func installPartialBatches(n *Node) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		distance := (to.Index() - n.ID.Index() + n.Directory.OrdererCount()) % n.Directory.OrdererCount()
		return n.DropIf(message.GetBatches() != nil && distance > 2*n.Directory.OrdererFaults)
	}
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool { return n.DropIf(message.GetBatchFetch() != nil) }
}

// BuildJunkBatch returns a batch of this node with one signed submission that does not decrypt.
func (n *Node) BuildJunkBatch(collection *ledger.Collection, byteCount int, minimums ...*wire.MinimumPosition) *wire.Batch {
	cluster := n.ID.Cluster()
	envelope := &wire.Envelope{
		Collection: uint64(collection.ID), Company: uint32(cluster.Company), Shard: uint32(cluster.Shard),
		TransactionCount: 1, Minimums: minimums,
	}
	encoded := ledgertest.BuildSubmission(n.Directory.Suite, envelope, n.Random.Uint64(), make([]byte, byteCount))
	return &wire.Batch{Origin: uint32(n.ID), BaseHeight: n.GetDeliveredHeight(collection), Submissions: [][]byte{encoded}}
}

// installUnorderableBatches offers batches whose minimum position never comes.
func installUnorderableBatches(n *Node) {
	n.OnTick = func() {
		collection := drawElement(n.Random, n.Directory.Collections...)
		minimum := &wire.MinimumPosition{Collection: n.Random.Uint64(), Position: 1 << 60}
		n.InjectBatch(collection, n.BuildJunkBatch(collection, n.Random.IntN(4<<10), minimum))
	}
}

// installForgedSubmissions offers batches in which a client's signature is invalid.
func installForgedSubmissions(n *Node) {
	n.OnTick = func() {
		collection := drawElement(n.Random, n.Directory.Collections...)
		batch := n.BuildJunkBatch(collection, 100)
		batch.Submissions[0][len(batch.Submissions[0])-crypto.SignatureSize] ^= 1
		n.InjectBatch(collection, batch)
	}
}

// installFalseAvailability votes at wrong heights and for changed summaries, and voids its own votes.
func installFalseAvailability(n *Node) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		collection, original := n.findCollection(message), message.GetAvailability()
		if len(original.GetVotes()) != 1 {
			return true
		}
		if n.drawOneIn(3) {
			summary := &wire.BatchSummary{}
			_ = summary.UnmarshalVT(original.Summaries[0]) // The honest machine encoded it.
			mutateMessage(n.Random, summary)
			original.Summaries[0] = wire.Encode(summary)
		}
		forged := n.SignAvailability(collection, drawElement(n.Random, 0, original.Votes[0].Height, 1<<63), original.Summaries...)
		forged.Overdue = n.drawOneIn(2)
		n.Inject(&wire.Message{Collection: message.Collection, Body: &wire.Message_Availability{Availability: forged}}, to)
		if n.drawOneIn(4) {
			nonce := drawBytes(n.Random, 16)
			n.injectEncodedBatch(collection, ledger.EncodeRecoveryBatch(n.signer, collection.ID, n.ID, original.Votes[0].Height, nonce))
		}
		return false
	}
}

// NewContentForgery returns the variant that proposes, and votes for, the content of another proposal
// in place of its own. selectContent returns that proposal, or nil to leave one unchanged.
func NewContentForgery(selectContent func(*ledger.Collection, *wire.Proposal) *wire.Proposal) Variant {
	return Variant{"forge-content", func(n *Node) {
		var original []byte
		var content *wire.Proposal
		n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			proposal, collection := message.GetProposal(), n.findCollection(message)
			if proposal == nil {
				return true
			}
			if !bytes.Equal(original, proposal.Header) {
				original, content = proposal.Header, selectContent(collection, CloneMessage(message).GetProposal())
			}
			if content != nil {
				replaceContent(proposal, content)
				n.injectBlockVotes(collection, proposal.Header, to)
			}
			return true
		}
	}}
}

func replaceContent(proposal, content *wire.Proposal) {
	var sections []*wire.SectionSummary
	editHeader(content.Header, func(header *wire.Header) { sections = header.Sections })
	proposal.Header = editHeader(proposal.Header, func(header *wire.Header) {
		removeSections(header)
		header.Sections = sections
		for _, section := range sections {
			header.LogBytes += uint64(section.ByteCount)
		}
	})
	proposal.BatchDigests, proposal.Batches = content.BatchDigests, content.Batches
	proposal.RemoteDigests, proposal.Availability = content.RemoteDigests, content.Availability
}

// installRepeatedBatches proposes the batches of its previous block again.
func installRepeatedBatches(n *Node) {
	previous := map[ledger.CollectionID]*wire.Proposal{}
	NewContentForgery(func(collection *ledger.Collection, proposal *wire.Proposal) *wire.Proposal {
		repeated := previous[collection.ID]
		previous[collection.ID] = proposal
		return repeated
	}).Install(n)
}

// BuildRemoteContent returns, for NewContentForgery, a proposal of one remote batch with the given certificate.
func (n *Node) BuildRemoteContent(summary *ledger.BatchSummary, certificate *wire.Availability) *wire.Proposal {
	sections, digests := n.Directory.SummarizeSections([]*ledger.BatchSummary{summary}, ledger.CurrentFormat.GetRules())
	return &wire.Proposal{
		Header: wire.Encode(&wire.Header{Sections: sections}), RemoteDigests: digests[:n.Directory.ShardCount],
		Availability: wire.Encode(certificate),
	}
}

// installInventedBatches proposes a batch that nobody holds, with votes that it has signed in the holders' names.
func installInventedBatches(n *Node) {
	NewContentForgery(func(collection *ledger.Collection, _ *wire.Proposal) *wire.Proposal {
		cluster, height := n.ID.Cluster(), n.GetDeliveredHeight(collection)
		cluster.Shard = (cluster.Shard + 1) % n.Directory.ShardCount
		summary := &ledger.BatchSummary{
			Digest: ledger.Hash(drawBytes(n.Random, len(ledger.Hash{}))), Origin: cluster.Orderer(0), Section: cluster.Shard,
			BaseHeight: height, TransactionCount: 1, ByteCount: 100,
		}
		certificate := n.SignAvailability(collection, height, summary.EncodeSummary())
		own := certificate.Votes[0]
		certificate.Votes = nil
		for index := range 2*n.Directory.OrdererFaults + 1 {
			signature := &wire.Signature{Signer: uint32(cluster.Orderer(index)), Signature: own.Signature.Signature}
			certificate.Votes = append(certificate.Votes,
				&wire.AvailabilityVote{Height: height, SummaryHashes: own.SummaryHashes, Signature: signature})
		}
		return n.BuildRemoteContent(summary, certificate)
	}).Install(n)
}
