package submission_test

import (
	"math"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// Each transaction of a full block has a submission of its own, and an equal share of the reply budget.
func TestBundleOfFullBlockWithLongestVectorFitsARelease(t *testing.T) {
	const valueBytes = apply.ReplyBudgetBytes / ledger.MaxTransactionsPerBlock
	f := newFixture(t)
	draft, opener := f.newDraft(buildRead(0)), f.Openers[f.private.ID]
	draft.ResultBytes = []int{2 * valueBytes}
	sealed := require.Value(f.identity.Seal(f.session, draft))
	opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
	result := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Exists: true, Data: make([]byte, valueBytes)}}}
	for _, descriptorCount := range []int{0, 100, 2047, provision.MaxCollectionCount} {
		header, length := newHeader(), descriptorCount+ledger.MaxFormat2AddedDependencies
		header.Dependencies, header.AddedDependencies = make([]ledger.CollectionID, length), make([]uint64, ledger.MaxFormat2AddedDependencies)
		header.DependencyPositions = slices.Repeat([]uint64{math.MaxUint64}, length)
		outcome := &wire.Outcome{Position: math.MaxUint64, Result: result, DependencyPositions: header.DependencyPositions}
		reply := opener.NewReplySealer(header).SealReply(opened, 0, math.MaxUint64, outcome)
		entry := &wire.SubmissionReplies{SubmissionId: sealed.ID[:], Replies: [][]byte{reply}}
		bundle := &wire.Bundle{Submissions: slices.Repeat([]*wire.SubmissionReplies{entry}, ledger.MaxTransactionsPerBlock)}
		limit := (&ledger.Collection{Dependencies: header.Dependencies[:descriptorCount]}).ComputeMaxReleaseBytes()
		if size := bundle.SizeVT(); size <= ledger.MaxMessageBytes || size > limit-1<<10 {
			t.Errorf("%d dependencies: the bundle has %d bytes, expected %d to %d", length, size, ledger.MaxMessageBytes, limit)
		}
	}
}
