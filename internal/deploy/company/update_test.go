package company

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) proposePair(d *Directory) error {
	c.requireNoError(d.ReplaceCollections(c.parseSpec(allCollections + ", {members: [a, c]}")))
	return c.propose(d)
}

// Only the first update with a collection asserts that the orderer has not voted in it. If
// over f orderers skipped that one, they would wait forever for a quorum to recover from.
func TestOrdererRefusesToSkipUpdateWithNewCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	for _, step := range []func(*Directory) error{c.proposePair, c.sign, c.accept} {
		c.requireNoError(c.runStep("ac", step))
	}
	for _, output := range []string{"first", "second"} {
		c.requireNoError(c.runStep("a", func(d *Directory) error {
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output)})
			return err
		}))
	}
	applyUpdate := func(output, node string) error {
		_, err := update.Apply(t.Context(), filepath.Join(c.root, "bundles/a", node, "config.json"), filepath.Join(c.root, output, node))
		return err
	}
	c.requireError(applyUpdate("second", "a-s0-orderer0"), `collection "a+c" is in an earlier update`)
	c.requireNoError(applyUpdate("first", "a-s0-orderer0"))
	c.requireNoError(applyUpdate("second", "a-s0-orderer0"))
	c.requireNoError(applyUpdate("second", "a-s0-row0-filter0"))
	// An orderer that has lost its disk recovers in every collection anyway.
	dataDirectory := filepath.Join(c.root, "bundles/a/a-s0-orderer1/data")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	c.requireNoError(applyUpdate("second", "a-s0-orderer1"))
}

// The proposed seat would have too few current keys to commit the change that renews it.
func TestProposalWithTooManyRetiredKeysIsRefused(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	for _, isSigned := range []bool{false, true} {
		c := startBundledCeremony(t)
		c.requireNoError(c.runStep("ac", c.proposePairWithoutDelegationKey))
		nextStep := c.sign
		if isSigned {
			c.requireNoError(c.runStep("ac", c.sign))
			nextStep = c.accept
		}
		for _, name := range []string{"a-s0-orderer1", "a-s0-orderer2"} {
			c.requireNoError(c.runStep("a", func(d *Directory) error {
				_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{name}, OutputDirectory: filepath.Join(c.root, name)})
				return err
			}))
		}
		c.requireError(c.runStep("a", nextStep), "2 orderers of its seat were replaced")
	}
}
