package sdk

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// testFeedHasLargestChange reads a page that is almost full, and then gets nearly the most keys, values and events.
func (c consortium) testFeedHasLargestChange(t *testing.T) {
	const valueBytes, eventCount = contract.MaxWrittenBytes / ledger.MaxKeysPerTransaction, 16
	c.installContract(t, "emitter", fmt.Sprintf(`
def run_keys(args): return [write("{large}")]
def run(ctx, args):
    for _ in range(%d):
        ctx.emit("large", "e" * %d)
`, eventCount, ledger.MaxResultBytes/eventCount-valueBytes/eventCount-64))
	destinations := make([]string, ledger.MaxKeysPerTransaction-1)
	for index := range destinations {
		destinations[index] = fmt.Sprintf("{large}%0*d", contract.MaxTotalKeyBytes/ledger.MaxKeysPerTransaction-len("{large}"), index)
	}
	writer := c.openClient(t)
	first := requireApplied(t, writer, client.Put("{large}", make([]byte, 200<<10)))
	last := requireApplied(t, writer,
		client.Put("{large}", make([]byte, valueBytes)), client.Copy("", "{large}", destinations...), client.Call("emitter", "run", nil))
	var changes []client.Change
	for change, err := range writer.Watch(newContext(t), client.Query{Collection: "a", At: &last.ID.Position}, "", first.ID.Position-1) {
		require.NoError(t, err)
		changes = append(changes, change)
	}
	if len(changes) != 2 || len(changes[1].Writes) != ledger.MaxKeysPerTransaction || len(changes[1].Events) != eventCount {
		t.Errorf("the feed has %d changes, expected 2 with all writes and events", len(changes))
	}
}

// testCallWritesTheMostKeys spans all shards, and needs retries with more steps.
func (c consortium) testCallWritesTheMostKeys(t *testing.T) {
	c.installContract(t, "pallet", `
def pack_keys(count): return [write("item/" + str(index)) for index in range(count)]
def pack(ctx, count):
    for index in range(count):
        ctx.put("item/" + str(index), "packed")
`)
	writer := c.openClient(t)
	requireApplied(t, writer, client.Call("pallet", "pack", ledger.MaxKeysPerTransaction))
	var conditions []client.Operation
	for index := range ledger.MaxKeysPerTransaction {
		conditions = append(conditions, client.RequireEquals(fmt.Sprintf("item/%d", index), []byte("packed")))
	}
	requireApplied(t, writer, conditions...)
}
