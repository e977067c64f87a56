package company

import (
	"path/filepath"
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
		descriptor.FormatVersion = ledger.Format1.Encode()
		encoded := wire.Encode(descriptor)
		signature := require.Value(d.signAsAuthority(d.company.Parameters.FrameDescriptor(encoded)))
		collection.Agreement.Descriptor = &wire.SignedDescriptor{EncodedDescriptor: encoded, Signatures: [][]byte{signature}}
		return d.saveState()
	})
	c.requireError(c.runStep("a", (*Directory).CheckFormatApproved), `collection "a": "a" has approved no key`)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.runSteps("a", (*Directory).CheckFormatApproved)
}
