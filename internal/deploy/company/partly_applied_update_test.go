package company

import (
	"math"
	"testing"
)

// loseUpdateAtOneNode restores the directory of company a from before an update that only node has applied.
func (c ceremony) loseUpdateAtOneNode(node string) {
	c.updateAndConfirm("common", c.listNodes()...)
	restore := c.backUpDirectory()
	c.updateNodes("lost", node)
	restore()
}

func TestNextUpdateSkipsRevisionOfLostUpdateAtOneNode(t *testing.T) {
	t.Parallel()
	for _, node := range []string{firstOrderer, firstExecutor} {
		c := startBundledCeremony(t)
		c.loseUpdateAtOneNode(node)
		c.requireError(c.confirmStates("lost"), "revision above")
		c.requireNextSteps(node + `; confirm the other nodes' states, and then run "cordon company update"`)
		c.updateAndConfirm("next", c.listNodes()...)
		c.requireNextSteps()
	}
}

// The operator writes the update before confirming any state, so both updates have the same revision.
func TestStateOfLostUpdateConfirmsNoUpdateWithItsRevision(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.loseUpdateAtOneNode(allOrderers[3])
	c.updateAndConfirm("next", allOrderers[:3]...)
	c.requireError(c.applyUpdate("next", allOrderers[3]), "already at revision 2")
	c.requireError(c.confirmStates("lost"), "another copy")
	c.requireNextSteps(allOrderers[3], allOrderers[3])
	c.updateAndConfirm("last", c.listNodes()...)
	c.requireNoError(c.confirmStates("lost"))
	c.requireNextSteps()
}

func TestFaultyNodeCannotExhaustRevisions(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	state := c.buildState(firstExecutor)
	state.Revision = math.MaxUint64
	c.requireError(c.confirmSignedState(state, c.readConfig(firstExecutor).Tls), "revision above")
	c.updateNodes("next", firstOrderer)
	if revision := c.readConfig(firstOrderer).Revision; revision != maxSkippedClaimCount+1 {
		t.Errorf("the update has revision %d, expected %d", revision, maxSkippedClaimCount+1)
	}
}
