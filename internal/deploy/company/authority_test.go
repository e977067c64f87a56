package company

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) createRecoveryKey() string {
	path := filepath.Join(c.TempDir(), "recovery.key")
	c.requireNoError(keybackup.CreateRecoveryKey(path, path+".pub", nil))
	return path
}

// startPinnedCeremony returns the recovery key that the nodes of company a pin. Directory t is a thief's copy of a.
func startPinnedCeremony(t *testing.T) (_ ceremony, recoveryKeyPath string) {
	c := startBundledCeremony(t)
	recoveryKeyPath = c.createRecoveryKey()
	c.runSteps("a", func(d *Directory) error {
		c.requireNoError(d.pinRecoveryKey(recoveryKeyPath))
		return d.saveState()
	})
	c.updateAndConfirm("pin", c.listNodes()...)
	c.replaceTree(filepath.Join(c.root, "t"), filepath.Join(c.root, "a"))
	return c, recoveryKeyPath
}

func (c ceremony) rotateAuthority(name string, options RotationOptions) (fingerprint string, _ error) {
	if options.ExchangeDirectory == "" {
		options.ExchangeDirectory = c.exchange
	}
	err := c.runStep(name, func(d *Directory) (err error) {
		if fingerprint, err = d.RotateAuthority(options); err == nil {
			c.fingerprints[name] = fingerprint
		}
		return err
	})
	return fingerprint, err
}

func (c ceremony) writeThiefUpdates(output string, alterState func(*Directory)) {
	c.runSteps("t", func(d *Directory) error {
		alterState(d)
		_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output), CertificateLifetime: time.Hour})
		return err
	})
}

func (c ceremony) retireAuthority() {
	c.runSteps("a", func(d *Directory) error {
		_, err := d.RetireAuthority(true) // No node runs, so no log adopts the key.
		return err
	})
}

func TestThiefNeitherRotatesNorBlocksRotation(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	pin, thiefKey := c.readConfig(firstOrderer).AuthorityPin, c.createRecoveryKey()
	c.writeThiefUpdates("blocking", func(d *Directory) {
		_, d.company.AuthorityPin, _ = d.loadPinnedKey(thiefKey)
		d.state.Revision, d.state.ClientSuspension = math.MaxUint64-100, &wire.ClientSuspension{LastIssueSeconds: math.MaxInt64}
		c.requireNoError(d.RevokeOperators())
	})
	c.requireNoError(c.applyUpdate("blocking", firstOrderer))
	if len(pin) == 0 || !bytes.Equal(c.readConfig(firstOrderer).AuthorityPin, pin) {
		t.Fatal("an update has changed the pin")
	}

	_, err := c.rotateAuthority("t", RotationOptions{RecoveryKeyPath: thiefKey, ExchangeDirectory: t.TempDir()})
	c.requireError(err, "pin another recovery key")
	thiefExchange, oldKey := t.TempDir(), crypto.Signer(nil)
	c.runSteps("t", func(d *Directory) (err error) { oldKey, err = d.newAuthoritySigner(); return err })
	require.Value(c.rotateAuthority("t", RotationOptions{RecoveryKeyPath: thiefKey, ExchangeDirectory: thiefExchange, IsUnpinned: true, IsAfterTheft: true}))
	c.writeThiefUpdates("takeover", func(*Directory) {})
	c.requireError(c.applyUpdate("takeover", firstOrderer), "pinned recovery key has not signed")
	// The old key signs an envelope that names no new key, around a configuration that has one.
	path := filepath.Join(c.root, "takeover", firstOrderer)
	sealed := require.Value(envelope.Load(path))
	sealed.Authorities = nil
	sealed.Sign(oldKey)
	c.requireNoError(sealed.WriteFile(path))
	c.requireError(c.applyUpdate("takeover", firstOrderer), "installs other authority keys")
	c.runSteps("b", func(d *Directory) error {
		c.requireNoError(d.refreshPeers(thiefExchange))
		if ledger.GetAuthorityEpoch(d.state.Peers["a"].Company) > 0 || !strings.Contains(strings.Join(d.ListWarnings(), ""), "--replace-keys") {
			t.Errorf("the partner has taken a new key without its fingerprint, or has the warnings %q", d.ListWarnings())
		}
		_, err := d.ReplacePeerKeys(GetManifestPath(thiefExchange, "a"), c.fingerprints["a"])
		c.requireError(err, "does not have the fingerprint")
		return nil
	})

	restoreBackup := c.backUpDirectory()
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey, ExchangeDirectory: t.TempDir()}))
	c.requireNoError(c.writeUpdates("ordinary"))
	c.requireError(c.applyUpdate("ordinary", firstOrderer), "already at revision")
	restoreBackup()
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey, IsAfterTheft: true}))
	c.requireNoError(c.writeUpdates("first"))
	client, first := c.startUpdater(firstOrderer), require.Value(envelope.Load(filepath.Join(c.root, "first", firstOrderer)))
	c.requireNoError(client.UploadUpdate(t.Context(), first, filepath.Join(c.root, "first", firstOrderer)))
	if progress := c.applyUploaded(client, first); progress.Phase != updater.PhaseApplied || c.readConfig(firstOrderer).ClientSuspension != nil {
		t.Fatalf("the rotation's update ended with %+v, expected that it replaces the thief's", progress)
	}
	c.updateAndConfirm("second", c.listNodes()...)
	c.requireError(c.applyUpdate("first", firstOrderer), "already at revision")
	c.requireError(c.applyUpdate("blocking", firstFilter), "current authority key")
	c.retireAuthority()
	c.updateAndConfirm("third", c.listNodes()...)
}

func TestRetiredTLSAuthorityCertifiesNothing(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	stolen, stolenState := c.readConfig(firstOrderer), c.buildState(firstOrderer)
	// The partner has a manifest of the thief, which no later one would supersede.
	c.runSteps("t", func(d *Directory) error {
		d.state.Manifest.IssuedAtNs = math.MaxInt64 - 1
		return d.RevokeOperators()
	}, func(d *Directory) error { return writeJSON(c.getManifestPath("a"), d.state.Manifest, 0o644) })
	updatePartner := func(output string) *ledger.Directory {
		c.runSteps("b", func(d *Directory) error {
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output), ExchangeDirectory: c.exchange})
			return err
		})
		path := filepath.Join(c.root, "bundles/b/b-s0-orderer0/config.json")
		require.Value(update.Apply(t.Context(), path, filepath.Join(c.root, output, "b-s0-orderer0")))
		return require.Value(ledger.NewDirectory(require.Value(config.ReadNodeConfig(path)).Directory, crypto.NewSuite()))
	}
	updatePartner("poisoned")
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.runSteps("b", func(d *Directory) error {
		_, err := d.ReplacePeerKeys(c.getManifestPath("a"), c.fingerprints["a"])
		return err
	})
	c.updateAndConfirm("first", c.listNodes()...)
	if !proto.Equal(c.readConfig(firstOrderer).Supplements, stolen.Supplements) {
		t.Error("the profiles of the earlier key have lost their supplements during the overlap")
	}
	c.requireNoError(transport.CheckIdentity(updatePartner("overlap"), ledger.NodeID(stolen.Node), c.readConfig(firstOrderer).Tls))

	// While the old CA is trusted, it cannot redirect a node's updates.
	redirected := c.buildState(firstOrderer)
	redirected.Revision, redirected.EnvelopeKey = c.readConfig(firstOrderer).Revision, require.Value(envelope.DerivePublicKey(c.readConfig(firstFilter)))
	c.requireNoError(c.confirmSignedState(redirected, stolen.Tls))
	var profile profileFile
	c.runSteps("a", func(d *Directory) error { profile = c.issueProfile(d, provision.ClientSpec{Name: "app"}); return nil })
	for _, output := range []string{"second", "third"} {
		c.retireAuthority()
		c.updateAndConfirm(output, c.listNodes()...)
	}
	c.runSteps("a", func(d *Directory) error { return d.PublishManifest(c.exchange) })
	merged, _, err := supplement.NewProfile(profile.ClientProfile).Merge(findSupplement(c.readConfig(firstOrderer).Supplements, profile))
	c.requireNoError(err)
	for _, directory := range []*ledger.Directory{
		updatePartner("retired"), require.Value(ledger.NewDirectory(c.readConfig(firstFilter).Directory, crypto.NewSuite())),
		require.Value(ledger.NewDirectory(merged.Directory, crypto.NewSuite())),
	} {
		c.requireError(transport.CheckIdentity(directory, ledger.NodeID(stolen.Node), stolen.Tls), "is not issued by the TLS authority")
		c.requireNoError(transport.CheckIdentity(directory, ledger.NodeID(stolen.Node), c.readConfig(firstOrderer).Tls))
	}
	c.requireError(c.confirmSignedState(stolenState, stolen.Tls), "is not issued by the TLS authority")
	c.requireError(c.runStep("a", func(d *Directory) error { return d.CheckLostConfigs([]*wire.NodeConfig{stolen}) }), "before the retirement")
}

func TestLostRecoveryKeyNeedsFingerprintOnEachNode(t *testing.T) {
	t.Parallel()
	c, _ := startPinnedCeremony(t)
	nextKey, laterKey := c.createRecoveryKey(), c.createRecoveryKey()
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: nextKey, IsUnpinned: true}))
	c.requireNoError(c.writeUpdates("first"))
	applyWith := func(fingerprint string) error {
		_, err := update.ApplyWith(t.Context(), c.getConfigPath(firstFilter), filepath.Join(c.root, "first", firstFilter), update.Options{Fingerprint: fingerprint})
		return err
	}
	c.requireError(applyWith(""), "--fingerprint")
	c.requireError(applyWith(c.fingerprints["b"]), "does not have the fingerprint")
	c.requireNoError(applyWith(c.fingerprints["a"]))

	// The node now pins the new recovery key, which alone can name its successor.
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: nextKey, NextRecoveryKeyPath: laterKey}))
	c.updateNodes("second", firstFilter)
	_, err := c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: nextKey})
	c.requireError(err, "pin another recovery key")
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: laterKey}))
	c.updateNodes("third", firstFilter)
}

func TestBackupContinuesAfterItsPublishedRotation(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	restoreBackup := c.backUpDirectory()
	for range 2 {
		restoreBackup()
		require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
		c.runSteps("b", func(d *Directory) error {
			_, err := d.ReplacePeerKeys(c.getManifestPath("a"), c.fingerprints["a"])
			return err
		})
	}
	c.updateNodes("first", firstOrderer)
	_, err := c.rotateAuthority("t", RotationOptions{RecoveryKeyPath: recoveryKey, ExchangeDirectory: t.TempDir()})
	c.requireNoError(err)
	_, err = c.rotateAuthority("t", RotationOptions{RecoveryKeyPath: recoveryKey, ExchangeDirectory: t.TempDir()})
	c.requireError(err, "already replaced")
}

func TestCollectionOfEarlierFormatPreventsRotation(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	_, err := c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: c.createRecoveryKey(), IsUnpinned: true})
	c.requireError(err, "would keep trusting the old key")
}

func TestReissueAfterRotationTrustsOnlyTheRecord(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	var original profileFile
	c.runSteps("a", func(d *Directory) error {
		original = c.issueProfile(d, provision.ClientSpec{Name: "app", ReadOnly: true, Roles: []string{"a,b", "c"}, Scopes: []provision.Scope{ParseScope("a:all")}, Readable: []string{"a:lot/"}})
		forged := &wire.Credential{Company: 1, ClientName: "app", PublicKey: original.credential.PublicKey, Collection: original.credential.Collection, NotAfter: math.MaxInt32}
		original.Credentials = []*wire.SignedCredential{submission.IssueCredential(require.Value(d.newAuthoritySigner()), forged)}
		return config.SaveClientProfile(original.path, original.ClientProfile)
	})
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateNodes("first", c.listNodes()...)
	c.confirmAdoptions("a")
	c.runSteps("a", func(d *Directory) error {
		reissued := c.reissueProfile(d, original)
		reissued.credential.NotBefore = original.credential.NotBefore
		if !slices.Equal(wire.Encode(reissued.credential), wire.Encode(original.credential)) || submission.VerifyCredential(require.Value(d.join()).Directory, reissued.Credentials[0]) == nil {
			t.Errorf("the reissued credential is %v, expected %v under the new key", reissued.credential, original.credential)
		}
		return nil
	})
}

func TestDiscardingUpdatesDropsNoSharedCollection(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	restoreBackup := c.backUpDirectory()
	c.runSteps("ac", c.buildProposeStep(allCollections+", {members: [a, c]}"), c.sign, c.accept)
	c.updateNodes("lost", firstOrderer)
	restoreBackup()
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey, IsAfterTheft: true}))
	c.requireNoError(c.writeUpdates("first"))
	c.requireError(c.applyUpdate("first", firstOrderer), `lacks the node's descriptor of collection "a+c"`)
}

func TestOneOrderersStateDoesNotConfirmFormat(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	c.confirmRunningNodes(func(*nodestate.State) {}, c.listNodes()...)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.ApproveFormat(FormatOptions{})
		return err
	})
	options := RotationOptions{RecoveryKeyPath: c.createRecoveryKey(), IsUnpinned: true}
	for _, orderer := range []string{firstOrderer, "a-s0-orderer1"} {
		_, err := c.rotateAuthority("a", options)
		c.requireError(err, "would keep trusting the old key")
		c.confirmRunningNodes(func(state *nodestate.State) {
			for _, collection := range require.Value(ledger.NewDirectory(c.readConfig(orderer).Directory, crypto.NewSuite())).Collections {
				state.Collections = append(state.Collections, nodestate.Collection{ID: collection.ID, IsStarted: true, Format: ledger.Format5})
			}
		}, orderer)
	}
	require.Value(c.rotateAuthority("a", options))
}

// confirmAdoptions confirms states in which the named collections have adopted authority epoch 1.
func (c ceremony) confirmAdoptions(names ...string) {
	directory := require.Value(ledger.NewDirectory(c.readConfig(firstOrderer).Directory, crypto.NewSuite()))
	c.confirmRunningNodes(func(state *nodestate.State) {
		state.Collections = nil
		for _, name := range names {
			state.Collections = append(state.Collections, nodestate.Collection{ID: directory.ComputeCollectionID(name), IsStarted: true, Format: ledger.Format5, AuthorityEpoch: 1})
		}
	}, c.listNodes()...)
}

// The update's directory keeps the states of stopped nodes, which are older than the confirmed ones.
func TestRetirementWaitsForCollectionWithoutBlocks(t *testing.T) {
	t.Parallel()
	c, recoveryKey := startPinnedCeremony(t)
	require.Value(c.rotateAuthority("a", RotationOptions{RecoveryKeyPath: recoveryKey}))
	c.updateNodes("first", c.listNodes()...)
	retireAfter := func(adopted ...string) error {
		c.confirmAdoptions(adopted...)
		return c.runStep("a", func(d *Directory) error {
			_, err := d.RetireAuthority(false)
			return err
		})
	}
	c.requireError(retireAfter("a", "all"), `shows the new key in ["a+b"]`)
	c.requireNoError(retireAfter("a", "all", "a+b"))
}
