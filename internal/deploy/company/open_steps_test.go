package company

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) hasNextStep(text string) (isListed bool) {
	c.Helper()
	c.runSteps("a", func(d *Directory) error {
		steps, err := d.ListNextSteps()
		isListed = slices.ContainsFunc(steps, func(step string) bool { return strings.Contains(step, text) })
		return err
	})
	return isListed
}

func TestReplacementIsOpenUntilTheNewOrdererHasBeenReady(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceMachine(firstOrderer, &wiring.Inventory{})
	if c.hasNextStep(firstOrderer) {
		t.Error("a step asks for an update of the replacement, which has none")
	}
	c.confirmCurrentStates(firstOrderer)
	if !c.hasNextStep("start the new orderer") {
		t.Error("after a state of the stopped replacement, no step asks for its start")
	}
	c.confirmRunningNodes(func(*nodestate.State) {}, firstOrderer)
	if c.hasNextStep("start the new orderer") || !c.hasNextStep("a change that no update has") {
		t.Error("after a state of the running replacement, the next step is not the update that refuses the retired key")
	}
}

func TestKnownBugPartnersNewAddressIsNoOpenStep(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.publishAddress("b", "10.0.2.200:7400")
	c.runSteps("a", func(d *Directory) error { return d.refreshPeers(c.exchange) })
	var violation error
	if !c.hasNextStep("update") {
		violation = errors.New("no step asks for an update with the partner's address")
	}
	require.ExpectFailure(t, violation, "no step asks")
	c.requireUpdateWithAddress("10.0.2.200:7400")
}
