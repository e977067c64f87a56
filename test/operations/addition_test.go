package operations

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// exportState returns the exports of "all" for member from g+1 executors of each of company's shards.
func (c *consortium) exportState(company, member string) (paths []string) {
	for _, node := range c.ListCompanyNodes(company) {
		if node.ID.Role() == ledger.RoleExecutor && node.ID.Index() <= c.Spec.ExecutorFaults {
			paths = append(paths, c.getPath("export-"+node.Name))
			harness.RunCommand(c.t, "node", "export-state", "--config", node.GetConfigPath(), "--collection=all", "--member", member, "--output", paths[len(paths)-1])
		}
	}
	return paths
}

// The hospital joins without an invitation of the rival. Once that is switched off, every quorum needs the hospital.
func testAddition(t *testing.T) {
	topology, founders := twoCompanies, []string{"maker", "supplier", "rival"}
	topology.Companies = append(slices.Clone(founders), "hospital")
	c := startConsortium(t, topology, harness.UseFrequentCheckpoints, func(spec *provision.Spec) {
		spec.Collections = append(spec.Collections,
			provision.Collection{Name: "all", Members: founders}, provision.Collection{Name: "maker+hospital", Members: []string{"maker", "hospital"}})
	})
	const flags = "--administer-contracts"
	maker, supplier, rival := c.openClient("maker", "orders", flags), c.openClient("supplier", "orders", flags), c.openClient("rival", "orders", flags)
	for _, approver := range []*client.Client{maker, supplier, rival} {
		approvePrice(t, approver, 12)
	}
	applyTransaction(t, maker, "all", "", client.Put("recall", []byte("lot-8")), client.Put("draft", []byte("withdrawn")))
	written := applyTransaction(t, maker, "all", "", client.Put("recall", []byte("lot-9")), client.Delete("draft"))
	notice := strings.Repeat("lot-9 ", 50_000)
	require.Value(attachment.Put(t.Context(), maker, attachment.Options{Collection: "all", Key: "notice"}, strings.NewReader(notice)))
	queue := installSortedQueue(t, "all", maker, supplier, rival)
	stopIncrements := startIncrements(t, maker, supplier)

	selection := "--collection all --exchange " + c.getPath("exchange")
	command, join := "collection change-members --add hospital "+selection, "collection join "+selection
	c.runAfterKills("maker", command)
	c.runAfterKills("supplier", command+" --from maker")
	c.runAs("rival", "%s --from maker", command)
	c.runAfterKills("hospital", join+" --from maker")
	c.updateNodes(founders...)
	c.waitForMembership(func(status monitor.Collection) bool { return slices.Equal(status.AddedMembers, []string{"hospital"}) }, founders...)
	c.load.WaitForReceipts()

	var exports []string
	for _, company := range founders[:2] {
		exports = c.exportState(company, "hospital")
		invite := "collection invite " + selection + " --exports "
		expectFailure(t, "needs equal exports", append(strings.Fields(invite+strings.Join(exports[1:], ",")), "--dir", c.GetCompanyDirectory(company))...)
		c.runAs(company, "%s", invite+strings.Join(exports, ","))
	}
	c.load.FinishAndCheck()
	join += " --exports " + strings.Join(exports, ",")
	expectFailure(t, "expected at least 2", append(strings.Fields(join), "--from=maker,maker", "--dir", c.GetCompanyDirectory("hospital"))...)
	c.runAfterKills("hospital", join+" --from maker,supplier")
	c.updateNodes("hospital")
	hospital := c.openClient("hospital", "orders", flags)
	read := applyTransaction(t, hospital, "all", "", client.Get("recall"), client.Get("draft"))
	if expected := applyTransaction(t, maker, "all", "", client.Get("recall"), client.Get("draft")); !reflect.DeepEqual(read.Values, expected.Values) {
		t.Errorf("the hospital reads %+v, expected %+v", read.Values, expected.Values)
	}
	queue.rotateMembers(hospital)
	queue.rotateMembers(maker)
	increments := stopIncrements()
	c.KillNodes(c.ListCompanyNodes("rival")...)
	checkIncrements(t, increments, maker, supplier)
	if sum := applyTransaction(t, hospital, "all", "", client.Add("count", 1)).Values[0].Data; string(sum) != strconv.Itoa(len(increments)+1) {
		t.Errorf("the hospital's increment returns %s, expected %d", sum, len(increments)+1)
	}
	// The supplier's profile predates the addition, and has no other collection with the hospital.
	for _, via := range []string{"", "supplier"} {
		if latest := require.Value(supplier.GetHistoryPage(t.Context(), client.Query{Collection: "all", Via: via, Limit: 1}, "count")).Items[0]; latest.Author.Company != "hospital" {
			t.Errorf("via %q, the hospital's increment has the author %+v", via, latest.Author)
		}
	}
	// One page holds the versions since the addition, and only its cursor leads to the error.
	rewritten := applyTransaction(t, hospital, "all", "", client.Put("recall", []byte("lot-9")))
	if page, err := hospital.GetHistoryPage(t.Context(), client.Query{Collection: "all"}, "recall"); err != nil || len(page.Items) != 1 || page.Items[0].Position != rewritten.ID.Position {
		t.Errorf("the hospital's history has the page %+v and the error %v, expected only %s", page, err, rewritten.ID)
	} else if _, err := hospital.GetHistoryPage(t.Context(), client.Query{Collection: "all", Cursor: page.Cursor}, "recall"); !errors.Is(err, client.ErrHistoryPruned) {
		t.Errorf("the next page has the error %v, expected %v", err, client.ErrHistoryPruned)
	}
	for _, err := range hospital.Watch(t.Context(), client.Query{Collection: "all", Limit: 1}, "recall", written.ID.Position-1) {
		if !errors.Is(err, client.ErrHistoryPruned) {
			t.Errorf("the hospital's feed from before it was added has the error %v, expected %v", err, client.ErrHistoryPruned)
		}
	}
	for _, collection := range []string{"hospital", "maker+hospital"} {
		if read := applyTransaction(t, hospital, collection, "", client.GetFrom("all", "recall")); string(read.Values[0].Data) != "lot-9" {
			t.Errorf("%s read %q, expected the write of %s", read.ID, read.Values[0].Data, written.ID)
		}
	}
	for _, via := range []string{"", "hospital"} {
		var content strings.Builder
		require.NoError(t, require.Value(attachment.Open(t.Context(), hospital, client.Query{Collection: "all", Via: via}, "notice")).WriteContent(t.Context(), &content))
		price := require.Value(hospital.Evaluate(t.Context(), client.EvaluationQuery{Collection: "all", Via: via}, client.Call("prices", "price", nil))).Value
		if content.String() != notice || string(price) != "12" {
			t.Errorf("via %q, the hospital reads a file of %d bytes and the price %s, expected %d bytes and 12", via, content.Len(), price, len(notice))
		}
	}
	applyTransaction(t, supplier, "maker+supplier", "", client.GetFrom("all", "recall"))
	if approval := approvePrice(t, hospital, 99); approval.Contract.Version != 1 || !slices.Equal(approval.WaitingFor, founders) {
		t.Errorf("the hospital's approval is %+v, expected version 1 and a wait for the others", approval)
	}
	if waitingFor := approvePrice(t, maker, 50).WaitingFor; !slices.Contains(waitingFor, "hospital") {
		t.Errorf("the maker's approval waits for %q, expected the hospital too", waitingFor)
	}
	if result := c.auditLog("all", "--company=hospital"); result.FirstHeight == 1 || result.Position < read.ID.Position {
		t.Errorf("the hospital's audit has the result %+v, expected the blocks from its join block to %s", result, read.ID)
	}
	c.CheckLogs()
}

func approvePrice(t *testing.T, approver *client.Client, price int) *client.Approval {
	source := fmt.Appendf(nil, "def price_keys(args):\n    return []\n\ndef price(ctx, args):\n    return %d\n", price)
	return require.Value(approver.ApproveContract(t.Context(), "all", client.Contract{Name: "prices", Source: source}))
}
