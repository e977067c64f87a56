package sdk

import (
	"context"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const shardCount = 2

func TestMain(m *testing.M) { harness.Main(m) }

// consortium has the collection a, which depends on a+b, and both on a+b+c.
type consortium struct{ *harness.Deployment }

func TestSDK(t *testing.T) {
	c := consortium{harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"a", "b", "c"}, ShardCount: shardCount, SharedCollections: [][]string{{"a", "b"}, {"a", "b", "c"}},
	}))}
	t.Run("two scopes", c.testReadsUnderTwoScopes)
	t.Run("positions outside the scope", c.testPositionsOutsideScopeAreHidden)
	t.Run("entries of an ID", c.testEveryEntryOfIDCounts)
	t.Run("false position", c.testFalsePositionIsForgotten)
	t.Run("false position of a scoped profile", c.testFalsePositionOfScopedProfile)
	t.Run("largest change", c.testFeedHasLargestChange)
	t.Run("pallet", c.testPalletAppliesOnce)
	t.Run("call with the most keys", c.testCallWritesTheMostKeys)
	t.Run("key reused on another shard", c.testKeyReusedOnOtherShardIsRefused)
	t.Run("key reused with full queues", c.testKeyReusedWithFullQueuesIsNotApplied)
	t.Run("search for a reused key after Close", c.testSearchForReusedKeyOutlivesClose)
	// The deployment's methods fail t, so the outage runs in no subtest.
	c.testKeyReuseDuringOutage(t)
	c.testOutageOfOtherShard(t)
}

// openClient returns a new client of company a, which may do everything unless it has scopes.
func (c consortium) openClient(t *testing.T, scopes ...string) *client.Client {
	if len(scopes) == 0 {
		return harness.OpenClient(t, c.GetClientProfilePath("a", 0))
	}
	return harness.OpenClient(t, c.issueScopedProfile(t, scopes...))
}

func (c consortium) issueScopedProfile(t *testing.T, scopes ...string) string {
	path := filepath.Join(t.TempDir(), "profile.json")
	command := []string{"client", "issue", "--dir", c.GetCompanyDirectory("a"), "--name", "scoped", "--output", path}
	for _, scope := range scopes {
		command = append(command, "--scope", scope)
	}
	harness.RunCommand(t, command...)
	return path
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func buildTransaction(operations ...client.Operation) client.Transaction {
	return client.Transaction{Collection: "a", Operations: operations}
}

func requireApplied(t *testing.T, submitter *client.Client, operations ...client.Operation) *client.Receipt {
	t.Helper()
	receipt, err := submitter.Submit(newContext(t), buildTransaction(operations...))
	if require.NoError(t, err); receipt.Status != client.StatusApplied {
		t.Fatalf("the transaction was refused with %s: %s", receipt.Reason, receipt.Message)
	}
	return receipt
}

func (c consortium) installContract(t *testing.T, name, source string) {
	t.Helper()
	_, err := c.openClient(t).ApproveContract(newContext(t), "a", client.Contract{Name: name, Source: []byte(source)})
	require.NoError(t, err)
}
