package orderer

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Each collection depends on the ones before it.
const (
	largestName = "a+b+c"
	sharedName  = "a+b"
	privateName = "a"
)

const testCheckpointBytes = 16 << 20

var (
	ownCluster   = ledger.ClusterID{Company: 1}
	firstClient  = ledger.NewClientID(1, 1)
	secondClient = ledger.NewClientID(1, 2)
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var getConsortium = sync.OnceValue(func() *provision.Consortium {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, FilterFaults: 1, CheckpointBytes: testCheckpointBytes, Companies: []string{"a", "b", "c"}}
	for _, name := range []string{largestName, sharedName, privateName} {
		spec.Collections = append(spec.Collections, provision.Collection{Name: name, Members: strings.Split(name, "+")})
	}
	return provisiontest.NewConsortium(fastcrypto.NewSuite(), spec)
})

// testCluster runs the four orderers of company a and nothing else. They order
// the private collection; the shared ones advance only through appendBlock.
type testCluster struct {
	*simnet.Network
	*ledger.Directory
	t        *testing.T
	orderers [4]*Orderer
	stores   [4]*memorykv.Store
	// storeOverrides replaces stores at the next start, where it is not nil.
	storeOverrides [4]kv.Store
	// directories and configs hold what each orderer loads at its next start.
	directories [4]*ledger.Directory
	configs     [4]*wire.NodeConfig
	// subject is the private collection's log at a voter that does not lead the first term.
	subject *collectionLog
	// clientMessages holds what the orderers sent to clients.
	clientMessages  []*wire.Message
	submissionCount uint64
	// lastSubmission is the last argument of submit.
	lastSubmission []byte
}

func startCluster(t *testing.T) *testCluster {
	return startClusterWith(t, getConsortium().GetMember(1).Directory)
}

func startClusterWith(t *testing.T, directory *ledger.Directory) *testCluster {
	return startClusterOf(t, getConsortium(), directory)
}

// startAttestingCluster returns a cluster of format 2, which attests its private blocks as every format does shared ones.
func startAttestingCluster(t *testing.T) *testCluster {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, FilterFaults: 1, Companies: []string{privateName}}
	spec.AddPrivateCollections()
	options := provision.Options{GetAddress: provisiontest.GetUnusedAddress, Format: ledger.Format2}
	consortium := requireValue(provision.ProvisionConsortium(provisiontest.NewEnvironment(fastcrypto.NewSuite()), spec, options))
	return startClusterOf(t, consortium, consortium.GetMember(1).Directory)
}

func startClusterOf(t *testing.T, consortium *provision.Consortium, directory *ledger.Directory) *testCluster {
	c := &testCluster{Network: simnet.New(1, consortium.Parameters), Directory: directory, t: t}
	for _, config := range consortium.Nodes {
		id := ledger.NodeID(config.Node)
		if id.Role() != ledger.RoleOrderer || id.Cluster() != ownCluster {
			continue
		}
		c.stores[id.Index()], c.directories[id.Index()], c.configs[id.Index()] = memorykv.New(), directory, config
		if err := InitializeStore(c.stores[id.Index()], c.Directory); err != nil {
			t.Fatal(err)
		}
		c.AddHost(id, func(env node.Env) (_ node.Machine, err error) {
			store := cmp.Or[kv.Store](c.storeOverrides[id.Index()], c.stores[id.Index()])
			c.orderers[id.Index()], err = New(env, c.configs[id.Index()], c.directories[id.Index()], store)
			return c.orderers[id.Index()], err
		})
	}
	c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if to.Role() == ledger.RoleClient {
			c.clientMessages = append(c.clientMessages, &wire.Message{Body: message.Body})
		}
	}
	leader := c.orderers[0].findLog(privateName).getLeader()
	c.subject = c.orderers[(leader.Index()+2)%len(c.orderers)].findLog(privateName)
	c.RunFor(time.Second)
	t.Cleanup(func() {
		if err := c.CheckFailures(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func (o *Orderer) findLog(name string) *collectionLog {
	return o.logByID[o.directory.ComputeCollectionID(name)]
}

// encodeSubmission returns a distinct submission of one transaction, after edit, if not nil.
func (c *testCluster) encodeSubmission(name string, byteCount int, edit func(*wire.Envelope)) []byte {
	envelope := &wire.Envelope{Collection: uint64(c.ComputeCollectionID(name)), Company: 1, TransactionCount: 1, Expiry: c.Now().Unix() + 60}
	if edit != nil {
		edit(envelope)
	}
	c.submissionCount++
	return ledgertest.BuildSubmission(c.Suite, envelope, c.submissionCount, make([]byte, byteCount))
}

func (c *testCluster) buildBatch(name string, byteCount int, edit func(*wire.Envelope)) *ledger.Batch {
	batch := &wire.Batch{Origin: uint32(c.subject.self), Submissions: [][]byte{c.encodeSubmission(name, byteCount, edit)}}
	return requireValue(c.ParseBatch(c.subject.findLog(name).collection, wire.Encode(batch)))
}

// submit hands the subject a submission, and returns the reason for an immediate rejection.
func (c *testCluster) submit(client ledger.NodeID, name string, encoded []byte) wire.RejectionReason {
	c.clientMessages, c.lastSubmission = nil, encoded
	c.subject.HandleMessage(client, &wire.Message{Collection: uint64(c.ComputeCollectionID(name)), Body: &wire.Message_Submission{Submission: encoded}})
	return c.getLastRejection()
}

func (c *testCluster) getLastRejection() wire.RejectionReason {
	if len(c.clientMessages) == 0 {
		return reasonNone
	}
	return c.clientMessages[len(c.clientMessages)-1].GetRejection().GetReason()
}

// namedHeights holds the dependency heights by collection name. Each appended block has one transaction, so they are the positions too.
type namedHeights map[string]uint64

// buildBlock returns a child of the subject's last block in the named collection.
func (c *testCluster) buildBlock(name string, heights namedHeights, batches ...*ledger.Batch) *consensus.Block {
	return c.buildChangeBlock(name, heights, nil, batches...)
}

// buildChangeBlock is buildBlock with a change, unless that is nil, which every member has signed.
func (c *testCluster) buildChangeBlock(name string, heights namedHeights, change *wire.Change, batches ...*ledger.Batch) *consensus.Block {
	log := c.subject.findLog(name)
	fields := &wire.Header{Term: consensus.FirstTerm, TimestampNs: c.Now().UnixNano(), Sections: []*wire.SectionSummary{ledger.SummarizeSection(batches), {}}}
	dependencies := slices.Clone(log.history.committed.Dependencies)
	if change != nil {
		fields.SignedChange = &wire.SignedChange{Change: wire.Encode(change)}
		for _, seat := range log.collection.Committee {
			authority := requireValue(c.Suite.NewSigner(getConsortium().GetMember(seat.Company).AuthoritySeed))
			fields.SignedChange.Signatures = append(fields.SignedChange.Signatures, authority.Sign(log.collection.FrameChange(fields.SignedChange.Change)))
		}
		if change.AddedDependency != 0 {
			dependencies = append(dependencies, ledger.CollectionID(change.AddedDependency))
		}
	}
	for _, id := range dependencies {
		fields.DependencyHeights = append(fields.DependencyHeights, heights[c.FindCollection(id).Name])
	}
	fields.DependencyPositions = fields.DependencyHeights
	return &consensus.Block{Header: c.NewHeader(log.history.committed, fields), Batches: batches}
}

// appendBlock delivers a block with one transaction at every orderer, without a vote.
func (c *testCluster) appendBlock(name string, heights namedHeights, byteCount int) {
	c.deliverBlock(c.buildBlock(name, heights, c.buildBatch(name, byteCount, nil)))
}

func (c *testCluster) deliverBlock(block *consensus.Block) {
	for _, o := range c.orderers {
		log := o.logByID[ledger.CollectionID(block.Header.Collection)]
		log.store.saveContent(block)
		log.store.SaveCommit(block)
		log.history.appendCommitted(block)
		log.deliver(block.Header, nil)
	}
}

func (c *testCluster) setMinimum(name string, position uint64) func(*wire.Envelope) {
	return func(e *wire.Envelope) {
		e.Minimums = []*wire.MinimumPosition{{Collection: uint64(c.ComputeCollectionID(name)), Position: position}}
	}
}

func setMaxTransactionCount(e *wire.Envelope) {
	e.TransactionCount = ledger.MaxTransactionsPerSubmission
}

// checkError expects success if expected is empty, and otherwise an error that contains it.
func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func (c *testCluster) checkAdmission(client ledger.NodeID, edit func(*wire.Envelope), expected wire.RejectionReason) {
	c.t.Helper()
	if reason := c.submit(client, privateName, c.encodeSubmission(privateName, 1, edit)); reason != expected {
		c.t.Fatalf("rejection reason is %s, expected %s", reason, expected)
	}
}

func (c *testCluster) checkPosition(expected uint64) {
	c.t.Helper()
	if position := c.subject.history.delivered.GetLastPosition(); position != expected {
		c.t.Fatalf("position is %d, expected %d", position, expected)
	}
}
