package company

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// requireSuspension checks the orderer's update in output, and the directory's open steps.
func (c ceremony) requireSuspension(output string, expected bool) {
	c.Helper()
	suspension := c.readUpdate(filepath.Join(c.root, output, "a-s0-orderer0")).Update.Config.ClientSuspension
	c.runSteps("a", func(d *Directory) error {
		steps, err := d.ListNextSteps()
		isListed := slices.ContainsFunc(steps, func(step string) bool { return strings.Contains(step, "resume-clients") })
		if isSuspended := suspension != nil && !suspension.IsLifted; isSuspended != expected || isListed != expected {
			c.Errorf("%s has the suspension %v, and the open steps are %q", output, suspension, steps)
		}
		return err
	})
}

func (c ceremony) replaceIdentityWithCopy() {
	path := filepath.Join(c.root, "a", daemon.IdentityFileName)
	c.requireNoError(os.WriteFile(path+".copy", require.Value(os.ReadFile(path)), 0o600))
	c.requireNoError(os.Rename(path+".copy", path))
}

// The survivor may have been down during a revocation.
func TestRestoreFromCopiedDirectorySuspendsClientsDespiteSurvivingOrderer(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceIdentityWithCopy()
	c.runSteps("a", func(d *Directory) error {
		options := RestoreOptions{UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0"}
		return d.WriteRestore(require.Value(c.planRestore(d, restoreInput{isSurvivor: true})), options)
	})
	c.requireSuspension("restore", true)
}

func TestRestoreFromCopiedDirectorySuspendsEarlierClients(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lost := c.readConfig("a-s0-orderer0")
	c.restoreOrderer("original", lost)
	c.requireSuspension("original", false)

	c.replaceIdentityWithCopy()
	c.restoreOrderer("copy", lost)
	c.requireSuspension("copy", true)
	c.requireNoError(c.writeUpdates("unconfirmed"))
	c.requireSuspension("unconfirmed", true)

	c.runSteps("a", (*Directory).ResumeClients)
	c.restoreOrderer("confirmed", lost)
	c.requireSuspension("confirmed", false)
}

func TestRestoreListsLostPurgesAndSuspendsEarlierClients(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	input := restoreInput{modifyReport: func(role ledger.Role, report *wire.CollectionReport) bool {
		if role == ledger.RoleExecutor && report.Name == "a" {
			report.Purges = []*wire.PurgedKey{{Key: []byte("patient/1"), Position: 5}}
		}
		return true
	}}
	c.runSteps("a", func(d *Directory) error {
		plans := require.Value(c.planRestore(d, input))
		if description := restoreplan.Describe(plans, time.Now()); !strings.Contains(description, `"patient/1"`) {
			t.Errorf("the plan %q lacks the purged key", description)
		}
		return d.WriteRestore(plans, RestoreOptions{UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0"})
	})
	c.requireSuspension("restore", true)
}

// "cp" and "rsync" keep the inode of the identity file.
func TestRestoreFromBackupWrittenOverDirectorySuspendsClients(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lost, path := c.readConfig("a-s0-orderer0"), filepath.Join(c.root, "a", daemon.IdentityFileName)
	revokeClient := func(keyByte string) {
		c.runSteps("a", func(d *Directory) error {
			_, err := d.RevokeClients(nil, []string{strings.Repeat(keyByte, 32)}, filepath.Join(t.TempDir(), "revocation.json"))
			return err
		})
	}
	backup := require.Value(os.ReadFile(path))
	revokeClient("ab")
	c.restoreOrderer("original", lost)
	c.requireSuspension("original", false)

	c.requireNoError(os.WriteFile(path, backup, 0o600))
	revokeClient("cd") // A copy stays one.
	c.restoreOrderer("copy", lost)
	c.requireSuspension("copy", true)
}

// Nothing tells a directory of v0.3.0 from a backup of it that lacks a revocation.
func TestDirectoryWithoutIdentityCountsAsCopyUntilConfirmed(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lost := c.readConfig("a-s0-orderer0")
	c.requireNoError(os.Remove(filepath.Join(c.root, "a", daemon.IdentityFileName)))
	c.requireNoError(c.writeUpdates("upgrade"))
	c.restoreOrderer("unconfirmed", lost)
	c.requireSuspension("unconfirmed", true)

	c.runSteps("a", (*Directory).ResumeClients)
	c.restoreOrderer("confirmed", lost)
	c.requireSuspension("confirmed", false)
}

// "cp -al" links the identity file into the backup.
func TestRestoreFromHardLinkedBackupSuspendsClients(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	path, backupPath := filepath.Join(c.root, "a", daemon.IdentityFileName), filepath.Join(c.root, "linked")
	c.requireNoError(os.Link(path, backupPath))
	c.runSteps("a", (*Directory).ResumeClients, func(d *Directory) error {
		_, err := d.RevokeClients(nil, []string{strings.Repeat("ab", 32)}, filepath.Join(c.root, "revocation.json"))
		return err
	})
	c.requireNoError(os.Rename(backupPath, path))
	c.restoreOrderer("copy", c.readConfig(firstOrderer))
	c.requireSuspension("copy", true)
}

// Only an update with the field lifts a suspension that the directory's backup lacks.
func TestResumeClientsLiftsUnknownSuspensionOnlyAfterRecovery(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	resumeAndUpdate := func(output string) *wire.ClientSuspension {
		c.runSteps("a", (*Directory).ResumeClients)
		c.updateNodes(output)
		return c.readUpdate(filepath.Join(c.root, output, firstOrderer)).Update.Config.ClientSuspension
	}
	restore := c.backUpDirectory()
	if suspension := resumeAndUpdate("advance"); suspension != nil {
		t.Errorf("the update has the suspension %v, expected none", suspension)
	}
	restore()
	c.requireNoError(c.recoverFromNodes(allOrderers...))
	if suspension := resumeAndUpdate("recovered"); !suspension.GetIsLifted() {
		t.Errorf("the update has the suspension %v, expected a lifted one", suspension)
	}
}
