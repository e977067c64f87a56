package byzantine

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ListOtherVoters returns the committee of collection without this node.
func (n *Node) ListOtherVoters(collection *ledger.Collection) []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(n.getCommittee(collection).Voters), func(id ledger.NodeID) bool { return id == n.ID })
}

func (n *Node) getCommittee(collection *ledger.Collection) *consensus.Committee {
	if n.options.GetCommittee != nil {
		return n.options.GetCommittee(collection)
	}
	return consensus.NewCommittee(n.Directory.Parameters, collection)
}

func (n *Node) sign(message []byte) *wire.Signature {
	return &wire.Signature{Signer: uint32(n.ID), Signature: n.signer.Sign(message)}
}

// InjectVote signs ballot, whatever the voting rules say, and sends the vote.
func (n *Node) InjectVote(collection *ledger.Collection, ballot consensus.Ballot, to ...ledger.NodeID) {
	votes := ballot.BuildVotes(n.sign(ballot.Frame(collection.ID)))
	votes.Direct = true
	n.Inject(&wire.Message{Collection: uint64(collection.ID), Epoch: consensus.GetEpoch(ballot.Term), Body: &wire.Message_Votes{Votes: votes}}, to...)
}

// injectBlockVotes votes to notarize and to finalize the block with the given header.
func (n *Node) injectBlockVotes(collection *ledger.Collection, encodedHeader []byte, to ...ledger.NodeID) {
	header, err := n.Directory.ParseHeader(collection, encodedHeader)
	if err != nil {
		return
	}
	for _, kind := range []wire.VoteKind{wire.VoteKind_VOTE_KIND_NOTARIZE, wire.VoteKind_VOTE_KIND_FINALIZE} {
		n.InjectVote(collection, consensus.Ballot{Kind: kind, Round: consensus.Round{Term: header.Term, Height: header.Height}, Hash: header.Hash}, to...)
	}
}

// InjectBatch offers batch as overdue to the committee of collection and to this node's cluster. It sets the base height.
func (n *Node) InjectBatch(collection *ledger.Collection, batch *wire.Batch) {
	batch.BaseHeight = n.GetDeliveredHeight(collection)
	n.injectEncodedBatch(collection, wire.Encode(batch))
}

func (n *Node) injectEncodedBatch(collection *ledger.Collection, encoded []byte) {
	receivers := n.ListOtherVoters(collection)
	for _, peer := range n.Directory.ListOrderers(n.ID.Cluster()) {
		if peer != n.ID && !slices.Contains(receivers, peer) {
			receivers = append(receivers, peer)
		}
	}
	batches := &wire.Batches{Batches: [][]byte{encoded}, Overdue: true}
	n.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: batches}}, receivers...)
}

// editHeader returns a copy of an encoded header with edit applied.
func editHeader(encoded []byte, edit func(*wire.Header)) []byte {
	header := &wire.Header{}
	_ = header.UnmarshalVT(encoded) // What decodes is edited.
	edit(header)
	return wire.Encode(header)
}

// removeSections makes header that of an empty block with the same parent.
func removeSections(header *wire.Header) {
	for index, section := range header.Sections {
		header.LogBytes -= uint64(section.ByteCount)
		header.Sections[index] = &wire.SectionSummary{}
	}
}
