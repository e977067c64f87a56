package company

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/envelope/envelopetest"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

const firstFilter = "a-s0-row0-filter0"

// readUpdate decrypts the update in the directory path, which has the name of its node.
func (c ceremony) readUpdate(path string) *envelope.Content {
	c.Helper()
	return envelopetest.ReadContent(c, path, c.getConfigPath(filepath.Base(path)))
}

func (c ceremony) saveUnencrypted(path string, content *envelope.Content) {
	envelopetest.SaveUnencrypted(c, path, content, filepath.Join(c.root, "a"))
}

// applyDecryptedToCopy applies the first executor's update in output to the bundle in "copies", which cannot decrypt it.
func (c ceremony) applyDecryptedToCopy(output string) error {
	path := filepath.Join(c.TempDir(), firstExecutor)
	c.saveUnencrypted(path, c.readUpdate(filepath.Join(c.root, output, firstExecutor)))
	_, err := update.Apply(c.Context(), filepath.Join(c.root, "copies", firstExecutor, "config.json"), path)
	return err
}

func (c ceremony) listUnencryptedNodes(output string) (names []string) {
	for _, path := range c.listPaths(output + "/*/" + envelope.FileName) {
		if !require.Value(envelope.Load(filepath.Dir(path))).IsEncrypted {
			names = append(names, filepath.Base(filepath.Dir(path)))
		}
	}
	return names
}

func (c ceremony) listBundledNodes() (names []string) {
	for _, path := range c.listPaths("bundles/a/*") {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestNodeRefusesForgedReplayedAndMisaddressedUpdates(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(errors.Join(c.writeUpdates("replayed"), c.writeUpdates("applied"), c.writeUpdates("valid")))
	c.requireNoError(c.applyUpdate("applied", firstFilter))
	getPath := func(output string) string { return filepath.Join(c.root, output, firstFilter) }
	content, storedConfig := c.readUpdate(getPath("valid")), require.Value(os.ReadFile(c.getConfigPath(firstFilter)))

	for name, alterEnvelope := range map[string]func(*envelope.Envelope){
		"payload":   func(e *envelope.Envelope) { e.Payload[40] ^= 1 },
		"revision":  func(e *envelope.Envelope) { e.Revision++ },
		"node":      func(e *envelope.Envelope) { e.Node++ },
		"signature": func(e *envelope.Envelope) { e.Signature = nil },
		"plaintext": func(e *envelope.Envelope) { e.IsEncrypted = false },
	} {
		altered := require.Value(envelope.Load(getPath("valid")))
		alterEnvelope(altered)
		c.requireNoError(altered.WriteFile(getPath(name)))
		c.requireError(c.applyUpdate(name, firstFilter), "lacks the signature of this node's company")
	}
	envelopetest.SaveUnencrypted(t, getPath("partner"), content, filepath.Join(c.root, "b"))
	c.requireError(c.applyUpdate("partner", firstFilter), "lacks the signature of this node's company")
	c.requireNoError(os.WriteFile(filepath.Join(getPath("partner"), envelope.FileName), require.Value(config.EncodeNodeUpdate(content.Update)), 0o600))
	c.requireError(c.applyUpdate("partner", firstFilter), "it is unsigned")
	c.requireError(c.applyUpdate("replayed", firstFilter), "already at revision 2")
	c.replaceTree(getPath("misaddressed"), filepath.Join(c.root, "valid", "a-s0-row0-filter1"))
	c.requireError(c.applyUpdate("misaddressed", firstFilter), "it is for a-s0-row0-filter1")

	if !bytes.Equal(require.Value(os.ReadFile(c.getConfigPath(firstFilter))), storedConfig) {
		t.Error("a refused update has changed the configuration")
	}
	c.requireNoError(c.applyUpdate("valid", firstFilter))
}

func TestUpdateRevealsNoKeyOrRecord(t *testing.T) {
	t.Parallel()
	const value = "7318264095521"
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("ac", c.proposePair))
	c.requireNoError(c.importRecord("ac", "a+c", value))
	c.runSteps("ac", c.propose, c.sign, c.accept)
	c.requireNoError(c.writeUpdates("updates"))
	path := filepath.Join(c.root, "updates", firstExecutor)
	content := c.readUpdate(path)
	c.saveUnencrypted(filepath.Join(c.root, "control"), content)
	for directory, isRevealed := range map[string]bool{path: false, filepath.Join(c.root, "control"): true} {
		if bytes.Contains(require.Value(envelope.Load(directory)).Payload, base64.StdEncoding.AppendEncode(nil, content.Update.Config.Tls.PrivateKey)) != isRevealed {
			t.Errorf("%s: expected the TLS key in the payload = %t", directory, isRevealed)
		}
	}
	containsValue := func(directory string) (isFound bool) {
		c.requireNoError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			isFound = isFound || err == nil && entry.Type().IsRegular() && bytes.Contains(require.Value(os.ReadFile(path)), []byte(value))
			return err
		}))
		return isFound
	}
	if containsValue(path) {
		t.Error("the update has an imported value in plaintext")
	}
	c.requireNoError(c.applyUpdate("updates", firstExecutor))
	if !containsValue(filepath.Dir(c.getConfigPath(firstExecutor))) {
		t.Error("control: the search does not find the value in the executor's data directory")
	}
}

// startCeremonyWithoutEnvelopeKeys returns a company as v0.4.0 leaves it: its directory has no envelope keys, and its filters and executors no seed.
func startCeremonyWithoutEnvelopeKeys(t *testing.T) ceremony {
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		d.state.EnvelopeKeys = nil
		return d.saveState()
	})
	for _, node := range c.listBundledNodes() {
		if stored := c.readConfig(node); !strings.Contains(node, "orderer") {
			stored.SigningSeed = nil
			c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(node), stored))
		}
	}
	return c
}

func TestStatesGiveDirectoryTheEnvelopeKeys(t *testing.T) {
	t.Parallel()
	c := startCeremonyWithoutEnvelopeKeys(t)
	confirmedNodes := []string{firstExecutor, firstFilter, firstOrderer}
	c.confirmCurrentStates(confirmedNodes...)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, "first")})
		if warnings := strings.Join(d.ListWarnings(), "\n"); !strings.Contains(warnings, "a-s0-orderer1") || strings.Contains(warnings, firstOrderer) {
			t.Errorf("the warnings are %q, expected the nodes without a confirmed state", warnings)
		}
		return err
	})
	if entries := require.Value(os.ReadDir(filepath.Join(c.root, "first"))); len(entries) != len(confirmedNodes) {
		t.Errorf("the output has %v, expected only the updates of %q", entries, confirmedNodes)
	}
	if names := c.listUnencryptedNodes("first"); len(names) > 0 {
		t.Errorf("the updates of %q are not encrypted", names)
	}
	for _, node := range confirmedNodes {
		c.requireNoError(c.applyUpdate("first", node))
	}
	c.confirmCurrentStates(c.listBundledNodes()...)
	c.updateNodes("second", c.listBundledNodes()...)
	c.requireNoError(c.writeUpdates("third"))
	if names := c.listUnencryptedNodes("third"); len(names) > 0 {
		t.Errorf("the updates of %q are not encrypted", names)
	}
	for _, node := range c.listBundledNodes() {
		c.requireNoError(c.applyUpdate("third", node))
	}
}

func TestNoUpdateIsWrittenWithoutAnyEnvelopeKeyOfTier(t *testing.T) {
	t.Parallel()
	for _, confirmedNode := range []string{firstExecutor, firstOrderer} {
		c := startCeremonyWithoutEnvelopeKeys(t)
		c.confirmCurrentStates(confirmedNode, firstFilter)
		c.requireError(c.writeUpdates("updates"), "nothing was written")
		c.confirmCurrentStates(c.listBundledNodes()...)
		c.updateNodes("updates", c.listBundledNodes()...)
		if revision := c.readConfig(firstOrderer).Revision; revision != 1 {
			t.Errorf("the revision is %d, expected that the refused command has issued none", revision)
		}
	}
}

func TestReplacedMachineDecryptsNoLaterUpdate(t *testing.T) {
	t.Parallel()
	for _, node := range []string{firstFilter, firstOrderer, firstExecutor} {
		c := startBundledCeremony(t)
		retired := c.readConfig(node)
		c.replaceMachine(node, &wiring.Inventory{})
		c.requireNoError(c.writeUpdates("later"))
		if _, err := require.Value(envelope.Load(filepath.Join(c.root, "later", node))).Open(retired); !errors.Is(err, envelope.ErrOtherKey) {
			t.Errorf("the retired machine of %s opens its successor's update with the error %v", node, err)
		}
		// Even in plaintext, the update does not fit the keys of a retired orderer or executor.
		if cause := map[string]string{firstOrderer: "signing key is retired", firstExecutor: "it was replaced"}[node]; cause != "" {
			retiredPath, plaintextPath := filepath.Join(c.root, "retired", "config.json"), filepath.Join(c.root, "plaintext")
			c.requireNoError(config.SaveNodeConfig(retiredPath, retired))
			c.saveUnencrypted(plaintextPath, c.readUpdate(filepath.Join(c.root, "later", node)))
			_, err := update.Apply(t.Context(), retiredPath, plaintextPath)
			c.requireError(err, cause)
		}
		for _, name := range c.listBundledNodes() {
			c.requireNoError(c.applyUpdate("later", name))
		}
	}
}

func TestEarlierCertificateRedirectsNoUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	earlier := c.readConfig(firstExecutor)
	c.updateAndConfirm("first", firstExecutor)
	state := c.buildState(firstExecutor)
	state.Revision, state.EnvelopeKey = 1, require.Value(envelope.DerivePublicKey(c.readConfig(firstFilter)))
	c.requireNoError(nodestate.Save(filepath.Join(c.root, "forged.json"), state, earlier.Tls))
	_ = c.confirmStates("forged.json") // Whether or not the state is refused, its key must have no effect.
	c.updateNodes("second", firstExecutor)
}
