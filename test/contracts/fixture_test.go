package contracts

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	shardCount = 2
	shared     = "a+b"
)

func TestMain(m *testing.M) { harness.Main(m) }

// consortium has the companies a and b, whose private collections depend on a+b.
type consortium struct{ *harness.Deployment }

func TestContracts(t *testing.T) {
	c := consortium{harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"a", "b"}, ShardCount: shardCount, SharedCollections: [][]string{{"a", "b"}},
	}), harness.UseFrequentCheckpoints)}
	t.Run("approval", c.testApproval)
	t.Run("calls", c.testCalls)
	t.Run("commands", c.testCommands)
	t.Run("retry with equal JSON", c.testRetryWithEqualJSONGetsFirstReceipt)
	t.Run("retry after an upgrade", c.testRetryAfterUpgrade)
	t.Run("search of replaced versions", c.testSearchAsksEachShardOnce)
	t.Run("upgrade during that search", c.testUpgradeDuringSearch)
	t.Run("refusal and rollback", c.testRefusalSurvivesRollback)
	t.Run("reused key after an upgrade", c.testReusedKeyStaysRefusedAfterUpgrade)
	t.Run("reused key after a rollback", c.testReusedKeyStaysRefusedAfterRollback)
	t.Run("repeat of a revoked client", c.testRepeatOfRevokedClient)
	t.Run("upgrade that changes the required scope", c.testUpgradeChangesRequiredScope)
	t.Run("expensive calls", c.testExpensiveCalls)
	t.Run("unreached position", c.testUnreachedPositionLosesNoUpdate)
	t.Run("reviewed approval", c.testReviewedApproval)
	t.Run("impossible read", c.testImpossibleReadIsNotApproved)
	// The deployment's methods fail t, so the faults run in no subtest.
	c.testSortedSetAndLibrarySurviveEmptiedDisks(t)
	c.testUpgradesUnderFaults(t)
}

// openClient returns a client with an empty cache. Only index 0 administers contracts.
func (c consortium) openClient(t *testing.T, company string, index int) *client.Client {
	return harness.OpenClient(t, c.GetClientProfilePath(company, index))
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func approveContract(t *testing.T, approver *client.Client, collection, name, source string) *client.Approval {
	t.Helper()
	approval, err := approver.ApproveContract(newContext(t), collection, client.Contract{Name: name, Source: []byte(source)})
	require.NoError(t, err)
	return approval
}

func submitOperations(t *testing.T, submitter *client.Client, collection, idempotencyKey string, operations ...client.Operation) *client.Receipt {
	t.Helper()
	receipt, err := submitter.Submit(newContext(t), client.Transaction{Collection: collection, Operations: operations, IdempotencyKey: idempotencyKey})
	require.NoError(t, err)
	return receipt
}

// describeReceipt returns the values and events of an applied transaction, or the cause of a refusal.
func describeReceipt(receipt *client.Receipt) string {
	if receipt.Status != client.StatusApplied {
		return fmt.Sprintf("%s at %d: %s", receipt.Reason, receipt.OperationIndex, receipt.Message)
	}
	text := "applied"
	for _, value := range receipt.Values {
		text += " " + string(value.Data)
	}
	for _, event := range receipt.Events {
		text += fmt.Sprintf(" %s.%s(%s)", event.Contract, event.Name, event.Data)
	}
	return text
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

// findShardKey returns a key with prefix on shard.
func findShardKey(prefix string, shard int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, index); ledger.ComputeShard([]byte(key), shardCount) == shard {
			return key
		}
	}
}

// buildCounter returns a version of a contract that counts its calls. Versions 1 and 2
// reply from one shard, 3 and 4 from the other, and so on.
func buildCounter(name string, version int) string {
	return fmt.Sprintf(`
PROTECTED_PREFIXES = ["%[1]s/"]
def count_keys(args): return [write("%[2]s"), write("%[1]s/total")]
def count(ctx, args):
    result = {"version": %[3]d, "total": (ctx.get_json("%[1]s/total") or 0) + 1, "call": args}
    ctx.put_json("%[1]s/total", result["total"])
    ctx.emit("counted", args)
    return result
`, name, findShardKey(name+"/home", (version-1)/2%shardCount), version)
}

type counterResult struct {
	Version, Total uint64
	Call           string
}

func decodeCounterResult(t *testing.T, receipt *client.Receipt) (result counterResult) {
	t.Helper()
	if receipt.Status != client.StatusApplied {
		t.Fatal(describeReceipt(receipt))
	}
	require.NoError(t, json.Unmarshal(receipt.Values[0].Data, &result))
	return result
}
