package company

import (
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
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

// Company c abandons the agreement after its signature, so the collection can never start.
func TestKnownBugAcceptedCollectionCannotBeWithdrawn(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.runSteps("a", c.accept)
	require.ExpectFailure(t, c.runStep("a", func(d *Directory) error {
		spec := d.state.Spec
		spec.Collections = slices.DeleteFunc(slices.Clone(spec.Collections), func(c provision.Collection) bool { return c.Name == "a+c" })
		return d.ReplaceCollections(spec)
	}))
}
