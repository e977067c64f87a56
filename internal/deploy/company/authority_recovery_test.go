package company

import (
	"errors"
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

func TestNextRecoveryKeyAloneOpensRotatedDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	protect := func(identityPath, recoveryKeyPath string) {
		c.runSteps("a", func(d *Directory) error {
			_, err := d.Protect(Protection{Secrets: vault.Secrets{IdentityPath: identityPath}, RecoveryKeyPath: recoveryKeyPath})
			return err
		})
	}
	// Without a terminal, a recovery key includes the operator's identity.
	firstIdentity, earlierKey := filepath.Join(t.TempDir(), "identity"), filepath.Join(t.TempDir(), "earlier.key")
	protect(firstIdentity, "")
	c.requireNoError(keybackup.CreateRecoveryKey(earlierKey, earlierKey+".pub", require.Value(os.ReadFile(firstIdentity))))
	protect(firstIdentity, earlierKey)
	c.updateAndConfirm("pin", c.listNodes()...)

	options := RotationOptions{RecoveryKeyPath: earlierKey, NextRecoveryKeyPath: c.createRecoveryKey()}
	_, err := c.rotateAuthority("a", options)
	c.requireError(err, "would not open the directory")
	protect(firstIdentity, options.NextRecoveryKeyPath)
	_, err = c.rotateAuthority("a", options)
	c.requireError(err, "would still open the directory")
	protect(filepath.Join(t.TempDir(), "identity"), options.NextRecoveryKeyPath)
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

func TestKnownBugRecoveredDirectoryWithFollowersHasNoOpenStep(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		c.issueProfile(d, provision.ClientSpec{Name: "app", Follows: true})
		return nil
	})
	c.backUpDirectory()()
	var violation error
	if !c.hasNextStep("resume-clients") {
		violation = errors.New("no step asks for resume-clients, without which no profile learns a collection")
	}
	require.ExpectFailure(t, violation, "no step asks")
}
