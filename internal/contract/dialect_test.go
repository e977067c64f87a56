package contract

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestVersionKeepsTheDialectOfItsInstallation(t *testing.T) {
	const source = "GLOBAL = ' a'.strip('')\ndef run_keys(args): return []\ndef run(ctx, args): return GLOBAL + ' b'.strip('')"
	call := &wire.Call{Contract: "c", Version: 1, Function: "run", Arguments: []byte("null")}
	for isFormat1, expected := range map[bool]string{true: `" a b"`, false: `"ab"`} {
		c := newTestChain()
		c.env.IsFormat1 = isFormat1
		c.install("c", source)
		c.env.IsFormat1 = false
		for _, registry := range []*Registry{c.env.Registry, require.Value(newTestChain().env.Registry.Reload(c.loadRecord))} {
			c.env.Registry = registry
			requirePrefix(t, c.execute(t, &wire.Operation{Kind: &wire.Operation_Call{Call: call}}), expected)
		}
	}
}
