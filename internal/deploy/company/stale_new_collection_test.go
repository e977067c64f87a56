package company

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// An update asserts that an orderer has not voted in its new collections, which is false for one that the node has.
func TestUpdateThatIntroducesAHeldCollectionIsRefused(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	const orderer = "a-s0-orderer0"
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.requireNoError(c.runStep("ac", c.proposePair))
	c.requireNoError(c.runStep("ac", c.sign))
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.runStep("ac", c.accept))
	c.requireNoError(c.writeUpdates("current"))
	c.requireNoError(c.applyUpdate("current", orderer))

	// The orderer votes in the collection, and then loses its disk.
	dataDirectory := filepath.Join(filepath.Dir(c.getConfigPath(orderer)), "data")
	c.requireNoError(os.RemoveAll(dataDirectory))
	c.requireNoError(os.Mkdir(dataDirectory, 0o700))

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.writeUpdates("same-revision"))
	c.requireNoError(c.runStep("a", c.accept))
	c.requireNoError(c.writeUpdates("stale"))
	err := c.applyUpdate("stale", orderer)
	if paths, _ := filepath.Glob(filepath.Join(dataDirectory, "incoming-*")); len(paths) > 0 {
		t.Fatalf("the update returned %v and gave an initial voting record to an orderer that lost its votes: %q", err, paths)
	}
	c.requireError(err, "which the node already has")
}
