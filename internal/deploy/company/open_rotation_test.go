package company

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestStaleKeyDoesNotBlockOtherKeysOfMessage(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("b", "a+b"))
	c.requireNoError(c.rotateKeys("a", "a+b", "all"))
	c.requireError(c.acceptKeys("b", "a"), `collection "a+b": the key has epoch 1`)
	c.runSteps("b", func(d *Directory) error {
		for _, name := range []string{"a+b", "all"} {
			if secretCount := len(d.state.Collections[name].Agreement.RotatedSecrets); secretCount != 1 {
				t.Errorf("collection %s has %d rotated secrets, expected 1", name, secretCount)
			}
		}
		if d.HasKeyMessage(c.exchange, "a") {
			t.Error("the processed message still exists")
		}
		return nil
	})
}

func TestRotationOverwritesKeyMessageOfFormat1(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("b", "a+b"))
	c.runSteps("b", func(d *Directory) error {
		name := formatMessageName(keyRound, "b", "a")
		var m message
		require.NoError(t, readJSON(filepath.Join(c.exchange, name), &m, &m.FormatVersion))
		m.Signature = require.Value(d.signAsAuthority(frameMessage(d.buildContextForFormat(name, ledger.Format1), m)))
		return writeJSON(filepath.Join(c.exchange, name), m, 0o644)
	})
	c.requireError(c.acceptKeys("a", "b"), "was written by v0.1.0")
	c.requireNoError(c.rotateKeys("b", "a+b"))
	c.requireNoError(c.acceptKeys("a", "b"))
}

func TestFormatCheckFailsUntilRotation(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		collection := d.state.Collections["a"]
		descriptor := require.Value(collection.decodeDescriptor())
		ledger.SetDescriptorFormat(descriptor, ledger.Format1)
		encoded := wire.Encode(descriptor)
		signature := require.Value(d.signAsAuthority(d.company.Parameters.FrameDescriptor(encoded)))
		collection.Agreement.Descriptor = &wire.SignedDescriptor{EncodedDescriptor: encoded, Signatures: [][]byte{signature}}
		return d.saveState()
	})
	checkFormat := func(d *Directory) error { return d.CheckFormatApproved(d.company.Parameters.ComputeCollectionID("a")) }
	c.requireError(c.runStep("a", checkFormat), `collection "a": "a" has approved no key`)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.runSteps("a", checkFormat)
}

func TestKeyOfAbandonedCollectionDoesNotBlockOtherKeysOfMessage(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.runSteps("a", c.accept)
	c.requireNoError(c.rotateKeys("a"))
	c.runSteps("c", func(d *Directory) error {
		rotations, err := d.AcceptKeys(c.exchange, "a")
		if !slices.Equal(rotations, []KeyRotation{{"all", 1}}) || !strings.Contains(strings.Join(d.warnings, ""), `"a+c"`) {
			t.Errorf("the rotations are %v and the warnings %q, expected epoch 1 of all and a warning about a+c", rotations, d.warnings)
		}
		return err
	})

	// A member that accepts late gets the next key.
	c.requireNoError(c.rotateKeys("a", "a+c"))
	require.ErrorIs(t, c.acceptKeys("c", "a"), ErrNoSharedKey)
	c.runSteps("c", c.accept)
	c.requireNoError(os.Remove(filepath.Join(c.exchange, formatMessageName(keyRound, "a", "c"))))
	c.requireNoError(c.rotateKeys("a", "a+c"))
	c.requireNoError(c.acceptKeys("c", "a"))
}

func TestAbandonedCollectionOfFormat1DoesNotRetainMessageKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	c.requireError(c.runStep("c", c.accept), "still need their format change")
	c.runSteps("c", func(d *Directory) error {
		spec := d.state.Spec
		spec.Collections = slices.Clone(spec.Collections)
		for index := range spec.Collections {
			spec.Collections[index].IsAbandoned = spec.Collections[index].Name == "a+c"
		}
		return errors.Join(d.ReplaceCollections(spec), c.propose(d))
	})
	c.requireNoError(c.rotateKeys("b", "all"))
	manifestPath := filepath.Join(c.exchange, "c.manifest.json")
	manifest := require.Value(os.ReadFile(manifestPath))
	c.requireNoError(c.acceptKeys("c", "b"))
	if slices.Equal(manifest, require.Value(os.ReadFile(manifestPath))) {
		t.Error("the manifest is unchanged, expected a new message key")
	}
}
