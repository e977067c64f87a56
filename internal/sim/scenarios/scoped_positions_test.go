package scenarios

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestScopedClientSeesOnlyPositionsOfReadableDependencies(t *testing.T) {
	runSeed(t, 0, newTopology(1, "a", "a+b", "a+b+c"), func(s *scenario) {
		private, pair, all, member := s.FindCollection("a"), s.FindCollection("a+b"), s.FindCollection("a+b+c"), s.Consortium.GetMember(1)
		s.startNodes()
		c := s.newRawClient(1, 0)
		env := provision.Environment{Random: c.script.Env.Random(), Now: s.Network.Now(), Suite: member.Directory.Suite}
		spec := provision.ClientSpec{Name: "scoped", Scopes: []provision.Scope{{Collection: private.Name, ReadableDependencies: []string{pair.Name}}}}
		profile := require.Value(member.BuildClientProfile(env, spec, provisiontest.GetUnusedAddress))
		c.identity = require.Value(submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials))
		s.awaitReceipt(s.submitAdd(2, all, 0))
		s.awaitReceipt(s.submitCopy(2, pair, all))
		s.requireTrue(len(s.requireUnscopedRead(private, pair).Dependencies) == 2, "an unscoped client lacks an entry")

		requireVector := func(source string, actual ledger.Vector, expected ...ledger.CollectionID) {
			s.requireTrue(slices.Equal(actual.Dependencies, expected) && !slices.Contains(actual.DependencyPositions, 0), "%s has %v, expected %v", source, actual, expected)
		}
		for _, source := range []string{"a receipt", "the receipt of a retry"} {
			requireVector(source, c.awaitApplied(c.sendDraft(private, c.newDraft("payment", newPayment(c.findKey(0)))), 0).Vector, pair.ID)
			s.awaitReceipt(s.submitAdd(2, pair, 0))
			s.requireUnscopedRead(private, pair)
		}
		fetchPage := func(query *wire.Query) *wire.QueryPage {
			draft, page := c.newBodyDraft(&wire.Transaction{IdempotencyKey: []byte("query"), Query: query}), &wire.QueryPage{}
			draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(pair.ID)}}
			s.requireNoError(page.UnmarshalVT(c.awaitApplied(c.sendDraft(private, draft), 0).Result.Values[0].Data))
			return page
		}
		feed, history := &wire.Query_Feed{Feed: &wire.FeedQuery{}}, &wire.Query_History{History: &wire.HistoryQuery{Key: c.findKey(0)}}
		for _, block := range []*wire.BlockStamp{fetchPage(&wire.Query{Kind: feed}).Blocks[0], fetchPage(&wire.Query{Kind: history}).Blocks[0]} {
			requireVector("a page", require.Value(private.NewVector(block.AddedDependencies, block.DependencyPositions)), pair.ID)
		}
		block := fetchPage(&wire.Query{Collection: uint64(pair.ID), Kind: feed}).Blocks[0]
		requireVector("the feed of the dependency", require.Value(pair.NewVector(block.AddedDependencies, block.DependencyPositions)))
		outcome := &wire.Outcome{}
		s.requireNoError(outcome.UnmarshalVT(fetchPage(&wire.Query{Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: []byte("payment")}}}).Outcome))
		requireVector("an outcome", require.Value(private.NewVector(outcome.AddedDependencies, outcome.DependencyPositions)), pair.ID)
	})
}

// requireUnscopedRead reads source as the first client of company 1, and returns the vector of its receipt.
func (s *scenario) requireUnscopedRead(collection, source *ledger.Collection) ledger.Vector {
	read := s.submitCopy(1, collection, source)
	s.awaitReceipt(read)
	return read.Receipt.Vector
}
