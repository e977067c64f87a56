package company

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
)

// After a recovery, an orderer can list revoked certificates that the directory lacks.
func TestSecondBundleKeepsRevocationsAndRecoveryTime(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	for _, node := range []string{firstOrderer, firstExecutor} {
		earlier := c.readConfig(node)
		if node == firstOrderer {
			earlier.RevokedCertificates = bytes.Repeat([]byte{1}, 16)
		} else {
			earlier.RecoveryTimeNs = 1
		}
		c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(node), earlier))
		output := filepath.Join(c.root, "second-"+node)
		c.runSteps("a", func(d *Directory) error {
			_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: output, ReusedConfigPath: c.getConfigPath(node)})
			return err
		})
		later := require.Value(config.ReadNodeConfig(filepath.Join(output, node, "config.json")))
		if !bytes.Equal(later.RevokedCertificates, earlier.RevokedCertificates) || later.RecoveryTimeNs != earlier.RecoveryTimeNs {
			t.Errorf("%s has the revoked certificates %x and the recovery time %d, expected %x and %d",
				node, later.RevokedCertificates, later.RecoveryTimeNs, earlier.RevokedCertificates, earlier.RecoveryTimeNs)
		}
	}
}

func TestRepeatedAcceptWritesManifestOfInterruptedCall(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	path := getManifestPath(c.exchange, "a")
	staleManifest := require.Value(os.ReadFile(path))
	c.runSteps("ca", c.accept)
	c.requireNoError(os.WriteFile(path, staleManifest, 0o600))
	require.ErrorIs(t, c.runStep("a", c.accept), errAccepted)
	c.requireNoError(c.rotateKeys("c", "a+c"))
	c.requireNoError(c.acceptKeys("a", "c"))
}

func TestRepeatedFinishReshareNamesCompletedOutput(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	output := filepath.Join(c.root, "replacement")
	c.requireNoError(os.Rename(output, durable.GetStagingPath(output)))
	c.runSteps("a", func(d *Directory) error {
		return writeJSON(filepath.Join(d.path, pendingOutputName), pendingOutput{formatVersion, output, d.state.OutputCount}, 0o600)
	})
	c.requireError(c.runStep("a", func(d *Directory) error {
		return d.FinishReshare(filepath.Join(c.root, "replacement-bundle", TranscriptName), output)
	}), "now has the complete output")
	c.requireNoError(c.applyUpdate("replacement", firstExecutor))
}

// interruptAccept makes Accept fail after it has saved the state, with a directory at the manifest's path.
func (c ceremony) interruptAccept(company string) {
	path := getManifestPath(c.exchange, company)
	c.requireNoError(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	c.requireError(c.runStep(company, c.accept), filepath.Base(path))
	c.requireNoError(os.Remove(path))
}

func checkPairFormat(d *Directory) error {
	return d.CheckFormatApproved(d.company.Parameters.ComputeCollectionID("a+c"))
}

func TestRepeatedAcceptChangesFormat(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	for _, company := range []string{"a", "c"} {
		c.interruptAccept(company)
		require.ErrorIs(t, c.runStep(company, c.accept), errAccepted)
		c.runSteps(company, checkPairFormat)
	}
}

func TestKnownBugRepeatedAcceptAfterUpdateOmitsFormatChange(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	c.interruptAccept("a")
	c.requireNoError(c.writeUpdates("early"))
	require.ErrorIs(t, c.runStep("a", c.accept), errAccepted)
	require.ExpectFailure(t, c.runStep("a", checkPairFormat))

	// The README names this workaround.
	c.runSteps("a", func(d *Directory) error {
		_, err := d.UpgradeCollections(c.exchange)
		return err
	}, checkPairFormat)
}
