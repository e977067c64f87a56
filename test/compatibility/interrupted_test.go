package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// TestInterruptedFixtureOpens upgrades a deployment that stopped at unequal heights, with work in every stage. The
// README describes its state.
func TestInterruptedFixtureOpens(t *testing.T) {
	f := extractFixture(t, "testdata/interrupted/v0.1.0.zip")
	require.Value(f.UpgradeFormat(t.Context()))
	// Executor 1 has the digests that v0.1.0 computed, and executor 2 now executes the same blocks. Without executor 0,
	// the checkpoint at the format change is stable only if the two agree on every byte.
	started := f.SelectNodes(func(node local.Node) bool { return !strings.HasSuffix(node.Name, "executor0") })
	f.LaunchNodes(started...)
	harness.WaitUntil(t, func() error {
		for _, node := range started {
			for name, status := range f.GetCollectionStatuses(node) {
				if status.CheckpointHeight == 0 {
					return fmt.Errorf("%s has no stable checkpoint of %s: %+v", node.Name, name, status)
				}
			}
		}
		return nil
	})
	f.StartNodes(f.Nodes...)
	f.KillNodes(f.SelectNodes(func(node local.Node) bool { return strings.HasSuffix(node.Name, "executor1") })...)

	t.Run("interrupted transactions", f.testInterruptedTransactions)
	t.Run("receipt", f.testReceipt)
	f.checkUpgradedLedger(t)
}

// testInterruptedTransactions requires that each valid transaction applied once, also after a retry, and the forged
// one never.
func (f fixture) testInterruptedTransactions(t *testing.T) {
	var expected []string
	for index := range 199 {
		change := map[int]int{1: 1, 2: 1, 3: 1, 100: -3}[index]
		expected = append(expected, fmt.Sprintf("imported/%03d=%d", index, index+change))
	}
	expected = append(expected, "notarized=1", `probe/a={"divisor":2,"index":0}`, "probe/b=0.12345678901234567890123",
		"probe/c=6", "unexecuted=1", "unreleased=1")
	f.requireRecords(t, "supplier", client.Query{Collection: "supplier"}, expected...)

	for _, name := range []string{"unreleased", "unexecuted", "notarized"} {
		f.runAs(t, "supplier", "add", "supplier", name, "1", "--idempotency-key", name)
		f.runAs(t, "supplier", "add", "all", name, "1", "--idempotency-key", name)
	}
	f.runAs(t, "supplier", "transfer", "supplier", "imported/100", "1", "imported/001", "imported/002", "imported/003",
		"--idempotency-key", "paid")
	f.retryWithReissuedProfile(t)
	f.requireRecords(t, "supplier", client.Query{Collection: "supplier"}, expected...)

	ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
	for key, expected := range map[string]string{"unreleased": "1", "unexecuted": "1", "notarized": "1", "forged": ""} {
		receipt := require.Value(maker.Submit(ctx, newTransaction("all", client.Get(key))))
		if actual := string(receipt.Values[0].Data); actual != expected {
			t.Errorf("%s is %q in all, expected %q", key, actual, expected)
		}
	}
}
