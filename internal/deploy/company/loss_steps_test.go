package company

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOldCopyNamesItsRecoveryAndRefusesOtherSteps(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("first", c.listNodes()...)
	c.updateNodes("second", firstExecutor)
	c.replaceTree(companyPath, backupPath)

	// One executor may be faulty.
	c.requireError(c.confirmStates("second"), "revision above")
	c.requireNextSteps("confirm the other nodes' states")
	c.requireNoError(os.RemoveAll(filepath.Join(c.root, "first", firstExecutor)))
	c.requireError(c.confirmStates("first"), "it is an old copy")
	c.requireNextSteps("each of " + strings.Join(allOrderers, ", ") + ", and for the output")
	c.requireNextSteps("on each of " + firstExecutor)
	c.requireError(c.writeUpdates("stale"), "it is an old copy")
	c.requireError(c.rotateKeys("a", "a"), "it is an old copy")

	c.requireNoError(c.recoverFromNodes(append(slices.Clone(allOrderers), firstExecutor)...))
	c.requireNextSteps("exchange manifests", "cordon company update")
	c.updateAndConfirm("recovered", c.listNodes()...)
	c.requireNextSteps()
}

func TestNextStepsNameCollectionOfLostUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.requireNoError(c.writeUpdates("lost"))
	c.confirmCurrentStates(firstOrderer)
	c.requireNextSteps(`records of ["a+c"] again, run "cordon company update", and apply it with --after-loss on those of ` + firstOrderer + " that")
}

func TestNextStepsNameLostKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost")))
	c.requireNextSteps(`first repeat the key rotation of ["a"]`)
}
