package company

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// rotateAndAccept replaces the authority key of company a, and makes each of partners accept the new one.
func (c ceremony) rotateAndAccept(recoveryKeyPath, partners string) {
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKeyPath}))
	c.runSteps(partners, func(d *Directory) error {
		_, err := d.ReplacePeerKeys(c.getManifestPath("a"), c.fingerprints["a"])
		return err
	})
}

func TestReissueWaitsForAdoptionInProfilesCollections(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	var unscoped, scoped profileFile
	c.runSteps("a", func(d *Directory) error {
		unscoped = c.issueProfile(d, provision.ClientSpec{Name: "app"})
		scoped = c.issueProfile(d, provision.ClientSpec{Name: "private", Scopes: []provision.Scope{ParseScope("a")}})
		return nil
	})
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateNodes("first", c.listNodes()...)
	reissueProfile := func(profile profileFile) error {
		return c.runStep("a", func(d *Directory) error { return d.ReissueClient(profile.path, "", profile.path) })
	}
	c.confirmAdoptions("a", "all")
	c.requireError(reissueProfile(unscoped), `shows the new key in ["a+b"]`)
	c.requireNoError(reissueProfile(scoped))
	c.confirmAdoptions("a", "all", "a+b")
	c.requireNoError(reissueProfile(unscoped))
}

// Profiles of the earlier authority key could not verify the release key that a resharing certifies.
func TestReshareWaitsForRetirement(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateAndConfirm("first", c.listNodes()...)
	replaceExecutor := func(d *Directory) error {
		return d.ReplaceExecutors(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{firstExecutor}, OutputDirectory: filepath.Join(c.root, "replacement")})
	}
	c.requireError(c.runStep("a", replaceExecutor), "retire-authority")
	c.retireAuthority()
	c.runSteps("a", replaceExecutor)
}

func TestCollectionProposedBeforeRotationNeverTrustsEarlierKey(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	propose := c.buildProposeStep(allCollections + ", {members: [a, c]}")
	c.runSteps("ac", propose)
	c.rotateAndAccept(recoveryKey, "c")
	c.runSteps("c", propose)
	c.requireError(c.runStep("a", c.sign), "propose again")
	c.runSteps("ac", propose, c.sign, c.accept)
	c.runSteps("c", func(d *Directory) error {
		directory := require.Value(d.join()).Directory
		if epochs := ledger.NewGenesisHeader(directory.FindCollection(directory.ComputeCollectionID("a+c"))).GetAuthorityEpochs(); epochs.TrustsCredentials(1, 0) {
			t.Errorf("the collection starts with the authority epochs %v, expected only epoch 1 of company a", epochs)
		}
		return nil
	})
}

func TestCollectionSignedBeforeRotationIsNotAccepted(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	c.runSteps("ac", c.buildProposeStep(allCollections+", {members: [a, c]}"), c.sign)
	c.rotateAndAccept(recoveryKey, "c")
	c.runSteps("ac", c.sign)
	for _, name := range []string{"a", "c"} {
		c.requireError(c.runStep(name, c.accept), "rename the collection")
	}
	c.runSteps("ac", c.buildProposeStep(allCollections+", {name: renamed, members: [a, c]}"), c.sign, c.accept)
}
