package company

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

// The company directory must keep a collection's secret until every executor has been given it.
func TestBundlingLosesNoSecretOfLaterCollection(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executors := []string{"a-s0-executor0", "a-s0-executor1", "a-s0-executor2"}
	orderers := []string{"a-s0-orderer0", "a-s0-orderer1", "a-s0-orderer2", "a-s0-orderer3"}
	for name, test := range map[string]struct{ before, after []string }{
		"a filter again":     {nil, []string{"a-s0-row0-filter0"}},
		"the other executor": {executors[:1], append(orderers, executors[1:]...)},
		"the orderers":       {executors, orderers},
	} {
		t.Run(name, func(t *testing.T) {
			c, d := foundCompany(t)
			bundle := func(output string, names []string) error {
				_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, output), NodeNames: names})
				return err
			}
			c.requireNoError(bundle("before", test.before))
			spec := c.parseSpec(allCollections + ", {members: [a, c]}")
			propose := func(member *Directory) error { return errors.Join(member.ReplaceCollections(spec), c.propose(member)) }
			for _, step := range []func(*Directory) error{propose, c.sign} {
				c.requireNoError(errors.Join(step(d), c.runStep("c", step)))
			}
			// Either step may be refused until the other is done.
			acceptErr := c.accept(d)
			if err := bundle("after", test.after); acceptErr != nil {
				c.requireNoError(err)
				c.requireNoError(c.accept(d))
			}
			require.Value(d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, "updates")}))
			configPath := filepath.Join(c.root, "before", executors[0], "config.json")
			_, err := update.Apply(t.Context(), configPath, filepath.Join(c.root, "updates", executors[0]))
			c.requireNoError(err)
			if stored := require.Value(config.ReadNodeConfig(configPath)); len(stored.CollectionSecrets) != 4 {
				t.Errorf("the executor has %d collection secrets, expected 4", len(stored.CollectionSecrets))
			}
		})
	}
}

func TestBundlingLosesNoRotatedSecret(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.requireError(c.runStep("a", func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "filter"), NodeNames: []string{"a-s0-row0-filter0"}})
		return err
	}), "update them first")
}
