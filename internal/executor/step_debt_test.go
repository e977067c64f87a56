package executor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	// The loop counts of calls: below apply.FreeSteps, about 15,000 steps, and beyond script.MaxSteps.
	cheapLoopCount, mediumLoopCount, endlessLoopCount = 0, 200, -1
	// endlessCharge is the debt of a call that reaches script.MaxSteps, and burstCallCount of them reach apply.MaxDebtSteps.
	endlessCharge  = script.MaxSteps - apply.FreeSteps
	burstCallCount = (apply.MaxDebtSteps + endlessCharge - 1) / endlessCharge

	reasonApplied   = wire.Reason_REASON_UNSPECIFIED
	reasonFailed    = wire.Reason_REASON_CONTRACT_FAILED
	reasonExhausted = wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED
)

// debtWorld sends calls to one kind of section, each with keys of its own.
type debtWorld struct {
	*world
	isCross     bool
	issueClient func() *submission.Identity
	callCount   int
	// secondKeys holds the key that a cross-shard call writes outside its home shard.
	secondKeys map[*request][]byte
}

func runInBothSections(t *testing.T, f *fixture, run func(*testing.T, *debtWorld)) {
	for _, name := range []string{"shard section", "cross section"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, f, 1, maker)
			w.commitBlock(w.private, w.private.newApproval(maker, 1))
			// This repays the approval's debt.
			w.private.elapsedTime = time.Second
			run(t, &debtWorld{world: w, isCross: name == "cross section", issueClient: w.newClientIssuer(), secondKeys: map[*request][]byte{}})
		})
	}
}

// newCall rotates the shards of cross-shard calls, so that a client's calls lie in different slices.
func (w *debtWorld) newCall(client *submission.Identity, loopCount int, isExpensive bool) *request {
	w.callCount++
	homeShard, otherShard := 0, 0
	if w.isCross {
		homeShard, otherShard = w.callCount%w.Parameters.ShardCount, (w.callCount+1)%w.Parameters.ShardCount
	}
	first, second := formatKeyOnShard(w.world, homeShard, 2*w.callCount), formatKeyOnShard(w.world, otherShard, 2*w.callCount+1)
	draft := w.private.newDraft(maker, w.private.newTransaction(newSumCall(1, loopCount, first, second)))
	draft.IsExpensive = isExpensive
	r := w.private.sealDraftAs(client, draft)
	w.secondKeys[r] = second
	return r
}

// commitCalls returns the reasons of one block of calls, and checks that each second key's executors agree with the reply.
func (w *debtWorld) commitCalls(requests ...*request) (reasons []wire.Reason) {
	w.commitBlock(w.private, requests...)
	w.waitUntilIdle()
	receipts := w.collectReceipts(w.private)
	for index, r := range requests {
		receipt, key := &receipts[r][0], w.secondKeys[r]
		for executorIndex := range 3 {
			id := getExecutorID(ledger.ComputeShard(key, w.Parameters.ShardCount), executorIndex)
			if w.readRecord(w.private, id, key).Exists != (receipt.Result.Verdict == wire.Verdict_VERDICT_APPLIED) {
				w.t.Fatalf("call %d has the result %v, which the record at %s contradicts", index, &receipt.Result, id)
			}
		}
		reasons = append(reasons, receipt.Result.Reason)
	}
	return reasons
}

func (w *debtWorld) requireReasons(actual []wire.Reason, expected ...wire.Reason) {
	if w.t.Helper(); !slices.Equal(actual, expected) {
		w.t.Fatalf("got the reasons %v, expected %v", actual, expected)
	}
}

func (w *debtWorld) exhaustSteps(client *submission.Identity) {
	for range burstCallCount {
		w.requireReasons(w.commitCalls(w.newCall(client, endlessLoopCount, true)), reasonFailed)
	}
}

// A call that fails has used script.MaxSteps, so the failures count the client's steps.
func TestClientStepsAreBoundedOverTime(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(t *testing.T, w *debtWorld) {
		const blockCount, blockInterval = 9, 250 * time.Millisecond
		heavy, light, failedCount := w.issueClient(), w.issueClient(), 0
		for range blockCount {
			reasons := w.commitCalls(w.newCall(heavy, endlessLoopCount, true), w.newCall(heavy, endlessLoopCount, false),
				w.newCall(heavy, cheapLoopCount, false), w.newCall(light, mediumLoopCount, false))
			w.requireReasons(reasons[2:], reasonApplied, reasonApplied)
			for _, reason := range reasons[:2] {
				if reason == reasonFailed {
					failedCount++
				} else {
					w.requireReasons([]wire.Reason{reason}, reasonExhausted)
				}
			}
			w.private.elapsedTime += blockInterval
		}
		allowedSteps := apply.MaxDebtSteps + int((blockCount-1)*blockInterval/apply.StepDuration)
		if expected := (allowedSteps + endlessCharge - 1) / endlessCharge; failedCount != expected {
			t.Errorf("%d calls reached the step limit, expected %d", failedCount, expected)
		}
	})
}

// Idle time earns no credit, and a call sees the debt of earlier ones in its block, in every slice.
func TestClientStepsAreBoundedWithinABlock(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(_ *testing.T, w *debtWorld) {
		client := w.issueClient()
		w.requireReasons(w.commitCalls(w.newCall(client, mediumLoopCount, false)), reasonApplied)
		w.private.elapsedTime += time.Minute
		var requests []*request
		for _, loopCount := range slices.Concat(slices.Repeat([]int{endlessLoopCount}, burstCallCount), slices.Repeat([]int{mediumLoopCount}, 4)) {
			requests = append(requests, w.newCall(client, loopCount, false))
		}
		w.requireReasons(w.commitCalls(requests...), slices.Concat(slices.Repeat([]wire.Reason{reasonFailed}, burstCallCount), slices.Repeat([]wire.Reason{reasonExhausted}, 4))...)
		w.private.elapsedTime += time.Second
		w.requireReasons(w.commitCalls(requests[burstCallCount]), reasonApplied)
	})
}

func TestLargeSectionChargesOnlyExpensiveCalls(t *testing.T) {
	runInBothSections(t, getFormat2Fixture(), func(_ *testing.T, w *debtWorld) {
		heavy, light := w.issueClient(), w.issueClient()
		w.exhaustSteps(heavy)
		requests := []*request{w.newCall(heavy, mediumLoopCount, false), w.newCall(heavy, mediumLoopCount, true), w.newCall(light, mediumLoopCount, true)}
		for range plan.MaxSmallSectionCount {
			requests = append(requests, w.newCall(heavy, cheapLoopCount, false))
		}
		w.requireReasons(w.commitCalls(requests...), append([]wire.Reason{reasonExhausted, reasonExhausted}, slices.Repeat([]wire.Reason{reasonApplied}, 1+plan.MaxSmallSectionCount)...)...)
	})
}

func TestForgedCallsAddNoDebt(t *testing.T) {
	runInBothSections(t, getFormat2Fixture(), func(_ *testing.T, w *debtWorld) {
		profile := require.Value(w.GetMember(maker).BuildClientProfile(provisiontest.NewEnvironment(w.suite), provision.ClientSpec{Name: "victim"}, provisiontest.GetUnusedAddress))
		victim := require.Value(submission.NewIdentity(w.suite, profile.SigningSeed, profile.Credentials))
		forger := require.Value(submission.NewIdentity(w.suite, make([]byte, len(profile.SigningSeed)), profile.Credentials))
		for range burstCallCount {
			w.requireReasons(w.commitCalls(w.newCall(forger, endlessLoopCount, true)), wire.Reason_REASON_UNAUTHORIZED)
		}
		w.requireReasons(w.commitCalls(w.newCall(victim, mediumLoopCount, true)), reasonApplied)
	})
}

func TestStepDebtSurvivesRestartAndStateTransfer(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, newFixtureInFormat(ledger.Format2, fastcrypto.NewSuite(), 2, 16<<10, 24), func(_ *testing.T, w *debtWorld) {
		client := w.issueClient()
		w.exhaustSteps(client)
		w.commitRandomBlocks(100)
		w.waitUntilIdle()
		for shard := range w.Parameters.ShardCount {
			w.stores[getExecutorID(shard, 0)] = memorykv.New()
			w.restartWithConfig(getExecutorID(shard, 0), nil)
			w.waitUntilIdle()
			w.restartWithConfig(getExecutorID(shard, 1), nil)
			w.waitUntilIdle()
		}
		for range w.Parameters.ShardCount {
			w.requireReasons(w.commitCalls(w.newCall(client, mediumLoopCount, true)), reasonExhausted)
		}
	})
}

// The calls conflict with each other and with built-in transactions.
func TestChargedCallsMatchSerialExecution(t *testing.T) {
	w, random := newWorld(t, getFormat2Fixture(), 1, maker, supplier), rand.New(rand.NewPCG(3, 4))
	w.commitBlock(w.all, w.all.newApproval(maker, 1), w.all.newApproval(supplier, 1))
	for _, callCount := range []int{8, 8, 8, 2 * plan.MaxSmallSectionCount} {
		var requests []*request
		for range callCount {
			first := formatKeyOnShard(w, random.IntN(w.Parameters.ShardCount), random.IntN(3))
			second := formatKeyOnShard(w, random.IntN(w.Parameters.ShardCount), 3+random.IntN(3))
			loopCount := []int{cheapLoopCount, mediumLoopCount}[random.IntN(2)]
			draft := w.all.newDraft([]ledger.CompanyID{maker, supplier}[random.IntN(2)], w.all.newTransaction(newSumCall(1, loopCount, first, second)))
			draft.IsExpensive = loopCount == mediumLoopCount && callCount > plan.MaxSmallSectionCount
			if requests = append(requests, w.all.sealDraft(draft)); random.IntN(4) == 0 {
				requests = append(requests, w.all.sealDraft(draft), w.all.newRequest(newPut(first, []byte("5")), newPut(second, []byte("7"))))
			}
		}
		w.commitBlock(w.all, requests...)
	}
	w.checkAgainstModel()
}
