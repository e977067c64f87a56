package transport_test

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// The sizes in a consortium that is at every limit of the topology.
const (
	maxOrdererCount = 3*ledger.MaxFaultBound + 1
	maxVoterCount   = ledger.MaxCompanyID * maxOrdererCount
	maxVectorLength = provision.MaxCollectionCount + ledger.MaxFormat2AddedDependencies
	// maxHeaderBytes exceeds what ParseHeader accepts.
	maxHeaderBytes = 256 << 10
	digestBytes    = len(ledger.Hash{})
)

func repeatElement[T any](element T, count int) []T { return slices.Repeat([]T{element}, count) }

// splitBytes returns count elements with totalBytes in all.
func splitBytes(totalBytes, count int) [][]byte {
	return repeatElement(make([]byte, totalBytes/count), count)
}

func buildSignatures(count int) []*wire.Signature {
	return repeatElement(&wire.Signature{Signer: math.MaxUint32, Signature: make([]byte, 64)}, count)
}

func buildLargestCheckpoint() *wire.StableCheckpoint {
	return &wire.StableCheckpoint{Statement: make([]byte, 256), Attestations: buildSignatures(maxOrdererCount)}
}

// buildLargestBlocks returns a response that passes its limit of byteCount bytes with a full block.
func buildLargestBlocks(byteCount int) []*wire.Block {
	empty := &wire.Block{
		Certificate: &wire.Votes{Signatures: buildSignatures(maxVoterCount)}, RemoteDigests: make([][]byte, ledger.MaxShardCount),
	}
	return append(repeatElement(empty, byteCount/empty.SizeVT()+1), &wire.Block{
		Header: make([]byte, maxHeaderBytes), Batches: splitBytes(ledger.MaxBlockBytes, ledger.MaxBatchesPerBlock),
		Certificate: empty.Certificate, RemoteDigests: splitBytes(ledger.MaxBatchesPerBlock*digestBytes, ledger.MaxShardCount),
	})
}

func buildAnchor(signaturesPerEpoch int) *wire.Anchor {
	proof := &wire.Blocks{Blocks: []*wire.Block{{Certificate: &wire.Votes{Signatures: buildSignatures(signaturesPerEpoch)}}}}
	return &wire.Anchor{EpochEnds: repeatElement(&wire.EpochEnd{Proof: proof}, rejoin.MaxEpochEnds)}
}

func listLargestBetweenOrderers() []proto.Message {
	blocks := buildLargestBlocks(ledger.MaxBlockBytes)
	full, digests := blocks[len(blocks)-1], make([]byte, ledger.MaxBatchesPerBlock*digestBytes)
	// A voter of a shared collection can hold the bodies of every shard.
	blocks[len(blocks)-1] = proto.CloneOf(full)
	blocks[len(blocks)-1].Batches = splitBytes(ledger.MaxTotalBlockBytes, ledger.MaxBatchesPerBlock)
	report := &wire.Report{Term: 1, NotarizedTerm: 1, NotarizedHeight: 1, Signature: buildSignatures(1)[0]}
	// A summary is no larger than its batch.
	vote := &wire.AvailabilityVote{Height: 1, SummaryHashes: make([]byte, 32*digestBytes), Signature: report.Signature}
	availability := &wire.Availability{Summaries: full.Batches, Votes: repeatElement(vote, 4096)}
	page := &wire.HistoryPage{}
	for _, block := range blocks {
		page.Blocks = append(page.Blocks, &wire.AttestedBlock{Block: block, Attestations: buildSignatures(maxOrdererCount)})
	}
	announcement := &wire.Announcement{Dependency: 1, UsableHeight: math.MaxUint64, RequiredHeight: math.MaxUint64, ExchangedHeight: math.MaxUint64}
	approval := &wire.ChangeApproval{Change: make([]byte, 2<<10), Company: 1, Signature: make([]byte, 64)}
	return []proto.Message{
		&wire.Proposal{
			Header: full.Header, BatchDigests: digests, Batches: full.Batches, ParentCertificate: full.Certificate,
			Reports: repeatElement(report, maxVoterCount), Relays: make([]uint32, ledger.MaxCompanyID),
			RemoteDigests: full.RemoteDigests, Availability: wire.Encode(availability),
		},
		full.Certificate, &wire.TermStart{Report: report, Certificate: full.Certificate},
		&wire.Status{Certificates: repeatElement(full.Certificate, 3)},
		&wire.Blocks{Blocks: blocks}, page, &wire.BatchRequest{BatchDigests: digests},
		&wire.ChangeApprovals{Approvals: repeatElement(approval, 16)},
		// The answer to a BatchFetch passes the limit of four blocks by at most one.
		&wire.Batches{Batches: splitBytes(5*ledger.MaxBlockBytes, ledger.MaxBatchesPerBlock), Digests: digests},
		&wire.BatchFetch{Blocks: repeatElement(&wire.BlockDigests{Height: 1, Digests: make([]byte, ledger.MaxBlockBytes/256)}, 256)},
		availability, &wire.Attestations{Signatures: splitBytes(512*64, 512)}, buildLargestCheckpoint(),
		&wire.CatchUpAnswer{Checkpoint: buildLargestCheckpoint()},
		buildAnchor(rejoin.MaxAnchorBytes / rejoin.MaxEpochEnds / report.Signature.SizeVT()),
		&wire.Delivery{
			Header: full.Header, Attestations: buildSignatures(maxOrdererCount), CrossBatches: full.Batches,
			ShardBatches: make([][]byte, ledger.MaxBatchesPerBlock), OmittedDigests: digests, ShardDigests: digests,
		},
		&wire.Announcements{Announcements: repeatElement(announcement, provision.MaxCollectionCount)}, &wire.AnnouncementRequest{},
		&wire.StreamedBatch{Batch: make([]byte, ledger.MaxBatchBytes)},
		&wire.LaneMessage{Body: &wire.LaneMessage_Report{Report: &wire.LaneReport{Summaries: full.Batches, Height: 1}}},
		&wire.Probe{Checkpoint: buildLargestCheckpoint()}, &wire.Ack{Checkpoint: buildLargestCheckpoint()},
		&wire.CertificateRevocation{Fingerprints: make([]byte, contract.MaxRevokedClients*len(transport.Fingerprint{})), Signature: make([]byte, 64)},
		&wire.Supplement{
			Collections:  &wire.SupplementPart{Content: make([]byte, provision.MaxCollectionCount<<12)},
			ScopeIndexes: repeatElement[uint32](4095, provision.MaxCollectionCount), Signatures: make([]byte, provision.MaxCollectionCount*crypto.SignatureSize),
		},
		// These have only fields of a fixed size.
		&wire.SupplementRequest{}, &wire.BlockRequest{}, &wire.SlowOrderers{}, &wire.CatchUpRequest{}, &wire.Ping{},
		&wire.BudgetRequest{}, &wire.BlockInterval{}, &wire.RetentionStatus{}, &wire.VersionHold{},
		&wire.FetchControl{ChunkIndexes: repeatElement[uint32](4095, 4096)}, &wire.DeliveryRequest{},
		&wire.Deliveries{Deliveries: repeatElement(&wire.Delivery{CrossBatches: splitBytes(ledger.MaxBlockBytes/8, ledger.MaxBatchesPerBlock)}, 16)},
		&wire.Renewal{Signatures: slices.Repeat([][]byte{make([]byte, crypto.SignatureSize)}, 32)},
		&wire.AnchorRequest{}, &wire.HistoryRequest{}, &wire.KeyCheck{}, &wire.ClockCheck{}, &wire.PartnerCheck{},
	}
}

// buildLargestLoadList has more keys than fit in a block, all of the last dependency.
func buildLargestLoadList() []byte {
	key := plan.Key{Name: make([]byte, 3), Space: plan.SpaceFirstDependency + maxVectorLength, Need: plan.NeedData}
	keyCount := ledger.MaxBlockBytes / len(key.Name)
	uses := repeatElement(plan.KeyUse{Index: int32(keyCount - 1), Need: plan.NeedData}, keyCount)
	list := plan.LoadList{Keys: repeatElement(key, keyCount), ListClientKeys: func() [][]plan.KeyUse { return [][]plan.KeyUse{uses} }}
	return list.Encode(func(int) bool { return true })
}

func listLargestBetweenExecutors() []proto.Message {
	omitted := &wire.ValueList{OmittedIndexes: repeatElement[uint32](ledger.MaxBlockBytes/3, ledger.MaxBlockBytes/3)}
	return []proto.Message{
		&wire.SliceValues{Values: make([]byte, apply.LoadBudgetBytes+omitted.SizeVT())},
		&wire.SliceProbeAnswer{Height: math.MaxUint64, ProbeNumber: math.MaxUint64},
		&wire.SliceRequest{
			DependencyPositions: repeatElement[uint64](math.MaxUint64, maxVectorLength),
			AddedDependencies:   make([]uint64, ledger.MaxFormat2AddedDependencies), LoadList: buildLargestLoadList(),
		},
		&wire.RecordPage{Fragments: splitBytes(1<<20, 1<<20/digestBytes)},
		&wire.StatePart{Data: make([]byte, ledger.MaxMessageBytes-1<<10)},
		&wire.HeightReport{Checkpoint: buildLargestCheckpoint()},
		&wire.PartialValues{Encapsulations: make([]byte, 64*32), Values: make([]byte, 64*32)},
		&wire.PartialRequest{Encapsulations: make([]byte, 64*32)},
		// A page passes its limit of 1 MiB by at most one record.
		&wire.RecentBlocks{Blocks: []*wire.RecentBlock{{Record: make([]byte, 1<<20)}, {Record: make([]byte, 2*ledger.MaxBlockBytes)}}},
		&wire.RecordRequest{}, &wire.PartRequest{}, &wire.HeightRequest{}, &wire.LinkCheck{}, &wire.RecentBlocksRequest{},
		&wire.StepListRequest{}, &wire.StepList{},
	}
}

func listLargestToClients() []proto.Message {
	const replyCount = ledger.MaxTransactionsPerSubmission
	widest := &ledger.Collection{Dependencies: make([]ledger.CollectionID, provision.MaxCollectionCount)}
	vectorBytes := widest.ComputeMaxVectorBytes() / ledger.MaxTransactionsPerBlock
	return []proto.Message{&wire.Rejection{}, &wire.ChangeNotice{Position: math.MaxUint64}, &wire.Receipts{
		Replies: splitBytes(apply.ReplyBudgetBytes*9/8+replyCount*(vectorBytes+512), replyCount),
		Paths:   splitBytes(replyCount*14*digestBytes, replyCount),
	}, &wire.BundleReceipts{
		Answers:    []*wire.Receipts{{Replies: splitBytes(apply.ReplyBudgetBytes*9/8+replyCount*(vectorBytes+512), replyCount)}},
		Multiproof: make([]byte, replyCount*14*digestBytes),
	}}
}

// setBody sets the field of envelope that has the type of body.
func setBody[T proto.Message](envelope T, body proto.Message) T {
	fields := envelope.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == body.ProtoReflect().Descriptor() {
			proto.Merge(envelope.ProtoReflect().Mutable(field).Message().Interface(), body)
		}
	}
	return envelope
}

func requireEveryBodyType(t *testing.T, envelope proto.Message, bodies ...proto.Message) {
	t.Helper()
	fields := envelope.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		expected := fields.Get(index).Message()
		if expected != nil && !slices.ContainsFunc(bodies, func(body proto.Message) bool { return body.ProtoReflect().Descriptor() == expected }) {
			t.Errorf("the test lacks the largest %s", expected.Name())
		}
	}
}

// awaitEvent skips the events of other peers.
func (n *testNode) awaitEvent(peer ledger.NodeID, kind eventKind) event {
	n.t.Helper()
	for {
		next := transporttest.ReceiveValue(n.t, n.events)
		if next.kind == misbehaviorEvent {
			n.t.Fatalf("%s rejected a frame of %s", n.id, next.peer)
		}
		if next.peer == peer && next.kind == kind {
			return next
		}
	}
}

func requireDelivery(from, to *testNode, message *wire.Message) {
	from.t.Helper()
	from.sendMessages(to.id, message)
	if actual := to.awaitEvent(from.id, messageEvent).message; actual.SizeVT() != message.SizeVT() {
		from.t.Errorf("%T arrived with %d of %d bytes", message.Body, actual.SizeVT(), message.SizeVT())
	}
}

func TestLargestHonestMessageOfEveryTypeArrives(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	wrapBody := func(body proto.Message) *wire.Message {
		return setBody(&wire.Message{Collection: consortium.Shared}, body)
	}
	betweenOrderers, betweenExecutors, toClients := listLargestBetweenOrderers(), listLargestBetweenExecutors(), listLargestToClients()
	requireEveryBodyType(t, &wire.ExecutorMessage{}, betweenExecutors...)
	requireEveryBodyType(t, &wire.Message{}, append(slices.Concat(betweenOrderers, toClients), &wire.ExecutorMessage{}, &wire.Release{}, &wire.FetchHeader{})...)

	orderer, partner := startNode(t, consortium, maker.Orderer(0)), startNode(t, consortium, supplier.Orderer(0))
	for _, body := range betweenOrderers {
		requireDelivery(partner, orderer, wrapBody(body))
	}
	requireDelivery(partner, orderer, wrapBody(rejoin.LimitAnchor(buildAnchor(maxVoterCount))))
	executor, peer := startNode(t, consortium, maker.Executor(0)), startNode(t, consortium, maker.Executor(1))
	for _, body := range betweenExecutors {
		requireDelivery(executor, peer, wrapBody(setBody(&wire.ExecutorMessage{}, body)))
	}

	profile := consortium.BuildClientProfile(t, maker.Company)
	client, err := transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(orderer.id), orderer.id)
	requireNoError(t, err)
	defer func() { requireNoError(t, client.Close()) }()
	requireNoError(t, client.Send(buildSubmission(consortium.Shared, make([]byte, ledger.MaxSubmissionBytes))))
	orderer.expectEvent(linkUpEvent)
	clientID := orderer.expectEvent(messageEvent).peer
	for _, body := range toClients {
		orderer.sendMessages(clientID, wrapBody(body))
		if t.Failed() {
			return
		}
		_, err := client.Receive()
		requireNoError(t, err)
	}
}

func TestLargestReleaseCrossesEveryTier(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	collection := consortium.GetDirectory(maker.Orderer(0)).FindCollection(ledger.CollectionID(consortium.Private))
	release := &wire.Release{Body: make([]byte, collection.ComputeMaxReleaseBytes()-1<<10), Statement: make([]byte, 256)}
	inner := startNode(t, consortium, maker.Executor(0))
	for _, id := range []ledger.NodeID{maker.Filter(1, 0), maker.Filter(0, 0), maker.Orderer(0)} {
		outer := startNode(t, consortium, id)
		inner.awaitEvent(id, linkUpEvent)
		requireDelivery(inner, outer, &wire.Message{Collection: consortium.Private, Body: &wire.Message_Release{Release: release}})
		inner = outer
	}
}
