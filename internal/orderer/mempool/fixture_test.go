package mempool_test

import (
	"cmp"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

var getConsortium = sync.OnceValue(func() *provision.Consortium {
	companies := []string{"maker", "supplier", "distributor", "hospital"}
	return provisiontest.NewConsortium(fastcrypto.NewSuite(), provision.Spec{
		ShardCount: 2, OrdererFaults: 1, CheckpointBytes: 1 << 20, Companies: companies,
		Collections: []provision.Collection{{Name: "all", Members: companies}, {Name: "maker", Members: companies[:1]}},
	})
})

// testVoter is the mempool of a collection's first leader, with a log that only the test extends.
// It implements mempool.Log and mempool.Replica.
type testVoter struct {
	*mempool.Mempool
	mempool.Config
	network   *simnet.Network
	env       node.Env
	committee *consensus.Committee
	leader    ledger.NodeID
	tip       *ledger.Header
	// remote is the company's other cluster.
	remote                     ledger.ClusterID
	batchCount, complaintCount uint64
	timedCount                 int
	// ciphertextBytes overrides the size of the submission in each batch.
	ciphertextBytes int
	readGate        mempool.ReadGate
	// beforeRead, if set, runs during each ReadBatches.
	beforeRead func()
}

func newTestVoter(collectionName string) *testVoter {
	directory := getConsortium().GetMember(1).Directory
	collection := directory.FindCollection(directory.ComputeCollectionID(collectionName))
	v := &testVoter{
		network: simnet.New(1, directory.Parameters), committee: consensus.NewCommittee(directory.Parameters, collection),
		tip: ledger.NewGenesisHeader(collection), remote: ledger.ClusterID{Company: 1, Shard: 1 - collection.Committee[0].Shard},
	}
	v.readGate = &blockedGate{}
	v.Directory, v.Collection, v.leader = directory, collection, collection.Committee[0].Orderer(0)
	host := fetchtest.AddNode(v.network, directory.Parameters, v.leader)
	v.Config = v.attachFetcher(v.buildConfig(v.leader), host.Fetcher)
	v.env, v.Mempool = host.Env, mempool.New(host.Env, v.Config, v, mempool.Snapshot{})
	v.SetReplica(v)
	return v
}

func (v *testVoter) attachFetcher(config mempool.Config, fetcher *fetch.Fetcher) mempool.Config {
	config.Fetcher, config.Bodies = fetcher, bodies.NewTable(bodies.Config{
		Self: config.Self, Parameters: v.Directory.Parameters, Collection: v.Collection, Fetcher: fetcher, CacheUsage: &bodies.CacheUsage{},
	})
	return config
}

// newMempool returns the mempool of another orderer.
func (v *testVoter) newMempool(env node.Env, id ledger.NodeID, log mempool.Log, snapshot mempool.Snapshot) *mempool.Mempool {
	return mempool.New(env, v.attachFetcher(v.buildConfig(id), fetch.New(env, fetch.Config{Self: id})), log, snapshot)
}

func (v *testVoter) FindCommittee(uint64) *consensus.Committee     { return v.committee }
func (v *testVoter) GetCommittee() *consensus.Committee            { return v.committee }
func (v *testVoter) GetUplinks() *mempool.Uplinks                  { return &mempool.Uplinks{} }
func (v *testVoter) GetReadGate() mempool.ReadGate                 { return v.readGate }
func (v *testVoter) GetLeader() ledger.NodeID                      { return v.leader }
func (v *testVoter) GetCommitted() *ledger.Header                  { return v.tip }
func (v *testVoter) GetDelivered() *ledger.Header                  { return v.tip }
func (v *testVoter) HoldsMinimum(ledger.CollectionID, uint64) bool { return true }
func (v *testVoter) CanVouch() bool                                { return true }
func (v *testVoter) GetBlockInterval() time.Duration               { return 0 }
func (v *testVoter) HasLateReleases(ledger.CollectionID) bool      { return false }
func (v *testVoter) GetBudgetInterval() time.Duration              { return 0 }
func (v *testVoter) NoteOrderable(int)                             {}
func (v *testVoter) GetBatchInterval() time.Duration               { return 0 }
func (v *testVoter) HandleBody(*ledger.Batch)                      {}
func (v *testVoter) SaveUnordered(*ledger.Batch, func())           {}
func (v *testVoter) DeleteUnordered(ledger.Hash)                   {}
func (v *testVoter) SyncBlocks(then func(uint64))                  { then(v.tip.Height) }
func (v *testVoter) HandleLaneStatus()                             {}
func (v *testVoter) GetLeaderTimeout() time.Duration               { return time.Second }
func (v *testVoter) IsCaughtUp() bool                              { return true }
func (v *testVoter) IsVoting() bool                                { return true }
func (v *testVoter) IsBehind() bool                                { return false }
func (v *testVoter) Advance()                                      {}
func (v *testVoter) Complain()                                     { v.complaintCount++ }
func (v *testVoter) ComplainAboutDelay()                           { v.complaintCount++ }

func (v *testVoter) buildConfig(id ledger.NodeID) mempool.Config {
	seed := getConsortium().GetMember(1).Clusters[id.Cluster().Shard].OrdererSeeds[id.Index()]
	return mempool.Config{
		Self: id, Directory: v.Directory, Collection: v.Collection,
		Signer: require.Value(v.Directory.Suite.NewSigner(seed)), Verifier: ledger.NewSubmissionVerifier(v.Directory.Suite),
	}
}

func (v *testVoter) parseBatch(encoded []byte) *ledger.Batch {
	return require.Value(v.Directory.ParseBatch(v.Collection, encoded))
}

// buildBatch returns a distinct single-shard batch of cluster.
func (v *testVoter) buildBatch(cluster ledger.ClusterID, baseHeight uint64, minimums ...*wire.MinimumPosition) *ledger.Batch {
	v.batchCount++
	envelope := &wire.Envelope{
		Collection: uint64(v.Collection.ID), Company: uint32(cluster.Company), Shard: uint32(cluster.Shard),
		TransactionCount: 1, Minimums: minimums,
	}
	submission := ledgertest.BuildSubmission(v.Directory.Suite, envelope, v.batchCount, make([]byte, cmp.Or(v.ciphertextBytes, 1<<10)))
	return v.parseBatch(wire.Encode(&wire.Batch{
		Origin: uint32(cluster.Orderer(1)), BaseHeight: baseHeight, Submissions: [][]byte{submission},
	}))
}

func (v *testVoter) buildRecoveryBatch(origin, signer ledger.NodeID) *ledger.Batch {
	return v.parseBatch(ledger.EncodeRecoveryBatch(v.buildConfig(signer).Signer, v.Collection.ID, origin, v.tip.Height, []byte{1}))
}

// buildCertificate returns the votes of signers at height for batch.
func (v *testVoter) buildCertificate(batch *ledger.Batch, height uint64, signers ...ledger.NodeID) *wire.Availability {
	certificate := &wire.Availability{Summaries: [][]byte{batch.EncodeSummary()}}
	for _, signer := range signers {
		certificate.Votes = append(certificate.Votes, mempool.SignVote(v.buildConfig(signer), height, certificate.Summaries).Votes...)
	}
	return certificate
}

func (v *testVoter) listQuorum() []ledger.NodeID { return v.Directory.ListOrderers(v.remote)[:3] }

// buildBlock returns a child of parent with batches, which are in position order. certificate may be nil.
func (v *testVoter) buildBlock(parent *ledger.Header, certificate *wire.Availability, batches ...*ledger.Batch) *consensus.Block {
	block := &consensus.Block{}
	var summaries []*ledger.BatchSummary
	for _, batch := range batches {
		summaries = append(summaries, &batch.BatchSummary)
		if batch.Section != v.remote.Shard || certificate == nil {
			block.Batches = append(block.Batches, batch)
		}
	}
	sections, digests := v.Directory.SummarizeSections(summaries, ledger.CurrentFormat.GetRules())
	if certificate != nil {
		block.RemoteDigests, block.Availability = make(ledger.RemoteDigests, 2), wire.Encode(certificate)
		block.RemoteDigests[v.remote.Shard] = digests[v.remote.Shard]
	}
	block.Header = v.Directory.NewHeader(parent, &wire.Header{
		Term: 1, TimestampNs: parent.TimestampNs + 1, Sections: sections,
		DependencyHeights: parent.DependencyHeights, DependencyPositions: parent.DependencyPositions,
	})
	return block
}

func (v *testVoter) commitBlock(block *consensus.Block) {
	v.tip = block.Header
	v.NoteCommitted(block)
}

func (v *testVoter) commitEmptyBlocksThrough(height uint64) {
	for v.tip.Height < height {
		v.commitBlock(v.buildBlock(v.tip, nil))
	}
}

// checkVerdict expects that block, a child of the last of uncommitted or else of the tip, is
// accepted if expected is empty, and otherwise refused with an error that contains expected.
func (v *testVoter) checkVerdict(t *testing.T, block *consensus.Block, expected string, uncommitted ...*consensus.Block) {
	t.Helper()
	parent := v.tip
	if len(uncommitted) > 0 {
		parent = uncommitted[len(uncommitted)-1].Header
	}
	var err error
	v.network.RunUntil(time.Second, func() bool {
		err = v.CheckBlock(block, parent, uncommitted)
		return !errors.Is(err, consensus.ErrDeferred)
	})
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("verdict is %v, expected %q", err, expected)
	}
}

func (v *testVoter) receiveAvailability(t *testing.T, from ledger.NodeID, message *wire.Availability) {
	t.Helper()
	require.NoError(t, v.HandleMessage(from, &wire.Message{Body: &wire.Message_Availability{Availability: message}}))
}

func (v *testVoter) receiveBatches(t *testing.T, from ledger.NodeID, fanout wire.Fanout, batches ...*ledger.Batch) {
	t.Helper()
	message := &wire.Batches{Batches: ledger.EncodeBatches(batches), Fanout: fanout}
	require.NoError(t, v.HandleMessage(from, &wire.Message{Body: &wire.Message_Batches{Batches: message}}))
	v.network.RunFor(v.network.MaxJobDelay)
}

func (v *testVoter) TimeBatch(ledger.NodeID, ledger.Hash, time.Duration) { v.timedCount++ }
func (v *testVoter) ReportSlowPeers(ledger.NodeID)                       {}
func (v *testVoter) IsReportedSlow(ledger.NodeID) bool                   { return false }

func (v *testVoter) ReadBatches(_ []*wire.BlockDigests, _ int, done func([]*ledger.Batch)) {
	if v.beforeRead != nil {
		v.beforeRead()
	}
	done(nil)
}

func (v *testVoter) IndexUncommittedBatches() map[ledger.Hash]*ledger.Batch {
	return map[ledger.Hash]*ledger.Batch{}
}
