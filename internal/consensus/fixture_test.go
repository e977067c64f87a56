package consensus_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const (
	kindNotarize = wire.VoteKind_VOTE_KIND_NOTARIZE
	kindFinalize = wire.VoteKind_VOTE_KIND_FINALIZE
	kindComplain = wire.VoteKind_VOTE_KIND_COMPLAIN
)

// fixture holds the keys of one collection's committee, and signs for any voter.
type fixture struct {
	member     *provision.Member
	directory  *ledger.Directory
	collection *ledger.Collection
	committee  *consensus.Committee
	signers    map[ledger.NodeID]crypto.Signer
	// omitsInlineBatches keeps the batches of a shared collection out of its proposals.
	omitsInlineBatches bool
}

func newFixture(clusterCount int) *fixture {
	return newFixtureInFormat(clusterCount, ledger.CurrentFormat)
}

func newFixtureInFormat(clusterCount int, format ledger.Format) *fixture {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, CheckpointBytes: ledger.DefaultCheckpointBytes}
	for index := range clusterCount {
		spec.Companies = append(spec.Companies, fmt.Sprintf("company%d", index))
	}
	spec.Collections = []provision.Collection{{Name: "all", Members: spec.Companies}}
	options := provision.Options{GetAddress: provisiontest.GetUnusedAddress, Format: format}
	consortium := require.Value(provision.ProvisionConsortium(provisiontest.NewEnvironment(fastcrypto.NewSuite()), spec, options))
	f := &fixture{member: consortium.GetMember(1), directory: consortium.GetMember(1).Directory, signers: map[ledger.NodeID]crypto.Signer{}}
	f.collection = f.directory.FindCollection(f.directory.ComputeCollectionID("all"))
	f.committee = consensus.NewCommittee(f.directory.Parameters, f.collection)
	for _, id := range f.committee.Voters {
		seed := consortium.GetMember(id.Cluster().Company).Clusters[0].OrdererSeeds[id.Index()]
		f.signers[id] = require.Value(f.directory.Suite.NewSigner(seed))
	}
	return f
}

func (f *fixture) sign(signer ledger.NodeID, message []byte) *wire.Signature {
	return &wire.Signature{Signer: uint32(signer), Signature: f.signers[signer].Sign(message)}
}

func (f *fixture) signVotes(ballot consensus.Ballot, signers ...ledger.NodeID) *wire.Votes {
	votes := ballot.BuildVotes()
	for _, signer := range signers {
		votes.Signatures = append(votes.Signatures, f.sign(signer, ballot.Frame(f.collection.ID)))
	}
	return votes
}

func (f *fixture) certifyBlock(kind wire.VoteKind, block *consensus.Block) *wire.Votes {
	return f.signVotes(buildBallot(kind, block), f.committee.Voters...)
}

func buildBallot(kind wire.VoteKind, block *consensus.Block) consensus.Ballot {
	return consensus.Ballot{Kind: kind, Round: consensus.Round{Term: block.Header.Term, Height: block.Header.Height}, Hash: block.Header.Hash}
}

func wrapVotes(votes *wire.Votes) *wire.Message {
	return &wire.Message{Body: &wire.Message_Votes{Votes: votes}}
}

// buildBatch returns a batch with one submission of about byteCount bytes.
func (f *fixture) buildBatch(byteCount int) *ledger.Batch {
	envelope := wire.Encode(&wire.Envelope{Collection: uint64(f.collection.ID), Company: 1, TransactionCount: 1})
	submission := wire.Encode(&wire.Submission{Envelope: envelope, Ciphertext: make([]byte, byteCount)})
	return require.Value(f.directory.ParseBatch(f.collection, wire.Encode(&wire.Batch{Origin: uint32(f.committee.Voters[0]), Submissions: [][]byte{submission}})))
}

func (f *fixture) buildBlock(term uint64, parent *ledger.Header, batches ...*ledger.Batch) *consensus.Block {
	fields := &wire.Header{Term: term, TimestampNs: parent.TimestampNs + 1}
	for section := range 2 {
		fields.Sections = append(fields.Sections, ledger.SummarizeSection(ledger.SelectSection(batches, section)))
	}
	block := &consensus.Block{Header: f.directory.NewHeader(parent, fields), Batches: batches}
	if len(f.collection.Committee) > 1 && !f.omitsInlineBatches {
		block.InlineBatches = batches
	}
	return block
}

func (f *fixture) buildProposal(block *consensus.Block, parentCertificate *wire.Votes) *wire.Message {
	proposal := &wire.Proposal{
		Header: block.Header.Encoded, Batches: ledger.EncodeBatches(block.Batches),
		ParentCertificate: parentCertificate, Relays: make([]uint32, len(f.collection.Committee)),
	}
	for _, batch := range block.Batches {
		proposal.BatchDigests = append(proposal.BatchDigests, batch.Digest[:]...)
	}
	return &wire.Message{Body: &wire.Message_Proposal{Proposal: proposal}}
}

// seatLane is the only lane of a collection with one shard. A voter needs all bodies, so it must ask for no report.
type seatLane struct{ consensus.Lanes }

func (seatLane) NewLaneView([]*consensus.Block) consensus.LaneView { return nil }
func (seatLane) NoteFetchedBatches([]*ledger.Batch)                {}

// testVoter is the machine, the application and the storage around one replica.
type testVoter struct {
	*fixture
	*consensus.Replica
	env     node.Env
	pending []*ledger.Batch
	// received is the batch that its origin sent directly, as in a private collection.
	received *ledger.Batch
	// unchecked is such a batch whose check has not finished.
	unchecked *ledger.Batch
	committed []*consensus.Block
	epochEnd  *wire.Blocks
	syncDelay time.Duration
	// timeoutExtension is the result of Config.GetTimeoutExtension.
	timeoutExtension time.Duration
	// verdict is the result of every check of a block.
	verdict error
	// record is the last one written, and durableRecord the last one synced.
	record, durableRecord *wire.VotingRecord
	// isDurable is true for the synced blocks.
	isDurable map[ledger.Hash]bool
	unsynced  []ledger.Hash
}

func (v *testVoter) GetStatus() node.Status { return node.Status{Ready: v.IsVoting()} }

func (v *testVoter) HandleLinkUp(peer ledger.NodeID) {
	v.Fetcher.HandleLinkChange(peer)
	v.Replica.HandleLinkUp(peer)
}

func (v *testVoter) HandleLinkDown(peer ledger.NodeID) {
	v.Fetcher.HandleLinkChange(peer)
	v.Replica.HandleLinkDown(peer)
}

// serveBatches answers a BatchFetch, as the mempool of an orderer does.
func (v *testVoter) serveBatches(from ledger.NodeID, query *wire.Message) {
	v.Fetcher.ServeQuery(from, query, fetch.PriorityLive, func(respond fetch.Responder) {
		batchByDigest, response := v.IndexUncommittedBatches(), &wire.Batches{}
		for _, block := range v.committed {
			for _, batch := range block.Batches {
				batchByDigest[batch.Digest] = batch
			}
		}
		for _, block := range query.GetBatchFetch().Blocks {
			for digest := range ledger.SplitDigests(block.Digests) {
				if batch := cmp.Or(batchByDigest[digest], v.Bodies.FindBatch(digest)); batch != nil {
					response.Batches = append(response.Batches, batch.Encoded)
				}
			}
		}
		respond(&wire.Message{Body: &wire.Message_Batches{Batches: response}}, 0)
	})
}

func (v *testVoter) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if v.Fetcher.HandleMessage(from, message) {
		return
	}
	if message.GetBatchFetch() != nil {
		v.serveBatches(from, message)
		return
	}
	handleMessage := v.Replica.HandleMessage
	if message.GetBlocks() != nil {
		handleMessage = v.HandleUnrequestedBlocks
	}
	if err := handleMessage(from, message); err != nil {
		v.env.ReportMisbehavior(from, err)
	}
}

func (v *testVoter) BuildBlock(term uint64, parent *ledger.Header, _ []*consensus.Block, isRequired bool) *consensus.Block {
	batches := v.pending
	if v.pending = nil; len(batches) == 0 && !isRequired {
		return nil
	}
	return v.buildBlock(term, parent, batches...)
}

func (v *testVoter) HandleCommit(block *consensus.Block) {
	if expected := v.getGenesis().Height + uint64(len(v.committed)+1); block.Header.Height != expected {
		v.env.Fail(fmt.Errorf("commit of height %d, expected %d", block.Header.Height, expected))
	}
	v.committed = append(v.committed, block)
	// The orderer calls Advance from its callbacks too.
	v.Advance()
}

func (v *testVoter) CheckBlock(*consensus.Block, *ledger.Header, time.Time) error { return v.verdict }

func (v *testVoter) IsVoteDelayed(*consensus.Block, time.Time) bool { return false }
func (v *testVoter) FindBatch(ledger.Hash) *ledger.Batch            { return v.received }
func (v *testVoter) FindUncheckedBatch(ledger.Hash) *ledger.Batch {
	return cmp.Or(v.unchecked, v.received)
}
func (v *testVoter) HandleRecoveryStart()                      {}
func (v *testVoter) HandleNewTerm()                            {}
func (v *testVoter) SaveCertificate(*consensus.Block)          {}
func (v *testVoter) SaveCommit(*consensus.Block)               {}
func (v *testVoter) SaveEpochEnd(_ uint32, proof *wire.Blocks) { v.epochEnd = proof }
func (v *testVoter) DeleteBlock(*consensus.Block)              {}

func (v *testVoter) SaveRecord(record *wire.VotingRecord) {
	v.record = proto.CloneOf(record)
}

func (v *testVoter) SaveBlock(block *consensus.Block) {
	v.unsynced = append(v.unsynced, block.Header.Hash)
}

func (v *testVoter) Sync(then func()) {
	record, hashes := v.record, v.unsynced
	v.unsynced = nil
	v.env.NewTimer(func() {
		v.durableRecord = record
		for _, hash := range hashes {
			v.isDurable[hash] = true
		}
		then()
	}).Reset(v.syncDelay)
}

// world is a committee on a simulated network.
type world struct {
	*fixture
	*simnet.Network
	t      *testing.T
	voters map[ledger.NodeID]*testVoter
}

// newWorld starts every voter, and waits until all have joined.
func newWorld(t *testing.T, f *fixture) *world {
	w := &world{fixture: f, Network: simnet.New(1, f.directory.Parameters), t: t, voters: map[ledger.NodeID]*testVoter{}}
	for _, id := range f.committee.Voters {
		w.AddHost(id, func(env node.Env) (node.Machine, error) {
			w.voters[id] = w.newVoter(env, id, consensus.Snapshot{Record: &wire.VotingRecord{Term: consensus.FirstTerm}})
			return w.voters[id], nil
		})
	}
	w.waitUntilQuiescent()
	t.Cleanup(func() {
		if err := w.CheckFailures(); err != nil {
			t.Error(err)
		}
	})
	return w
}

func (w *world) newVoter(env node.Env, id ledger.NodeID, snapshot consensus.Snapshot) *testVoter {
	v := &testVoter{fixture: w.fixture, env: env, syncDelay: time.Millisecond, isDurable: map[ledger.Hash]bool{}}
	snapshot.Committed = w.getGenesis()
	config := consensus.Config{Self: id, Directory: w.directory, Collection: w.collection, Committee: w.committee, Signer: w.signers[id]}
	config.GetTimeoutExtension = func() time.Duration { return v.timeoutExtension }
	config.Speeds, config.Lanes = peers.NewSpeedTable(nil, w.directory.OrdererFaults), seatLane{}
	clusterPeers := slices.DeleteFunc(w.directory.ListOrderers(id.Cluster()), func(peer ledger.NodeID) bool { return peer == id })
	config.Fetcher = fetch.New(env, fetch.Config{Self: id, ClusterPeers: clusterPeers, FaultBound: w.directory.OrdererFaults})
	config.Bodies = bodies.NewTable(bodies.Config{
		Self: id, Parameters: w.directory.Parameters, Collection: w.collection, Fetcher: config.Fetcher, CacheUsage: &bodies.CacheUsage{},
	})
	v.Replica = consensus.NewReplica(env, config, v, v, snapshot)
	return v
}

func (f *fixture) getGenesis() *ledger.Header { return f.committee.Genesis }

func (w *world) getLeader(term uint64) *testVoter { return w.voters[w.committee.GetLeader(term)] }

func (w *world) waitUntilQuiescent() {
	w.t.Helper()
	if !w.RunUntilQuiescent(time.Minute) {
		w.t.Fatal("a timer or a message is pending after one minute")
	}
}

// commitBatch gives leader a batch, and returns the time until every voter has committed one more block.
func (w *world) commitBatch(leader *testVoter, batch *ledger.Batch) time.Duration {
	w.t.Helper()
	start, height := w.GetElapsed(), len(leader.committed)+1
	if len(w.collection.Committee) == 1 {
		for _, v := range w.voters {
			v.received = batch
		}
	}
	leader.pending = append(leader.pending, batch)
	leader.Advance()
	isCommitted := func() bool {
		return !slices.ContainsFunc(w.committee.Voters, func(id ledger.NodeID) bool { return len(w.voters[id].committed) < height })
	}
	if !w.RunUntil(time.Minute, isCommitted) {
		w.t.Fatalf("height %d is not committed everywhere after one minute", height)
	}
	return w.GetElapsed() - start
}

func (v *testVoter) ReadCommitted(firstHeight, lastHeight uint64, isFull func(int, int) bool, done func([]*consensus.Block)) {
	var blocks []*consensus.Block
	for height, byteCount := firstHeight, 0; height <= lastHeight && !isFull(len(blocks), byteCount); height++ {
		blocks, byteCount = append(blocks, v.committed[height-1]), byteCount+v.committed[height-1].Encode().SizeVT()
	}
	done(blocks)
}
