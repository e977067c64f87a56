package prepare

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// The size of a loaded record would show in the load budget, and that of a prefetched one in the timing.
func TestKeyOutsideTheScopeIsNeitherLoadedNorPrefetched(t *testing.T) {
	checkLoadsOfScopedClient(t, ledger.Format2)
	checkLoadsOfScopedClient(t, ledger.Format3)
}

func checkLoadsOfScopedClient(t *testing.T, format ledger.Format) {
	env, options := provisiontest.NewEnvironment(crypto.NewSuite()), provision.Options{GetAddress: provisiontest.GetUnusedAddress}
	consortium := require.Value(provision.ProvisionConsortium(env, provisiontest.NewPairSpec(2, 1<<30), options))
	member := consortium.Members[0]
	executor := submissiontest.NewExecutor(t, consortium, member.GetID())
	private := executor.Directory.FindCollection(executor.Directory.ComputeCollectionID("maker"))
	body := &wire.Transaction{IdempotencyKey: []byte("k")}
	for key := range byte(16) {
		read := &wire.Get{Collection: uint64(private.Dependencies[0]), Key: []byte{key}}
		body.Operations = append(body.Operations, &wire.Operation{Kind: &wire.Operation_Get{Get: read}})
	}
	transaction := require.Value(contract.Parse(wire.Encode(body)))
	draft := &submission.Draft{Now: env.Now, Expiry: env.Now.Add(time.Minute), Transactions: []*contract.Transaction{transaction}}
	draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(private.Dependencies[0])}}
	draft.Cluster.Company = member.GetID()
	draft.Cluster.Shard, draft.IsCrossShard = transaction.Locate(2)
	header := &ledger.Header{Dependencies: private.Dependencies}
	header.FormatVersion, header.TimestampNs = uint32(format), env.Now.UnixNano()
	header.Sections = []*wire.SectionSummary{{}, {}, {TransactionCount: 1}}

	for _, readable := range [][]string{nil, {"all"}} {
		client := provision.ClientSpec{Name: "scoped", Scopes: []provision.Scope{{Collection: "maker", ReadableDependencies: readable}}}
		profile := require.Value(member.BuildClientProfile(env, client, options.GetAddress))
		identity := require.Value(submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials))
		sealed := require.Value(identity.Seal(require.Value(submission.NewSession(env.Random, executor.Directory, private)), draft))
		entry := plan.Submission{Source: require.Value(ledger.ParseSubmission(private, sealed.Encoded))}
		entry.SetOpened(executor.Openers[private.ID].Open(entry.Source))

		planned := plan.NewBlock(plan.Scope{ShardCount: 2}, header, nil, []plan.Submission{entry}, nil)
		names := make([][][]byte, plan.SpaceFirstDependency+1)
		(&Stage{Config: Config{Directory: executor.Directory}}).appendPrefetchedKeys(names, header, &entry)
		loadedCount, prefetchedCount := len(planned.ListCrossLoads(0).Keys), len(slices.Concat(names...))
		if isReadable := readable != nil; (loadedCount > 0) != isReadable || (prefetchedCount > 0) != isReadable {
			t.Errorf("in format %d with the dependencies %q, %d keys are loaded and %d prefetched", format, readable, loadedCount, prefetchedCount)
		}
	}
}
