package contracts

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const unitsSource = `
PROTECTED_PREFIXES = ["unit/"]
def ship_keys(args): return [write("unit/" + args), write("dock/" + args)]
def ship(ctx, args):
    print("shipping", args)
    ctx.put_json("unit/" + args, (ctx.get_json("unit/" + args) or 0) + 1)
    ctx.delete("dock/" + args)
    ctx.emit("shipped", args)
    return [ctx.company, ctx.client]
def verify_keys(args): return [read("unit/" + args)]
def verify(ctx, args): return [%d, ctx.get_json("unit/" + args) or refuse("unknown unit")]
def crash_keys(args): return []
def crash(ctx, args): return [][3]
def year_keys(args): return []
def year(ctx, args): return ctx.timestamp[:4]
instant_keys = year_keys
def instant(ctx, args): return ctx.time_ns
def price_keys(args): return [read("price", "a+b"), read("count")]
def price(ctx, args): return ctx.get_json("price", "a+b") * ctx.get_json("count")
def count_keys(args): return [read("unit/%%d" %% index) for index in range(args)]
def count(ctx, args): return len([index for index in range(args) if ctx.get("unit/%%d" %% index)])
`

func (c consortium) installUnits(t *testing.T, collection string, version int) {
	for company := range strings.SplitSeq(collection, "+") {
		approveContract(t, c.openClient(t, company, 0), collection, "units", fmt.Sprintf(unitsSource, version))
	}
}

// describeEvaluation returns the version, and the value, writes and events or the cause of a refusal.
func describeEvaluation(evaluated *client.Evaluation, err error) string {
	if err != nil {
		return err.Error()
	}
	text := fmt.Sprintf("v%d %s%s", evaluated.Version, evaluated.Value, evaluated.Reason)
	if evaluated.Reason != "" {
		text += ": " + evaluated.Message
	}
	for _, write := range evaluated.Writes {
		text += fmt.Sprintf(" %s=%s/%t", write.Key, write.Data, write.Exists)
	}
	for _, event := range evaluated.Events {
		text += fmt.Sprintf(" %s.%s(%s)", event.Contract, event.Name, event.Data)
	}
	return text
}

func requireEvaluation(t *testing.T, evaluator *client.Client, selection client.EvaluationQuery, function string, arguments any, expected string) {
	t.Helper()
	if actual := describeEvaluation(evaluator.Evaluate(newContext(t), selection, client.Call("units", function, arguments))); !strings.Contains(actual, expected) {
		t.Errorf("%s(%v): got %q, expected it to contain %q", function, arguments, actual, expected)
	}
}

func TestEvaluateWhilePartnerIsDown(t *testing.T) {
	c := consortium{harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"a", "b"}, ShardCount: shardCount, SharedCollections: [][]string{{"a", "b"}},
	}))}
	c.installUnits(t, shared, 1)
	t.Run("results", c.testEvaluationResults)
	t.Run("dependencies", c.testEvaluationOfDependencies)
	t.Run("rights", c.testEvaluationRights)
	t.Run("concurrent upgrades", c.testEvaluationDuringUpgrades)

	// Only the administrators' clients have seen this version.
	c.installUnits(t, shared, 3)
	scanner := c.openClient(t, "b", 1)
	shipped := submitOperations(t, scanner, shared, "", client.Call("units", "ship", "9"))
	require.Value(scanner.GetAt(newContext(t), client.Query{Collection: shared, Via: "b", At: &shipped.ID.Position}))
	c.KillNodes(c.ListCompanyNodes("a")...)
	requireEvaluation(t, c.openClient(t, "b", 2), client.EvaluationQuery{Collection: shared, Via: "b"}, "verify", "9", "v3 [3,1]")
	arguments := []string{"contract", "call", shared, "units", "verify", "--dry-run", "--via", "b", "--dir", c.Directory, "--as", "b", "--timeout", harness.Timeout.String()}
	command := harness.StartCommand(t, nil, append(arguments, `"9"`)...)
	requireEqual(t, command.WaitForSuccess(), "[3,1]\n")
	if text := command.GetStandardError(); !strings.Contains(text, "version 3 of units") || !strings.Contains(text, "no receipt") {
		t.Errorf("the command printed %q, expected the version and that there is no receipt", text)
	}
	command = harness.StartCommand(t, nil, append(arguments, `"9"`, "--at", fmt.Sprint(shipped.ID.Position-1))...)
	if err := command.WaitForExit(); !strings.Contains(fmt.Sprint(err), "exit status 3") || !strings.Contains(command.GetStandardError(), "contract_refused: unknown unit") {
		t.Errorf("error %v and output %q, expected a refusal", err, command.GetStandardError())
	}
}

func (c consortium) testEvaluationResults(t *testing.T) {
	evaluator, latest := c.openClient(t, "a", 1), client.EvaluationQuery{Collection: shared}
	requireEvaluation(t, evaluator, latest, "ship", "7", `v1 ["a","a/1"] unit/7=1/true dock/7=/false units.shipped("7")`)
	requireEvaluation(t, evaluator, latest, "verify", "7", "v1 contract_refused: unknown unit")
	first := submitOperations(t, evaluator, shared, "", client.Call("units", "ship", "7"))
	requireEqual(t, describeReceipt(first), `applied ["a","a/1"] units.shipped("7")`)
	c.installUnits(t, shared, 2)
	submitOperations(t, evaluator, shared, "", client.Call("units", "ship", "7"), client.Call("units", "ship", "600"))
	past := client.EvaluationQuery{Collection: shared, At: &first.ID.Position}
	requireEvaluation(t, evaluator, latest, "verify", "7", "v2 [2,2]")
	requireEvaluation(t, evaluator, past, "verify", "7", "v1 [1,1]")
	requireEvaluation(t, evaluator, latest, "count", 700, "v2 2")
	requireEvaluation(t, evaluator, latest, "crash", nil, "in crash: index 3 out of range")
	requireEvaluation(t, evaluator, latest, "verify", 7, "contract_failed: units.star:10:45: in verify_keys")
	// The position after a query is no change, and has the time of the one before it.
	require.Value(evaluator.GetPosition(newContext(t), shared))
	changedAt := require.Value(evaluator.GetHistoryPage(newContext(t), client.Query{Collection: shared}, "unit/7")).Items
	requireEvaluation(t, evaluator, past, "instant", nil, fmt.Sprint("v1 ", changedAt[1].Time.UnixNano()))
	queried := client.EvaluationQuery{Collection: shared, Via: "a", At: new(require.Value(evaluator.GetPosition(newContext(t), shared)))}
	requireEvaluation(t, evaluator, queried, "instant", nil, fmt.Sprint("v2 ", changedAt[0].Time.UnixNano()))
	past.Time = time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	requireEvaluation(t, evaluator, past, "year", nil, `v1 "2031"`)
	requireEvaluation(t, evaluator, client.EvaluationQuery{Collection: shared, At: new(uint64)}, "year", nil, "not installed at a+b:0")
	if _, err := evaluator.Evaluate(newContext(t), latest, client.Get("unit/7")); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("the evaluation of a get returned %v, expected ErrInvalid", err)
	}
}

func (c consortium) testEvaluationOfDependencies(t *testing.T) {
	c.installUnits(t, "a", 1)
	evaluator, latest := c.openClient(t, "a", 0), client.EvaluationQuery{Collection: "a"}
	submitOperations(t, evaluator, shared, "", client.Put("price", []byte("5")))
	called := submitOperations(t, evaluator, "a", "", client.Put("count", []byte("3")), client.Call("units", "price", nil))
	submitOperations(t, evaluator, shared, "", client.Put("price", []byte("7")))
	requireEvaluation(t, evaluator, latest, "price", nil, "v1 21")
	past := client.EvaluationQuery{Collection: "a", At: &called.ID.Position}
	requireEvaluation(t, evaluator, past, "price", nil, `the call reads "a+b"`)
	past.DependencyPositions = called.ID.GetDependencyPositions()
	requireEvaluation(t, evaluator, past, "price", nil, "v1 15")

	approveContract(t, evaluator, "a", "docks", `PROTECTED_PREFIXES = ["dock/"]`)
	requireEvaluation(t, evaluator, latest, "ship", "1", `key_protected: only contract docks can write the key "dock/1"`)
	requireEqual(t, submitOperations(t, evaluator, "a", "", client.Call("units", "ship", "1")).Reason, client.ReasonKeyProtected)
}

func (c consortium) testEvaluationRights(t *testing.T) {
	via := client.EvaluationQuery{Collection: shared, Via: "b"}
	requireEvaluation(t, harness.OpenClient(t, c.issueProfile(t, "unrelated", "--scope", "b")), via, "year", nil, "unauthorized")
	// Reading a dependency's records gives no access to its contracts.
	requireEvaluation(t, harness.OpenClient(t, c.issueProfile(t, "dependent", "--scope", "b:"+shared)), via, "year", nil, "unauthorized")
	scanner := harness.OpenClient(t, c.issueProfile(t, "scanner", "--scope", shared, "--scope", "b:"+shared, "--read", shared+":unit/7"))
	requireEvaluation(t, scanner, via, "verify", "7", "[2,2]")
	requireEvaluation(t, scanner, via, "verify", "600", "unauthorized")
	if _, err := scanner.GetAt(newContext(t), client.Query{Collection: "b"}, "unit/7"); !strings.Contains(fmt.Sprint(err), "unauthorized") {
		t.Errorf("a get in the collection without a prefix returned %v, expected a denial", err)
	}
	past := client.EvaluationQuery{Collection: shared, At: new(require.Value(scanner.Evaluate(newContext(t), via, client.Call("units", "year", nil))).Position)}
	requireEvaluation(t, scanner, past, "year", nil, "also needs a time")
	server := harness.OpenClient(t, c.issueProfile(t, "server", "--serve-users"))
	limited := require.Value(server.WithUser(client.User{Name: "scanner", Read: []string{"b:none", shared + ":unit/7"}}))
	requireEvaluation(t, limited, via, "verify", "7", "[2,2]")
	requireEvaluation(t, limited, via, "verify", "600", "unauthorized")
}

// testEvaluationDuringUpgrades repeats each evaluation at the position that it reports, where it must give the same answer.
func (c consortium) testEvaluationDuringUpgrades(t *testing.T) {
	administrator, evaluator, verify := c.openClient(t, "b", 0), c.openClient(t, "b", 1), client.Call("units", "verify", "1")
	c.installUnits(t, "b", 1)
	var evaluators sync.WaitGroup
	isFinished := make(chan struct{})
	defer evaluators.Wait()
	defer close(isFinished)
	for range 4 {
		evaluators.Go(func() {
			for {
				first := require.Value(evaluator.Evaluate(newContext(t), client.EvaluationQuery{Collection: "b"}, verify))
				requireEvaluation(t, evaluator, client.EvaluationQuery{Collection: "b", At: &first.Position}, "verify", "1", describeEvaluation(first, nil))
				select {
				case <-isFinished:
					return
				default:
				}
			}
		})
	}
	for version := 2; version < 10; version++ {
		submitOperations(t, administrator, "b", "", client.Call("units", "ship", "1"))
		approveContract(t, administrator, "b", "units", fmt.Sprintf(unitsSource, version))
	}
}
