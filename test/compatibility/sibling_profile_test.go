package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestSiblingProfileFindsOutcomeOfFormat1(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	f.StartNodes(f.Nodes...)
	f.upgradeFormat(t)
	companyDirectory := filepath.Join(f.Directory, "companies", "maker")
	retryWithNewProfile := func() error {
		profilePath := filepath.Join(t.TempDir(), "profile.json")
		harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", "maker/0", "--output", profilePath)
		ctx, maker := openClient(t, profilePath)
		transaction := newTransaction("maker", client.Transfer("stock/basel", 5, "stock/lyon", "stock/porto", "stock/turin"))
		transaction.IdempotencyKey = "shipment-1"
		if balance := string(require.Value(maker.Submit(ctx, transaction)).Values[0].Data); balance != "85" {
			return fmt.Errorf("the retry returned the balance %s, expected 85", balance)
		}
		return nil
	}
	require.NoError(t, retryWithNewProfile())

	// Without the client records, a profile lists no other key of its name, like each one that v0.1.0 issued.
	require.NoError(t, os.RemoveAll(filepath.Join(companyDirectory, "clients")))
	require.NoError(t, retryWithNewProfile())
}

func TestOutcomeOfFormat1BelongsToTheClientsName(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	f.StartNodes(f.Nodes...)
	f.upgradeFormat(t)
	companyDirectory := filepath.Join(f.Directory, "companies", "maker")
	require.NoError(t, os.RemoveAll(filepath.Join(companyDirectory, "clients")))
	for _, profile := range []struct {
		name          string
		expectedCount int
	}{{"maker/0", 1}, {"other", 0}} {
		profilePath := filepath.Join(t.TempDir(), "profile.json")
		harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", profile.name, "--output", profilePath)
		ctx, maker := openClient(t, profilePath)
		if count := len(require.Value(maker.GetOutcome(ctx, "maker", "shipment-1")).Executions); count != profile.expectedCount {
			t.Errorf("client %q finds %d executions, expected %d", profile.name, count, profile.expectedCount)
		}
	}
}

// A transaction that checks every shard needs no earlier query, so it is in the block that writes the client index.
func TestFirstBlockOfFormat2FindsOutcomeOfSiblingProfile(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	f.StartNodes(f.Nodes...)
	f.upgradeFormat(t)
	companyDirectory, profilePath := f.GetCompanyDirectory("maker"), filepath.Join(t.TempDir(), "profile.json")
	require.NoError(t, os.RemoveAll(filepath.Join(companyDirectory, "clients")))
	harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", "maker/0", "--output", profilePath)
	ctx, maker := openClient(t, profilePath)
	transaction := newTransaction("all", client.Delete("counter/orders"))
	for _, name := range "abcdefghijklmnop" {
		transaction.Operations = append(transaction.Operations, client.Add(string(name), 1))
	}
	transaction.IdempotencyKey = incrementKey
	_, err := maker.Submit(ctx, transaction)
	requireUsedBeforeUpgrade(t, err)
}
