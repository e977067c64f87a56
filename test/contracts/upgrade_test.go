package contracts

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

// testSearchAsksEachShardOnce counts the positions that a call takes after many upgrades.
func (c consortium) testSearchAsksEachShardOnce(t *testing.T) {
	admin := c.openClient(t, "b", 0)
	for version := 1; version <= 12; version++ {
		approveContract(t, admin, "b", "often", buildCounter("often", version))
	}
	first := submitOperations(t, admin, "b", "often1", client.Call("often", "count", "1"))
	second := submitOperations(t, admin, "b", "often2", client.Call("often", "count", "2"))
	// A copy that the SDK sends again after a silence takes a position too.
	if count := second.ID.Position - first.ID.Position; count > 2*shardCount {
		t.Errorf("the call took %d positions, expected %d", count, shardCount)
	}
}

// testUpgradeDuringSearch restores a removed function while one client searches the
// replaced versions, and has another client apply the same transaction.
func (c consortium) testUpgradeDuringSearch(t *testing.T) {
	admin, searcher := c.openClient(t, "b", 0), c.openClient(t, "b", 0)
	// The client runs each of these to the limit of steps, which makes its search slow.
	const endlessSource = "def count_keys(args):\n    while True: pass\ndef count(ctx, args): pass\n"
	for index := range 8 {
		approveContract(t, admin, "b", "restored", fmt.Sprint(endlessSource, "#", index))
	}
	approveContract(t, admin, "b", "restored", buildCounter("restored", 1))
	require.Value(admin.RetireContract(newContext(t), "b", "restored"))
	transaction := client.Transaction{Collection: "b", IdempotencyKey: "restored", Operations: []client.Operation{client.Call("restored", "count", "1")}}
	results := make(chan client.Result, 1)
	searcher.SubmitAsync(newContext(t), transaction, func(result client.Result) { results <- result })
	time.Sleep(100 * time.Millisecond) // Every interleaving must pass; this one has the race.
	approveContract(t, admin, "b", "restored", buildCounter("restored", 1))
	direct := require.Value(admin.Submit(newContext(t), transaction))
	result := <-results
	require.NoError(t, result.Err)
	requireSameReceipt(t, result.Receipt, direct)
	if direct.Status != client.StatusApplied {
		// The searcher's fence came first. It refuses only its own idempotency key.
		requireEqual(t, direct.Reason, client.ReasonContractUpgraded)
		transaction.IdempotencyKey = "restored2"
		requireEqual(t, require.Value(admin.Submit(newContext(t), transaction)).Status, client.StatusApplied)
	}
	requireEqual(t, string(submitOperations(t, admin, "b", "", client.Get("restored/total")).Values[0].Data), "1")
}

func requireSameReceipt(t *testing.T, actual, expected *client.Receipt) {
	t.Helper()
	requireEqual(t, actual.ID.String()+describeReceipt(actual), expected.ID.String()+describeReceipt(expected))
}

// buildKeyDeclaration returns a contract whose function run declares keys, and does nothing else.
func buildKeyDeclaration(keys string) string {
	return fmt.Sprintf("def run_keys(args): return [%s]\ndef run(ctx, args): return ctx.position\n", keys)
}

func formatShardWrite(shard int) string {
	return fmt.Sprintf("write(%q)", findShardKey("declared", shard))
}

// testRefusalSurvivesRollback removes a function, and restores it with a key on the other shard.
func (c consortium) testRefusalSurvivesRollback(t *testing.T) {
	admin, cached, run := c.openClient(t, "b", 0), c.openClient(t, "b", 0), client.Call("rollback", "run", nil)
	approveContract(t, admin, "b", "rollback", buildKeyDeclaration(formatShardWrite(0)))
	requireEqual(t, submitOperations(t, cached, "b", "rollback1", run).Status, client.StatusApplied)
	approveContract(t, admin, "b", "rollback", "# run is suspended\n")
	refused := submitOperations(t, cached, "b", "rollback2", run)
	requireEqual(t, refused.Reason, client.ReasonContractUpgraded)
	requireSameReceipt(t, submitOperations(t, c.openClient(t, "b", 0), "b", "rollback2", run), refused)
	approveContract(t, admin, "b", "rollback", buildKeyDeclaration(formatShardWrite(1)))
	for _, submitter := range []*client.Client{cached, c.openClient(t, "b", 0)} {
		requireSameReceipt(t, submitOperations(t, submitter, "b", "rollback2", run), refused)
	}
	requireEqual(t, len(require.Value(cached.GetOutcome(newContext(t), "b", "rollback2")).Executions), 1)

	applied := submitOperations(t, cached, "b", "rollback3", run)
	approveContract(t, admin, "b", "rollback", buildKeyDeclaration(formatShardWrite(0)+", "+formatShardWrite(1)))
	repeat := client.Transaction{Collection: "b", IdempotencyKey: "rollback3", Operations: []client.Operation{run}}
	requireSameReceipt(t, require.Value(c.openClient(t, "b", 0).Submit(newContext(t), repeat)), applied)

	approveContract(t, admin, "b", "rollback", buildKeyDeclaration(`read("rollback")`))
	requireSameReceipt(t, submitOperations(t, c.openClient(t, "b", 0), "b", "rollback2", run), refused)

	read := client.Call("reader", "run", nil)
	approveContract(t, admin, "b", "reader", buildKeyDeclaration(`read("rollback")`))
	requireEqual(t, submitOperations(t, cached, "b", "reader1", read).Status, client.StatusApplied)
	approveContract(t, admin, "b", "reader", "# run is suspended\n")
	refused = submitOperations(t, cached, "b", "reader2", read)
	approveContract(t, admin, "b", "reader", buildKeyDeclaration(`read("rollback")`))
	requireSameReceipt(t, submitOperations(t, c.openClient(t, "b", 0), "b", "reader2", read), refused)
}

// testReusedKeyStaysRefusedAfterUpgrade moves a refused call's key away from the shard with the key's outcome.
func (c consortium) testReusedKeyStaysRefusedAfterUpgrade(t *testing.T) {
	admin, cached := c.openClient(t, "b", 0), c.openClient(t, "b", 0)
	run, put := client.Call("reused", "run", nil), client.Put(findShardKey("note", 0), []byte("paid"))
	approveContract(t, admin, "b", "reused", buildKeyDeclaration(formatShardWrite(0)))
	applied := submitOperations(t, cached, "b", "reused1", put, run)
	requireEqual(t, applied.Status, client.StatusApplied)
	requireEqual(t, submitOperations(t, cached, "b", "reused1", run, put).Reason, client.ReasonIdempotencyKeyReused)
	approveContract(t, admin, "b", "reused", buildKeyDeclaration(formatShardWrite(1)))
	for _, submitter := range []*client.Client{cached, c.openClient(t, "b", 0)} {
		requireEqual(t, submitOperations(t, submitter, "b", "reused1", run, put).Reason, client.ReasonIdempotencyKeyReused)
		requireSameReceipt(t, submitOperations(t, submitter, "b", "reused1", put, run), applied)
	}

	// This outcome is older than the refusing version, and is not on its replying shard.
	requireEqual(t, submitOperations(t, admin, "b", "reused2", put).Status, client.StatusApplied)
	for _, keys := range []string{formatShardWrite(1) + ", " + formatShardWrite(0), formatShardWrite(1)} {
		approveContract(t, admin, "b", "reused", buildKeyDeclaration(keys))
		requireEqual(t, submitOperations(t, c.openClient(t, "b", 0), "b", "reused2", run).Reason, client.ReasonIdempotencyKeyReused)
	}

	// This outcome is on both shards, and the last version looks for none.
	requireEqual(t, submitOperations(t, admin, "b", "reused3", put, client.Put(findShardKey("note", 1), nil)).Status, client.StatusApplied)
	for _, keys := range []string{formatShardWrite(0), fmt.Sprintf("read(%q)", findShardKey("note", 1))} {
		approveContract(t, admin, "b", "moved", buildKeyDeclaration(keys))
		refusal := submitOperations(t, c.openClient(t, "b", 0), "b", "reused3", client.Call("moved", "run", nil))
		requireEqual(t, refusal.Reason, client.ReasonIdempotencyKeyReused)
	}
}

// testReusedKeyStaysRefusedAfterRollback restores a read-only function whose call was finally refused.
func (c consortium) testReusedKeyStaysRefusedAfterRollback(t *testing.T) {
	admin, cached := c.openClient(t, "b", 0), c.openClient(t, "b", 0)
	key, run := findShardKey("note", 1), client.Call("restored", "run", nil)
	source := buildKeyDeclaration(fmt.Sprintf("read(%q)", key))
	approveContract(t, admin, "b", "restored", source)
	requireEqual(t, submitOperations(t, cached, "b", "restored1", run).Status, client.StatusApplied)
	// The outcome is on both shards, so neither stores a fence.
	puts := []client.Operation{client.Put(findShardKey("note", 0), nil), client.Put(key, nil)}
	requireEqual(t, submitOperations(t, admin, "b", "restored2", puts...).Status, client.StatusApplied)
	approveContract(t, admin, "b", "restored", "# run is suspended\n")
	requireEqual(t, submitOperations(t, cached, "b", "restored2", run).Reason, client.ReasonIdempotencyKeyReused)
	approveContract(t, admin, "b", "restored", source)
	for _, submitter := range []*client.Client{c.openClient(t, "b", 0), cached} {
		requireEqual(t, submitOperations(t, submitter, "b", "restored2", run).Reason, client.ReasonIdempotencyKeyReused)
		requireEqual(t, submitOperations(t, submitter, "b", "restored1", run).Status, client.StatusApplied)
	}
}
