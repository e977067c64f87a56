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
		destinations[index] = fmt.Sprintf("{large}%0*d", ledger.MaxKeyBytes-len("{large}"), index)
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
