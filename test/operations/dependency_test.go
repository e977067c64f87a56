package operations

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// openClient issues a profile with flags, and opens it.
func (c *consortium) openClient(company, name, flags string) *client.Client {
	c.t.Helper()
	path := c.getPath(company + "." + name + ".json")
	c.runAs(company, "client issue --name %s --output %s %s", name, path, flags)
	return harness.OpenClient(c.t, path)
}

// applyTransaction requires that the operations apply.
func applyTransaction(t *testing.T, submitter *client.Client, collection, idempotencyKey string, operations ...client.Operation) *client.Receipt {
	t.Helper()
	receipt, err := submitter.Submit(t.Context(), client.Transaction{Collection: collection, IdempotencyKey: idempotencyKey, Operations: operations})
	if err != nil || receipt.Status != client.StatusApplied {
		t.Fatalf("a transaction in %s has the receipt %+v and error %v, expected applied", collection, receipt, err)
	}
	return receipt
}

// checkDependencyAdoption updates the nodes for the accepted collection "all", and returns the executor that it emptied.
func (c *consortium) checkDependencyAdoption() local.Node {
	t, shared := c.t, "maker+supplier"
	old := require.Value(client.Open(c.getPath("supplier.first.json")))
	defer old.Close()
	maker, scoped := c.openClient("maker", "second", ""), c.openClient("maker", "scoped", "--scope maker")
	before := applyTransaction(t, maker, shared, "before", client.Put("lot", []byte("before")))

	// Until the supplier has its update, the read is neither applied nor refused.
	c.updateNodes("maker", "rival")
	pending := client.Transaction{Collection: shared, Operations: []client.Operation{client.GetFrom("all", "recall"), client.Put("lot", []byte("after"))}}
	results, position := make(chan client.Result, 1), require.Value(maker.GetPosition(t.Context(), shared))
	maker.SubmitAsync(t.Context(), pending, func(result client.Result) { results <- result })
	c.load.WaitForReceipts()
	c.updateNodes("supplier")
	result := <-results
	for unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown; unknown, isUnknown = errors.AsType[*client.UnknownError](result.Err) {
		result.Receipt, result.Err = maker.Resolve(t.Context(), unknown)
	}
	if result.GetStatus() != client.StatusApplied || result.Receipt.ID.Position <= position || result.Receipt.ID.String() != fmt.Sprintf("%s:%d[all:0]", shared, result.Receipt.ID.Position) {
		t.Fatalf("the early read has the receipt %+v and error %v, expected applied at all:0", result.Receipt, result.Err)
	}

	written := applyTransaction(t, maker, "all", "", client.Put("recall", []byte("lot-9")))
	read := applyTransaction(t, maker, "maker", "read", client.GetFrom("all", "recall"), client.Put("seen", nil))
	if recorded, _ := read.ID.GetDependencyPosition("all"); recorded != written.ID.Position || string(read.Values[0].Data) != "lot-9" {
		t.Errorf("%s read %q, expected the write of %s", read.ID, read.Values[0].Data, written.ID)
	}
	c.expectOutput("lot-9", "get", "all", "recall", c.issueClient("rival", "second"))
	evidence := require.Value(maker.VerifyProof(read.BuildProof(client.Disclosure{Dependencies: []string{"all"}})))
	if len(evidence.DependencyPositions) != 1 || evidence.DependencyPositions["all"] != written.ID.Position {
		t.Errorf("the proof shows %v, expected only %s", evidence.DependencyPositions, written.ID)
	}
	if _, err := scoped.Submit(t.Context(), client.Transaction{Collection: "maker", Operations: pending.Operations}); err == nil || !strings.Contains(err.Error(), "unauthorized") {
		t.Errorf("a read outside the scope has the error %v, expected unauthorized", err)
	}
	if id := applyTransaction(t, old, shared, "", client.Get("lot")).ID.String(); !strings.HasSuffix(id, "[]") {
		t.Errorf("an older profile has the ID %s, expected no entry of the collection that it may not read", id)
	}

	// Every answer below needs the emptied executor's share, and its copy of both sides of the change.
	emptied, paused := c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor1")
	applyTransaction(t, maker, "all", "", client.Put("recall", []byte("lot-10")))
	c.WaitForCheckpoints(emptied, 1, "maker", shared)
	c.KillNodes(emptied)
	harness.EraseDisk(t, emptied.GetDataDirectory())
	c.StartNodes(emptied)
	c.PauseNodes(paused)
	expected := fmt.Sprint([]client.ID{result.Receipt.ID, before.ID})
	for _, query := range []client.Query{{Collection: shared}, {Collection: shared, Via: "maker"}} {
		var ids []client.ID
		for _, version := range require.Value(maker.GetHistoryPage(t.Context(), query, "lot")).Items {
			ids = append(ids, version.ID)
		}
		for _, change := range require.Value(maker.GetChangePage(t.Context(), query, "lot", before.ID.Position-1)).Items[:1] {
			ids = append(ids, change.ID)
		}
		if fmt.Sprint(ids[:2]) != expected || ids[2].String() != before.ID.String() {
			t.Errorf("query %+v has the IDs %v, expected %s and %s", query, ids, expected, before.ID)
		}
	}
	if snapshot := require.Value(maker.GetAt(t.Context(), client.Query{Collection: "all", Via: "maker", At: &written.ID.Position}, "recall")); string(snapshot.Values[0].Data) != "lot-9" {
		t.Errorf("a query at the recorded position has the value %q, expected lot-9", snapshot.Values[0].Data)
	}
	retry, outcome := applyTransaction(t, maker, shared, "before", client.Put("lot", []byte("before"))), require.Value(maker.GetOutcome(t.Context(), "maker", "read"))
	if retry.ID.String() != before.ID.String() || outcome.Executions[0].ID.String() != read.ID.String() {
		t.Errorf("the retry has the ID %s and the outcome %s, expected %s and %s", retry.ID, outcome.Executions[0].ID, before.ID, read.ID)
	}
	c.ResumeNodes(paused)
	if audited := c.auditLog("maker"); audited.DependencyHeights["all"] == 0 {
		t.Errorf("the audit has the result %+v, expected blocks of the added dependency", audited)
	}
	return emptied
}
