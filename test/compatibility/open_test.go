package compatibility

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/test/harness"
)

func TestFixturesOpen(t *testing.T) {
	archivePaths := require.Value(filepath.Glob("testdata/*.zip"))
	if len(archivePaths) == 0 {
		t.Fatal("testdata has no fixture")
	}
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			f := openFixture(t, archivePath)
			// Executors start first, since the orderers' logs would refill a store that was not read.
			f.LaunchNodes(f.listExecutors()...)
			for _, node := range f.listExecutors() {
				if position := f.GetCollectionStatuses(node)["all"].Position; position < lotCount {
					t.Fatalf("%s opened its store at position %d of all, expected at least %d", node.Name, position, lotCount)
				}
			}
			f.StartNodes(f.Nodes...)
			f.waitForCheckpoint(t)
			f.upgradeFormat(t)
			f.rejoinFromSnapshots(t)
			t.Run("receipt", f.testReceipt)
			t.Run("records", f.testRecords)
			f.checkUpgradedLedger(t)
		})
	}
}

// checkUpgradedLedger runs the final subtests of every fixture. They write to the ledger.
func (f fixture) checkUpgradedLedger(t *testing.T) {
	t.Run("history", f.testHistory)
	t.Run("contract", f.testContract)
	t.Run("revocation", f.testRevocation)
	t.Run("new transaction", f.testNewTransaction)
	f.WaitForConvergence()
	t.Run("audit", f.testAudit)
	f.CheckLogs()
}

// upgradeFormat runs the format change, and requires that a second run finds nothing to do.
func (f fixture) upgradeFormat(t *testing.T) {
	harness.RunCommand(t, "dev", "up", "--dir", f.Directory)
	for name, status := range f.GetCollectionStatuses(f.listExecutors()[0]) {
		if status.Format != ledger.CurrentFormat {
			t.Errorf("collection %s has format %d, expected %d", name, status.Format, ledger.CurrentFormat)
		}
	}
	if output := harness.RunCommand(t, "dev", "up", "--dir", f.Directory); strings.Contains(output, "Upgraded") {
		t.Errorf("the second start changed the format again:\n%s", output)
	}
}

func (f fixture) testReceipt(t *testing.T) {
	output := harness.RunCommand(t, "receipt", "verify", f.getPath(receiptName), "--keys", f.getPath(receiptKeysName))
	for _, expected := range []string{"collection all position 1 status applied", `{"put":{"key":"price","value":"12"}}`} {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("the verified receipt lacks %q:\n%s", expected, output)
		}
	}
}

func (f fixture) testRecords(t *testing.T) {
	expected := []string{"counter/orders=1"}
	for index := range lotCount {
		expected = append(expected, fmt.Sprintf("lot/%d=%d", index, index))
	}
	expected = append(expected, "price=13")
	for _, company := range f.Spec.Companies {
		f.requireRecords(t, company, client.Query{Collection: "all"}, expected...)
		f.requireRecords(t, company, client.Query{Collection: "all", At: new(uint64(3))}, "draft=deleted later", "price=13")
	}
	f.requireRecords(t, "maker", client.Query{Collection: "maker"},
		"agreed-price=13", "stock/basel=85", "stock/lyon=5", "stock/porto=5", "stock/turin=5")
}

func (f fixture) testHistory(t *testing.T) {
	ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
	var versions []string
	for version, err := range maker.GetHistory(ctx, client.Query{Collection: "all"}, "price") {
		require.NoError(t, err)
		versions = append(versions, fmt.Sprintf("%s %s %s", version.ID, version.Author.Client, version.Data))
	}
	if expected := []string{"all:2[] maker/0 13", "all:1[] supplier/0 12"}; !slices.Equal(versions, expected) {
		t.Errorf("the history of price is %q, expected %q", versions, expected)
	}
	outcome := require.Value(maker.GetOutcome(ctx, "maker", "shipment-1"))
	if len(outcome.Executions) != 1 || outcome.Executions[0].Status != client.StatusApplied {
		t.Errorf("shipment-1 has the executions %+v, expected one that applied", outcome.Executions)
	}
}

func (f fixture) testContract(t *testing.T) {
	ctx, supplier := openClient(t, f.GetClientProfilePath("supplier", 0))
	receipt := require.Value(supplier.Submit(ctx, newTransaction("all", client.Call("counter", "increment", map[string]string{"name": "orders"}))))
	if receipt.Status != client.StatusApplied || string(receipt.Values[0].Data) != "2" {
		t.Errorf("the call returned %+v, expected the count 2", receipt)
	}
	receipt = require.Value(supplier.Submit(ctx, newTransaction("all", client.Delete("counter/orders"))))
	if receipt.Reason != client.ReasonKeyProtected {
		t.Errorf("deleting a protected key returned %+v, expected %s", receipt, client.ReasonKeyProtected)
	}
}

func (f fixture) testRevocation(t *testing.T) {
	profilePath := f.getPath(revokedProfileName)
	if submission.CheckProfileFormat(require.Value(config.LoadClientProfile(profilePath))) != nil {
		f.reissueRevokedProfile(t, profilePath)
	}
	ctx, revoked := openClient(t, profilePath)
	_, err := revoked.Submit(ctx, newTransaction("all", client.Get("price")))
	if unknown, ok := errors.AsType[*client.UnknownError](err); !ok || unknown.Reason != client.ReasonUnauthorized {
		t.Errorf("the revoked client's read returned the error %v, expected %s", err, client.ReasonUnauthorized)
	}
}

func (f fixture) testNewTransaction(t *testing.T) {
	ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
	require.Value(maker.Submit(ctx, newTransaction("maker",
		client.RequireEquals("price", []byte("13")).From("all"), client.Transfer("stock/basel", 1, "stock/lyon", "stock/porto", "stock/turin"))))
	f.requireRecords(t, "maker", client.Query{Collection: "maker"},
		"agreed-price=13", "stock/basel=82", "stock/lyon=6", "stock/porto=6", "stock/turin=6")
}

func (f fixture) testAudit(t *testing.T) {
	for _, collection := range f.Spec.Collections {
		for _, member := range collection.Members {
			harness.RunCommand(t, "audit", collection.Name, "--company", member, "--dir", f.Directory)
		}
	}
}

// requireRecords compares all records of selection with expected, each written as KEY=VALUE.
func (f fixture) requireRecords(t *testing.T, company string, selection client.Query, expected ...string) {
	t.Helper()
	ctx, reader := openClient(t, f.GetClientProfilePath(company, 0))
	var records []string
	for record, err := range reader.Scan(ctx, selection, "") {
		require.NoError(t, err)
		records = append(records, record.Key+"="+string(record.Data))
	}
	if !slices.Equal(records, expected) {
		t.Errorf("%s reads %q in %s, expected %q", company, records, selection.Collection, expected)
	}
}

// openClient also returns a context that ends after harness.Timeout.
func openClient(t *testing.T, profilePath string) (context.Context, *client.Client) {
	opened := harness.OpenClient(t, profilePath)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx, opened
}

func newTransaction(collection string, operations ...client.Operation) client.Transaction {
	return client.Transaction{Collection: collection, Operations: operations}
}
