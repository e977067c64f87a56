package filter

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

var testCluster = ledger.ClusterID{Company: 1}

// fixture is the immutable input of a test: keys, and two collections' logs.
type fixture struct {
	suite            crypto.Suite
	directory        *ledger.Directory
	encodedDirectory *wire.Directory
	ordererSigners   []crypto.Signer
	shareSigners     []crypto.Signer
	logs             []*collectionLog
}

type fixtureSpec struct {
	suite                        crypto.Suite
	filterFaults, executorFaults int
	checkpointBytes              uint64
	// ciphertextBytes is the size of each block's one submission, if that exceeds 80.
	ciphertextBytes int
	// By collection.
	blockCounts, bodySizes [2]int
}

// collectionLog is what an all-honest cluster sends in one collection.
type collectionLog struct {
	id      ledger.CollectionID
	headers []*ledger.Header
	// deliveries and blocks are by height-1; the others are by sequence-1.
	deliveries []*wire.Message
	blocks     []*stream.Block
	releases   []*wire.Message
	heights    []uint64
	// shares is by executor first.
	shares      [][]*wire.Message
	checkpoints []ledger.Checkpoint
}

// getStandardFixture returns, for h in 0..2, a fixture with real cryptography
// whose first log is longer than the window of blocks.
func getStandardFixture(filterFaults int) *fixture { return standardFixtures[filterFaults]() }

var standardFixtures = func() (fixtures [3]func() *fixture) {
	for filterFaults := range fixtures {
		fixtures[filterFaults] = sync.OnceValue(func() *fixture { return newFixture(newStandardSpec(filterFaults)) })
	}
	return fixtures
}()

func newStandardSpec(filterFaults int) fixtureSpec {
	return fixtureSpec{
		suite: crypto.NewSuite(), filterFaults: filterFaults, executorFaults: 1,
		checkpointBytes: 512, blockCounts: [2]int{26, 3}, bodySizes: [2]int{100, 100},
	}
}

func newFixture(spec fixtureSpec) *fixture {
	consortium := provisiontest.NewConsortium(spec.suite, provision.Spec{
		ShardCount: 1, OrdererFaults: 1, ExecutorFaults: spec.executorFaults, FilterFaults: spec.filterFaults,
		CheckpointBytes: spec.checkpointBytes, Companies: []string{"maker", "supplier"},
		Collections: []provision.Collection{
			{Name: "maker", Members: []string{"maker"}},
			{Name: "supplier", Members: []string{"supplier"}},
			{Name: "all", Members: []string{"maker", "supplier"}},
		},
	})
	member := consortium.GetMember(testCluster.Company)
	f := &fixture{suite: spec.suite, directory: member.Directory, encodedDirectory: consortium.Nodes[0].Directory}
	for _, seed := range member.Clusters[0].OrdererSeeds {
		f.ordererSigners = append(f.ordererSigners, require.Value(spec.suite.NewSigner(seed)))
	}
	for _, share := range member.Clusters[0].ReleaseShares {
		f.shareSigners = append(f.shareSigners, require.Value(spec.suite.NewShareSigner(share)))
	}
	for index, collection := range f.directory.Collections {
		f.logs = append(f.logs, f.buildLog(collection, spec.blockCounts[index], spec.bodySizes[index], max(spec.ciphertextBytes, 80)))
	}
	return f
}

func (f *fixture) attestMessage(message []byte) []*wire.Signature {
	return []*wire.Signature{
		{Signer: uint32(testCluster.Orderer(0)), Signature: f.ordererSigners[0].Sign(message)},
		{Signer: uint32(testCluster.Orderer(1)), Signature: f.ordererSigners[1].Sign(message)},
	}
}

func (f *fixture) buildLog(collection *ledger.Collection, blockCount, bodySize, ciphertextBytes int) *collectionLog {
	log := &collectionLog{id: collection.ID, shares: make([][]*wire.Message, len(f.shareSigners))}
	header := ledger.NewGenesisHeader(collection)
	for index := range blockCount {
		envelope := wire.Encode(&wire.Envelope{Collection: uint64(collection.ID), Company: 1, TransactionCount: 1})
		submission := wire.Encode(&wire.Submission{Envelope: envelope, Ciphertext: fmt.Appendf(nil, "%*d", ciphertextBytes, index)})
		batch := wire.Encode(&wire.Batch{Origin: uint32(testCluster.Orderer(0)), Submissions: [][]byte{submission}})
		batches := require.Value(f.directory.ParseBatches(collection, [][]byte{batch}))
		header = f.directory.NewHeader(header, &wire.Header{
			Sections:          []*wire.SectionSummary{ledger.SummarizeSection(batches), {}},
			DependencyHeights: header.DependencyHeights, DependencyPositions: header.DependencyPositions,
		})
		delivery := ledger.Delivery{Header: header, ShardBatches: batches, Attestations: f.attestMessage(ledger.FrameBlockAttestation(header.Hash))}
		log.headers, log.deliveries = append(log.headers, header), append(log.deliveries, delivery.BuildMessage())
		log.blocks = append(log.blocks, stream.NewBlock(&delivery))

		body := bytes.Repeat([]byte{byte(index)}, bodySize)
		digest := ledger.ComputeBodyDigest(body)
		f.appendRelease(log, &wire.Statement{Height: header.Height, ReplyCount: 1, BodyDigest: digest[:]}, body)
		if f.directory.IsCheckpoint(header) {
			statement := f.appendRelease(log, &wire.Statement{Height: header.Height, LogBytes: header.LogBytes}, nil)
			proof := &wire.StableCheckpoint{Statement: statement, Attestations: f.attestMessage(ledger.FrameCheckpointAttestation(statement))}
			log.checkpoints = append(log.checkpoints, require.Value(f.directory.AdvanceCheckpoint(log.id, testCluster, ledger.Checkpoint{}, proof)))
		}
	}
	return log
}

// appendRelease completes and signs fields, and returns their encoding.
func (f *fixture) appendRelease(log *collectionLog, fields *wire.Statement, body []byte) []byte {
	fields.Collection, fields.Company, fields.Sequence = uint64(log.id), 1, uint64(len(log.releases)+1)
	statement := wire.Encode(fields)
	var shares []crypto.Share
	for index, signer := range f.shareSigners {
		shares = append(shares, crypto.Share{Index: index, Signature: signer.Sign(ledger.FrameStatement(statement))})
		log.shares[index] = append(log.shares[index], buildRelease(log.id, statement, body, shares[index].Signature))
	}
	signature := require.Value(require.Value(f.directory.GetReleaseVerifier(testCluster)).Combine(shares))
	log.releases, log.heights = append(log.releases, buildRelease(log.id, statement, body, signature)), append(log.heights, fields.Height)
	return statement
}

func buildRelease(collection ledger.CollectionID, statement, body, signature []byte) *wire.Message {
	return &wire.Message{Collection: uint64(collection), Body: &wire.Message_Release{
		Release: &wire.Release{Statement: statement, Body: body, Signature: signature},
	}}
}

// getSequence returns the sequence number of a release, or 0.
func getSequence(message *wire.Message) uint64 {
	var statement wire.Statement
	_ = statement.UnmarshalVT(message.GetRelease().GetStatement())
	return statement.Sequence
}

// getHeight returns the height of a delivery, or 0.
func getHeight(message *wire.Message) uint64 {
	var header wire.Header
	_ = header.UnmarshalVT(message.GetDelivery().GetHeader())
	return header.Height
}

func cloneMessage(message *wire.Message) *wire.Message {
	clone := &wire.Message{}
	return require.Value(clone, clone.UnmarshalVT(wire.Encode(message)))
}

// countingSuite counts one filter's threshold verifications.
type countingSuite struct {
	crypto.Suite
	batchSizes []int
	// invalidBatchCount counts batches with an invalid entry, and singleCount calls outside batches.
	signatureCount, invalidBatchCount, singleCount int
	attestationCount                               int
}

func (s *countingSuite) VerifyBatch(items []crypto.SignedMessage) []bool {
	s.attestationCount += len(items)
	return s.Suite.VerifyBatch(items)
}

func (s *countingSuite) NewThresholdVerifier(groupKey []byte, shareKeys [][]byte) (crypto.ThresholdVerifier, error) {
	key, err := s.Suite.NewThresholdVerifier(groupKey, shareKeys)
	return countingVerifier{key, s}, err
}

type countingVerifier struct {
	crypto.ThresholdVerifier
	counts *countingSuite
}

func (v countingVerifier) VerifyBatch(messages, signatures [][]byte) []bool {
	verdicts := v.ThresholdVerifier.VerifyBatch(messages, signatures)
	v.counts.batchSizes = append(v.counts.batchSizes, len(messages))
	v.counts.signatureCount += len(messages)
	if slices.Contains(verdicts, false) {
		v.counts.invalidBatchCount++
	}
	return verdicts
}

func (v countingVerifier) Verify(message, signature []byte) bool {
	v.counts.singleCount++
	return v.ThresholdVerifier.Verify(message, signature)
}

func (v countingVerifier) VerifyShare(message []byte, share crypto.Share) bool {
	v.counts.singleCount++
	return v.ThresholdVerifier.VerifyShare(message, share)
}
