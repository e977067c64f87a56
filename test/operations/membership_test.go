package operations

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	simbyzantine "pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/test/byzantine"
	"pinegate.example/cordon/test/byzantine/control"
	"pinegate.example/cordon/test/harness"
)

// startConsortiumWithRival returns the two companies under their usual load, and the collection "all" that they share with a rival.
func startConsortiumWithRival(t *testing.T) *consortium {
	topology := twoCompanies
	topology.Companies = append(slices.Clone(topology.Companies), "rival")
	return startConsortium(t, topology, harness.UseFrequentCheckpoints, func(spec *provision.Spec) {
		spec.Collections = append(spec.Collections,
			provision.Collection{Name: "all", Members: topology.Companies}, provision.Collection{Name: "maker+rival", Members: []string{"maker", "rival"}})
	})
}

// increment is a transaction that adds 1 to the record "count" of "all".
type increment struct {
	submitter *client.Client
	key       string
	receipt   *client.Receipt
	latency   time.Duration
}

func (i increment) submit(ctx context.Context) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	return i.submitter.Submit(ctx, client.Transaction{Collection: "all", IdempotencyKey: i.key, Operations: []client.Operation{client.Add("count", 1)}})
}

// startIncrements submits increments through each of submitters. The returned function stops that, and returns them by position.
func startIncrements(t *testing.T, submitters ...*client.Client) (stop func() []increment) {
	var group sync.WaitGroup
	stopped, cancel := context.WithCancel(t.Context())
	t.Cleanup(group.Wait)
	bySubmitter := make([][]increment, len(submitters))
	for index, submitter := range submitters {
		group.Go(func() {
			for ; stopped.Err() == nil; time.Sleep(50 * time.Millisecond) {
				next, startedAt := increment{submitter: submitter, key: fmt.Sprint("increment-", len(bySubmitter[index]))}, time.Now()
				var err error
				if next.receipt, err = next.submit(t.Context()); err != nil {
					t.Errorf("%s of %s: %v", next.key, submitter.GetCompany(), err)
					return
				}
				next.latency = time.Since(startedAt)
				bySubmitter[index] = append(bySubmitter[index], next)
			}
		})
	}
	return func() []increment {
		cancel()
		group.Wait()
		return slices.SortedFunc(slices.Values(slices.Concat(bySubmitter...)), func(a, b increment) int {
			return cmp.Compare(a.receipt.ID.Position, b.receipt.ID.Position)
		})
	}
}

// checkIncrements requires that the applied increments precede the refused ones, count up from 1, and do not apply again.
func checkIncrements(t *testing.T, increments []increment, readers ...*client.Client) {
	t.Helper()
	var applied []increment
	for index, each := range increments {
		if receipt := each.receipt; receipt.Status == client.StatusApplied && string(receipt.Values[0].Data) == strconv.Itoa(index+1) {
			applied = append(applied, each)
		} else if receipt.Reason != client.ReasonCollectionClosed {
			t.Fatalf("increment %d has the receipt %+v", index+1, receipt)
		}
	}
	for _, each := range []increment{applied[0], applied[len(applied)-1]} {
		if retry := require.Value(each.submit(t.Context())); retry.Status != client.StatusApplied || retry.ID.Position != each.receipt.ID.Position {
			t.Errorf("the retry of %s has the receipt %+v", each.receipt.ID, retry)
		}
	}
	for _, reader := range readers {
		if count := string(applyTransaction(t, reader, "all", "", client.Get("count")).Values[0].Data); count != strconv.Itoa(len(applied)) {
			t.Errorf("%s has the count %s, expected %d", reader.GetCompany(), count, len(applied))
		}
		var positions []uint64
		for change, err := range reader.Watch(t.Context(), client.Query{Collection: "all", Limit: len(applied) - 1}, "count", applied[0].receipt.ID.Position) {
			require.NoError(t, err)
			positions = append(positions, change.ID.Position)
		}
		if !slices.EqualFunc(positions, applied[1:], func(position uint64, each increment) bool { return position == each.receipt.ID.Position }) {
			t.Errorf("the feed of %s does not have the applied increments: %v", reader.GetCompany(), positions)
		}
	}
	t.Logf("the slowest increment took %s", slices.MaxFunc(increments, func(a, b increment) int { return cmp.Compare(a.latency, b.latency) }).latency)
}

func expectClosedDependency(t *testing.T, reader *client.Client, collection string) {
	t.Helper()
	_, err := reader.Submit(t.Context(), client.Transaction{Collection: collection, Operations: []client.Operation{client.GetFrom("all", "count")}})
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); !isUnknown || unknown.Reason != client.ReasonDependencyClosed {
		t.Errorf("a read in %s has the error %v, expected %s", collection, err, client.ReasonDependencyClosed)
	}
}

// waitForMembership waits until the status of "all" satisfies isExpected at each of companies.
func (c *consortium) waitForMembership(isExpected func(monitor.Collection) bool, companies ...string) {
	c.t.Helper()
	waitForReport(c.t, c.Deployment, "the change of membership", func(report monitor.Report) bool {
		return !slices.ContainsFunc(report.Collections, func(status monitor.Collection) bool {
			return status.Name == "all" && slices.Contains(companies, status.Company) && !isExpected(status)
		})
	})
}

func isClosed(status monitor.Collection) bool { return status.IsClosed }

func TestOperationsCloseCollection(t *testing.T) {
	c := startConsortiumWithRival(t)
	maker, supplier := c.openClient("maker", "orders", "--administer-contracts"), c.openClient("supplier", "orders", "")
	revokedProfile, operatorProfile := c.issueClient("maker", "revoked"), c.issueClient("maker", "operator")
	stopIncrements := startIncrements(t, maker, supplier)
	c.load.WaitForReceipts()
	c.load.FinishAndCheck()
	source := "def count_keys(args):\n    return [read('count', 'all')]\n\ndef count(ctx, args):\n    return 'recall'\n"
	require.Value(maker.ApproveContract(t.Context(), "maker", client.Contract{Name: "totals", Source: []byte(source)}))
	output := c.runAs("maker", "collection close --collection all --alone --check %s", operatorProfile)
	if !regexp.MustCompile(`\nmaker +totals +2\n`).MatchString(output) {
		t.Errorf("the output does not name line 2 of the contract: %s", output)
	}
	c.runAfterKills("supplier", "collection close --collection all --without rival")
	c.KillNodes(c.ListCompanyNodes("rival")...)

	for _, company := range []string{"maker", "supplier", "maker"} {
		if output := c.runAs(company, "collection close --collection all --without rival"); !strings.Contains(output, "no longer read all: ") {
			t.Errorf("the output names no dependent: %s", output)
		}
	}
	c.updateNodes("maker", "supplier")
	c.waitForMembership(isClosed, "maker", "supplier")
	checkIncrements(t, stopIncrements(), maker, supplier)
	if receipt := require.Value(increment{submitter: maker, key: "late"}.submit(t.Context())); receipt.Reason != client.ReasonCollectionClosed {
		t.Errorf("a write has the receipt %+v, expected %s", receipt, client.ReasonCollectionClosed)
	}
	expectClosedDependency(t, maker, "maker")
	expectClosedDependency(t, supplier, "maker+supplier")

	// The maker needs no partner to become ready, to replace a disk or to revoke a client.
	c.KillNodes(c.ListCompanyNodes("supplier")...)
	c.runAs("maker", "collection close --collection maker+rival --alone")
	c.runAs("maker", "collection close --collection maker+supplier --without supplier")
	c.updateNodes("maker")
	c.WaitUntilReady(c.ListCompanyNodes("maker")...)
	emptied := c.FindNode("maker-s0-orderer1")
	c.KillNodes(c.ListCompanyNodes("maker")...)
	harness.EraseDisk(t, emptied.GetDataDirectory())
	c.StartNodes(c.ListCompanyNodes("maker")...)
	harness.RunCommand(t, "status", "--config", emptied.GetConfigPath())
	c.expectOutput("applied", "get", "all", "count", revokedProfile)
	c.runAs("maker", "client revoke --name revoked --output %s", c.getPath("revocation.json"))
	harness.RunCommand(t, "client", "submit-revocation", c.getPath("revocation.json"), operatorProfile)
	expectFailure(t, "unauthorized", "get", "all", "count", revokedProfile)
	if result := c.auditLog("all", "--company=maker"); result.Position < require.Value(maker.GetPosition(t.Context(), "all"))-2 {
		t.Errorf("the audit ends early: %+v", result)
	}
	c.CheckLogs(emptied)
}

func TestOperationsChangeMembers(t *testing.T) {
	t.Run("remove", testRemoval)
	t.Run("add", testAddition)
}

func testRemoval(t *testing.T) {
	c := startConsortiumWithRival(t)
	const flags = "--administer-contracts"
	maker, supplier, rival := c.openClient("maker", "orders", flags), c.openClient("supplier", "orders", flags), c.openClient("rival", "orders", flags)
	for _, approver := range []*client.Client{maker, supplier, rival} {
		approvePrice(t, approver, 12)
	}
	approvePrice(t, rival, 99)
	queue := installSortedQueue(t, "all", rival, maker, supplier)
	stopIncrements := startIncrements(t, maker, supplier)

	command := "collection change-members --collection all --remove rival --exchange " + c.getPath("exchange")
	if output := c.runAs("maker", "%s --check", command); !strings.Contains(output, "read all: maker+rival\n") || !strings.Contains(output, "also share maker+supplier") {
		t.Errorf("the output omits an effect: %s", output)
	}
	for range 2 {
		c.runAs("maker", "%s", command)
		c.runAs("supplier", "%s --from maker", command)
	}
	c.updateNodes("maker", "supplier")
	c.waitForMembership(func(status monitor.Collection) bool { return slices.Equal(status.RemovedMembers, []string{"rival"}) }, "maker", "supplier")

	// The rival keeps running, and its write waits.
	rivalResults, rivalOrderer := make(chan client.Result, 1), c.FindNode("rival-s0-orderer0")
	rival.SubmitAsync(t.Context(), client.Transaction{Collection: "all", Operations: []client.Operation{client.Add("count", 1)}},
		func(result client.Result) { rivalResults <- result })
	written := applyTransaction(t, supplier, "all", "", client.Put("recall", []byte("lot-9")))
	c.load.WaitForReceipts()
	checkIncrements(t, stopIncrements(), maker, supplier)
	if position := c.GetCollectionStatuses(rivalOrderer)["all"].Position; position >= written.ID.Position || len(rivalResults) > 0 {
		t.Errorf("the rival has reached position %d, and has %d results", position, len(rivalResults))
	}
	if read := applyTransaction(t, supplier, "maker+supplier", "", client.GetFrom("all", "recall")); string(read.Values[0].Data) != "lot-9" {
		t.Errorf("%s read %q, expected the write of %s", read.ID, read.Values[0].Data, written.ID)
	}
	queue.rotateMembers(supplier)
	expectClosedDependency(t, maker, "maker+rival")
	applyTransaction(t, rival, "maker+rival", "", client.Put("order", []byte("open")))
	if waitingFor := approvePrice(t, maker, 99).WaitingFor; !slices.Equal(waitingFor, []string{"supplier"}) {
		t.Errorf("the approval waits for %q, expected only the supplier", waitingFor)
	}
	if version := approvePrice(t, supplier, 99).Contract.Version; version != 2 {
		t.Errorf("the contract has version %d, expected 2", version)
	}
	if result := c.auditLog("all", "--company=supplier"); result.KeyEpoch != 1 || result.Position < written.ID.Position {
		t.Errorf("the audit has the result %+v, expected key epoch 1 and %s", result, written.ID)
	}
	c.load.Finish()

	c.runAs("rival", "collection close --collection all --alone")
	c.updateNodes("rival")
	if result := <-rivalResults; result.Receipt == nil || result.Receipt.Reason != client.ReasonCollectionClosed {
		t.Errorf("the rival's write has the result %+v, expected %s", result, client.ReasonCollectionClosed)
	}
	if read := applyTransaction(t, rival, "all", "", client.Get("count"), client.Get("recall")); !read.Values[0].Exists || read.Values[1].Exists {
		t.Errorf("the rival reads %+v, expected only the record from before its removal", read.Values)
	}
	c.CheckLogs()
}

// runAfterKills kills the command at increasing times after its start, and then lets it finish.
func (c *consortium) runAfterKills(company, command string) {
	for delay := 2 * time.Millisecond; delay < 200*time.Millisecond; delay += delay / 4 {
		ctx, cancel := context.WithTimeout(c.t.Context(), delay)
		arguments := append(strings.Fields(command), "--dir", c.GetCompanyDirectory(company))
		_ = exec.CommandContext(ctx, harness.BuildExecutable(c.t, harness.CordonPackage), arguments...).Run()
		cancel()
	}
	c.runAs(company, "%s", command)
}

// All of the rival's orderers are Byzantine, with another variant every 200 ms.
func TestOperationsRemoveLyingMember(t *testing.T) {
	c := startConsortiumWithRival(t)
	c.load.Finish() // It includes the rival's own collection, which the variants halt.
	liars := slices.DeleteFunc(c.ListCompanyNodes("rival"), func(node local.Node) bool { return node.ID.Role() != ledger.RoleOrderer })
	adversary, variants := byzantine.NewAdversary(t, c.Deployment, liars...), simbyzantine.ListVariants(ledger.RoleOrderer)
	c.KillNodes(liars...)
	c.StartNodes(liars...)
	maker, supplier := c.openClient("maker", "orders", ""), c.openClient("supplier", "orders", "")
	applyTransaction(t, maker, "all", "", client.Put("notice", []byte("before-the-removal")))
	hasRivalStored := func(text string) (isStored bool) {
		for _, node := range c.ListCompanyNodes("rival") {
			_ = filepath.WalkDir(node.Directory, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					content, _ := os.ReadFile(path) // The node may have deleted it.
					isStored = isStored || bytes.Contains(content, []byte(text))
				}
				return nil
			})
		}
		return isStored
	}
	stopIncrements := startIncrements(t, maker, supplier)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for index := 0; t.Context().Err() == nil; index++ {
			for _, liar := range liars {
				if err := control.WriteVariantName(liar.GetConfigPath(), variants[index%len(variants)].Name); err != nil {
					t.Error(err)
				}
			}
			time.Sleep(200 * time.Millisecond)
		}
	})

	command := "collection change-members --collection all --remove rival --exchange " + c.getPath("exchange")
	c.runAfterKills("maker", command)
	c.runAfterKills("supplier", command+" --from maker")
	c.updateNodes("maker", "supplier")
	c.waitForMembership(func(status monitor.Collection) bool { return len(status.RemovedMembers) == 1 }, "maker", "supplier")
	applyTransaction(t, supplier, "all", "", client.Put("notice", []byte("after-the-removal")))
	checkIncrements(t, stopIncrements(), maker, supplier)
	if !hasRivalStored("before-the-removal") || hasRivalStored("after-the-removal") {
		t.Error("the rival's disks do not have exactly the value from before its removal")
	}
	if !slices.ContainsFunc(variants, func(variant simbyzantine.Variant) bool { return adversary.HasActed(variant.Name, liars...) }) {
		t.Error("no orderer of the rival has deviated from the protocol")
	}
}

func TestOperationsRehearseAdmission(t *testing.T) {
	c := startIdleConsortium(t)
	extend := func(content string) []string {
		return []string{"dev", "extend", "--dir", c.Directory, "--config", c.writeFile("consortium.yaml", content)}
	}
	runClient := func(company string, arguments ...string) string {
		return harness.RunCommand(t, append(arguments, "--dir", c.Directory, "--as", company)...)
	}
	t.Cleanup(func() {
		require.NoError(t, local.KillNodes(require.Value(local.Open(c.Directory)).Nodes[len(c.Nodes):]...))
	})
	const collections = "collections:\n- members: [maker, supplier]\n- {name: all, members: [maker, supplier, hospital]}\n"
	expectFailure(t, "may only add", extend("companies: [maker, hospital, supplier]\n"+collections)...)
	expectFailure(t, "may only add", extend("companies: [maker, supplier, hospital]\n")...)

	// The first call is interrupted during the updates.
	arguments := extend("companies: [maker, supplier, hospital]\n" + collections)
	c.PauseNodes(c.FindNode("supplier-s0-orderer1"))
	expectFailure(t, "supplier-s0-orderer1", append(slices.Clone(arguments), "--timeout=10s")...)
	c.ResumeNodes(c.FindNode("supplier-s0-orderer1"))
	for range 2 {
		harness.RunCommand(t, arguments...)
	}
	runClient("hospital", "put", "all", "order", "seven")
	if output := runClient("supplier", "get", "all", "order"); !strings.Contains(output, "seven") {
		t.Errorf("the supplier reads %q, expected the hospital's record", output)
	}

	runClient("maker", "put", "maker+supplier", "price", "twelve")
	for range 2 {
		harness.RunCommand(t, "dev", "change-members", "--dir", c.Directory, "--collection=maker+supplier", "--add=hospital", "--timeout=40s")
	}
	harness.RunCommand(t, "dev", "change-members", "--dir", c.Directory, "--collection=maker+supplier", "--remove=maker")
	c.KillNodes(c.ListCompanyNodes("maker")...)
	if output := runClient("hospital", "get", "maker+supplier", "price"); !strings.Contains(output, "twelve") {
		t.Errorf("the hospital reads %q, expected the record from before it was added", output)
	}
}
