package company

import (
	"bytes"
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// No node runs here. A running survivor refuses the update "routine" only if it lacks "replacement".
func TestKnownBugSurvivorErasesShareThatFiltersNeed(t *testing.T) {
	t.Parallel()
	for _, outputs := range [][]string{{"replacement", "routine"}, {"routine"}} {
		c := startBundledCeremony(t)
		oldShare := c.readConfig(firstExecutor).ReleaseShare
		c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
		c.requireNoError(c.writeUpdates("routine"))
		for _, output := range outputs {
			c.requireNoError(c.applyUpdate(output, firstExecutor))
		}
		filter := c.readConfig("a-s0-row1-filter0")
		var violation error
		if ledger.FindEncodedClusterKeys(filter.Directory, ledger.NodeID(filter.Node).Cluster()).ShareGeneration == 0 &&
			!bytes.Contains(wire.Encode(c.readConfig(firstExecutor)), oldShare) {
			violation = fmt.Errorf("after the updates %q, the survivor lacks its share of generation 0, and the filter accepts no other", outputs)
		}
		require.ExpectFailure(t, violation, "the survivor lacks its share of generation 0")
	}
}
