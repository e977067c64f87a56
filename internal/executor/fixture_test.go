package executor

import (
	"bytes"
	"fmt"
	"sync"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Companies 1 and 2 share the collection "all", on which "maker" and "supplier" depend.
const (
	maker    ledger.CompanyID = 1
	supplier ledger.CompanyID = 2

	balanceCount   = 12
	initialBalance = "100"
)

// fixture is an immutable consortium.
type fixture struct {
	*provision.Consortium
	suite      crypto.Suite
	identities map[ledger.CompanyID]*submission.Identity
	// clientKeys holds the public keys of identities.
	clientKeys map[ledger.CompanyID][]byte
	// genesis holds the records of "all" by shard. The other collections start empty.
	genesis [][]records.GenesisRecord
}

var (
	// getFixture has no checkpoint in a test of ordinary size.
	getFixture = sync.OnceValue(func() *fixture { return newFixture(fastcrypto.NewSuite(), 4, 1<<30, 0) })
	// getFormat2Fixture is the same in format 2.
	getFormat2Fixture = sync.OnceValue(func() *fixture { return newFixtureInFormat(ledger.Format2, fastcrypto.NewSuite(), 4, 1<<30, 0) })
	// getCheckpointFixture has a checkpoint every few blocks, and several genesis chunks per shard.
	getCheckpointFixture = sync.OnceValue(func() *fixture { return newFixture(fastcrypto.NewSuite(), 2, 16<<10, 24) })
	// getLargeFixture has enough large documents to exceed the load budget.
	getLargeFixture = sync.OnceValue(func() *fixture { return newFixture(fastcrypto.NewSuite(), 2, 1<<30, 240) })
)

func formatBalanceKey(index int) []byte  { return fmt.Appendf(nil, "balance/{%d}", index) }
func formatDocumentKey(index int) []byte { return fmt.Appendf(nil, "document/{%d}", index) }

func newFixture(suite crypto.Suite, shardCount int, checkpointBytes uint64, documentCount int, lateCollections ...string) *fixture {
	return newFixtureInFormat(ledger.CurrentFormat, suite, shardCount, checkpointBytes, documentCount, lateCollections...)
}

func newFixtureInFormat(
	format ledger.Format, suite crypto.Suite, shardCount int, checkpointBytes uint64, documentCount int, lateCollections ...string,
) *fixture {
	f := &fixture{suite: suite, identities: map[ledger.CompanyID]*submission.Identity{}, clientKeys: map[ledger.CompanyID][]byte{}, genesis: make([][]records.GenesisRecord, shardCount)}
	addRecord := func(key, value []byte) {
		shard := ledger.ComputeShard(key, shardCount)
		f.genesis[shard] = append(f.genesis[shard], records.GenesisRecord{Key: key, Value: value})
	}
	for index := range balanceCount {
		addRecord(formatBalanceKey(index), []byte(initialBalance))
	}
	for index := range documentCount {
		addRecord(formatDocumentKey(index), bytes.Repeat([]byte{byte(index)}, ledger.MaxValueBytes))
	}
	var roots []ledger.Hash
	for _, shardRecords := range f.genesis {
		roots = append(roots, require.Value(records.ComputeGenesisRoot(shardRecords)))
	}
	env, spec := provisiontest.NewEnvironment(suite), provisiontest.NewPairSpec(shardCount, checkpointBytes)
	f.Consortium = require.Value(provision.ProvisionConsortium(env, spec, provision.Options{
		GenesisRoots: map[string][]ledger.Hash{"all": roots}, GetAddress: provisiontest.GetUnusedAddress, LateCollections: lateCollections,
		Format: format,
	}))
	for _, member := range f.Members {
		profile := require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "client", AdministersContracts: true}, provisiontest.GetUnusedAddress))
		f.identities[member.GetID()] = require.Value(submission.NewIdentity(suite, profile.SigningSeed, profile.Credentials))
		f.clientKeys[member.GetID()] = require.Value(crypto.DerivePublicKey(profile.SigningSeed))
	}
	return f
}

// newClientIssuer returns a function that issues another client of the maker on each call.
func (f *fixture) newClientIssuer() func() *submission.Identity {
	env := provisiontest.NewEnvironment(f.suite)
	return func() *submission.Identity {
		profile := require.Value(f.GetMember(maker).BuildClientProfile(env, provision.ClientSpec{Name: "other"}, provisiontest.GetUnusedAddress))
		return require.Value(submission.NewIdentity(f.suite, profile.SigningSeed, profile.Credentials))
	}
}

func (f *fixture) findConfig(id ledger.NodeID) *wire.NodeConfig {
	for _, config := range f.Nodes {
		if ledger.NodeID(config.Node) == id {
			return config
		}
	}
	return nil
}

// buildDelivery returns a cluster's part of a block, attested by two of its orderers.
func (f *fixture) buildDelivery(cluster ledger.ClusterID, header *ledger.Header, batches []*ledger.Batch) *wire.Message {
	delivery := &ledger.Delivery{
		Header:       header,
		ShardBatches: ledger.SelectSection(batches, cluster.Shard),
		CrossBatches: ledger.SelectSection(batches, f.Parameters.ShardCount),
		Attestations: f.attestMessage(cluster, ledger.FrameBlockAttestation(header.Hash)),
	}
	return delivery.BuildMessage()
}

func (f *fixture) attestMessage(cluster ledger.ClusterID, message []byte) (signatures []*wire.Signature) {
	for index, seed := range f.GetMember(cluster.Company).Clusters[cluster.Shard].OrdererSeeds[:2] {
		signatures = append(signatures, &wire.Signature{
			Signer: uint32(cluster.Orderer(index)), Signature: require.Value(f.suite.NewSigner(seed)).Sign(message),
		})
	}
	return signatures
}

func newGet(collection ledger.CollectionID, key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Collection: uint64(collection), Key: key}}}
}

func newPut(key, value []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: value}}}
}

func newDelete(key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: key}}}
}

func newAdd(key []byte, amount int64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: amount}}}
}

func newTransfer(amount int64, source []byte, destinations ...[]byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Transfer{Transfer: &wire.Transfer{Source: source, Destinations: destinations, Amount: amount}}}
}

func newCopy(collection ledger.CollectionID, source []byte, destinations ...[]byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Copy{Copy: &wire.Copy{Collection: uint64(collection), Source: source, Destinations: destinations}}}
}
