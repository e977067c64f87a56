package byzantine

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ordererVariants act whether or not the orderer leads.
var ordererVariants = []Variant{
	{"withhold-votes", func(n *Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			return n.DropIf(len(message.GetVotes().GetSignatures()) == 1 || message.GetTermStart() != nil || message.GetAttestations() != nil)
		}
	}},
	{"withhold-certificates", func(n *Node) {
		// As a relay, it serves nobody or only half of its cluster.
		isSelective, isTarget := n.drawOneIn(2), n.drawHalf()
		n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			hasCertificate := len(message.GetVotes().GetSignatures()) > 1 || len(message.GetStatus().GetCertificates()) > 0
			return n.DropIf(hasCertificate && (!isSelective || isTarget(to)))
		}
	}},
	{"withhold-deliveries", func(n *Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			return n.DropIf(message.GetDelivery() != nil || message.GetDeliveries() != nil)
		}
	}},
	{"forge-rejections", installForgedRejections},
	{"forge-receipts", installForgedReceipts},
	{"complain", installComplaints},
	{"false-delays", installFalseDelays},
	NewSlowRelay(40 * time.Millisecond),
	{"recovery-batches", installRecoveryBatches},
	{"false-reports", installFalseReports},
	{"false-attestations", installFalseAttestations},
	{"replay-submissions", installReplays},
}

// installForgedRejections rejects every submission, and orders some of them anyway.
func installForgedRejections(n *Node) {
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		if from.Role() != ledger.RoleClient {
			return true
		}
		id := ledger.ComputeSubmissionID(message.GetSubmission())
		rejection := &wire.Rejection{SubmissionId: id[:], Reason: wire.RejectionReason(n.Random.IntN(len(wire.RejectionReason_name) + 1))}
		n.Inject(&wire.Message{Collection: message.Collection, Body: &wire.Message_Rejection{Rejection: rejection}}, from)
		return n.drawOneIn(2)
	}
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool { return !HasReceipts(message) }
}

// HasReceipts reports whether message proves replies to a client.
func HasReceipts(message *wire.Message) bool {
	return message.GetReceipts() != nil || message.GetBundleReceipts() != nil
}

// installForgedReceipts sends a changed receipt as a verified one, or the valid one of another submission.
func installForgedReceipts(n *Node) {
	var earlier sample[*wire.Message]
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		if !HasReceipts(message) {
			return true
		}
		forged := CloneMessage(message)
		if shared := forged.GetBundleReceipts(); shared != nil {
			shared.IsUnverified = false
			mutateMessage(n.Random, shared)
			n.Inject(forged, to)
			return false
		}
		if len(earlier) > 0 && n.drawOneIn(2) {
			forged.Body = CloneMessage(drawElement(n.Random, earlier...)).Body
		} else {
			forged.GetReceipts().IsUnverified = false
			mutateMessage(n.Random, forged.GetReceipts())
		}
		forged.GetReceipts().SubmissionId = message.GetReceipts().SubmissionId
		n.Inject(forged, to)
		earlier.add(n.Random, message)
		return false
	}
}

// installComplaints complains about the current term and the next one in every collection.
func installComplaints(n *Node) {
	n.OnTick = func() {
		for _, status := range n.Honest.GetStatus().Collections {
			if status.Term != 0 {
				collection := n.Directory.FindCollection(n.Directory.ComputeCollectionID(status.Name))
				ballot := consensus.Ballot{Kind: wire.VoteKind_VOTE_KIND_COMPLAIN, Round: consensus.Round{Term: status.Term + n.Random.Uint64N(2)}}
				n.InjectVote(collection, ballot, n.ListOtherVoters(collection)...)
			}
		}
	}
}

// installRecoveryBatches claims that it, or another voter, has lost its disk.
func installRecoveryBatches(n *Node) {
	n.OnTick = func() {
		if n.drawOneIn(3) {
			collection := drawElement(n.Random, n.Directory.Collections...)
			origin := drawElement(n.Random, n.ID, drawElement(n.Random, n.ListOtherVoters(collection)...))
			n.InjectBatch(collection, &wire.Batch{Origin: uint32(origin), RecoveryNonce: drawBytes(n.Random, 16)})
		}
	}
}

// installFalseReports hides its notarized round from a new leader, or invents a higher one.
func installFalseReports(n *Node) {
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if start := message.GetTermStart(); start != nil {
			n.RecordAct()
			if report := start.Report; n.drawOneIn(2) {
				report.NotarizedTerm, report.NotarizedHeight, start.Certificate = 0, 0, nil
			} else {
				report.NotarizedHeight++
			}
			start.Report.Signature = n.sign(consensus.FrameReport(ledger.CollectionID(message.Collection), start.Report))
		}
		return true
	}
}

// installFalseAttestations attests blocks that never committed and checkpoints that never left the firewall.
func installFalseAttestations(n *Node) {
	// buildAttestations returns f+1 signatures by this node, under its own name or its peers'.
	buildAttestations := func(message []byte) (signatures []*wire.Signature) {
		isImpersonating := n.drawOneIn(2)
		for index := range n.Directory.OrdererFaults + 1 {
			if signatures = append(signatures, n.sign(message)); isImpersonating {
				signatures[index].Signer = uint32(n.ID.Cluster().Orderer(index))
			}
		}
		return signatures
	}
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Message_Attestations:
			for index := range body.Attestations.Signatures {
				body.Attestations.Signatures[index] = n.signer.Sign(ledger.FrameBlockAttestation(ledger.Hash{}))
			}
		case *wire.Message_Delivery:
			header := editHeader(body.Delivery.Header, removeSections)
			body.Delivery = &wire.Delivery{Header: header, Attestations: buildAttestations(ledger.FrameBlockAttestation(ledger.ComputeHash("header", header)))}
		case *wire.Message_Checkpoint:
			statement := n.inventCheckpoint(message)
			body.Checkpoint = &wire.StableCheckpoint{Statement: statement, Attestations: []*wire.Signature{n.sign(ledger.FrameCheckpointAttestation(statement))}}
		case *wire.Message_Probe:
			statement := n.inventCheckpoint(message)
			body.Probe.Checkpoint = &wire.StableCheckpoint{Statement: statement, Attestations: buildAttestations(ledger.FrameCheckpointAttestation(statement))}
		default:
			return true
		}
		n.RecordAct()
		return true
	}
}

func (n *Node) inventCheckpoint(message *wire.Message) []byte {
	number, cluster := 1+n.Random.Uint64N(1<<20), n.ID.Cluster()
	return wire.Encode(&wire.Statement{
		Collection: message.Collection, Company: uint32(cluster.Company), Shard: uint32(cluster.Shard),
		Sequence: number, Height: number, LogBytes: number, StateMac: drawBytes(n.Random, len(ledger.Hash{})),
	})
}

// installReplays orders again the submissions of any origin, some with a changed envelope.
func installReplays(n *Node) {
	var seen sample[*ledger.Submission]
	n.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
		if collection := n.findCollection(message); collection != nil {
			batches, _ := n.Directory.ParseBatches(collection, slices.Concat(message.GetBatches().GetBatches(), message.GetProposal().GetBatches()))
			for _, batch := range batches {
				for _, each := range batch.Submissions {
					seen.add(n.Random, each)
				}
			}
		}
		return true
	}
	n.OnTick = func() {
		if len(seen) == 0 || !n.drawOneIn(3) {
			return
		}
		replayed := drawElement(n.Random, seen...)
		collection := n.Directory.FindCollection(ledger.CollectionID(replayed.Envelope.Collection))
		encoded := replayed.Encoded
		if n.drawOneIn(4) {
			encoded = n.RelabelSubmission(encoded, func(envelope *wire.Envelope) { envelope.CrossShard = !envelope.CrossShard })
		}
		n.InjectSubmission(collection, encoded)
	}
}

// InjectSubmission offers an encoded submission in a batch of the cluster that its envelope names.
func (n *Node) InjectSubmission(collection *ledger.Collection, encoded []byte) {
	if s, err := ledger.ParseSubmission(collection, encoded); err == nil {
		origin := s.GetReplyingCluster().Orderer(n.ID.Index())
		n.InjectBatch(collection, &wire.Batch{Origin: uint32(origin), CrossShard: s.Envelope.CrossShard, Submissions: [][]byte{encoded}})
	}
}

// RelabelSubmission is EditEnvelope with a new signature by this orderer, so that other orderers accept the result.
func (n *Node) RelabelSubmission(encoded []byte, edit func(*wire.Envelope)) []byte {
	body := &wire.Submission{}
	_ = body.UnmarshalVT(EditEnvelope(encoded, func(envelope *wire.Envelope) { // EditEnvelope's result decodes.
		edit(envelope)
		envelope.SigningKey, _ = crypto.DerivePublicKey(n.config.SigningSeed) // The node has started with this seed.
	}))
	body.Signature = nil
	return ledger.SignSubmission(n.signer, body)
}

// EditEnvelope returns a copy of an encoded submission with edit applied to its envelope.
func EditEnvelope(encoded []byte, edit func(*wire.Envelope)) []byte {
	body, envelope := &wire.Submission{}, &wire.Envelope{}
	_ = body.UnmarshalVT(encoded) // What decodes is edited.
	_ = envelope.UnmarshalVT(body.Envelope)
	edit(envelope)
	body.Envelope = wire.Encode(envelope)
	return wire.Encode(body)
}
