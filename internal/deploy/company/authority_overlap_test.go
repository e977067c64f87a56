package company

import (
	"errors"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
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

// The new member cannot decrypt the first key after its rotation, so the members must approve the addition again.
func TestRepeatedAdditionNamesCurrentAuthorityKey(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.runSteps("bc", c.buildProposeStep("{members: [b, c]}, {name: all, members: [a, b, c]}"))
	c.runSteps("a", c.buildProposeStep("{name: all, members: [a, b, c]}"))
	c.runSteps("abc", c.sign, c.accept, c.writeAllBundles)
	var plan MembershipPlan
	addMember := func(sender string) func(*Directory) error {
		return func(d *Directory) (err error) {
			plan, err = d.ChangeMembers(MembershipOptions{Collection: "b+c", AddedMember: "a", ExchangeDirectory: c.exchange, Sender: sender, NeedsNewKey: sender == ""})
			return err
		}
	}
	c.runSteps("b", addMember(""))
	c.runSteps("c", addMember("b"))
	recoveryKey := c.createRecoveryKey()
	c.runSteps("a", func(d *Directory) error { return errors.Join(d.pinRecoveryKey(recoveryKey), d.saveState()) })
	c.updateAndConfirm("pin", c.listNodes()...)
	c.rotateAndAccept(recoveryKey, "bc")
	c.runSteps("b", addMember(""))
	c.runSteps("c", addMember("b"))
	c.runSteps("bc", func(d *Directory) error {
		collection := require.Value(d.join()).Directory.FindCollection(plan.collection.ID)
		if epoch := provision.FindLastAddition(collection).GetAddition().AuthorityEpoch; epoch != 1 {
			t.Errorf("%s has approved the addition with authority epoch %d, expected 1", d.getName(), epoch)
		}
		return nil
	})
}

func TestRepeatedAdditionOfRotatedCompanyNeedsFormat5(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	c.runSteps("ac", approveWithoutStates(ledger.Format4), func(d *Directory) error { return d.PublishManifest(c.exchange) })
	c.runSteps("a", func(d *Directory) error {
		plan := require.Value(d.ChangeMembers(MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange}))
		member, rotated := require.Value(d.join()), proto.CloneOf(d.getManifest("c").Company)
		rotated.LaterAuthorities = []*wire.Authority{{}}
		_, err := member.BuildAddition(member.Directory.FindCollection(plan.collection.ID), rotated)
		c.requireError(err, "must first have format 5")
		return nil
	})
}

func TestRotationEndsWithFirstWrittenUpdate(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateAndConfirm("first", c.listNodes()...)
	c.retireAuthority()
	c.updateNodes("retired", c.listNodes()...)
	c.confirmAdoptions("a", "all", "a+b")
	expectLastStep := func(when string, isExpected bool) {
		c.runSteps("a", func(d *Directory) error {
			if isLast := require.Value(d.FinishRotation("")); isLast != isExpected {
				t.Errorf("%s, FinishRotation returns %t, expected %t", when, isLast, isExpected)
			}
			return nil
		})
	}
	expectLastStep("after the confirmed retirement", true)
	var published Manifest
	c.requireNoError(readJSON(c.getManifestPath("a"), &published, &published.FormatVersion))
	if epoch := published.Company.FirstTrustedEpoch; epoch != 1 {
		t.Errorf("the published manifest trusts authority epoch %d, expected only epoch 1", epoch)
	}
	expectLastStep("after an update that failed", true)
	c.updateNodes("last")
	expectLastStep("after the last update", false)
}
