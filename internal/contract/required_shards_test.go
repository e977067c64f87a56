package contract

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

const (
	requiredShardCount = 16
	allRequiredShards  = 1<<requiredShardCount - 1
)

func getShardBit(key string) uint64 { return 1 << ledger.ComputeShard([]byte(key), requiredShardCount) }

// installKeys installs a version of the contract "c" whose key function has body.
func (c *testChain) installKeys(body string) {
	c.install("c", fmt.Sprintf("def f_keys(args):\n    %s\ndef f(ctx, args): pass\n", body))
}

// requireShards checks the shards of a call of the installed "c" between other operations, before and after a reload.
func (c *testChain) requireShards(t *testing.T, expected uint64, before, after []*wire.Operation) {
	t.Helper()
	installed := c.env.Registry.installed["c"]
	call := &wire.Call{Contract: "c", Version: installed.version, Function: "f", Arguments: []byte("null")}
	require.Value(DeclareCallKeys(call, installed.program, "own", nil))
	transaction := parseOperations(t, append(append(before, &wire.Operation{Kind: &wire.Operation_Call{Call: call}}), after...))
	for _, registry := range []*Registry{c.env.Registry, require.Value(newTestChain().env.Registry.Reload(c.loadRecord))} {
		env := c.env
		env.Registry = registry
		transaction.Execute(&env, loadValues(transaction))
		if shards, hasEnoughSteps := transaction.FindRequiredShards(&env, requiredShardCount); shards != expected || hasEnoughSteps != (env.Steps == script.MaxSteps) {
			t.Errorf("the call requires the shards %b, expected %b; hasEnoughSteps is %v with %d steps", shards, expected, hasEnoughSteps, env.Steps)
		}
	}
}

func TestCallRequiresTheHomeShardsOfRecentlyReplacedVersions(t *testing.T) {
	c := newTestChain()
	c.installKeys(`return [read("r", "all"), write("first"), write("other")]`)
	c.env.TimestampNs += int64(time.Hour)
	for _, body := range []string{`refuse("no")`, `return [read("r")]`, `return [write("second")]`, `return [write("third")]`} {
		c.installKeys(body)
		c.env.TimestampNs += int64(time.Minute)
	}
	c.requireShards(t, getShardBit("first")|getShardBit("second"), nil, nil)
	put := []*wire.Operation{{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte("put")}}}}
	c.requireShards(t, getShardBit("put"), put, nil)
	c.requireShards(t, getShardBit("first")|getShardBit("put")|getShardBit("second"), nil, put)
	c.env.TimestampNs = int64(time.Hour + ledger.OutcomeRetention + time.Second)
	c.requireShards(t, getShardBit("second"), nil, nil)
	c.env.TimestampNs += int64(time.Hour)
	c.requireShards(t, 0, nil, nil)
}

func TestCallRequiresAllShardsIfAReplacedHomeShardIsUnknown(t *testing.T) {
	c := newTestChain()
	for version := range maxReplacedProgramCount + 1 {
		c.installKeys(fmt.Sprintf(`return [write("key")] # %d`, version))
	}
	c.requireShards(t, getShardBit("key"), nil, nil)
	c.env.JoinPosition = c.env.Position
	c.requireShards(t, allRequiredShards, nil, nil)
	c.env.JoinPosition = 0
	c.installKeys(`return [write("key")]`)
	c.requireShards(t, allRequiredShards, nil, nil)

	c = newTestChain()
	c.installKeys(`while True: pass`)
	c.installKeys(`return [write("key")]`)
	for _, c.env.Steps = range []int{script.MaxSteps, ledger.FreeSteps} {
		c.requireShards(t, allRequiredShards, nil, nil)
	}
}

func TestDeliveryRequiresAllShardsOnlyBesideOtherOperations(t *testing.T) {
	source, destination := newChannelEnds(t)
	delivery := &wire.Operation{Kind: &wire.Operation_Call{Call: destination.buildDelivery(1, source.sendAmount(5), undecided)}}
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte("put")}}}
	for expected, operations := range map[uint64][]*wire.Operation{0: {delivery, delivery}, allRequiredShards: {delivery, put}} {
		if shards, _ := parseOperations(t, operations).FindRequiredShards(&destination.env, requiredShardCount); shards != expected {
			t.Errorf("the transaction requires the shards %b, expected %b", shards, expected)
		}
	}
}
