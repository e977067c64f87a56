package submission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

const (
	maker ledger.CompanyID = iota + 1
	supplier
	rival
)

// fixture is the maker's view of its private collection, which depends on "all" and "pair".
type fixture struct {
	*submissiontest.Executor
	consortium         *provision.Consortium
	random             *rand.ChaCha8
	private, pair, all *ledger.Collection
	identity           *submission.Identity
	session            *submission.Session
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{random: rand.NewChaCha8([32]byte{})}
	spec := provision.Spec{
		ShardCount: 2, ExecutorFaults: 1, Companies: []string{"maker", "supplier", "rival"},
		Collections: []provision.Collection{
			{Name: "all", Members: []string{"maker", "supplier", "rival"}}, {Name: "pair", Members: []string{"maker", "supplier"}},
		},
	}
	spec.AddPrivateCollections()
	f.consortium = require.Value(provision.ProvisionConsortium(
		provision.Environment{Random: f.random, Now: time.Now(), Suite: crypto.NewSuite()}, spec,
		provision.Options{GetAddress: provisiontest.GetUnusedAddress}))
	f.Executor = submissiontest.NewExecutor(t, f.consortium, maker)
	findCollection := func(name string) *ledger.Collection {
		return f.Directory.FindCollection(f.Directory.ComputeCollectionID(name))
	}
	f.private, f.pair, f.all = findCollection("maker"), findCollection("pair"), findCollection("all")
	f.identity = f.newIdentity(maker, &wire.Credential{})
	f.session = f.newSession(f.private)
	return f
}

// newFormat1Fixture returns a fixture whose collections started in format 1, so that wildcard credentials cover them.
func newFormat1Fixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.private.Format, f.pair.Format, f.all.Format = ledger.Format1, ledger.Format1, ledger.Format1
	return f
}

func (f *fixture) newSession(collection *ledger.Collection) *submission.Session {
	return require.Value(submission.NewSession(f.random, f.Directory, collection))
}

// newIdentity has issuer sign credential, whose empty fields get valid values.
// If credential.Collection is 0, the identity covers every collection, so that its scope hides no other check.
func (f *fixture) newIdentity(issuer ledger.CompanyID, credential *wire.Credential) *submission.Identity {
	seed, publicKey, err := crypto.GenerateSigningKey(f.random)
	if credential.PublicKey == nil {
		credential.PublicKey = require.Value(publicKey, err)
	}
	if credential.Company == 0 {
		credential.Company = uint32(maker)
	}
	if credential.NotAfter == 0 {
		credential.NotAfter = 1 << 40
	}
	authority := require.Value(f.Directory.Suite.NewSigner(f.consortium.GetMember(issuer).AuthoritySeed))
	var signed []*wire.SignedCredential
	for _, scoped := range f.expandWildcard(credential) {
		signed = append(signed, submission.IssueCredential(authority, scoped))
	}
	return require.Value(submission.NewIdentity(f.Directory.Suite, seed, signed))
}

// expandWildcard replaces a credential for all collections with one per collection, if they started in format 2.
func (f *fixture) expandWildcard(credential *wire.Credential) (expanded []*wire.Credential) {
	if credential.Collection != 0 || f.private.Format == ledger.Format1 {
		return []*wire.Credential{credential}
	}
	for _, collection := range []*ledger.Collection{f.private, f.pair, f.all} {
		scoped := proto.CloneOf(credential)
		scoped.Collection, scoped.ReadsDescriptorDependencies = uint64(collection.ID), true
		expanded = append(expanded, scoped)
	}
	return expanded
}

func buildTransaction(idempotencyKey string, operation *wire.Operation) *contract.Transaction {
	return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte(idempotencyKey), Operations: []*wire.Operation{operation}})))
}

func buildIncrement(idempotencyKey string) *contract.Transaction {
	return buildTransaction(idempotencyKey, &wire.Operation{Kind: &wire.Operation_Add{Add: &wire.Add{Key: []byte("counter"), Amount: 1}}})
}

func buildRead(collection ledger.CollectionID) *contract.Transaction {
	return buildTransaction("read", &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Collection: uint64(collection), Key: []byte("counter")}}})
}

func (f *fixture) newDraft(transactions ...*contract.Transaction) *submission.Draft {
	return &submission.Draft{
		Cluster: ledger.ClusterID{Company: maker, Shard: ledger.ComputeShard([]byte("counter"), f.Directory.ShardCount)},
		Now:     time.Now(), Expiry: time.Now().Add(time.Hour), Transactions: transactions,
	}
}

func (f *fixture) sealTransactions(transactions ...*contract.Transaction) *submission.Sealed {
	return require.Value(f.identity.Seal(f.session, f.newDraft(transactions...)))
}

// executeSealed executes a submission to the private collection.
func (f *fixture) executeSealed(sealed *submission.Sealed) *wire.Receipts {
	return f.ExecuteBlock(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))[0]
}

func (f *fixture) executeAndVerify(sealed *submission.Sealed) []submission.Receipt {
	return require.Value(sealed.VerifyReceipts(f.Directory, f.executeSealed(sealed)))
}
