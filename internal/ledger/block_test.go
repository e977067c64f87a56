package ledger_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestParseBatchRejectsInvalidFields(t *testing.T) {
	f := getFixture()
	for _, test := range []struct {
		expected string
		edit     func(*wire.Batch, *wire.Envelope)
	}{
		{"", nil},
		{"origin", func(b *wire.Batch, _ *wire.Envelope) { b.Origin = uint32(supplierShard0.Orderer(0)) }},
		{"origin", func(b *wire.Batch, _ *wire.Envelope) { b.Origin = uint32(makerShard0.Executor(0)) }},
		{"origin", func(b *wire.Batch, _ *wire.Envelope) { b.Origin = uint32(makerShard0.Orderer(4)) }},
		{"recovery nonce", func(b *wire.Batch, _ *wire.Envelope) { b.RecoveryNonce = []byte{1} }},
		{"exceeds", func(b *wire.Batch, _ *wire.Envelope) { b.RecoveryNonce = make([]byte, ledger.MaxBatchBytes) }},
		{"field count", func(b *wire.Batch, _ *wire.Envelope) {
			b.Submissions = make([][]byte, 2*ledger.MaxTransactionsPerBatch)
		}},
		{"envelope of", func(_ *wire.Batch, e *wire.Envelope) {
			e.Minimums = slices.Repeat([]*wire.MinimumPosition{{Collection: uint64(f.shared.ID)}}, 3*ledger.MaxFormat2AddedDependencies)
		}},
		{"another section", func(_ *wire.Batch, e *wire.Envelope) { e.CrossShard = true }},
		{"another cluster", func(_ *wire.Batch, e *wire.Envelope) { e.Shard = 1 }},
		{"another collection", func(_ *wire.Batch, e *wire.Envelope) { e.Collection = uint64(f.shared.ID) }},
		{"transaction count", func(_ *wire.Batch, e *wire.Envelope) { e.TransactionCount = 0 }},
		{"transaction count", func(_ *wire.Batch, e *wire.Envelope) { e.TransactionCount = ledger.MaxTransactionsPerSubmission + 1 }},
		{"minimum positions for over", func(_ *wire.Batch, e *wire.Envelope) {
			for id := range uint64(ledger.MaxFormat2AddedDependencies + 2) {
				e.Minimums = append(e.Minimums, &wire.MinimumPosition{Collection: id})
			}
		}},
	} {
		_, err := f.ParseBatch(f.private, f.encodeBatch(0, false, test.edit))
		checkError(t, err, test.expected)
	}
}

func TestBatchMinimumIsTheHighest(t *testing.T) {
	f := getFixture()
	batch := require.Value(f.ParseBatch(f.private, f.encodeBatch(0, false, func(_ *wire.Batch, e *wire.Envelope) {
		e.Minimums = []*wire.MinimumPosition{{Collection: uint64(f.shared.ID), Position: 7}, {Collection: uint64(f.shared.ID), Position: 3}}
	})))
	header := ledger.NewGenesisHeader(f.private)
	for position, expected := range map[uint64]bool{6: false, 7: true} {
		if header.DependencyPositions[0] = position; batch.IsSatisfiedBy(header) != expected {
			t.Errorf("minimums are %v, expected position 7", batch.Minimums)
		}
	}
}

func TestHeaderMustBeWellFormedAndExtendItsParent(t *testing.T) {
	f := getFixture()
	parent, _ := f.buildBlock(ledger.NewGenesisHeader(f.private))
	for _, test := range []struct {
		expected string
		edit     func(*wire.Header)
	}{
		{"", func(*wire.Header) {}},
		{"another collection", func(h *wire.Header) { h.Collection++ }},
		{"parent hash", func(h *wire.Header) { h.ParentHash = h.ParentHash[1:] }},
		{"sections", func(h *wire.Header) { h.Sections = h.Sections[1:] }},
		{"dependency entries", func(h *wire.Header) { h.DependencyPositions = nil }},
		{"exceeds a limit", func(h *wire.Header) { h.Sections[0].ByteCount = 1<<32 - 1 }},
		{"exceeds a limit", func(h *wire.Header) { h.Sections[0].TransactionCount = 1<<32 - 1 }},
		{"its parent", func(h *wire.Header) { h.Height++ }},
		{"its parent", func(h *wire.Header) { h.Term-- }},
		{"its parent", func(h *wire.Header) { h.ParentHash[0]++ }},
		{"timestamp", func(h *wire.Header) { h.TimestampNs-- }},
		{"first position", func(h *wire.Header) { h.FirstPosition++ }},
		{"log size", func(h *wire.Header) { h.LogBytes++ }},
		{"lower", func(h *wire.Header) { h.DependencyHeights[0]-- }},
		{"lower", func(h *wire.Header) { h.DependencyPositions[0]-- }},
	} {
		edited, _ := f.buildBlock(parent)
		test.edit(&edited.Header)
		header, err := f.ParseHeader(f.private, wire.Encode(&edited.Header))
		if err == nil {
			err = f.CheckExtends(header, parent)
		}
		checkError(t, err, test.expected)
	}
}

func TestHeaderCommitsToBatchesAndPositions(t *testing.T) {
	f := getFixture()
	header, batches := f.buildBlock(ledger.NewGenesisHeader(f.private))
	if header.GetSectionStart(2) != 5 || header.GetLastPosition() != 6 {
		t.Errorf("the cross section holds positions %d..%d, expected 5..6", header.GetSectionStart(2), header.GetLastPosition())
	}
	held := []*ledger.Batch{batches[0], batches[2]}
	checkError(t, header.CheckBatches(0, held), "")
	checkError(t, header.CheckBatches(1, batches[1:]), "")
	checkError(t, header.CheckBatches(0, batches), "remote section 1")
	checkError(t, header.CheckBatches(0, held[1:]), "section 0")
	checkError(t, header.CheckBatches(0, append(slices.Clone(held), batches[2])), "section 2")
	first, second := batches[0].Digest[:], batches[1].Digest[:]
	for index, digests := range [][][]byte{{nil, second}, nil, {nil, first}, {first, second}, {nil, second, nil}} {
		if _, err := header.ParseRemoteDigests(0, digests); (err == nil) != (index == 0) {
			t.Errorf("remote digests %d: error is %v", index, err)
		}
	}
	checkError(t, header.CheckBatches(0, []*ledger.Batch{batches[1], batches[0], batches[2]}), "section order")
}

func TestWindowHoldsTheNextCheckpoints(t *testing.T) {
	f := getFixture()
	checkpointCount := 0
	header, _ := f.buildBlock(ledger.NewGenesisHeader(f.private))
	for ; f.IsInWindow(header, 0); header, _ = f.buildBlock(header) {
		if f.IsCheckpoint(header) {
			checkpointCount++
		}
	}
	if checkpointCount != ledger.WindowCheckpoints {
		t.Errorf("the window holds %d checkpoints, expected %d", checkpointCount, ledger.WindowCheckpoints)
	}
}

func TestVerifyDeliveryNeedsAttestationsAndBothSections(t *testing.T) {
	f := getFixture()
	header, _ := f.buildDelivery()
	attestBy := func(orderers ...ledger.NodeID) func(*wire.Delivery) {
		return func(d *wire.Delivery) {
			d.Attestations = f.attestMessage(ledger.FrameBlockAttestation(header.Hash), orderers...)
		}
	}
	attestWithForgeries := func(forgedIndexes ...int) func(*wire.Delivery) {
		return func(d *wire.Delivery) {
			attestBy(f.ListOrderers(makerShard0)...)(d)
			for _, index := range forgedIndexes {
				d.Attestations[index].Signature[0]++
			}
		}
	}
	for _, test := range []struct {
		expected string
		edit     func(*wire.Delivery)
	}{
		{"", func(*wire.Delivery) {}},
		{"expected 2", attestBy(makerShard0.Orderer(0))},
		{"ascending", attestBy(makerShard0.Orderer(0), makerShard0.Orderer(0))},
		{"one cluster", attestBy(makerShard0.Orderer(0), makerShard1.Orderer(1))},
		{"another company", attestBy(supplierShard0.Orderer(0), supplierShard0.Orderer(1))},
		{"not an orderer", func(d *wire.Delivery) { d.Attestations[1].Signer = uint32(makerShard1.Filter(0, 0)) }},
		{"invalid signature", func(d *wire.Delivery) { d.Attestations[1].Signature[0]++ }},
		{"", attestWithForgeries(0, 2)},
		{"invalid signature", attestWithForgeries(0, 1, 3)},
		{"section 2", func(d *wire.Delivery) { d.CrossBatches = nil }},
		{"section 0", func(d *wire.Delivery) { d.ShardBatches[0] = f.encodeBatch(1, false, nil) }},
	} {
		_, delivery := f.buildDelivery()
		test.edit(delivery)
		verified, err := f.VerifyDelivery(f.private, makerShard0, header, delivery)
		checkError(t, err, test.expected)
		if err == nil {
			checkError(t, f.VerifyOrdererSignatures(0, ledger.FrameBlockAttestation(header.Hash), verified.Attestations), "")
		}
	}
}

func TestAdvanceCheckpointTakesOnlyLaterAttestedCheckpoints(t *testing.T) {
	f := getFixture()
	for _, test := range []struct {
		expected       string
		expectedHeight uint64
		attester       ledger.ClusterID
		edit           func(*wire.Statement)
	}{
		{"", 8, makerShard0, func(*wire.Statement) {}},
		{"", 4, makerShard0, func(s *wire.Statement) { s.Height = 3 }},
		{"attested by another cluster", 4, makerShard1, func(*wire.Statement) {}},
		{"names another", 4, makerShard0, func(s *wire.Statement) { s.Shard = 1 }},
		{"names another", 4, makerShard0, func(s *wire.Statement) { s.Collection = uint64(f.shared.ID) }},
		{"is a bundle", 4, makerShard0, func(s *wire.Statement) { s.ReplyCount = 1 }},
	} {
		checkpoint, err := f.AdvanceCheckpoint(f.private.ID, makerShard0, ledger.Checkpoint{Height: 4}, f.buildCheckpoint(test.attester, test.edit))
		checkError(t, err, test.expected)
		if checkpoint.Height != test.expectedHeight {
			t.Errorf("height is %d, expected %d", checkpoint.Height, test.expectedHeight)
		}
	}
}

func TestStatementCoversEveryBodyByte(t *testing.T) {
	digest := ledger.ComputeBodyDigest([]byte("body"))
	statement := &ledger.Statement{Statement: wire.Statement{ReplyCount: 1, BodyDigest: digest[:]}}
	checkError(t, statement.CheckBody([]byte("body")), "")
	checkError(t, statement.CheckBody([]byte("body ")), "does not match")
	statement.ReplyCount = 0
	checkError(t, statement.CheckBody(nil), "")
	checkError(t, statement.CheckBody([]byte("body")), "has a body")
}

func TestSectionRejectsOtherBatchOfSameSize(t *testing.T) {
	f := getFixture()
	parseBatch := func(expiry int64) []*ledger.Batch {
		return []*ledger.Batch{require.Value(f.ParseBatch(f.private, f.encodeBatch(0, false, func(_ *wire.Batch, e *wire.Envelope) { e.Expiry = expiry })))}
	}
	header := &ledger.Header{Header: wire.Header{Sections: []*wire.SectionSummary{ledger.SummarizeSection(parseBatch(1))}}}
	checkError(t, header.CheckSection(0, parseBatch(1)), "")
	checkError(t, header.CheckSection(0, parseBatch(2)), "does not match")
}
