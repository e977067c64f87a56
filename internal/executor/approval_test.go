package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/wire"
)

// newProtectingApproval approves a version of the contract "sum" that protects the keys of formatKeyOnShard.
func (l *testLog) newProtectingApproval(company ledger.CompanyID, prefix string) *request {
	l.keyCount++
	source := fmt.Appendf(buildSumSource(1), "PROTECTED_PREFIXES = [%q]", prefix)
	body := &wire.Transaction{
		IdempotencyKey: fmt.Append(nil, l.keyCount),
		Approval:       &wire.Approval{Contract: "sum", Source: source},
	}
	return l.sealDraft(l.newDraft(company, require.Value(contract.Parse(wire.Encode(body)))))
}

// requireVersion commits requests, the last of which is an approval, and checks the version that is then installed.
func (w *world) requireVersion(expected uint64, requests ...*request) {
	w.t.Helper()
	var entry wire.ContractEntry
	err := entry.UnmarshalVT(w.executeBlock(w.all, requests...)[len(requests)-1].Values[0].Data)
	if actual := contract.GetInstalledVersion(&entry).GetNumber(); err != nil || actual != expected {
		w.t.Fatalf("version %d is installed, expected %d; error %v", actual, expected, err)
	}
}

func TestInstallationProtectsNoWriteAfterAnEarlierApproval(t *testing.T) {
	require.SkipIfShort(t)
	for _, f := range []*fixture{getFixture(), newFixture(fastcrypto.NewSuite(), 1, 1<<30, 0)} {
		for variant := range 4 * f.Parameters.ShardCount {
			shard, isCrossShard, isSameBlock := variant/4, variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprintf("shard %d cross=%t sameBlock=%t", shard, isCrossShard, isSameBlock), func(t *testing.T) {
				w := newWorld(t, f, 1, maker, supplier)
				w.requireVersion(0, w.all.newProtectingApproval(maker, "copy/"))
				credit := []*wire.Operation{newPut(formatKeyOnShard(w, shard, 0), []byte("1000000"))}
				if isCrossShard {
					credit = append(credit, newGet(0, formatKeyOnShard(w, (shard+1)%f.Parameters.ShardCount, 1)))
				}
				requests := []*request{w.all.newSupplierRequest(credit...), w.all.newProtectingApproval(supplier, "copy/")}
				if !isSameBlock {
					w.requireApplied("the write before the installation", w.executeBlock(w.all, requests[0])[0])
					requests = requests[1:]
					for _, id := range w.executors {
						w.network.FindHost(id).Crash()
						w.network.FindHost(id).Restart()
					}
				}
				w.dropPushedValues()
				w.requireVersion(0, requests...)
				w.requireVersion(1, w.all.newProtectingApproval(maker, "copy/"))
				w.requireResult(
					"the write after the installation",
					w.executeBlock(w.all, w.all.newSupplierRequest(credit...))[0],
					wire.Verdict_VERDICT_REFUSED,
					wire.Reason_REASON_KEY_PROTECTED,
				)
			})
		}
	}
}

func TestApprovalSurvivesWritesThatItDoesNotNewlyProtect(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker, supplier)
	first, second := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 0)
	w.requireVersion(0, w.all.newRequest(newAdd(first, 1), newAdd(second, 1)), w.all.newProtectingApproval(maker, "copy/"))
	w.requireVersion(1, w.all.newRequest(newAdd(formatBalanceKey(0), 1), newGet(0, first), newGet(0, second)),
		w.all.newProtectingApproval(supplier, "copy/"))
	// The installed version keeps writing its own keys during an upgrade that widens the prefix.
	w.requireVersion(1, w.all.newProtectingApproval(maker, "co"))
	w.requireApplied("the call", w.executeBlock(w.all, w.all.newRequest(newSumCall(1, 0, first, second)))[0])
	w.requireVersion(2, w.all.newRequest(newSumCall(1, 0, first, second)), w.all.newProtectingApproval(supplier, "co"))
}
