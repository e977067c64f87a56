package company

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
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
	path := GetManifestPath(c.exchange, "a")
	staleManifest := require.Value(os.ReadFile(path))
	c.runSteps("ca", c.accept)
	c.requireNoError(os.WriteFile(path, staleManifest, 0o600))
	require.ErrorIs(t, c.runStep("a", c.accept), ErrAccepted)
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
	path := GetManifestPath(c.exchange, company)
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
		require.ErrorIs(t, c.runStep(company, c.accept), ErrAccepted)
		c.runSteps(company, checkPairFormat)
	}
}

func TestRepeatedAcceptAfterUpdateChangesFormat(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	for _, company := range []string{"a", "c"} {
		c.interruptAccept(company)
		c.runSteps(company, func(d *Directory) error {
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, "early-"+company)})
			return err
		})
		for range 2 {
			require.ErrorIs(t, c.runStep(company, c.accept), ErrAccepted)
			c.runSteps(company, checkPairFormat, func(d *Directory) error {
				if count := len(d.state.Collections["a+c"].Agreement.RotatedSecrets); count != 1 {
					t.Errorf("%s has approved %d rotations, expected 1", company, count)
				}
				return nil
			})
		}
	}
}

func TestRepeatedAcceptAfterRecoveryChangesFormat(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	c.interruptAccept("a")
	c.requireError(c.runStep("c", c.accept), "still need their format change")
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("early", allOrderers...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	require.ErrorIs(t, c.runStep("a", c.accept), ErrAccepted)
	require.ErrorIs(t, c.runStep("c", c.accept), ErrAccepted)
	c.runSteps("ac", checkPairFormat)
}

// An existing output makes the repetition fail, and the next update omits an unrecorded revocation.
func TestRevocationIsRecordedBeforeItsFileExists(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	outputPath, clientsPath := filepath.Join(c.root, "revocation.json"), filepath.Join(c.root, "a", clientsDirectoryName)
	revokeClient := func(d *Directory) error {
		_, err := d.RevokeClients(nil, []string{strings.Repeat("ab", 32)}, outputPath)
		return err
	}
	// A dangling link interrupts the command when it writes the record.
	c.requireNoError(os.Symlink("absent", clientsPath))
	c.requireError(c.runStep("a", revokeClient), clientsPath)
	c.requireNoError(os.Remove(clientsPath))
	c.runSteps("a", revokeClient)
}

func TestSecondBundleAfterRecoveryKeepsPartnersReplacement(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.runSteps("b", func(d *Directory) error {
		_, err := d.ReplaceNode(BundleOptions{
			Inventory: &wiring.Inventory{}, NodeNames: []string{"b-s0-orderer1"}, OutputDirectory: filepath.Join(c.root, "replacement"),
		})
		return errors.Join(err, d.PublishManifest(c.exchange))
	})
	updateOrderers := func(output string) {
		c.runSteps("a", func(d *Directory) error {
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output), ExchangeDirectory: c.exchange})
			return err
		})
		c.requireNoError(errors.Join(c.applyUpdate(output, firstOrderer), c.applyUpdate(output, "a-s0-orderer1")))
	}
	recoverState := func(d *Directory) error {
		_, err := d.RecoverState([]string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")})
		return err
	}
	writeBundle := func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{
			Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "second"), ReusedConfigPath: c.getConfigPath(firstOrderer),
		})
		return err
	}
	updateOrderers("current")
	c.replaceTree(companyPath, backupPath)
	c.runSteps("a", recoverState)
	c.requireError(c.runStep("a", writeBundle), `lacks the replacement of an orderer of "b"`)
	c.requireError(c.runStep("a", recoverState), "already recovered")
	updateOrderers("recovered")
	c.runSteps("a", writeBundle)
}

func TestSecondBundleAfterRecoveryKeepsPartnersAddress(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("current", allOrderers...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	moved, movedPath := c.readConfig(firstOrderer), filepath.Join(c.root, "moved.json")
	for _, peer := range moved.Peers {
		if ledger.NodeID(peer.Node).Cluster().Company != ledger.NodeID(moved.Node).Cluster().Company {
			peer.Address = "127.0.0.99" + peer.Address[strings.LastIndex(peer.Address, ":"):]
		}
	}
	c.requireNoError(config.SaveNodeConfig(movedPath, moved))
	writeBundle := func(configPath string) error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.WriteBundles(BundleOptions{
				Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "second"), ReusedConfigPath: configPath,
			})
			return err
		})
	}
	c.requireError(writeBundle(movedPath), "lacks the address 127.0.0.99")
	c.requireNoError(writeBundle(c.getConfigPath(firstOrderer)))
}

func TestUnwritableOutputRecordsNoRevocation(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	outputDirectory := filepath.Join(c.root, "media")
	c.requireNoError(os.Symlink("absent", outputDirectory))
	c.requireError(c.runStep("a", func(d *Directory) error {
		_, err := d.RevokeClients(nil, []string{strings.Repeat("ab", 32)}, filepath.Join(outputDirectory, "revocation.json"))
		return err
	}), outputDirectory)
	if records, _ := os.ReadDir(filepath.Join(c.root, "a", clientsDirectoryName)); len(records) > 0 {
		t.Errorf("the failed command wrote %d client records, expected none", len(records))
	}
}

// A file can be created in the output's cleaned directory, but no rename to the output can succeed.
func TestFailedWriteOfRevocationRecordsNothing(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	require.ErrorIs(t, c.runStep("a", func(d *Directory) error {
		_, err := d.RevokeClients(nil, []string{strings.Repeat("ab", 32)}, c.root+"/absent/../revocation.json")
		return err
	}), os.ErrNotExist)
	if records, _ := os.ReadDir(filepath.Join(c.root, "a", clientsDirectoryName)); len(records) > 0 {
		t.Errorf("the failed command wrote %d client records, expected none", len(records))
	}
}

func TestRevocationToDirectoryPathRecordsNothing(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	err := c.runStep("a", func(d *Directory) error {
		_, err := d.RevokeClients(nil, []string{strings.Repeat("ab", 32)}, c.root+"/absent/")
		return err
	})
	if records, _ := os.ReadDir(filepath.Join(c.root, "a", clientsDirectoryName)); err == nil || len(records) > 0 {
		t.Errorf("got the error %v and %d client records, expected an error and no record", err, len(records))
	}
}

func TestRepeatedFinishReshareMarksReplacedExecutor(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceUnconfirmed("a-s0-executor1", &wiring.Inventory{})
	c.runSteps("a", func(d *Directory) error {
		return d.FinishReshare(filepath.Join(c.root, "replacement-bundle", TranscriptName), filepath.Join(c.root, "repeated"))
	})
	if markers := c.listPaths("repeated/" + firstExecutor + "/*.replaced"); len(markers) != 1 || filepath.Base(markers[0]) != "a-s0-executor1.replaced" {
		t.Errorf("the repeated update has the markers %q, expected that of a-s0-executor1", markers)
	}
}
