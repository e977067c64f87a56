package byzantine

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// wrongValue is what a faulty executor claims that a record holds.
const wrongValue = "999999"

var executorVariants = []Variant{
	{"wrong-results", installWrongResults},
	{"wrong-values", installWrongValues},
	{"corrupt-transfer", installCorruptTransfer},
	{"hide-data", installHiddenData},
	{"withhold-shares", func(n *Node) {
		// Checkpoint shares still pass, so that a checkpoint can be certified before a bundle.
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			return n.DropIf(len(message.GetRelease().GetBody()) > 0)
		}
	}},
	{"false-requests", installFalseRequests},
}

// editRelease applies edit to the statement of release, and signs the result with the node's share.
func (n *Node) editRelease(release *wire.Release, edit func(*wire.Statement)) {
	statement := &wire.Statement{}
	_ = statement.UnmarshalVT(release.Statement) // The honest machine encoded it.
	edit(statement)
	release.Statement = wire.Encode(statement)
	release.Signature = n.signer.Sign(ledger.FrameStatement(release.Statement))
	n.RecordAct()
}

// resultForger seals wrong replies that their clients would accept, given a threshold signature.
type resultForger struct {
	node      *Node
	decryptor *keyringtest.Decryptor
	// requests holds the recently delivered submissions.
	requests map[ledger.SubmissionID]deliveredRequest
}

type deliveredRequest struct {
	header     *ledger.Header
	submission *ledger.Submission
}

func installWrongResults(n *Node) {
	decryptor, _ := keyringtest.NewDecryptor(n.Directory, n.config) // The honest machine reports an invalid key.
	f := &resultForger{n, decryptor, map[ledger.SubmissionID]deliveredRequest{}}
	streamed := map[string][]byte{}
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		decryptor.ObserveMessage(from, message)
		if batch := message.GetStreamedBatch(); batch != nil {
			streamed[string(batch.Digest)] = batch.Batch
		}
		if collection := n.findCollection(message); collection != nil && message.GetDelivery() != nil {
			delivery := CloneMessage(message).GetDelivery()
			for digest := range slices.Chunk(delivery.OmittedDigests, len(ledger.Hash{})) {
				if batch := streamed[string(digest)]; batch != nil {
					delivery.CrossBatches = append(delivery.CrossBatches, batch)
					delete(streamed, string(digest))
				}
			}
			f.noteDelivery(collection, delivery)
		}
		return true
	}
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if release := message.GetRelease(); release != nil {
			n.editRelease(release, func(statement *wire.Statement) { f.forgeRelease(release, statement) })
		}
		return true
	}
}

func (f *resultForger) noteDelivery(collection *ledger.Collection, delivery *wire.Delivery) {
	const maxRequestCount = 4096
	if len(f.requests) > maxRequestCount {
		clear(f.requests)
	}
	header, err := f.node.Directory.ParseHeader(collection, delivery.Header)
	if err != nil {
		return
	}
	for _, section := range [][][]byte{delivery.ShardBatches, delivery.CrossBatches} {
		batches, _ := f.node.Directory.ParseBatches(collection, section) // An invalid section has none.
		for _, batch := range batches {
			for _, each := range batch.Submissions {
				f.requests[ledger.ComputeSubmissionID(each.Encoded)] = deliveredRequest{header, each}
			}
		}
	}
}

func (f *resultForger) forgeRelease(release *wire.Release, statement *wire.Statement) {
	if statement.ReplyCount == 0 {
		statement.StateMac = mutateBytes(f.node.Random, statement.StateMac)
		return
	}
	bundle := &wire.Bundle{}
	_ = bundle.UnmarshalVT(release.Body) // The honest machine encoded it.
	for _, entry := range bundle.Submissions {
		request, isKnown := f.requests[ledger.SubmissionID(entry.SubmissionId)]
		var opened *submission.Opened
		if isKnown && request.header.Height == statement.Height && request.header.KeyEpoch == request.submission.Envelope.KeyEpoch {
			opened = f.decryptor.Open(request.submission)
		}
		if opened == nil {
			entry.Replies[0] = mutateBytes(f.node.Random, entry.Replies[0])
			continue
		}
		sealer := f.decryptor.FindOpener(request.submission).NewReplySealer(request.header)
		for index, encoded := range entry.Replies {
			var reply wire.Reply
			_ = reply.UnmarshalVT(encoded)
			entry.Replies[index] = sealer.SealReply(opened, index, reply.Position, &wire.Outcome{
				Result:   &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Exists: true, Data: []byte(wrongValue)}}},
				Position: reply.Position, DependencyPositions: request.header.DependencyPositions,
			})
		}
	}
	release.Body = submission.BuildBundle(bundle, statement)
}

// installWrongValues changes the values for other shards, and sends them for the next block too.
func installWrongValues(n *Node) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		values := message.GetExecutor().GetSliceValues()
		if values == nil {
			return true
		}
		var list wire.ValueList
		_ = list.UnmarshalVT(values.Values) // The honest machine encoded it.
		for _, value := range list.Values {
			value.Exists, value.Data = true, []byte(wrongValue)
		}
		values.Values = wire.Encode(&list)
		n.Inject(message, to)
		values.Height++
		return true
	}
}

// installCorruptTransfer changes one bit of each page, genesis part or snapshot part that it serves.
func installCorruptTransfer(n *Node) {
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		data := message.GetExecutor().GetStatePart().GetData()
		if fragments := message.GetExecutor().GetRecordPage().GetFragments(); len(fragments) > 0 {
			data = drawElement(n.Random, fragments...)
		}
		if recent := message.GetExecutor().GetRecentBlocks(); len(recent.GetBlocks()) > 0 {
			block := drawElement(n.Random, recent.Blocks...)
			data = drawElement(n.Random, block.Record, block.Bundle)
		} else if recent != nil && n.Random.IntN(2) == 0 {
			data = recent.Digests
		}
		if ends := message.GetExecutor().GetStepList().GetEnds(); len(ends) > 0 {
			data = drawElement(n.Random, ends...).Digest
		}
		if len(data) > 0 {
			n.RecordAct()
			data[n.Random.IntN(len(data))] ^= 1
		}
		return true
	}
}

// installHiddenData puts Secret in the share, the statement or the body of each release.
func installHiddenData(n *Node) {
	n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		release := message.GetRelease()
		if release == nil {
			return true
		}
		switch n.Random.IntN(4) {
		case 0:
			n.RecordAct()
			copy(release.Signature[1:], Secret)
		case 1:
			n.RecordAct()
			release.Body = append(release.Body, encodeSecretField()...)
		case 2:
			n.editRelease(release, func(statement *wire.Statement) { statement.ProtoReflect().SetUnknown(encodeSecretField()) })
		default:
			release.Body = bytes.Repeat(encodeSecretField(), 2)
			digest := ledger.ComputeBodyDigest(release.Body)
			n.editRelease(release, func(statement *wire.Statement) { statement.BodyDigest, statement.ReplyCount = digest[:], 1 })
		}
		return true
	}
}

// installFalseRequests asks the other executors for state at random heights, offsets and keys.
func installFalseRequests(n *Node) {
	drawNumber := func() uint64 { return mutateNumber(n.Random, n.Random.Uint64N(32)) }
	n.OnTick = func() {
		collection := drawElement(n.Random, n.Directory.Collections...)
		slice := &wire.SliceRequest{
			Height: drawNumber(), Position: drawNumber(), DependencyPositions: make([]uint64, len(collection.Dependencies)),
			LoadList: plan.LoadList{
				Keys:           []plan.Key{{Space: plan.Space(drawNumber()), Name: drawBytes(n.Random, n.Random.IntN(4))}},
				ListClientKeys: func() [][]plan.KeyUse { return nil },
			}.Encode(func(int) bool { return true }),
		}
		request := drawElement(n.Random,
			&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: slice}},
			&wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: &wire.PartRequest{
				Part: uint32(drawNumber()), Height: drawElement(n.Random, 0, drawNumber()),
			}}},
			&wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecentBlocksRequest{RecentBlocksRequest: &wire.RecentBlocksRequest{
				FirstHeight: drawNumber(), BlockCount: uint32(drawNumber()),
			}}},
			&wire.ExecutorMessage{Body: &wire.ExecutorMessage_StepListRequest{StepListRequest: &wire.StepListRequest{
				Height: drawNumber(), LowestHeight: drawNumber(),
			}}},
			&wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{
				Height: drawNumber(), Offset: drawNumber(), LowestHeight: drawNumber(),
			}}})
		message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Executor{Executor: request}}
		if request.GetSliceRequest() == nil {
			message.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: slice.Height ^ slice.Position, ChunkCount: 1}
		}
		n.Inject(message, n.listPeers(collection)...)
	}
}
