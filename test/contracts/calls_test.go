package contracts

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func buildConstant(value int) string {
	return fmt.Sprintf("def get_keys(args): return []\ndef get(ctx, args): return %d\n", value)
}

func (c consortium) testApproval(t *testing.T) {
	a, b, caller := c.openClient(t, "a", 0), c.openClient(t, "b", 0), c.openClient(t, "b", 1)
	get := client.Call("constant", "get", nil)
	_, err := caller.ApproveContract(newContext(t), shared, client.Contract{Name: "constant", Source: []byte(buildConstant(1))})
	if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnauthorized {
		t.Fatalf("approval without the right: got %v", err)
	}
	requireEqual(t, fmt.Sprint(approveContract(t, a, shared, "constant", buildConstant(1)).WaitingFor), "[b]")
	requireEqual(t, fmt.Sprint(approveContract(t, b, shared, "constant", buildConstant(2)).WaitingFor), "[a]")
	_, err = caller.Submit(newContext(t), client.Transaction{Collection: shared, Operations: []client.Operation{get}})
	require.ErrorIs(t, err, client.ErrUnknownContract)

	proposals := require.Value(b.GetContract(newContext(t), shared, "constant")).Proposals
	requireEqual(t, len(proposals), 2)
	source := require.Value(b.GetContractSource(newContext(t), shared, proposals[0].Digest))
	approval := approveContract(t, b, shared, "constant", string(source))
	requireEqual(t, fmt.Sprint(approval.WaitingFor, approval.Contract.Version, approval.Contract.Position), fmt.Sprint("[] 1 ", approval.Receipt.ID.Position))
	requireEqual(t, describeReceipt(submitOperations(t, caller, shared, "", get)), "applied 1")

	approveContract(t, a, shared, "constant", buildConstant(2))
	requireEqual(t, describeReceipt(submitOperations(t, caller, shared, "", get)), "applied 1")
	approveContract(t, b, shared, "constant", buildConstant(2))
	requireEqual(t, describeReceipt(submitOperations(t, caller, shared, "", get)), "applied 2")
	requireEqual(t, len(require.Value(a.ListContracts(newContext(t), "a"))), 0)
}

const vaultSource = `PROTECTED_PREFIXES = ["vault/"]
def store_keys(args): return [write(args["key"]), read("price", args.get("from", "a+b"))]
def store(ctx, args):
    price = ctx.get_json("price", "a+b")
    if price == None:
        refuse("no price")
    ctx.put_json(args["key"], price // args["divisor"])
    ctx.emit("stored", {"by": ctx.company, "in": ctx.collection})
    return price
`

func (c consortium) testCalls(t *testing.T) {
	a := c.openClient(t, "a", 0)
	approveContract(t, a, "a", "vault", vaultSource)
	approveContract(t, a, "a", "other", strings.Replace(vaultSource, "vault/", "other/", 1))
	_, err := a.ApproveContract(newContext(t), "a", client.Contract{Name: "third", Source: []byte(`PROTECTED_PREFIXES = ["vault/x"]`)})
	if _, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || !strings.Contains(err.Error(), "overlaps one of contract vault") {
		t.Fatalf("overlapping prefix: got %v", err)
	}
	store := func(contract, key string, divisor int) client.Operation {
		return client.Call(contract, "store", map[string]any{"key": key, "divisor": divisor})
	}
	requireEqual(t, describeReceipt(submitOperations(t, a, "a", "", store("vault", "vault/k", 1))), "contract_refused at 0: no price")
	submitOperations(t, a, shared, "", client.Put("price", []byte("12")))

	transaction := client.Transaction{Collection: "a", IdempotencyKey: "proved", Operations: []client.Operation{
		store("vault", "vault/k", 2), store("other", "free", 3), client.Add("free", 1), client.Get("vault/k"),
	}}
	receipt := require.Value(a.Submit(newContext(t), transaction))
	const events = `vault.stored({"by":"a","in":"a"}) other.stored({"by":"a","in":"a"})`
	requireEqual(t, describeReceipt(receipt), "applied 12 12 5 6 "+events)
	evidence := require.Value(a.VerifyProof(receipt.BuildProof(client.Disclosure{Request: true, Result: true})))
	requireEqual(t, describeReceipt(&client.Receipt{Status: evidence.Status, Values: evidence.Values, Events: evidence.Events}), describeReceipt(receipt))
	requireEqual(t, a.IsProofOf(evidence, transaction), true)
	transaction.Operations[0] = store("vault", "vault/k", 4)
	requireEqual(t, a.IsProofOf(evidence, transaction), false)
	requireEqual(t, len(require.Value(a.VerifyProof(receipt.BuildProof(client.Disclosure{Request: true}))).Events), 0)

	const protected = "key_protected at 1: only contract vault can write a key of this operation"
	for _, each := range []struct {
		operation client.Operation
		expected  string
	}{
		{client.Put("vault/k", nil), protected},
		{client.Transfer("free", 1, "vault/k"), protected},
		{store("other", "vault/k", 1), protected},
		{store("vault", "vault/k", 0), "contract_failed at 1: vault.star:7:37: in store: floored division by zero"},
	} {
		requireEqual(t, describeReceipt(submitOperations(t, a, "a", "", store("vault", "vault/k", 12), each.operation)), each.expected)
	}
	requireEqual(t, describeReceipt(submitOperations(t, a, "a", "", client.Get("vault/k"), client.Get("free"))), "applied 6 5")

	readRival := client.Call("vault", "store", map[string]any{"key": "k", "from": "b"})
	_, err = a.Submit(newContext(t), client.Transaction{Collection: "a", Operations: []client.Operation{readRival}})
	require.ErrorIs(t, err, client.ErrNotADependency)
}

func (c consortium) testCommands(t *testing.T) {
	run := func(company string, arguments ...string) string {
		return harness.RunCommand(t, append(append([]string{"contract"}, arguments...), "--dir", c.Directory, "--as", company)...)
	}
	requireContains := func(output, expected string) {
		t.Helper()
		if !strings.Contains(output, expected) {
			t.Fatalf("got %q, expected it to contain %q", output, expected)
		}
	}
	source := strings.ReplaceAll(string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "examples/contracts/stock.star")))), `"all"`, `"a+b"`) + "# \u200b\n"
	path := filepath.Join(t.TempDir(), "stock.star")
	require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	run("a", "approve", shared, path)
	requireContains(run("a", "retire", shared, "stock"), "withdrew")
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(source)))
	requireEqual(t, run("b", "show", shared, "stock", "--raw", "--digest", digest), source)
	requireContains(run("a", "approve", shared, path), "waiting for b")
	requireContains(run("b", "list", shared, "--json"), `"approved_by":["a"],"waiting_for":["b"]`)
	requireEqual(t, run("b", "show", shared, "stock", "--raw"), source)
	requireContains(run("b", "install", shared, path), "version 1 of stock is installed")
	requireContains(run("b", "show", shared, "stock"), "# <U+200B>\n")
	run("a", "approve", "a", path)
	requireContains(run("a", "retire", "a", "stock"), "stock is retired since a:")
	requireContains(run("a", "list", "a"), "retired at position")
	for _, flags := range [][]string{nil, {"--dry-run"}} {
		command := harness.StartCommand(t, nil, append([]string{"contract", "call", "a", "stock", "receive", "--dir", c.Directory, "--as", "a"}, flags...)...)
		requireContains(fmt.Sprint(command.WaitForExit(), command.GetStandardError()), `contract "stock" is retired since a:`)
	}
	requireContains(run("b", "show", shared, "stock", "--json"), `"functions":["move","receive"],"protected_prefixes":["stock/"]`)
	requireContains(run("b", "list", shared), "installed at position")
	requireEqual(t, run("a", "call", shared, "stock", "receive", `{"lot": "42", "site": "basel", "doses": 100}`), "100\n")
	const move = `{"lot": "42", "from": "basel", "to": "lyon", "doses": 70}`
	requireContains(run("b", "call", shared, "stock", "move", move, "--json"), `"events":[{"contract":"stock","name":"moved","data":{"lot":"42","doses":70,"by":"b"}}]`)
	for _, each := range [][3]string{
		{"move", move, "contract_refused: basel is 40 doses short"},
		{"move", "{}", `not sent: invalid transaction: stock.star:25:29: in move_keys: key "lot" not in dict`},
		{"mvoe", "{}", "it has: move, receive"},
		{"move", "{lot}", "arguments are not JSON"},
	} {
		command := harness.StartCommand(t, nil, "contract", "call", shared, "stock", each[0], each[1], "--dir", c.Directory, "--as", "a")
		requireEqual(t, command.WaitForExit() != nil, true)
		requireContains(command.GetStandardError(), each[2])
	}
}

// testRetryAfterUpgrade repeats each version's call under every later version, with a current cache, an old one and none.
func (c consortium) testRetryAfterUpgrade(t *testing.T) {
	admin, outdated := c.openClient(t, "b", 0), c.openClient(t, "b", 0)
	var receipts []*client.Receipt
	count := func(submitter *client.Client, index int) *client.Receipt {
		return submitOperations(t, submitter, "b", fmt.Sprint("retry", index), client.Call("retried", "count", fmt.Sprint(index)))
	}
	requireFirstReceipts := func(submitters ...*client.Client) {
		for _, submitter := range submitters {
			for index := len(receipts) - 1; index >= 0; index-- {
				repeated := count(submitter, index)
				requireEqual(t, repeated.ID.String()+describeReceipt(repeated), receipts[index].ID.String()+describeReceipt(receipts[index]))
			}
		}
	}
	for index := range 4 {
		approveContract(t, admin, "b", "retried", buildCounter("retried", index+1))
		receipts = append(receipts, count(admin, index))
		requireEqual(t, decodeCounterResult(t, receipts[index]), counterResult{uint64(index + 1), uint64(index + 1), fmt.Sprint(index)})
		requireFirstReceipts(outdated, admin, c.openClient(t, "b", 0))
	}
	requireEqual(t, submitOperations(t, admin, "b", "retry3", client.Call("retried", "count", "other")).Reason, client.ReasonIdempotencyKeyReused)

	require.Value(admin.RetireContract(newContext(t), "b", "retried"))
	requireEqual(t, submitOperations(t, outdated, "b", "", client.Call("retried", "count", "late")).Reason, client.ReasonContractUpgraded)
	requireFirstReceipts(outdated, admin, c.openClient(t, "b", 0))
	requireEqual(t, describeReceipt(submitOperations(t, admin, "b", "", client.Add("retried/total", 0))), "applied 4")
}

// testExpensiveCalls sends calls that need more than their share of a full cross section, and one that never ends.
func (c consortium) testExpensiveCalls(t *testing.T) {
	b := c.openClient(t, "b", 0)
	approveContract(t, b, "b", "busy", fmt.Sprintf(`
def loop_keys(args): return [write(%q), write(%q)]
def loop(ctx, args):
    while args:
        args -= 1
`, findShardKey("busy", 0), findShardKey("busy", 1)))
	submitOperations(t, b, "b", "", client.Call("busy", "loop", 0))
	iterationCounts := append(make([]int, 200), 50_000, 50_000, -1)
	results := make([]chan client.Result, len(iterationCounts))
	for index, iterationCount := range iterationCounts {
		results[index] = make(chan client.Result, 1)
		transaction := client.Transaction{Collection: "b", Operations: []client.Operation{client.Call("busy", "loop", iterationCount)}}
		b.SubmitAsync(newContext(t), transaction, func(result client.Result) { results[index] <- result })
	}
	for index, iterationCount := range iterationCounts {
		result, expected := <-results[index], "applied null"
		if require.NoError(t, result.Err); iterationCount < 0 {
			expected = "contract_failed at 0: busy.star:4:5: in loop: exceeded the limit of 2000000 steps"
		}
		requireEqual(t, describeReceipt(result.Receipt), expected)
	}
}
