package company

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) rotateKeys(company string, names ...string) error {
	return c.runStep(company, func(d *Directory) error {
		_, err := d.RotateKeys(c.exchange, names)
		return err
	})
}

func (c ceremony) acceptKeys(companies, sender string) error {
	return c.runStep(companies, func(d *Directory) error {
		_, err := d.AcceptKeys(c.exchange, sender)
		return err
	})
}

func startBundledCeremony(t *testing.T) ceremony {
	require.SkipIfShort(t)
	return startCeremony(t).agreeAndBundle()
}

func (c ceremony) agreeAndBundle() ceremony {
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("abc", step))
	}
	c.requireError(c.rotateKeys("a"), "no bundle yet")
	c.requireNoError(c.runStep("abc", func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "bundles", d.getName())})
		return err
	}))
	return c
}

func TestCompanyApprovesOneKeyPerEpoch(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireError(c.rotateKeys("c", "a+b"), "has no collection")
	c.requireNoError(c.rotateKeys("a", "a+b"))
	c.requireError(c.rotateKeys("a", "all"), "earlier rotation")
	if _, err := os.Stat(filepath.Join(c.exchange, formatMessageName(keyRound, "a", "c"))); err == nil {
		t.Error("a company that is no member has a message")
	}
	c.requireNoError(c.rotateKeys("b", "a+b"))
	c.requireError(c.acceptKeys("b", "a"), "has approved epoch 1")
	path := filepath.Join(c.exchange, formatMessageName(keyRound, "b", "a"))
	c.requireNoError(os.Remove(path))
	c.requireNoError(c.rotateKeys("b"))
	delivered := require.Value(os.ReadFile(path))
	c.requireNoError(c.acceptKeys("ac", "b"))
	c.requireNoError(os.WriteFile(path, delivered, 0o600))
	c.runSteps("a", func(d *Directory) error {
		d.state.AcceptedKeySignatures = nil // AcceptKeys would otherwise delete the message without trying to decrypt it.
		return d.saveState()
	})
	c.requireError(c.acceptKeys("a", "b"), "is from an earlier agreement")

	for _, test := range []struct {
		name, expected string
		keyEpoch       uint32
	}{{"a+b", "does not share", 3}, {"all", "must start the next rotation", 1 << 31}} {
		c.requireNoError(c.runStep("c", func(d *Directory) error {
			c.requireNoError(d.refreshPeers(c.exchange))
			secret := &wire.CollectionSecret{Collection: uint64(d.company.Parameters.ComputeCollectionID(test.name)), KeyEpoch: test.keyEpoch, Secret: make([]byte, 32)}
			return d.writeMessage(c.exchange, keyRound, "a", map[string]*wire.CollectionSecret{test.name: secret})
		}))
		c.requireError(c.acceptKeys("a", "c"), test.expected)
	}
}

func TestExecutorCannotSkipUpdateWithKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	configPath := filepath.Join(c.root, "bundles/a/a-s0-executor0/config.json")
	apply := func(output string) error {
		_, err := update.Apply(t.Context(), configPath, filepath.Join(c.root, output, "a-s0-executor0"))
		return err
	}
	for _, output := range []string{"first", "second"} {
		c.requireNoError(c.runStep("a", func(d *Directory) error {
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output)})
			return err
		}))
	}
	// As if v0.1.0, which kept no issued keys, had written the first update.
	secondPath := filepath.Join(c.root, "second", "a-s0-executor0")
	second := c.readUpdate(secondPath)
	second.Update.IssuedKeys = nil
	c.saveUnencrypted(secondPath, second)
	c.requireError(apply("second"), `key epoch 1 of collection "a" is in an earlier update`)
	c.requireNoError(apply("first"))
	c.requireNoError(apply("second"))
	if count := len(require.Value(config.ReadNodeConfig(configPath)).CollectionSecrets); count != 4 {
		t.Errorf("the executor has %d secrets, expected those of 3 collections and 1 rotation", count)
	}
}

func TestRepeatedUpgradeWritesMessageOfInterruptedRotation(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error { return errors.Join(d.refreshPeers(c.exchange), d.saveState()) })
	// In this directory, the path of a manifest is within PATH_MAX, and that of a message's temporary file is not.
	unwritable := c.root
	for len(unwritable) < unix.PathMax-len("/a.to.b.keys.json")-1 {
		unwritable += "/" + strings.Repeat("x", max(1, min(100, unix.PathMax-len("/a.to.b.keys.json")-2-len(unwritable))))
	}
	c.requireError(c.runStep("a", func(d *Directory) error {
		_, err := d.RotateKeys(unwritable, []string{"a+b"})
		return err
	}), "file name too long")
	c.runSteps("a", func(d *Directory) error {
		_, err := d.UpgradeCollections(c.exchange)
		return err
	})
	c.requireNoError(c.acceptKeys("b", "a"))
}

func TestRepeatedAcceptKeysDeletesAcceptedMessage(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a+b"))
	c.replaceTree(filepath.Join(c.root, "before"), c.exchange)
	c.requireNoError(c.acceptKeys("b", "a"))
	c.replaceTree(c.exchange, filepath.Join(c.root, "before"))
	c.requireNoError(c.acceptKeys("b", "a"))
	c.requireNoError(c.rotateKeys("a", "a+b"))
	c.requireNoError(c.acceptKeys("b", "a"))
}

// Only the approval has the public key of a rotated key of format 1.
func TestFirstUpdateChecksRotatedKeyOfConfigWithoutChecksum(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	stored := c.readConfig(firstExecutor)
	c.runSteps("a", func(d *Directory) error {
		stored.CollectionSecrets = append(stored.CollectionSecrets, d.state.Collections["a"].Agreement.RotatedSecrets[0])
		return nil
	})
	c.requireNoError(errors.Join(c.writeUpdates("rotation"), c.writeUpdates("first")))
	flipBitAndApply := func() error {
		stored.CollectionSecrets[len(stored.CollectionSecrets)-1].Secret[0] ^= 1
		c.requireNoError(os.WriteFile(c.getConfigPath(firstExecutor), require.Value(protojson.Marshal(stored)), 0o600))
		return c.applyUpdate("first", firstExecutor)
	}
	c.requireError(flipBitAndApply(), `key epoch 1 in collection "a" does not match the approved public key`)
	c.requireNoError(flipBitAndApply())
}
