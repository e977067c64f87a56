package contract

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// The test collection has the members 1 and 2, and depends on dependencyID. Its company also belongs to foreignID.
const ownID, dependencyID, foreignID = 3, 5, 7

// testChain runs transactions in order, as an executor does.
type testChain struct {
	env           Environment
	systemRecords map[string][]byte
}

func newTestChain() *testChain {
	own := &ledger.Collection{ID: ownID, Name: "own", Committee: []ledger.ClusterID{{Company: 1}, {Company: 2}}, Supersets: []ledger.CollectionID{dependencyID}}
	directory := &ledger.Directory{
		Companies:   []*ledger.Company{{ID: 1, Name: "first"}, {ID: 2, Name: "second"}},
		Collections: []*ledger.Collection{own, {ID: dependencyID, Name: "all"}, {ID: foreignID, Name: "foreign"}},
	}
	return &testChain{
		env:           Environment{Rules: ledger.CurrentFormat.GetRules(), Registry: NewRegistry(directory, own), Steps: script.MaxSteps, Caller: &wire.Credential{Company: 2, ClientName: "app"}, CallerRoles: []string{"clerk"}},
		systemRecords: map[string][]byte{},
	}
}

func (c *testChain) loadRecord(key []byte) ([]byte, bool, error) {
	data, exists := c.systemRecords[string(key)]
	return data, exists, nil
}

func (c *testChain) approve(company uint32, name, source string) *wire.Result {
	return c.executeApproval(company, &wire.Approval{Contract: name, Source: []byte(source)})
}

func (c *testChain) executeApproval(company uint32, approval *wire.Approval) *wire.Result {
	c.env.Position++
	c.env.Caller.Company = company
	body := &wire.Transaction{IdempotencyKey: []byte("k"), Approval: approval}
	effect := require.Value(Parse(wire.Encode(body))).Approve(&c.env, EarlierWrites{})
	if effect.Registry != nil {
		c.env.Registry = effect.Registry
	}
	for _, record := range effect.SystemRecords {
		c.systemRecords[string(record.Key)] = record.Data
	}
	return effect.Result
}

func (c *testChain) install(name, source string) *wire.Result {
	c.approve(1, name, source)
	return c.approve(2, name, source)
}

// execute describes the result of list on initialRecords: the values and writes, or the refusal.
func (c *testChain) execute(t *testing.T, list ...*wire.Operation) string {
	return c.describeExecution(parseOperations(t, list))
}

func (c *testChain) describeExecution(transaction *Transaction) string {
	result, writes := transaction.Execute(&c.env, loadValues(transaction))
	if result.Verdict != wire.Verdict_VERDICT_APPLIED {
		return fmt.Sprintf("%v %s", result.Reason, result.Message)
	}
	var parts []string
	for _, value := range result.Values {
		parts = append(parts, string(value.Data))
	}
	for _, write := range writes {
		parts = append(parts, fmt.Sprintf("%s=%s", transaction.Keys[write.KeyIndex].Name, write.Value.Data))
	}
	return strings.Join(parts, " ")
}

func requirePrefix(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.HasPrefix(actual, expected) {
		t.Errorf("got %q, expected it to begin with %q", actual, expected)
	}
}

// evaluatorSource declares a write of args[0] and a read of "ten" in the collection args[1], and then acts on args[2].
const evaluatorSource = `
def run_keys(args): return [write(args[0]), read("ten", args[1])]
def run(ctx, args):
    if args[2] == "write":
        ctx.put(args[0], ctx.get("ten", args[1]))
    elif args[2] == "caller":
        return [ctx.company, ctx.client, ctx.role]
    elif args[2] == "emit":
        for i in range(9):
            ctx.emit("large", "x" * 250000)
    else:
        range(int(args[2]))
`

// buildCall returns a call of evaluatorSource, whose keys edit may change.
func buildCall(contract string, version uint64, key, collection, action string, edit func(*wire.Call)) *wire.Operation {
	call := &wire.Call{
		Contract: contract, Version: version, Function: "run", Arguments: fmt.Appendf(nil, "[%q,%q,%q]", key, collection, action),
		Keys: splitKeys(key + " ten"), Written: []bool{true, false},
	}
	if collection != "own" {
		call.Collections = []uint64{0, dependencyID}
	}
	if edit != nil {
		edit(call)
	}
	return &wire.Operation{Kind: &wire.Operation_Call{Call: call}}
}

func TestCalls(t *testing.T) {
	c := newTestChain()
	c.install("c", evaluatorSource+"#")
	c.install("c", evaluatorSource)
	call := func(collection, action string, edit func(*wire.Call)) *wire.Operation {
		return buildCall("c", 2, "k", collection, action, edit)
	}
	mismatch := "REASON_CONTRACT_FAILED " + errKeyMismatch.Error()
	for _, each := range []struct {
		list     operations
		expected string
	}{
		{operations{call("all", "write", nil), buildAdd("k", 1, nil, nil)}, "null 11 k=11"},
		{operations{buildPut("ten", "x"), call("own", "write", nil)}, "null ten=x k=x"},
		{operations{call("own", "caller", nil), buildPut("p", "")}, `["second","app","clerk"] p=`},
		{operations{call("own", "emit", nil)}, "REASON_RESULT_TOO_LARGE"},
		{operations{call("own", "400000", nil), call("own", "400000", nil), call("own", "400000", nil)}, "REASON_CONTRACT_FAILED c.star:12:14: in run: exceeded the limit of 2000000 steps"},
		{operations{buildRequire("k", wire.Condition_CONDITION_EXISTS, "", 0), buildCall("c", 1, "k", "own", "write", nil)}, "REASON_CONTRACT_UPGRADED"},
		{operations{buildCall("c", 3, "k", "own", "write", nil)}, "REASON_CONTRACT_NOT_FOUND"},
		{operations{buildCall("other", 0, "k", "own", "write", nil)}, "REASON_CONTRACT_NOT_FOUND"},
		{operations{call("own", "write", func(c *wire.Call) { c.Keys[0] = []byte("other") })}, mismatch},
		{operations{call("own", "write", func(c *wire.Call) { c.Written[0] = false })}, mismatch},
		{operations{call("own", "write", func(c *wire.Call) { c.Keys, c.Written = c.Keys[:1], c.Written[:1] })}, mismatch},
		{operations{call("all", "write", func(c *wire.Call) { c.Collections = nil })}, mismatch},
		{operations{call("own", "write", func(c *wire.Call) { c.Collections = []uint64{0, dependencyID} })}, mismatch},
		{operations{call("foreign", "write", func(c *wire.Call) { c.Collections[1] = foreignID })}, mismatch},
		{operations{call("absent", "write", nil)}, mismatch},
	} {
		requirePrefix(t, c.execute(t, each.list...), each.expected)
	}
	c.env.Steps = 1000
	requirePrefix(t, c.execute(t, call("own", "1000", nil)), "REASON_BLOCK_STEPS_EXHAUSTED")
	requirePrefix(t, c.approve(1, "c", evaluatorSource).Reason.String(), "REASON_BLOCK_STEPS_EXHAUSTED")
}

func TestParseRejectsInvalidCalls(t *testing.T) {
	for index, edit := range []func(*wire.Call){
		func(c *wire.Call) { c.Contract = "Upper" },
		func(c *wire.Call) { c.Function = "" },
		func(c *wire.Call) { c.Written = nil },
		func(c *wire.Call) { c.Collections = c.Collections[:1] },
		func(c *wire.Call) { c.Written[1] = true },
	} {
		if _, err := Parse(encodeOperations(operations{buildCall("c", 1, "k", "all", "write", edit)})); err == nil {
			t.Errorf("call %d parses", index)
		}
	}
	for index, body := range []*wire.Transaction{
		{Approval: &wire.Approval{Contract: "c"}, Operations: operations{buildPut("k", "")}},
		{Approval: &wire.Approval{Contract: "c", Source: make([]byte, script.MaxSourceBytes+1)}},
		{Approval: &wire.Approval{}},
		{Inspection: &wire.Inspection{SourceDigest: []byte("short")}},
	} {
		body.IdempotencyKey = []byte("k")
		if _, err := Parse(wire.Encode(body)); err == nil {
			t.Errorf("transaction %d parses", index)
		}
	}
}

func TestProtectedPrefixes(t *testing.T) {
	c := newTestChain()
	protect := func(name, prefixes string) *wire.Result {
		return c.install(name, evaluatorSource+"PROTECTED_PREFIXES = "+prefixes)
	}
	protect("first", `["b/", "d/x"]`)
	protect("second", `["c"]`)
	for _, prefixes := range []string{`["b/"]`, `["b/x"]`, `["d"]`, `[""]`} {
		requirePrefix(t, protect("second", prefixes).Message, "protected prefix")
	}
	const protected = "REASON_KEY_PROTECTED only contract first"
	for _, registry := range []*Registry{c.env.Registry, require.Value(newTestChain().env.Registry.Reload(c.loadRecord))} {
		c.env.Registry = registry
		for _, operation := range (operations{
			buildPut("b/", ""), buildDelete("b/x"), buildAdd("d/xy", 1, nil, nil), buildTransfer("ten", 1, "b/x"), buildCopy(0, "ten", "a b/x"),
			buildCall("second", 1, "b/x", "own", "write", nil),
		}) {
			requirePrefix(t, c.execute(t, operation), protected)
		}
		own := buildCall("first", 1, "b/x", "own", "write", nil)
		requirePrefix(t, c.execute(t, own, buildPut("b/x", "")), protected)
		requirePrefix(t, c.execute(t, own, buildGet(0, "b/x"), buildCopy(0, "b/x", "a b d/ e")), "null 10 10 b/x=10 a=10 b=10 d/=10 e=10")
	}
	protect("first", `["d"]`)
	requirePrefix(t, c.execute(t, buildPut("b/x", "1")), "b/x=1")
	requirePrefix(t, c.execute(t, buildPut("d", "1")), protected)
}

func TestApprovals(t *testing.T) {
	c := newTestChain()
	for index, step := range []struct {
		company         uint32
		source          string
		expectedVersion uint64
	}{
		{1, "#a", 0}, {1, "#a", 0}, {2, "#b", 0}, {2, "#a", 1}, {2, "#a", 1},
		{1, "#b", 1}, {1, "#a", 1}, {2, "#b", 1}, {1, "def", 1}, {1, "#b", 2}, {1, "#a", 2}, {2, "#a", 3},
	} {
		c.approve(step.company, "c", step.source)
		if actual := c.env.Registry.installed["c"].version; actual != step.expectedVersion {
			t.Fatalf("after approval %d the version is %d, expected %d", index, actual, step.expectedVersion)
		}
	}
	requirePrefix(t, c.approve(1, "c", "refuse('top level')").Reason.String(), "REASON_CONTRACT_INVALID")

	for version := 4; version <= MaxRetainedVersions; version++ {
		c.install("c", fmt.Sprint("#", version))
	}
	requirePrefix(t, c.install("c", "#next").Message, "contract c already had 100 versions")
	c.env.TimestampNs += int64(VersionRetention + time.Second)
	c.install("c", "#next")
	if versions := c.env.Registry.manifest.Contracts[0].Versions; len(versions) != 2 || versions[0].Number != MaxRetainedVersions {
		t.Errorf("the manifest retains %v", versions)
	}
	for index := 1; index < MaxContractCount; index++ {
		requirePrefix(t, c.approve(1, fmt.Sprint("c", index), "#").Verdict.String(), "VERDICT_APPLIED")
	}
	requirePrefix(t, c.approve(1, "last", "#").Message, "the collection already has 64 contracts")
	c.approve(1, "c1", "")
	requirePrefix(t, c.approve(1, "last", "#").Verdict.String(), "VERDICT_APPLIED")
}

func TestReloadDetectsDamage(t *testing.T) {
	c := newTestChain()
	c.install("c", "secret = 1")
	for key := range c.systemRecords {
		_, err := newTestChain().env.Registry.Reload(func(requested []byte) ([]byte, bool, error) {
			if string(requested) == key {
				return []byte("secret = 2"), true, nil
			}
			return c.loadRecord(requested)
		})
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("with record %q damaged, got %v", key, err)
		}
	}
	errDisk := errors.New("disk")
	_, err := c.env.Registry.Reload(func([]byte) ([]byte, bool, error) { return nil, false, errDisk })
	require.ErrorIs(t, err, errDisk)
}

func FuzzCallsAndApprovals(f *testing.F) {
	c := newTestChain()
	c.install("c", evaluatorSource+`PROTECTED_PREFIXES = ["k"]`)
	f.Add(encodeOperations(operations{buildCall("c", 1, "k", "all", "write", nil), buildPut("p", "")}))
	f.Add(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Approval: &wire.Approval{Contract: "d", Source: []byte(`PROTECTED_PREFIXES = ["j"]`)}}))
	f.Add(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Inspection: &wire.Inspection{}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transaction, err := Parse(encoded)
		switch {
		case err != nil || transaction.Query != nil:
		case transaction.Approval != nil:
			transaction.Approve(&c.env, EarlierWrites{})
		case transaction.Inspection != nil:
			require.Value(transaction.Inspect(&c.env, c.loadRecord))
		default:
			_, writes := transaction.Execute(&c.env, loadValues(transaction))
			for _, write := range writes {
				if key := transaction.Keys[write.KeyIndex]; !key.IsWritten || key.Name[0] == 'k' && !transaction.HasCall() {
					t.Fatalf("wrote %+v", key)
				}
			}
		}
	})
}

func TestPrecomputedEffectNeedsTheSameInputs(t *testing.T) {
	c := newTestChain()
	transaction := require.Value(Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{
		{Kind: &wire.Operation_Add{Add: &wire.Add{Key: []byte("n"), Amount: 1}}},
	}})))
	values := []*wire.Value{{Exists: true, Data: []byte("1")}}
	forked := c.env.Fork()
	precomputed := transaction.Precompute(forked, values)
	transaction.Precompute(forked, []*wire.Value{{}})
	if effect, isValid := precomputed.AdoptEffect(&c.env, values); !isValid || string(effect.Writes[0].Value.Data) != "2" {
		t.Errorf("effect %v, isValid %t; expected a write of 2", effect, isValid)
	}
	if _, isValid := precomputed.AdoptEffect(&c.env, []*wire.Value{{Exists: true, Data: []byte("5")}}); isValid {
		t.Error("the effect was adopted for another value")
	}
	c.install("evaluator", evaluatorSource)
	if _, isValid := precomputed.AdoptEffect(&c.env, values); isValid {
		t.Error("the effect was adopted for another registry")
	}
}
