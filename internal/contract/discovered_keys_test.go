package contract

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// copierSource copies the record args[0] to args[1]. It may read under "t", and write under "te".
const copierSource = `
def run_keys(args): return [read("ten"), write("home"), read_under("t"), write_under("te")]
def run(ctx, args):
    value = ctx.get(args[0])
    ctx.put(args[1], value + "!")
    return [value, ctx.get(args[0])]
`

func (c *testChain) bindCopier(source, destination string) *wire.Operation {
	call := &wire.Call{Contract: "c", Version: 1, Function: "run", Arguments: fmt.Appendf(nil, "[%q,%q]", source, destination)}
	require.Value(DeclareCallKeys(call, c.env.Registry.installed["c"].program, "own", nil))
	return &wire.Operation{Kind: &wire.Operation_Call{Call: call}}
}

// listDiscovered takes keys separated by spaces. A written one ends in "=".
func listDiscovered(text string) (keys []DiscoveredKey) {
	for word := range strings.FieldsSeq(text) {
		name, isWritten := strings.CutSuffix(word, "=")
		keys = append(keys, DiscoveredKey{Name: name, IsWritten: isWritten})
	}
	return keys
}

func TestCallUsesOnlyListedKeysUnderItsPrefixes(t *testing.T) {
	c := newTestChain()
	c.install("c", copierSource)
	c.install("other", `PROTECTED_PREFIXES = ["team"]`)
	const missing = "REASON_KEYS_NOT_DISCOVERED"
	for _, each := range []struct {
		list                 operations
		discovered, expected string
	}{
		{operations{c.bindCopier("text", "test")}, "text test=", `["abc","abc"] test=abc!`},
		{operations{c.bindCopier("text", "test")}, "tempo= test= text= toy", `["abc","abc"] test=abc!`},
		{operations{c.bindCopier("text", "test")}, "", missing},
		{operations{c.bindCopier("text", "test")}, "test=", missing},
		{operations{c.bindCopier("text", "test")}, "text test", missing},
		// The static read and the discovered write are one record.
		{operations{c.bindCopier("ten", "ten")}, "ten=", `["10","10!"] ten=10!`},
		{operations{c.bindCopier("text", "text"), buildPut("text", "later")}, "text=", `["abc","abc!"] text=later`},
		{operations{buildPut("text", "earlier"), c.bindCopier("text", "test")}, "text test=", `["earlier","earlier"] text=earlier test=earlier!`},
		{operations{c.bindCopier("text", "toy")}, "text toy=", "REASON_CONTRACT_FAILED c.star:5:12: in run: ctx.put: run_keys does not declare write"},
		{operations{c.bindCopier("homework", "test")}, "homework test=", "REASON_CONTRACT_FAILED c.star:4:20: in run: ctx.get: run_keys does not declare"},
		{operations{c.bindCopier("text", "team")}, "text team=", "REASON_CONTRACT_FAILED c.star:5:12: in run: ctx.put: only contract other"},
		{operations{c.bindCopier("text", "team")}, "text", "REASON_CONTRACT_FAILED c.star:5:12: in run: ctx.put: only contract other"},
	} {
		transaction := require.Value(parseOperations(t, each.list).AddDiscoveredKeys(listDiscovered(each.discovered)))
		requirePrefix(t, c.describeExecution(transaction), each.expected)
	}
}

func TestDiscoveredKeysChangeNeitherIdentityNorSteps(t *testing.T) {
	const shardCount = 8
	c := newTestChain()
	c.install("c", copierSource)
	static := parseOperations(t, operations{c.bindCopier("text", "test")})
	describeIdentity := func(t *Transaction) string {
		homeShard, _ := t.Locate(shardCount)
		stored, checked := t.ComputeOutcomeShards(shardCount)
		return fmt.Sprintf("%x %x %x %d %b %b", t.Canonical, t.UnboundDigest, t.GetClaimDigest(), homeShard, stored, checked)
	}
	keys, stepCounts := listDiscovered("text test="), map[int]bool{}
	for index := range 100 {
		transaction := require.Value(static.AddDiscoveredKeys(keys))
		if describeIdentity(transaction) != describeIdentity(static) || !bytes.Equal(RemoveDiscoveredKeys(transaction.Encoded), static.Encoded) {
			t.Fatalf("with %d keys the identity is %s, expected %s", len(keys), describeIdentity(transaction), describeIdentity(static))
		}
		requirePrefix(t, c.describeExecution(transaction), `["abc","abc"]`)
		// The first addition makes the first static key a written one.
		stepCounts[c.env.UsedSteps], keys = true, append(keys, listDiscovered(fmt.Sprintf("ten= te%d=", index))...)
	}
	if len(stepCounts) != 1 {
		t.Errorf("the step counts are %v, expected one", stepCounts)
	}
}

func TestMalformedDiscoveredKeys(t *testing.T) {
	c := newTestChain()
	c.install("c", copierSource)
	call, unbound := c.bindCopier("text", "test"), c.bindCopier("text", "test")
	unbound.GetCall().Version = 0
	readOnly := buildCall("c", 1, "k", "all", "", func(call *wire.Call) { call.Written[0] = false })
	appendList := func(encoded []byte, prefixIndex uint32, suffix string, written ...bool) []byte {
		list := &wire.DiscoveredKeys{PrefixIndexes: []uint32{prefixIndex}, Suffixes: [][]byte{[]byte(suffix)}, Written: written}
		return protowire.AppendBytes(protowire.AppendTag(bytes.Clone(encoded), operationsField, protowire.BytesType), wire.Encode(list))
	}
	valid := appendList(encodeOperations(operations{call}), 0, "x", true)
	require.Value(Parse(valid))
	if _, err := ParseFormat1(valid); err == nil {
		t.Error("format 1 parses discovered keys")
	}
	for name, encoded := range map[string][]byte{
		"no call":               appendList(encodeOperations(operations{buildPut("k", "")}), 0, "x", true),
		"an unbound call":       appendList(encodeOperations(operations{unbound}), 0, "x", true),
		"no static write":       appendList(encodeOperations(operations{readOnly}), 0, "x", true),
		"a dependency's write":  appendList(encodeOperations(operations{buildCall("c", 1, "k", "all", "", nil)}), 1, "x", true),
		"no such prefix":        appendList(encodeOperations(operations{call}), 4, "x", true),
		"unaligned lists":       appendList(encodeOperations(operations{call}), 0, "x"),
		"a long key":            appendList(encodeOperations(operations{call}), 0, strings.Repeat("x", ledger.MaxKeyBytes), true),
		"a write after a purge": appendList(encodeOperations(operations{call, NewPurge([]byte("tenx"))}), 0, "x", true),
		"two lists":             appendList(valid, 0, "y", true),
		"an operation after it": append(bytes.Clone(valid), encodeOperations(operations{call})...),
	} {
		if _, err := Parse(encoded); err == nil {
			t.Errorf("%s: the transaction is well-formed", name)
		}
	}
}

func TestPrefixesNeedFormat5AndAStaticWrite(t *testing.T) {
	c := newTestChain()
	c.install("c", "def run_keys(args): return [write_under('t')]\ndef run(ctx, args): pass")
	_, err := DeclareCallKeys(&wire.Call{Function: "run", Arguments: []byte("0")}, c.env.Registry.installed["c"].program, "own", nil)
	if !strings.Contains(fmt.Sprint(err), "write_under also needs a write(key)") {
		t.Errorf("error %v, expected the need for a static write", err)
	}
	c.env.Rules = ledger.Format4.GetRules()
	if result := c.approve(1, "c", copierSource); !strings.Contains(result.Message, "undefined: read_under") {
		t.Errorf("format 4 answers the approval with %v", result)
	}
}
