package company

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) requireNextSteps(expected ...string) {
	c.Helper()
	var steps []string
	c.runSteps("a", func(d *Directory) (err error) { steps, err = d.ListNextSteps(); return err })
	if !slices.EqualFunc(steps, expected, strings.Contains) {
		c.Errorf("the next steps are %q, expected %q", steps, expected)
	}
}

func TestSurvivorKeepsOldShareUntilClusterAcceptsNewOne(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		start     func(*testing.T) ceremony
		verifiers []string
	}{{startBundledCeremony, allOrderers[:3]}, {startFormat2Ceremony, []string{"a-s0-row1-filter0"}}} {
		c := test.start(t)
		oldShare := c.readConfig(firstExecutor).ReleaseShare
		c.replaceUnconfirmed("a-s0-executor1", &wiring.Inventory{})
		c.requireNoError(c.applyUpdate("replacement", firstExecutor))
		c.requireNoError(c.confirmStates("replacement"))
		c.requireNoError(os.RemoveAll(filepath.Join(c.root, "replacement")))
		c.runSteps("a", func(d *Directory) error {
			return d.FinishReshare(filepath.Join(c.root, "replacement-bundle", TranscriptName), filepath.Join(c.root, "repeated"))
		})
		c.requireError(c.runStep("a", c.buildReplaceStep("a-s0-row0-filter0")), "may still need the old shares")
		for _, verifier := range test.verifiers {
			c.requireNextSteps("repeat finish-reshare")
			c.requireError(c.writeUpdates("routine"), "may still need the old shares")
			c.requireNoError(c.applyUpdate("repeated", verifier))
		}
		c.updateNodes("routine", firstExecutor)
		if bytes.Contains(wire.Encode(c.readConfig(firstExecutor)), oldShare) {
			t.Error("the survivor has its old share after the last update")
		}
		for _, path := range []string{"repeated/" + firstExecutor, "a/" + reshareUpdatesName} {
			if !durable.IsAbsent(filepath.Join(c.root, path)) {
				t.Errorf("%s exists", path)
			}
		}
	}
}

// Both replaced orderers had the collection, and may have voted in it.
func TestSecondReplacementAwaitsStartOfNewCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.updateNodes("updates", allOrderers...)
	c.replaceOrderers(firstOrderer, firstOrderer)
	c.requireError(c.runStep("a", c.buildReplaceStep(allOrderers[1])), `"a+c" may not have started`)
	c.requireNoError(c.checkFirstEpochHasQuorum())
	id := require.Value(ledger.ParseParameters(c.readConfig(firstOrderer).Directory.Parameters)).ComputeCollectionID("a+c")
	c.confirmRunningNodes(func(state *nodestate.State) {
		state.Collections = []nodestate.Collection{{ID: id, IsStarted: true, Format: ledger.CurrentFormat}}
	}, allOrderers[2])
	c.replaceOrderers(allOrderers[1])
}

func TestNextStepsFollowConfirmedStates(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	var nodes []string
	for _, entry := range require.Value(os.ReadDir(filepath.Join(c.root, "bundles/a"))) {
		if entry.IsDir() {
			nodes = append(nodes, entry.Name())
		}
	}
	c.requireNextSteps()
	c.requireNoError(c.closeCollection("a+b"))
	c.requireNextSteps("cordon company update")
	c.updateAndConfirm("closure", nodes[1:]...)
	c.requireNextSteps(`"cordon company confirm": ` + nodes[0])
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("shares", nodes...)
	c.requireNextSteps("cordon company update")
	c.updateAndConfirm("approval", nodes...)
	c.requireNextSteps()
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	c.requireNextSteps("start the new executor", "cordon company update")
	c.updateAndConfirm("switch", nodes...)
	c.runSteps("ac", c.proposePair)
	c.requireNextSteps(`agreement on ["a+c"]`)
	c.runSteps("ac", c.sign, c.accept)
	c.updateAndConfirm("collection", nodes...)
	c.requireNextSteps(`have started ["a+c"]`)
}
