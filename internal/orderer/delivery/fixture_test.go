package delivery_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/delivery"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// testCompany runs the deliverers of one member's two clusters in a shared collection. Only the test commits blocks.
type testCompany struct {
	*simnet.Network
	directory     *ledger.Directory
	committee     *consensus.Committee
	blockInterval time.Duration
	isUnawaited   bool
	slowOrderer   ledger.NodeID
	orderers      []*testOrderer
	// headers is indexed by height.
	headers []*ledger.Header
}

// testOrderer implements delivery.Log and node.Machine.
type testOrderer struct {
	*delivery.Deliverer
	fetcher         *fetch.Fetcher
	t               *testing.T
	company         *testCompany
	isVoter         bool
	committedHeight uint64
	id              ledger.NodeID
	reportCount     int
	// attestations has an element for each delivered block.
	attestations [][]*wire.Signature
}

func startCompany(t *testing.T) *testCompany {
	members := []string{"a", "b"}
	consortium := provisiontest.NewConsortium(fastcrypto.NewSuite(), provision.Spec{
		ShardCount: 2, OrdererFaults: 1, CheckpointBytes: 1 << 20, Companies: members,
		Collections: []provision.Collection{{Name: "a+b", Members: members}},
	})
	member := consortium.GetMember(1)
	directory := member.Directory
	collection := directory.FindCollection(directory.ComputeCollectionID("a+b"))
	c := &testCompany{
		Network: simnet.New(1, directory.Parameters), directory: directory,
		committee: consensus.NewCommittee(directory.Parameters, collection), headers: []*ledger.Header{ledger.NewGenesisHeader(collection)},
	}
	for shard, cluster := range member.Clusters {
		for index, seed := range cluster.OrdererSeeds {
			id := ledger.ClusterID{Company: 1, Shard: shard}.Orderer(index)
			o := &testOrderer{t: t, company: c, id: id, isVoter: c.committee.GetCluster(1) == id.Cluster()}
			c.orderers = append(c.orderers, o)
			c.AddHost(id, func(env node.Env) (node.Machine, error) {
				o.fetcher = fetch.New(env, fetch.Config{Self: id, FaultBound: directory.OrdererFaults})
				o.Deliverer = delivery.New(env, delivery.Config{
					Self: id, Directory: directory, Collection: collection, Signer: require.Value(directory.Suite.NewSigner(seed)),
					Fetcher: o.fetcher, CatchUpThrottle: peers.NewThrottle(env), IsSlow: func(peer ledger.NodeID) bool { return peer == c.slowOrderer },
				}, o)
				return o, nil
			})
		}
	}
	c.RunFor(time.Second)
	return c
}

// commitBlock commits an empty block at every voter.
func (c *testCompany) commitBlock() {
	parent := c.headers[len(c.headers)-1]
	sections, _ := c.directory.SummarizeSections(nil, ledger.CurrentFormat.GetRules())
	c.headers = append(c.headers, c.directory.NewHeader(parent, &wire.Header{Term: 1, TimestampNs: parent.TimestampNs + int64(time.Second), Sections: sections}))
	for _, o := range c.orderers {
		if o.isVoter {
			o.committedHeight++
			o.AttestThrough(o.committedHeight)
		}
	}
}

func (o *testOrderer) GetCommitted() *ledger.Header              { return o.GetHeader(o.committedHeight) }
func (o *testOrderer) GetDelivered() *ledger.Header              { return o.company.headers[len(o.attestations)] }
func (o *testOrderer) GetHeader(height uint64) *ledger.Header    { return o.company.headers[height] }
func (o *testOrderer) FindCommittee(uint64) *consensus.Committee { return o.company.committee }
func (o *testOrderer) KnowsGeneration(uint32) bool               { return true }
func (o *testOrderer) IsAwaited(uint64) bool                     { return !o.company.isUnawaited }
func (o *testOrderer) IsReportedSlow(id ledger.NodeID) bool {
	return o.reportCount > 1 && id == o.company.slowOrderer
}
func (o *testOrderer) GetBudgetInterval() time.Duration     { return 0 }
func (o *testOrderer) GetBlockInterval() time.Duration      { return o.company.blockInterval }
func (o *testOrderer) CommitFollowedBlock(*consensus.Block) { o.committedHeight++ }
func (o *testOrderer) GetStatus() node.Status               { return node.Status{} }

func (o *testOrderer) ReportSlowPeers(to ledger.NodeID) {
	for _, receiver := range o.company.orderers {
		if receiver.id == to {
			receiver.reportCount++
			receiver.LeaveSlowSource()
		}
	}
}

func (o *testOrderer) ResolveSection(*ledger.Header, ledger.PartialSection, func([]*ledger.Batch)) {
	o.t.Error("a shared collection has a remote section")
}

func (o *testOrderer) EncodeDelivery(height uint64, _ int) *wire.Message {
	block := &ledger.Delivery{Header: o.GetHeader(height)}
	if height <= uint64(len(o.attestations)) {
		block.Attestations = o.attestations[height-1]
	}
	return block.BuildMessage()
}

func (o *testOrderer) DeliverBlock(_ *ledger.Header, attestations []*wire.Signature) {
	o.attestations = append(o.attestations, attestations)
}

func (o *testOrderer) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if !o.fetcher.HandleMessage(from, message) {
		require.NoError(o.t, o.Deliverer.HandleMessage(from, message))
	}
}

func (o *testOrderer) ReadDeliveries(heights []uint64, shard, _ int, done func([]*wire.Delivery)) {
	var deliveries []*wire.Delivery
	for _, height := range heights {
		deliveries = append(deliveries, o.EncodeDelivery(height, shard).GetDelivery())
	}
	done(deliveries)
}

func (o *testOrderer) NewCatchUpReader(shard int, _ func()) func(uint64) *wire.Message {
	return func(height uint64) *wire.Message { return o.EncodeDelivery(height, shard) }
}

func (o *testOrderer) GetFirstHeight() uint64 { return 1 }
