package executor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// buildSumSource returns a contract that loops, and then gives each of its keys the sum of all of them and of increment.
func buildSumSource(increment int) []byte {
	return fmt.Appendf(nil, `
def sum_up_keys(args): return [write(key) for key in args["keys"]]
def sum_up(ctx, args):
    while args["loops"]:
        args["loops"] -= 1
    total = sum([ctx.get_json(key) or 0 for key in args["keys"]]) %% 1000 + %d
    for key in args["keys"]:
        ctx.put_json(key, total)
    ctx.emit("summed", ctx.position)
    return total
`, increment)
}

func (l *testLog) newApproval(company ledger.CompanyID, increment int) *request {
	l.keyCount++
	body := &wire.Transaction{IdempotencyKey: fmt.Append(nil, l.keyCount), Approval: &wire.Approval{Contract: "sum", Source: buildSumSource(increment)}}
	return l.sealDraft(l.newDraft(company, require.Value(contract.Parse(wire.Encode(body)))))
}

func newSumCall(version uint64, loopCount int, first, second []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{
		Contract: "sum", Version: version, Function: "sum_up", Keys: [][]byte{first, second}, Written: []bool{true, true},
		Arguments: fmt.Appendf(nil, `{"keys":[%q,%q],"loops":%d}`, first, second, loopCount),
	}}}
}

// The last block has an upgrade in its middle, and retries of calls under the replaced version.
func TestCallsMatchSerialExecution(t *testing.T) {
	w, random := newWorld(t, getFixture(), 1, maker, supplier), rand.New(rand.NewPCG(1, 2))
	w.commitBlock(w.all, w.all.newApproval(maker, 1), w.all.newApproval(supplier, 1), w.all.newApproval(maker, 2))
	drawRequests := func(count int, version uint64) (requests []*request) {
		for range count {
			shard, otherShard := 0, random.IntN(2)*random.IntN(w.Parameters.ShardCount)
			first, second := formatKeyOnShard(w, shard, random.IntN(30)), formatKeyOnShard(w, otherShard, 30+random.IntN(30))
			operation := newSumCall(version, 0, first, second)
			if random.IntN(8) == 0 {
				operation = newPut(first, []byte("5"))
			}
			if requests = append(requests, w.all.newRequest(operation)); random.IntN(8) == 0 {
				draft := requests[len(requests)-1].draft
				reused := buildTransaction(string(draft.Transactions[0].IdempotencyKey), newSumCall(version, 0, formatKeyOnShard(w, shard, 61), second))
				requests = append(requests, w.all.sealDraft(draft), w.all.sealDraft(w.all.newDraft(maker, reused)))
			}
		}
		return requests
	}
	first := drawRequests(100, 1)
	w.commitBlock(w.all, first...)
	var retries []*request
	for _, r := range first[:40] {
		retries = append(retries, w.all.sealDraft(r.draft))
	}
	w.commitBlock(w.all, slices.Concat(retries, drawRequests(100, 1), []*request{w.all.newApproval(supplier, 2)}, drawRequests(50, 1), drawRequests(50, 2))...)
	w.checkAgainstModel()
	reasons := map[wire.Reason]bool{}
	for _, r := range w.all.requests {
		reasons[r.expected[0].Result.Reason] = true
	}
	if !reasons[wire.Reason_REASON_CONTRACT_UPGRADED] || !reasons[wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED] || reasons[wire.Reason_REASON_CONTRACT_FAILED] {
		t.Errorf("the blocks have the reasons %v", reasons)
	}
}

func TestStateTransferInstallsAMissedUpgrade(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	w.waitUntilIdle()
	lagging := w.network.FindHost(getExecutorID(0, 0))
	others := slices.DeleteFunc(slices.Clone(w.network.ListHosts()), func(host *simnet.Host) bool { return host == lagging })
	w.network.Partition([]*simnet.Host{lagging}, others, simnet.PartitionNoticed)
	w.commitBlock(w.private, w.private.newApproval(maker, 2))
	w.commitRandomBlocks(100)
	w.network.RunFor(time.Second)
	w.network.Heal()
	w.waitUntilIdle()
	w.commitBlock(w.private, w.private.newRequest(newSumCall(2, 0, formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 0))))
	w.checkAgainstModel()
}

func TestBlockStepsAreBounded(t *testing.T) {
	require.SkipIfShort(t)
	const callCount = 64
	w := newWorld(t, getFormat2Fixture(), 1, maker)
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	issueClient := w.newClientIssuer()
	// commitCalls returns the reasons of calls that loop loopCounts times, among cheap ones. Each has a client without debt.
	commitCalls := func(otherShard int, isExpensive bool, loopCounts ...int) (reasons []wire.Reason) {
		// The retries rank in the order of the section at a height that selects its first client.
		for isExpensive && plan.SelectByHeight(w.private.header.Height+1, len(loopCounts)+callCount) != 0 {
			w.commitBlock(w.private)
		}
		var requests []*request
		for index, loopCount := range append(loopCounts, make([]int, callCount)...) {
			call := newSumCall(1, loopCount, formatKeyOnShard(w, 0, index), formatKeyOnShard(w, otherShard, 2*callCount+index))
			draft := w.private.newDraft(maker, w.private.newTransaction(call))
			draft.IsExpensive = isExpensive
			requests = append(requests, w.private.sealDraftAs(issueClient(), draft))
		}
		w.commitBlock(w.private, requests...)
		w.waitUntilIdle()
		receipts := w.collectReceipts(w.private)
		for index, r := range requests {
			receipt := &receipts[r][0]
			stored := w.readRecord(w.private, getExecutorID(otherShard, 0), formatKeyOnShard(w, otherShard, 2*callCount+index))
			isApplied := receipt.Result.Verdict == wire.Verdict_VERDICT_APPLIED
			if isApplied != (stored.Position == receipt.Position) || index >= len(loopCounts) && !isApplied {
				t.Fatalf("call %d has the result %v, and shard %d last wrote at %d", index, &receipt.Result, otherShard, stored.Position)
			}
			reasons = append(reasons, receipt.Result.Reason)
		}
		return reasons[:len(loopCounts)]
	}
	const (
		// A long call needs about half of script.MaxSteps, and several times its equal share.
		endless, long = -1, 14_000
		applied       = wire.Reason_REASON_UNSPECIFIED
		failed        = wire.Reason_REASON_CONTRACT_FAILED
		exhausted     = wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED
		fullCallCount = plan.SectionSteps / script.MaxSteps
	)
	for _, c := range []struct {
		name             string
		actual, expected []wire.Reason
	}{
		{"cross section", commitCalls(1, false, long, endless), []wire.Reason{exhausted, exhausted}},
		{"cross section, retries", commitCalls(1, true, endless, long, endless, long), []wire.Reason{failed, applied, exhausted, exhausted}},
		{"shard section", commitCalls(0, false, long), []wire.Reason{applied}},
		{
			"full shard section", commitCalls(0, false, append(slices.Repeat([]int{endless}, fullCallCount), long)...),
			append(slices.Repeat([]wire.Reason{failed}, fullCallCount), exhausted),
		},
	} {
		if !slices.Equal(c.actual, c.expected) {
			t.Errorf("%s: got %v, expected %v", c.name, c.actual, c.expected)
		}
	}
}

// Most of these calls are precomputed, in several windows. The upgrade invalidates those that follow it in its window.
func TestParallelCallsMatchSerialExecution(t *testing.T) {
	w, random := newWorld(t, getFixture(), 1, maker), rand.New(rand.NewPCG(3, 4))
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	drawRequests := func(count, secondShard int, version uint64) (requests []*request) {
		for range count {
			first, second := formatKeyOnShard(w, 0, random.IntN(500)), formatKeyOnShard(w, secondShard, 500+random.IntN(500))
			requests = append(requests, w.private.newRequest(newSumCall(version, random.IntN(20), first, second)))
		}
		return requests
	}
	w.commitBlock(w.private, slices.Concat(drawRequests(300, 0, 1), drawRequests(30, 1, 1), []*request{w.private.newApproval(maker, 2)},
		drawRequests(30, 1, 1), drawRequests(30, 1, 2))...)
	w.checkAgainstModel()
}
