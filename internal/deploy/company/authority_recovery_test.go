package company

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) protectDirectory(identityPath, recoveryKeyPath string) {
	c.runSteps("a", func(d *Directory) error {
		_, err := d.Protect(Protection{Secrets: vault.Secrets{IdentityPath: identityPath}, RecoveryKeyPath: recoveryKeyPath})
		return err
	})
}

func TestNextRecoveryKeyAloneOpensRotatedDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	// Without a terminal, a recovery key includes the operator's identity.
	firstIdentity, earlierKey := filepath.Join(t.TempDir(), "identity"), filepath.Join(t.TempDir(), "earlier.key")
	c.protectDirectory(firstIdentity, "")
	c.requireNoError(keybackup.CreateRecoveryKey(earlierKey, earlierKey+".pub", require.Value(os.ReadFile(firstIdentity))))
	c.protectDirectory(firstIdentity, earlierKey)
	c.updateAndConfirm("pin", c.listNodes()...)

	options := RotationOptions{RecoveryKeyPath: earlierKey, NextRecoveryKeyPath: c.createRecoveryKey()}
	_, err := c.rotateAuthority("a", options)
	c.requireError(err, "would not open the directory")
	c.protectDirectory(firstIdentity, options.NextRecoveryKeyPath)
	_, err = c.rotateAuthority("a", options)
	c.requireError(err, "would still open the directory")
	c.protectDirectory(filepath.Join(t.TempDir(), "identity"), options.NextRecoveryKeyPath)
	require.Value(c.rotateAuthority("a", options))
}

func TestReissueFromCopyReportsOmittedCollections(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	var original profileFile
	c.runSteps("a", func(d *Directory) error {
		original = c.issueProfile(d, provision.ClientSpec{Name: "app", Follows: true})
		return nil
	})
	c.backUpDirectory()()
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateNodes("first", c.listNodes()...)
	c.confirmAdoptions("a", "all", "a+b")
	for _, isResumed := range []bool{false, true} {
		c.runSteps("a", func(d *Directory) error {
			if isResumed {
				c.requireNoError(d.ResumeClients())
			}
			c.reissueProfile(d, original)
			if hasWarning := slices.ContainsFunc(d.ListWarnings(), func(text string) bool { return strings.Contains(text, "resume-clients") }); hasWarning == isResumed {
				t.Errorf("with isResumed=%t, the warnings are %q", isResumed, d.ListWarnings())
			}
			return nil
		})
	}
}

func TestRecoveredDirectoryWithFollowersAsksForResumeClients(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		c.issueProfile(d, provision.ClientSpec{Name: "app", Follows: true})
		return nil
	})
	c.backUpDirectory()()
	if !c.hasNextStep("resume-clients") {
		t.Error("no step asks for resume-clients, without which no profile learns a collection")
	}
	if c.runSteps("a", (*Directory).ResumeClients); c.hasNextStep("resume-clients") {
		t.Error("a step asks for resume-clients after that command")
	}
}

func TestUnpinnedRotationRequiresThatOnlyItsKeyOpensDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	identity, nextKey := filepath.Join(t.TempDir(), "identity"), filepath.Join(t.TempDir(), "next.key")
	c.protectDirectory(identity, c.createRecoveryKey())
	c.requireNoError(keybackup.CreateRecoveryKey(nextKey, nextKey+".pub", require.Value(os.ReadFile(identity))))
	options := RotationOptions{RecoveryKeyPath: nextKey, IsUnpinned: true}
	_, err := c.rotateAuthority("a", options)
	c.requireError(err, "is not the directory's recovery key")
	c.protectDirectory(identity, nextKey)
	_, err = c.rotateAuthority("a", options)
	c.requireError(err, "may have a copy of the directory's identity")
	c.protectDirectory(filepath.Join(t.TempDir(), "identity"), "")
	require.Value(c.rotateAuthority("a", options))
}
