package company

import (
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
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
		c.requireNextSteps("an update that this directory lacks is on " + node)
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
	c.requireNextSteps("apply revision 2", "an update that this directory lacks is on "+allOrderers[3])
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
	c.requireNoError(c.applyUpdate("next", firstExecutor))
	c.requireNoError(c.confirmStates("next"))
	c.requireNextSteps("apply revision")
}

func TestNextStepsRecoverChangesOfLostUpdateAtOneExecutor(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore := c.backUpDirectory()
	c.retainLog(time.Hour)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.runSteps("a", (*Directory).RevokeOperators)
	c.updateNodes("lost", firstExecutor)
	restore()
	const recoveryStep = "on each of " + firstExecutor
	c.requireError(c.confirmStates("lost"), "revision above")
	c.requireNextSteps(recoveryStep)

	// An update in place of the recovery leaves that step open.
	c.updateAndConfirm("skipping", allOrderers...)
	c.requireError(c.applyUpdate("skipping", firstExecutor), "old copy")
	c.requireNoError(c.confirmStates("lost"))
	c.requireNextSteps("apply revision 2", recoveryStep)

	c.requireNoError(c.recoverFromNodes(append(slices.Clone(allOrderers), firstExecutor)...))
	c.updateAndConfirm("recovered", c.listNodes()...)
	c.requireNextSteps()
}

func TestFaultyNodeCannotExhaustOperatorGenerations(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	faulty := c.readConfig(firstExecutor)
	setCertificateGeneration(faulty.Directory.Companies[0], ledger.OperatorCertificateID, math.MaxUint32)
	c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(firstExecutor), faulty))
	c.requireNoError(c.recoverFromNodes(allOrderers[0], allOrderers[1], firstExecutor))
	c.runSteps("a", func(d *Directory) error {
		if generation := d.getOperatorGeneration(); generation != maxAdoptedRevocationCount {
			t.Errorf("the operator certificates have generation %d, expected %d", generation, maxAdoptedRevocationCount)
		}
		return nil
	})
}

func TestUpdateThatSkipsLostRevisionCannotRevertLifetime(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore := c.backUpDirectory()
	c.writeUpdatesWith("lost", UpdateOptions{CertificateLifetime: 2400 * time.Hour})
	c.requireNoError(c.applyUpdate("lost", firstOrderer))
	restore()
	c.requireError(c.confirmStates("lost"), "revision above")
	c.updateNodes("skipping")
	c.requireError(c.applyUpdate("skipping", firstOrderer), "it changes the certificate lifetime")
	restore()
	c.requireNoError(c.recoverFromNodes(allOrderers...))
	c.updateNodes("recovered", firstOrderer)
}
