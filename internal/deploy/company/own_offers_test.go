package company

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/specfile"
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

func TestBackupFinishesAgreementAfterUpdateWithoutKeys(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	path, backup := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backup, path)
	c.replaceOrderers(allOrderers[3])
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.replaceTree(path, backup)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.runSteps("a", c.proposePair, c.sign, c.accept)
}

// Company b loses its directory and the exchange files, so it can never get the collection that the others have accepted.
func TestAbandonedCollectionBlocksNoLaterAgreement(t *testing.T) {
	t.Parallel()
	const first = "{name: first, members: [a, b, c]}"
	c := startPrivateCeremony(t)
	c.runSteps("a", c.writeAllBundles)
	for _, name := range []string{"a", "b"} {
		c.replaceTree(filepath.Join(c.root, "backup-"+name), filepath.Join(c.root, name))
	}
	c.runSteps("abc", c.buildProposeStep(first), c.sign)
	c.runSteps("ac", c.accept)
	c.updateNodes("first", firstExecutor, firstOrderer, allOrderers[1])
	c.replaceTree(filepath.Join(c.root, "b"), filepath.Join(c.root, "backup-b"))

	spec := require.Value(specfile.Parse("", []byte("companies: [a, b, c]\nabandoned: [first]\n"+
		"collections: [{name: second, members: [a, b, c]}, "+first+", {members: [a, b]}]")))
	c.runSteps("abc", func(d *Directory) error { return errors.Join(d.ReplaceCollections(spec), c.propose(d)) }, c.sign, c.accept)
	c.updateNodes("second", firstExecutor, firstOrderer, allOrderers[1])

	c.replaceTree(filepath.Join(c.root, "a"), filepath.Join(c.root, "backup-a"))
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.updateNodes("recovered", firstExecutor, firstOrderer)
}
