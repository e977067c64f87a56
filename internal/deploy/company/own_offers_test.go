package company

import (
	"path/filepath"
	"testing"
)

func TestRestoredDirectoryFinishesAgreementThatPartnerAccepted(t *testing.T) {
	t.Parallel()
	for _, restored := range []string{"a", "c"} {
		c := startBundledCeremony(t)
		path, backup := filepath.Join(c.root, restored), filepath.Join(c.root, "backup")
		c.replaceTree(backup, path)
		c.runSteps("ac", c.proposePair, c.sign, c.accept)
		c.replaceTree(path, backup)
		if restored == "a" {
			c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
		}
		c.runSteps(restored, c.proposePair, c.sign, c.accept)
	}
}

func TestOlderBackupFinishesAgreementAfterAnotherProposal(t *testing.T) {
	t.Parallel()
	c := startPrivateCeremony(t)
	c.runSteps("abc", c.writeAllBundles)
	path, backup := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backup, path)
	c.updateNodes("routine", allOrderers...)
	c.runSteps("ab", c.buildProposeStep(pairCollection), c.sign, c.accept)
	c.runSteps("a", c.buildProposeStep(pairCollection+", {members: [a, c]}"))
	c.replaceTree(path, backup)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.runSteps("a", c.buildProposeStep(pairCollection), c.sign, c.accept)
}
