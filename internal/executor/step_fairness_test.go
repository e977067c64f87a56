package executor

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	// largeLoopCount makes a call of about 1,500,000 steps.
	largeLoopCount = 100 * mediumLoopCount
	// floodCallCount makes the equal share of a section's steps less than that.
	floodCallCount = 30
)

// commitAfterFlood returns whether last applies at the end of a block of flooder's retries.
func (w *debtWorld) commitAfterFlood(flooder *submission.Identity, last *request) bool {
	var requests []*request
	for range floodCallCount {
		requests = append(requests, w.newCall(flooder, endlessLoopCount, true))
	}
	return w.commitCalls(append(requests, last)...)[floodCallCount] == reasonApplied
}

func TestForgedRetriesTakeNoShareOfTheSteps(t *testing.T) {
	runInBothSections(t, getFormat2Fixture(), func(t *testing.T, w *debtWorld) {
		env, spec := provisiontest.NewEnvironment(w.suite), provision.ClientSpec{Name: "victim"}
		profile := require.Value(w.GetMember(maker).BuildClientProfile(env, spec, provisiontest.GetUnusedAddress))
		forger := require.Value(submission.NewIdentity(w.suite, make([]byte, len(profile.SigningSeed)), profile.Credentials))
		if !w.commitAfterFlood(forger, w.newCall(w.issueClient(), largeLoopCount, false)) {
			t.Error("a large call does not apply after forged retries")
		}
	})
}

func TestRetriesOfOneClientDoNotStarveAnother(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(t *testing.T, w *debtWorld) {
		flooder, other := w.issueClient(), w.issueClient()
		w.exhaustSteps(flooder)
		for range 2 {
			if w.commitAfterFlood(flooder, w.newCall(other, largeLoopCount, true)) {
				return
			}
		}
		t.Error("a large call of one of 2 clients applies in neither of 2 consecutive blocks")
	})
}

func TestReplaysOfAnExecutedCallAddNoDebt(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getFormat2Fixture(), 1, maker)
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	readOnly := newSumCall(1, endlessLoopCount, nil, nil)
	call := readOnly.GetCall()
	call.Keys, call.Written, call.Arguments = nil, nil, []byte(`{"keys":[],"loops":-1}`)
	replayed := w.private.newRequest(readOnly)
	for range 2 * burstCallCount {
		w.commitBlock(w.private, replayed)
	}
	if reason := w.executeBlock(w.private, w.private.newRequest(readOnly))[0].Reason; reason != reasonFailed {
		t.Errorf("after the replays a call ends with %v, expected it to reach the step limit", reason)
	}
}

// The copies divide a cross section's steps, so none completes or leaves an outcome.
func TestReplaysOfAnUnexecutedCallAddNoDebt(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(t *testing.T, w *debtWorld) {
		victim := w.issueClient()
		w.commitBlock(w.private, slices.Repeat([]*request{w.newCall(victim, largeLoopCount, false)}, 32)...)
		var violation error
		if reason := w.commitCalls(w.newCall(victim, mediumLoopCount, true))[0]; reason != reasonApplied {
			violation = fmt.Errorf("after the replays of one call, the next ends with %v", reason)
		}
		require.NoError(t, violation)
	})
}

// Other clients take the steps of each block, so no copy completes.
func TestReplaysInLaterBlocksAddNoDebt(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(t *testing.T, w *debtWorld) {
		replayed := w.newCall(w.issueClient(), endlessLoopCount, false)
		for blockIndex := range 2 {
			var requests []*request
			for range 12 {
				requests = append(requests, w.newCall(w.issueClient(), endlessLoopCount, false))
			}
			w.requireReasons(w.commitCalls(append(requests, replayed)...)[len(requests):], reasonExhausted)
			isCharged := false
			for shard := range w.Parameters.ShardCount {
				var record wire.BlockRecord
				encoded, _, err := records.NewStore(w.stores[getExecutorID(shard, 0)]).GetBlock(uint64(w.private.collection.ID), w.private.header.Height)
				require.NoError(t, errors.Join(err, record.UnmarshalVT(encoded)))
				isCharged = isCharged || slices.ContainsFunc(record.Writes, func(write *wire.RecordWrite) bool {
					return write.Position == w.private.header.GetLastPosition() && records.Namespace(write.Namespace) == records.NamespaceSystem
				})
			}
			if isCharged != (blockIndex == 0) {
				t.Errorf("copy %d has isCharged=%t, expected a charge only for copy 0", blockIndex, isCharged)
			}
		}
	})
}

func TestLargeProposalsAreChargedForTheirCompilation(t *testing.T) {
	w := newWorld(t, getFormat2Fixture(), 1, maker)
	var reasons []wire.Reason
	for index := range byte(3) {
		approval := &wire.Approval{Contract: "large", Source: slices.Repeat([]byte{'#'}, script.MaxSourceBytes)}
		body := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte{index}, Approval: approval})))
		reasons = append(reasons, w.executeBlock(w.all, w.all.sealDraft(w.all.newDraft(maker, body)))[0].Reason)
	}
	if expected := []wire.Reason{reasonApplied, reasonApplied, reasonExhausted}; !slices.Equal(reasons, expected) {
		t.Errorf("got the reasons %v, expected %v", reasons, expected)
	}
}
