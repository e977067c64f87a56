package company

import (
	"cmp"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// ErrProfileEnded is the error of ReissueClient for a profile that no executor would accept.
var ErrProfileEnded = errors.New(`the profile is revoked or has expired; run "cordon client issue" for a new key`)

// ReissueClient writes a current profile with the key, permissions and expiry of the one at profilePath.
// newName may be empty. outputPath must not exist, unless it is profilePath.
func (d *Directory) ReissueClient(profilePath, newName, outputPath string) error {
	if outputPath != profilePath {
		if err := durable.CheckAbsent(outputPath); err != nil {
			return err
		}
	}
	member, err := d.joinAsIssuer()
	if err != nil {
		return err
	}
	original, record, err := d.loadIssuedProfile(member, profilePath)
	if err != nil {
		return err
	}
	if !record.RevokedAt.IsZero() || record.ExpiresAt.Before(d.env.Now) {
		return fmt.Errorf("%s: %w", profilePath, ErrProfileEnded)
	}
	record.Name = cmp.Or(newName, record.Name)
	if err := checkClientName(record.Name); err != nil {
		return err
	}
	format1Keys, err := d.listFormat1Keys(member, record.Name, record.Key)
	if err != nil {
		return err
	}
	hasAllRevocations, err := d.hasAllRevocations()
	if err != nil {
		return err
	}
	client := provision.ClientSpec{Name: record.Name, Follows: record.Following != nil, Format1Keys: format1Keys}
	var profile *wire.ClientProfile
	if addsCollections := client.Follows && hasAllRevocations; d.isEarlierProfile(original) {
		if client.Follows && !hasAllRevocations {
			d.warnings = append(d.warnings, `the new profile lacks the collections that the earlier one has learned, because the directory may lack revocations; `+
				`compare "cordon client list" with your records, run "cordon company resume-clients", and reissue it again`)
		}
		record.copyPermissions(&client)
		profile, err = member.ReissueEarlierProfile(d.env, original, client, record.ExpiresAt.Unix(), addsCollections, d.findOrdererAddress)
		if err == nil {
			if err := d.checkProfileAdoptions(member, profile); err != nil {
				return fmt.Errorf("%s is unchanged, because its collections may refuse a new one: %w", profilePath, err)
			}
		}
	} else {
		profile, err = member.ReissueClientProfile(d.env, original, client, addsCollections, d.findOrdererAddress)
	}
	if err == nil && client.Follows {
		record.Following, err = d.saveFollowing(profile)
	}
	if err != nil {
		return err
	}
	if err := d.saveClient(record); err != nil {
		return err
	}
	return config.SaveClientProfile(outputPath, profile)
}

// RecordProfiles adds the profiles at paths to the directory's clients unless it has them, and returns their keys.
func (d *Directory) RecordProfiles(paths []string) (keys []string, _ error) {
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		_, record, err := d.loadIssuedProfile(member, path)
		if err == nil {
			err = d.saveClient(record)
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, record.Key)
	}
	return keys, nil
}

// loadIssuedProfile returns a profile of this company, and its record. Without a stored record, it builds one from the profile.
func (d *Directory) loadIssuedProfile(member *provision.Member, path string) (profile *wire.ClientProfile, record IssuedClient, err error) {
	if profile, err = config.LoadClientProfile(path); err != nil {
		return nil, record, err
	}
	if d.isEarlierProfile(profile) {
		record, err = d.loadEarlierRecord(profile, path)
		return profile, record, err
	}
	credentials, err := member.VerifyCredentials(profile)
	var certificate *x509.Certificate
	if err == nil {
		certificate, err = member.TLSAuthority.VerifyIdentity(profile.Tls)
	}
	if err != nil {
		return nil, record, fmt.Errorf("%s is no profile of company %q: %w", path, d.getName(), err)
	}
	first := credentials[0]
	key := hex.EncodeToString(first.PublicKey)
	if err = readJSON(filepath.Join(d.path, clientsDirectoryName, key+".json"), &record, &record.FormatVersion); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if record.Name == "" {
		record = IssuedClient{
			Key: key, Name: first.ClientName, Scopes: formatScopes(member.ListScopes(credentials)), ReadOnly: first.ReadOnly,
			AdministersContracts: first.AdministersContracts, HasNamedOutcomes: profile.NeedsUpgradedClient,
			IssuedAt: time.Unix(profile.IssuedAt, 0).UTC(), ExpiresAt: time.Unix(first.NotAfter, 0).UTC(), RevokedAt: record.RevokedAt,
		}
		record.setPermissions(member.DescribePermissions(credentials))
	}
	if fingerprint := transport.ComputeKeyFingerprint(certificate); len(record.CertificateFingerprint) == 0 && !profile.NeedsUpgradedClient {
		record.CertificateFingerprint = fingerprint[:]
	}
	if err == nil && record.Following == nil && transport.IsFollowing(certificate, d.env.Now) {
		record.Following, err = d.saveFollowing(profile)
	}
	return profile, record, err
}

// isEarlierProfile reports whether profile is of this company, and predates its authority key.
func (d *Directory) isEarlierProfile(profile *wire.ClientProfile) bool {
	manifest := ledger.FindEncodedCompany(profile.Directory, d.company.GetID())
	return profile.Company == d.company.Manifest.Id && ledger.ExtendsAuthorities(d.company.Manifest, manifest) && ledger.GetAuthorityEpoch(manifest) < d.getAuthorityEpoch()
}

// loadEarlierRecord builds no record from profile, which a thief of the replaced key may have issued.
func (d *Directory) loadEarlierRecord(profile *wire.ClientProfile, path string) (record IssuedClient, _ error) {
	publicKey, err := crypto.DerivePublicKey(profile.SigningSeed)
	if err == nil {
		err = readJSON(filepath.Join(d.path, clientsDirectoryName, hex.EncodeToString(publicKey)+".json"), &record, &record.FormatVersion)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && record.Name == "" {
		err = fmt.Errorf(`%s is signed by a replaced authority key, and the directory has no record of its key %x; run "cordon client issue" for a new one`, path, publicKey)
	}
	return record, err
}

// copyPermissions reverses recordClient.
func (c IssuedClient) copyPermissions(client *provision.ClientSpec) {
	client.ReadOnly, client.AdministersContracts, client.ServesUsers = c.ReadOnly, c.AdministersContracts, c.ServesUsers
	client.Roles, client.Readable, client.Writable = c.Roles, c.Readable, c.Writable
	if len(c.Roles) == 0 {
		client.Roles = strings.Split(c.Role, ",")
	}
	for _, scope := range c.Scopes {
		client.Scopes = append(client.Scopes, ParseScope(scope))
	}
}

// retireFormat1Profiles makes the orderers reject every profile that v0.1.0 has issued, until it is reissued.
// Such a profile does not list the later keys of its name, so its retry of their transactions of format 1 could execute again.
func (d *Directory) retireFormat1Profiles() error {
	clients, err := d.ListClients()
	for _, client := range clients {
		if !client.HasNamedOutcomes {
			client.IsCertificateRetired = true
			err = cmp.Or(err, d.saveClient(client))
		}
	}
	return err
}
