package company

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// profileFile is a saved profile with its first credential.
type profileFile struct {
	*wire.ClientProfile
	path        string
	credential  *wire.Credential
	fingerprint transport.Fingerprint
}

func (c ceremony) writeProfile(write func(path string) error) profileFile {
	c.Helper()
	file := profileFile{path: filepath.Join(c.TempDir(), "profile.json"), credential: &wire.Credential{}}
	c.requireNoError(write(file.path))
	file.ClientProfile = require.Value(config.LoadClientProfile(file.path))
	c.requireNoError(file.credential.UnmarshalVT(file.Credentials[0].Credential))
	file.fingerprint = transport.ComputeKeyFingerprint(require.Value(x509.ParseCertificate(file.Tls.Certificate)))
	return file
}

func (c ceremony) issueProfile(d *Directory, spec provision.ClientSpec) profileFile {
	spec.Lifetime = time.Hour
	return c.writeProfile(func(path string) error { return d.IssueClient(spec, path) })
}

func (c ceremony) reissueProfile(d *Directory, original profileFile) profileFile {
	return c.writeProfile(func(path string) error { return d.ReissueClient(original.path, "", path) })
}

func TestReissuedProfileKeepsKeyAndPermissions(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	original := c.issueProfile(d, provision.ClientSpec{Name: "app", Roles: []string{"clerk"}, ReadOnly: true, Scopes: []provision.Scope{ParseScope("a:all")}})
	c.requireNoError(os.RemoveAll(filepath.Join(d.path, clientsDirectoryName)))
	d.env.Now = d.env.Now.Add(time.Minute)
	if reissued := c.reissueProfile(d, original); len(reissued.Credentials) != 1 || !proto.Equal(reissued.credential, original.credential) {
		t.Errorf("the first of %d credentials is %v, expected only %v", len(reissued.Credentials), reissued.credential, original.credential)
	}
	if clients := require.Value(d.ListClients()); len(clients) != 1 || !slices.Equal(clients[0].Scopes, []string{"a:all"}) {
		t.Errorf("the directory lists %+v, expected one client with the scope a:all", clients)
	}

	forged := c.writeProfile(func(path string) error {
		profile, credential := proto.CloneOf(original.ClientProfile), proto.CloneOf(original.credential)
		credential.ReadOnly = false
		profile.Credentials[0].Credential = wire.Encode(credential)
		return config.SaveClientProfile(path, profile)
	})
	c.requireError(d.ReissueClient(forged.path, "", forged.path), "lacks the company's signature")
	c.requireError(d.ReissueClient(original.path, "", forged.path), "already exists")
	require.Value(d.RevokeClients([]string{"app"}, nil, filepath.Join(t.TempDir(), "revocation.json")))
	require.ErrorIs(t, d.ReissueClient(original.path, "", original.path), ErrProfileEnded)
}

// Format 1 stored an outcome under one profile's key, so only a profile that lists its siblings may retry after the upgrade.
func TestUpgradeRejectsProfilesUntilTheyListTheirSiblings(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	var first, second, reissued profileFile
	c.runSteps("a", func(d *Directory) (err error) {
		first, second = c.issueProfile(d, provision.ClientSpec{Name: "app"}), c.issueProfile(d, provision.ClientSpec{Name: "app"})
		for _, client := range require.Value(d.ListClients()) {
			client.HasNamedOutcomes, client.CertificateFingerprint = false, nil // v0.1.0 recorded neither.
			c.requireNoError(d.saveClient(client))
		}
		return nil
	})
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	c.runSteps("a", c.accept, func(d *Directory) error {
		c.requireError(d.ReissueClient(first.path, "", first.path), "cordon collection upgrade")
		require.Value(d.UpgradeCollections(c.exchange))
		reissued = c.reissueProfile(d, first)
		return nil
	})
	if expected := submission.EncodeFormat1ClientIDs([][]byte{second.credential.PublicKey}); !bytes.Equal(reissued.credential.Format1ClientIds, expected) {
		t.Errorf("the reissued profile lists the IDs %x, expected %x", reissued.credential.Format1ClientIds, expected)
	}
	if !reissued.NeedsUpgradedClient {
		t.Error("a client of v0.1.0 accepts the reissued profile")
	}
	c.updateNodes("upgrade", firstOrderer)
	rejected := require.Value(transport.ParseFingerprints(c.readConfig(firstOrderer).RevokedCertificates))
	if len(rejected) != 2 || !rejected[first.fingerprint] || !rejected[transport.ComputeNameFingerprint("app", time.Unix(second.IssuedAt, 0))] {
		t.Errorf("the orderer rejects %d certificates, expected the two original ones", len(rejected))
	}
}

func TestRevocationOfUnrecordedKeyNamesItsCertificate(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	revoked, path := c.issueProfile(d, provision.ClientSpec{Name: "app"}), filepath.Join(t.TempDir(), "revocation.json")
	key := require.Value(d.ListClients())[0].Key
	if c.issueProfile(d, provision.ClientSpec{Name: "app"}).fingerprint == revoked.fingerprint {
		t.Error("two profiles have one TLS key")
	}
	c.requireNoError(os.RemoveAll(filepath.Join(d.path, clientsDirectoryName)))
	require.Value(d.RevokeClients(nil, []string{key}, path))
	if notices := require.Value(config.LoadRevocations(path)).CertificateRevocations; len(notices) != 1 || !bytes.Equal(notices[0].Fingerprints, revoked.fingerprint[:]) {
		t.Errorf("the file revokes the certificates %v, expected %x", notices, revoked.fingerprint)
	}
}

func TestRebuiltRecordHasPermissions(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	original := c.issueProfile(d, provision.ClientSpec{
		Name: "app", Roles: []string{"clerk", "doctor"}, Readable: []string{"*:lot/", "a:site/"}, Writable: []string{"all:scan/"}, ServesUsers: true,
	})
	formatRecord := func() string {
		record := require.Value(d.ListClients())[0]
		return fmt.Sprint(record.Role, record.Readable, record.Writable, record.ServesUsers)
	}
	expected := formatRecord()
	c.requireNoError(os.RemoveAll(filepath.Join(d.path, clientsDirectoryName)))
	require.Value(d.RecordProfiles([]string{original.path}))
	if actual := formatRecord(); actual != expected {
		t.Errorf("the rebuilt record has %s, expected %s", actual, expected)
	}
}
