package contract

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestVersionKeepsTheDialectOfItsInstallation(t *testing.T) {
	const source = "GLOBAL = ' a'.strip('')\ndef run_keys(args): return []\ndef run(ctx, args): return GLOBAL + ' b'.strip('')"
	call := &wire.Call{Contract: "c", Version: 1, Function: "run", Arguments: []byte("null")}
	for format, expected := range map[ledger.Format]string{ledger.Format1: `" a b"`, ledger.Format2: `"ab"`} {
		c := newTestChain()
		c.env.Rules = format.GetRules()
		c.install("c", source)
		c.env.Rules = ledger.CurrentFormat.GetRules()
		for _, registry := range []*Registry{c.env.Registry, require.Value(newTestChain().env.Registry.Reload(c.loadRecord))} {
			c.env.Registry = registry
			requirePrefix(t, c.execute(t, &wire.Operation{Kind: &wire.Operation_Call{Call: call}}), expected)
		}
	}
}

func TestApprovalOfFormat1DoesNotCountForAnotherDialect(t *testing.T) {
	const source = "GLOBAL = ' a'.strip('')"
	c := newTestChain()
	c.env.Rules = ledger.Format1.GetRules()
	c.approve(1, "c", source)
	c.env.Rules = ledger.CurrentFormat.GetRules()
	if c.approve(2, "c", source); len(c.env.Registry.installed) > 0 {
		t.Fatal("an approval of format 1 installed the source with the built-in functions of format 2")
	}
	if c.approve(1, "c", source); c.env.Registry.installed["c"].version != 1 {
		t.Error("the repeated approval installs nothing")
	}
}
