package company

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
)

const firstExecutor, firstOrderer = "a-s0-executor0", "a-s0-orderer0"

func (c ceremony) writeUpdatesWith(output string, options UpdateOptions) {
	options.OutputDirectory = filepath.Join(c.root, output)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		_, err := d.WriteUpdates(options)
		return err
	}))
}

func (c ceremony) applyAfterLoss(output, node string) error {
	_, err := update.ApplyWith(c.Context(), c.getConfigPath(node), filepath.Join(c.root, output, node), update.Options{IsAfterLoss: true})
	return err
}

func (c ceremony) listPaths(pattern string) []string {
	return require.Value(filepath.Glob(filepath.Join(c.root, pattern)))
}

func (c ceremony) countIncoming(node, pattern string) int {
	return len(c.listPaths(filepath.Join("bundles/a", node, "data/incoming-*", pattern)))
}

// acceptImportedPair lets a and c accept a collection that starts with one record.
func (c ceremony) acceptImportedPair() {
	c.requireNoError(c.runStep("ac", c.proposePair))
	c.requireNoError(c.importRecord("ac", "a+c", "100"))
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("ac", step))
	}
}

// requireKeysOf requires that the first executor has every key of its update in output.
func (c ceremony) requireKeysOf(output string) {
	c.Helper()
	held, keyCount := c.readConfig(firstExecutor).CollectionSecrets, 0
	for _, secret := range c.readUpdate(filepath.Join(c.root, output, firstExecutor)).Update.Config.CollectionSecrets {
		if keyring.HasKey(secret) {
			if keyCount++; !proto.Equal(keyring.FindSecret(held, secret.Collection, secret.KeyEpoch), secret) {
				c.Errorf("the executor lacks key epoch %d of update %q", secret.KeyEpoch, output)
			}
		}
	}
	if keyCount == 0 {
		c.Errorf("update %q has no key", output)
	}
}

func TestLaterUpdateHasKeysOfLostOne(t *testing.T) {
	t.Parallel()
	for _, isReshared := range []bool{false, true} {
		c := startBundledCeremony(t)
		if isReshared {
			c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
		}
		c.requireNoError(c.rotateKeys("a", "a"))
		c.requireNoError(errors.Join(c.writeUpdates("lost"), c.writeUpdates("later")))
		ciphertexts := c.readUpdate(filepath.Join(c.root, "later", firstExecutor)).Update.IssuedKeys
		c.requireNoError(c.applyUpdate("later", firstExecutor))
		c.requireKeysOf("lost")
		c.requireNoError(c.applyUpdate("later", "a-s0-executor1"))
		otherSecret := c.readConfig("a-s0-executor1").UpdateSecret
		if _, err := seal.DecryptMessage(otherSecret, []byte(keyring.IssuedKeysContext), ciphertexts[0]); err == nil {
			t.Error("another executor decrypts the issued keys")
		}
	}
}

func TestUpdateWithNewCollectionIsSkippedOnlyAfterLoss(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.acceptImportedPair()
	c.requireNoError(c.writeUpdates("lost"))
	c.requireNoError(c.rotateKeys("a", "a+c"))
	c.requireNoError(c.writeUpdates("later"))
	for _, node := range []string{firstExecutor, firstOrderer} {
		incomingCount := c.countIncoming(node, "")
		c.requireError(c.applyUpdate("later", node), `collection "a+c" is in an earlier update`)
		c.requireNoError(c.applyAfterLoss("later", node))
		if c.countIncoming(node, "") != incomingCount+1 {
			t.Errorf("%s has no initial state of the collection", node)
		}
	}
	c.requireKeysOf("lost")

	c.requireNoError(c.importRecord("a", "a+c", "100"))
	c.requireNoError(c.writeUpdates("records"))
	c.requireNoError(c.applyUpdate("records", firstExecutor))
	if c.countIncoming(firstExecutor, "*") == 0 {
		t.Error("the records that were imported again did not reach the executor")
	}
}

func TestUpdateWithoutInventoryHasNewPartner(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	c := startCeremony(t)
	agreeOnCollections := func(collections string) {
		propose := func(d *Directory) error {
			return errors.Join(d.ReplaceCollections(c.parseSpec(collections)), c.propose(d))
		}
		for _, step := range []func(*Directory) error{propose, c.sign, c.accept} {
			c.requireNoError(c.runStep("ab", step))
		}
	}
	agreeOnCollections("")
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "bundles/a")})
		return err
	}))
	peerCount := len(c.readConfig(firstOrderer).Peers)
	agreeOnCollections(pairCollection)
	c.requireNoError(c.writeUpdates("updates"))
	c.requireNoError(c.applyUpdate("updates", firstOrderer))
	if count := len(c.readConfig(firstOrderer).Wiring.AllowedPeers); count != peerCount+4 {
		t.Errorf("the orderer has %d allowed peers, expected %d", count, peerCount+4)
	}
}

func TestUpdateNeedsItsImportedRecordsAndRoomForThem(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.acceptImportedPair()
	c.requireNoError(c.writeUpdates("updates"))
	c.replaceTree(filepath.Join(c.root, "copy"), filepath.Join(c.root, "updates"))
	c.requireNoError(os.RemoveAll(c.listPaths("copy/a-s0-executor0/genesis-*")[0]))
	c.requireError(c.applyUpdate("copy", firstExecutor), "imported records are missing")
	c.requireNoError(c.applyUpdate("updates", firstExecutor))

	c.requireNoError(os.RemoveAll(filepath.Join(c.root, "bundles/a/a-s0-executor1/data")))
	c.requireError(c.applyUpdate("updates", "a-s0-executor1"), "create that directory")

	// Sparse files stand for large tables. The pipe, which sorts first, would fail a copy before it fills the disk.
	source := c.listPaths("copy/a-s0-executor2/genesis-*")[0]
	c.requireNoError(syscall.Mkfifo(filepath.Join(source, "large"), 0o600))
	for index := range 256 {
		path := filepath.Join(source, fmt.Sprint("large", index))
		c.requireNoError(errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 1<<40)))
	}
	c.requireError(c.applyUpdate("copy", "a-s0-executor2"), "MiB of free space")
	c.requireNoError(c.applyUpdate("updates", "a-s0-executor2"))
}

func TestRenamedCollectionNeedsItsImportAgain(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.requireNoError(c.importRecord("a", "a+b", "100"))
	rename := func(d *Directory) error {
		return errors.Join(d.ReplaceCollections(c.parseSpec("{name: renamed, members: [a, b]}")), d.saveState())
	}
	c.requireNoError(c.runStep("a", rename))
	c.requireError(c.runStep("a", c.propose), "import them again under its new name")
	c.runSteps("a", func(d *Directory) error {
		err := c.importRecordInto(d, "renamed", "100")
		if warnings := d.ListWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "deleted the import") {
			c.Errorf("the warnings are %q, expected one about the deleted import", warnings)
		}
		return err
	})
	c.requireNoError(c.runStep("a", c.propose))
	if paths := c.listPaths("a/records-*"); len(paths) != 1 {
		t.Errorf("the directory has the imports %q, expected one", paths)
	}
}

func TestRepeatedApplyFinishesInterruptedOne(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.acceptImportedPair()
	c.requireNoError(c.writeUpdates("updates"))
	c.replaceTree(filepath.Join(c.root, "undeleted"), filepath.Join(c.root, "updates"))
	c.requireNoError(c.applyUpdate("updates", firstOrderer))
	c.requireNoError(os.Remove(c.listPaths("bundles/a/a-s0-orderer0/data/incoming-*")[0]))
	c.requireNoError(c.applyUpdate("undeleted", firstOrderer))
	if c.countIncoming(firstOrderer, "") > 0 || len(c.listPaths("undeleted/a-s0-orderer0/update.json")) > 0 {
		t.Error("the repetition wrote the initial voting state again, or kept the update")
	}
}

func TestInterruptedOutputIsCompletedOrDeleted(t *testing.T) {
	t.Parallel()
	for _, isStateSaved := range []bool{false, true} {
		c := startBundledCeremony(t)
		output := filepath.Join(c.root, "updates")
		d := require.Value(Open(filepath.Join(c.root, "a")))
		var command sync.WaitGroup
		command.Go(func() {
			_ = d.commitOutput(output, func(stagingDirectory string) error {
				err := os.WriteFile(filepath.Join(stagingDirectory, "key"), nil, 0o600)
				if isStateSaved {
					err = errors.Join(err, d.saveState())
				}
				if err != nil {
					t.Error(err)
				}
				runtime.Goexit()
				return nil
			})
		})
		command.Wait()
		d.Close()
		if err := c.writeUpdates("updates"); isStateSaved {
			c.requireError(err, "now has the complete output")
		} else {
			c.requireNoError(err)
		}
		if isKept := !durable.IsAbsent(filepath.Join(output, "key")); isKept != isStateSaved {
			t.Errorf("the interrupted output is kept: %t, expected %t", isKept, isStateSaved)
		}
	}
}
