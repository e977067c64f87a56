package users

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	private = "hospital"
	shared  = "hospital+maker"
)

const clinicSource = `
def bill_keys(args): return [write("billing/" + args), read("patient/" + args)]
def bill(ctx, args):
    ctx.put("billing/" + args, "100")
    ctx.emit("billed", ctx.get("patient/" + args))
    return ctx.get("patient/" + args)
def identify_keys(args): return []
def identify(ctx, args): return [ctx.client, ctx.role, ctx.roles]
`

func TestMain(m *testing.M) { harness.Main(m) }

type clinic struct {
	*harness.Deployment
	ctx   context.Context
	owner *client.Client
}

func startClinic(t testing.TB, shardCount int) *clinic {
	companies := []string{"hospital", "maker"}
	c := &clinic{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{Companies: companies, ShardCount: shardCount, SharedCollections: [][]string{companies}}))}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), 4*harness.Timeout)
	t.Cleanup(cancel)
	c.owner = harness.OpenClient(t, c.GetClientProfilePath(private, 0))
	require.Value(c.owner.ApproveContract(c.ctx, private, client.Contract{Name: "clinic", Source: []byte(clinicSource)}))
	requireContains(t, c.submit(c.owner, shared, "", client.Put("lot/1", []byte("released")), client.Put("price/1", []byte("secret"))), "applied")
	requireContains(t, c.submit(c.owner, private, "", client.Put("patient/1", []byte("secret")), client.Call("clinic", "bill", "1"), client.GetFrom(shared, "lot/1")), "applied")
	// Every answer then needs both of the other executors.
	c.KillNodes(c.FindNode("hospital-s0-executor0"))
	return c
}

func (c *clinic) issueProfile(t testing.TB, flags string) string {
	path := filepath.Join(t.TempDir(), "profile.json")
	harness.RunCommand(t, append([]string{"client", "issue", "--dir", c.GetCompanyDirectory(private), "--output", path}, strings.Fields(flags)...)...)
	return path
}

// submit returns the status and the values, or the error.
func (c *clinic) submit(submitter *client.Client, collection, idempotencyKey string, operations ...client.Operation) string {
	receipt, err := submitter.Submit(c.ctx, client.Transaction{Collection: collection, Operations: operations, IdempotencyKey: idempotencyKey})
	if err != nil {
		return err.Error()
	}
	text := string(receipt.Status)
	for _, value := range receipt.Values {
		text += " " + string(value.Data)
	}
	return text
}

func requireContains(t testing.TB, actual any, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(fmt.Sprint(actual), part) {
			t.Fatalf("got %v, expected it to contain %q", actual, part)
		}
	}
}

func selectError[T any](_ T, err error) error { return err }

func TestPrefixScopes(t *testing.T) {
	c := startClinic(t, 2)
	path, reissuedPath := c.issueProfile(t, "--name clerk --role clerk --role auditor --write hospital:billing/ --read hospital:note/ --read hospital+maker:lot/"), filepath.Join(t.TempDir(), "reissued.json")
	harness.RunCommand(t, "client", "reissue", "--dir", c.GetCompanyDirectory(private), "--profile", path, "--output", reissuedPath)
	clerk := harness.OpenClient(t, reissuedPath)
	requireContains(t, c.submit(clerk, private, "", client.Add("billing/2", 5), client.Get("note/1"), client.GetFrom(shared, "lot/1"), client.Call("clinic", "identify", nil)),
		`applied 5  released ["clerk","clerk",["clerk","auditor"]]`)
	for _, operation := range []client.Operation{
		client.Get("patient/1"), client.Get("billing"), client.Get("lot/1"), client.GetFrom(shared, "price/1"), client.GetFrom(shared, "billing/1"),
		client.RequireEquals("patient/1", []byte("secret")), client.RequireExists("patient/1"), client.Copy("", "patient/1", "billing/3"),
		client.Put("note/1", nil), client.Delete("patient/1"), client.Transfer("billing/2", 1, "note/1"), client.Call("clinic", "bill", "1"),
	} {
		requireContains(t, c.submit(clerk, private, "", client.Get("billing/1"), operation), "unauthorized", "outside the prefixes")
	}
	requireContains(t, c.submit(clerk, shared, "", client.Put("lot/1", nil)), "unauthorized")
	own, via := client.Query{Collection: private}, client.Query{Collection: shared, Via: private}
	for _, err := range []error{
		selectError(clerk.GetAt(c.ctx, own, "billing/1", "patient/1")), selectError(clerk.GetAt(c.ctx, via, "price/1")),
		selectError(clerk.GetScanPage(c.ctx, own, "")), selectError(clerk.GetScanPage(c.ctx, via, "billing/")),
		selectError(clerk.GetHistoryPage(c.ctx, own, "patient/1")), selectError(clerk.GetChangePage(c.ctx, own, "", 0)),
	} {
		requireContains(t, err, "unauthorized", "outside the prefixes")
	}
	requireContains(t, require.Value(clerk.GetScanPage(c.ctx, via, "lot/")).Items[0].Key, "lot/1")
	requireContains(t, harness.RunCommand(t, "history", private, "billing/2", "--profile", path), "clerk(clerk,auditor)")
	for reader, expectedCount := range map[*client.Client]int{c.owner: 1, clerk: 0} {
		if change := require.Value(reader.GetChangePage(c.ctx, own, "billing/", 0)).Items[0]; len(change.Writes) != 1 || len(change.Events) != expectedCount {
			t.Errorf("the feed has %+v, expected one write and %d events", change, expectedCount)
		}
	}

	// An earlier profile with the same name had more rights.
	requireContains(t, c.submit(harness.OpenClient(t, c.issueProfile(t, "--name clerk")), private, "billed", client.Call("clinic", "bill", "1")), "secret")
	requireContains(t, c.submit(clerk, private, "billed", client.Call("clinic", "bill", "1")), "unauthorized")
	if execution := require.Value(clerk.GetOutcome(c.ctx, private, "billed")).Executions[0]; execution.Status != client.StatusApplied || len(execution.Values)+len(execution.Events) > 0 {
		t.Errorf("the outcome is %+v, expected only its status", execution)
	}
	requireContains(t, c.submit(harness.OpenClient(t, c.issueProfile(t, "--name buyer")), private, "copied", client.Copy(shared, "price/1", "quote")), "secret")
	buyer := harness.OpenClient(t, c.issueProfile(t, "--name buyer --write hospital: --read hospital+maker:lot/"))
	if execution := require.Value(buyer.GetOutcome(c.ctx, private, "copied")).Executions[0]; execution.Status != client.StatusApplied || len(execution.Values) > 0 {
		t.Errorf("the outcome of a dependency read is %+v, expected only its status", execution)
	}
}
