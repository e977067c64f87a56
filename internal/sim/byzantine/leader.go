package byzantine

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// leaderVariants act mostly while the orderer leads a committee.
var leaderVariants = []Variant{
	{"twins", installTwins},
	{"equivocate", installEquivocation},
	{"censor-client", installClientCensorship},
	{"censor-company", installCompanyCensorship},
	// The shortest leader timeout is 300 ms.
	NewSlowLeader(250 * time.Millisecond),
	{"selectively-slow-leader", func(n *Node) { NewSelectivelySlowLeader(40*time.Millisecond, n.drawHalf()).Install(n) }},
	{"withhold-batches", installWithheldBatches},
	{"stale-dependencies", installStaleDependencies},
	{"non-closed-dependencies", installNonClosedDependencies},
	{"invented-dependencies", installInventedDependencies},
	{"wrong-timestamps", func(n *Node) {
		const year = 365 * 24 * time.Hour
		offset := drawElement(n.Random, year, -year, time.Minute, -time.Minute, 15*time.Second)
		NewHeaderForgery(func(_ *ledger.Collection, header *wire.Header) { header.TimestampNs += int64(offset) }).Install(n)
	}},
	{"malformed-headers", func(n *Node) {
		NewHeaderForgery(func(_ *ledger.Collection, header *wire.Header) { mutateMessage(n.Random, header) }).Install(n)
	}},
}

// NewHeaderForgery returns the variant that applies edit to the header of each
// of its proposals, and votes for the result.
func NewHeaderForgery(edit func(*ledger.Collection, *wire.Header)) Variant {
	return Variant{"forge-headers", func(n *Node) {
		var original, forged []byte
		expander := &vectorExpander{node: n, bases: map[ledger.CollectionID]*ledger.Header{}}
		n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			proposal, collection := message.GetProposal(), n.findCollection(message)
			if proposal == nil {
				return true
			}
			if !bytes.Equal(original, proposal.Header) {
				original, forged = proposal.Header, expander.forgeHeader(collection, proposal.Header, func(header *wire.Header) { edit(collection, header) })
			}
			if proposal.Header = forged; !bytes.Equal(forged, original) {
				n.injectBlockVotes(collection, forged, to)
			}
			return true
		}
	}}
}

// installEquivocation proposes an empty block in place of each real one to half
// of the voters. It also votes for every proposal, and for a block that conflicts with it.
func installEquivocation(n *Node) {
	isInOtherHalf := n.drawHalf()
	buildConflict := func(header *wire.Header) {
		removeSections(header)
		header.TimestampNs++
	}
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		if proposal := message.GetProposal(); proposal != nil {
			if isInOtherHalf(to) {
				proposal.Header, proposal.BatchDigests, proposal.Batches = editHeader(proposal.Header, buildConflict), nil, nil
				proposal.RemoteDigests, proposal.Availability = nil, nil
			}
			n.injectBlockVotes(n.findCollection(message), proposal.Header, to)
		}
		return true
	}
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
		if proposal, collection := message.GetProposal(), n.findCollection(message); proposal != nil && collection != nil {
			for _, voter := range n.ListOtherVoters(collection) {
				if isInOtherHalf(voter) {
					n.injectBlockVotes(collection, editHeader(proposal.Header, buildConflict), voter)
				} else {
					n.injectBlockVotes(collection, proposal.Header, voter)
				}
			}
		}
		return true
	}
}

// NewCensorship returns the variant that ignores each submission for which
// isCensored holds, and each batch that contains one.
func NewCensorship(isCensored func(*ledger.Submission) bool) Variant {
	return Variant{"censor", func(n *Node) {
		n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
			collection := n.findCollection(message)
			if collection == nil {
				return true
			}
			if batches := message.GetBatches(); batches != nil {
				batches.Batches = slices.DeleteFunc(batches.Batches, func(encoded []byte) bool {
					batch, err := n.Directory.ParseBatch(collection, encoded)
					return !n.DropIf(err == nil && slices.ContainsFunc(batch.Submissions, isCensored))
				})
			}
			submission, err := ledger.ParseSubmission(collection, message.GetSubmission())
			return n.DropIf(err == nil && isCensored(submission))
		}
	}}
}

// installClientCensorship censors the first session that it sees in each
// collection. That is all that identifies a client in another orderer's batch.
func installClientCensorship(n *Node) {
	targets := map[uint64]string{}
	NewCensorship(func(s *ledger.Submission) bool {
		if targets[s.Envelope.Collection] == "" {
			targets[s.Envelope.Collection] = string(s.Body.Encapsulation)
		}
		return targets[s.Envelope.Collection] == string(s.Body.Encapsulation)
	}).Install(n)
}

func installCompanyCensorship(n *Node) {
	target := drawElement(n.Random, drawElement(n.Random, n.Directory.Collections...).Committee...).Company
	NewCensorship(func(s *ledger.Submission) bool { return s.GetReplyingCluster().Company == target }).Install(n)
	censorSubmissions := n.OnReceive
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		return n.DropIf(message.GetAvailability() != nil && from.Cluster().Company == target) && censorSubmissions(from, message)
	}
}

// installWithheldBatches sends half of the voters no batch, in any kind of message.
func installWithheldBatches(n *Node) {
	isTarget := n.drawHalf()
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		if proposal := message.GetProposal(); isTarget(to) && len(proposal.GetBatches()) > 0 {
			n.RecordAct()
			proposal.Batches = proposal.Batches[1:]
		}
		return n.DropIf(isTarget(to) && (message.GetBatches() != nil || message.GetBlocks() != nil))
	}
}

// installStaleDependencies repeats the vector of its first proposal.
func installStaleDependencies(n *Node) {
	firstHeaders := map[ledger.CollectionID]*wire.Header{}
	NewHeaderForgery(func(collection *ledger.Collection, header *wire.Header) {
		if first := firstHeaders[collection.ID]; first != nil {
			header.DependencyHeights, header.DependencyPositions = first.DependencyHeights, first.DependencyPositions
		} else {
			firstHeaders[collection.ID] = header
		}
	}).Install(n)
}

// installNonClosedDependencies advances only the entries of the dependencies that
// have dependencies themselves, so the vector falls below those of the blocks that it names.
func installNonClosedDependencies(n *Node) {
	firstHeaders := map[ledger.CollectionID]*wire.Header{}
	NewHeaderForgery(func(collection *ledger.Collection, header *wire.Header) {
		if firstHeaders[collection.ID] == nil {
			firstHeaders[collection.ID] = header
		}
		first := firstHeaders[collection.ID]
		for index, id := range collection.Dependencies {
			// An added member may lack a dependency.
			if dependency := n.Directory.FindCollection(id); dependency == nil || len(dependency.Dependencies) == 0 {
				header.DependencyHeights[index], header.DependencyPositions[index] = first.DependencyHeights[index], first.DependencyPositions[index]
			}
		}
	}).Install(n)
}

// installInventedDependencies names a block that is not committed, a position at which none ends, or an entry that the collection lacks.
func installInventedDependencies(n *Node) {
	NewHeaderForgery(func(collection *ledger.Collection, header *wire.Header) {
		if count := len(collection.Dependencies); count > 0 {
			index := n.Random.IntN(count)
			header.DependencyHeights[index] += drawElement[uint64](n.Random, 0, 1, 1<<60)
			header.DependencyPositions[index]++
		} else {
			header.DependencyHeights, header.DependencyPositions = append(header.DependencyHeights, 1), append(header.DependencyPositions, 1)
		}
	}).Install(n)
}
