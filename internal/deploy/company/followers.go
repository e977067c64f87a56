package company

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/wire"
)

// A follower is a client that each update gives credentials for the collections that its profile lacks. The followers
// whose profiles have the same scopes form a cohort.

// cohortSuffix ends the name of a file in clientsDirectoryName that lists a cohort's scopes, as a wire.FollowedCollections.
const cohortSuffix = ".scopes"

// Following is the part of a follower's record from which its later credentials are built.
type Following struct {
	// Template is an encoded wire.Credential of the client, without a scope.
	Template []byte `json:"template"`
	// Cohort is the hexadecimal hash of the cohort's file.
	Cohort string `json:"cohort"`
}

// saveFollowing stores the cohort of profile, which is a follower's.
func (d *Directory) saveFollowing(profile *wire.ClientProfile) (*Following, error) {
	var cohort wire.FollowedCollections
	var credential wire.Credential
	for _, signed := range profile.Credentials {
		credential.Reset()
		if err := credential.UnmarshalVT(signed.Credential); err != nil {
			return nil, err
		}
		cohort.Scopes = append(cohort.Scopes, supplement.ApplyScope(nil, &credential))
	}
	content := wire.Encode(&cohort)
	digest := sha256.Sum256(content)
	following := &Following{Template: wire.Encode(supplement.ApplyScope(&credential, nil)), Cohort: hex.EncodeToString(digest[:])}
	path := d.getCohortPath(following.Cohort)
	if !durable.IsAbsent(path) {
		return following, nil
	}
	return following, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), durable.ReplaceFile(path, content, 0o600))
}

func (d *Directory) getCohortPath(cohort string) string {
	return filepath.Join(d.path, clientsDirectoryName, filepath.Base(cohort)+cohortSuffix)
}

// listMissingScopes returns the indexes of those of scopes that the profiles of cohort lack.
func (d *Directory) listMissingScopes(cohort string, scopes []*wire.Credential) (indexes []uint32, _ error) {
	var held wire.FollowedCollections
	content, err := boundedfile.Read(d.getCohortPath(cohort), maxFileBytes)
	if err = errors.Join(err, held.UnmarshalVT(content)); err != nil {
		return nil, fmt.Errorf("read %s: %w", d.getCohortPath(cohort), err)
	}
	heldByCollection := map[uint64]*wire.Credential{}
	for _, scope := range held.Scopes {
		heldByCollection[scope.Collection] = scope
	}
	for index, scope := range scopes {
		if other := heldByCollection[scope.Collection]; other == nil || supplement.AddsDependency(scope, other) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes, nil
}

// IsFollower reports whether the client gets credentials for later collections at now.
func (c IssuedClient) IsFollower(now time.Time) bool {
	return c.Following != nil && c.RevokedAt.IsZero() && c.ExpiresAt.After(now)
}

// hasAllRevocations reports whether the directory may give its clients further credentials. No revocation is
// in the log of a later collection, so a forgotten one would not stop its client there.
func (d *Directory) hasAllRevocations() (bool, error) {
	isOriginal, err := daemon.IsOriginalDirectory(d.path)
	return isOriginal && !d.hasSuspendedClients(), err
}

// isWithholdingSupplements reports whether the directory has followers, and gives them no further credentials until ResumeClients.
func (d *Directory) isWithholdingSupplements() (bool, error) {
	hasAllRevocations, err := d.hasAllRevocations()
	if err != nil || hasAllRevocations {
		return false, err
	}
	clients, err := d.ListClients()
	return slices.ContainsFunc(clients, func(client IssuedClient) bool { return client.IsFollower(d.env.Now) }), err
}

// recordOrdererMoves adds to state.OrdererMoves those of orderers that have another address in the manifest.
func (d *Directory) recordOrdererMoves(orderers []*wire.Endpoint) {
	for _, endpoint := range orderers {
		if address := d.findOrdererAddress(0, ledger.NodeID(endpoint.Node)); address != "" && address != endpoint.Address {
			isEarlier := func(move *wire.OrdererMove) bool { return move.Endpoint.GetNode() == endpoint.Node }
			d.state.OrdererMoves = append(slices.DeleteFunc(d.state.OrdererMoves, isEarlier), &wire.OrdererMove{Endpoint: endpoint, MovedAt: d.env.Now.Unix()})
		}
	}
}

// buildSupplements returns those of the current revision, or nil while the orderers may return to v0.4.0.
// It also returns nil while the profiles of a replaced authority key are in use, so that the orderers keep those profiles' supplements.
func (d *Directory) buildSupplements(member *provision.Member) (*wire.SupplementSet, error) {
	if member.GetApprovedFormat() < ledger.Format5 || d.isInOverlap() {
		return nil, nil
	}
	authority, signerErr := d.newAuthoritySigner()
	clients, clientsErr := d.ListClients()
	hasAllRevocations, err := d.hasAllRevocations()
	if err := errors.Join(signerErr, clientsErr, err); err != nil {
		return nil, err
	}
	moves := &wire.OrdererMoves{Revision: d.state.Revision, Moves: d.state.OrdererMoves, FirstTrustedEpoch: d.company.Manifest.FirstTrustedEpoch}
	set := &wire.SupplementSet{Moves: supplement.SignMoves(authority, moves)}
	followers := slices.DeleteFunc(clients, func(client IssuedClient) bool { return !client.IsFollower(d.env.Now) })
	if !hasAllRevocations {
		if len(followers) > 0 {
			d.warnings = append(d.warnings, `no client learns a new collection from this update, because the directory may lack revocations; compare "cordon client list" `+
				`with your records, revoke any client that it wrongly shows as valid, run "cordon company resume-clients", and update again`)
		}
		return set, nil
	}
	followed := member.BuildFollowedCollections(d.env)
	if set.Cohorts, err = d.signCohorts(authority, followers, followed.Scopes); len(set.Cohorts) == 0 {
		followed = &wire.FollowedCollections{}
	}
	set.Collections = supplement.SignCollections(authority, followed)
	return set, err
}

// signCohorts omits the followers that lack the most scopes, if all together would exceed supplement.MaxCredentialCount.
func (d *Directory) signCohorts(authority crypto.Signer, followers []IssuedClient, scopes []*wire.Credential) (cohorts []*wire.SupplementCohort, err error) {
	indexesByCohort, membersByCohort, names := map[string][]uint32{}, map[string][]supplement.Follower{}, []string(nil)
	for _, client := range followers {
		cohort := client.Following.Cohort
		if _, isKnown := indexesByCohort[cohort]; !isKnown {
			if indexesByCohort[cohort], err = d.listMissingScopes(cohort, scopes); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(followers, func(a, b IssuedClient) int {
		return len(indexesByCohort[a.Following.Cohort]) - len(indexesByCohort[b.Following.Cohort])
	})
	credentialCount := 0
	for index, client := range followers {
		cohort, template := client.Following.Cohort, &wire.Credential{}
		if credentialCount += len(indexesByCohort[cohort]); credentialCount > supplement.MaxCredentialCount {
			d.warnings = append(d.warnings, fmt.Sprintf(`%d clients, such as %q, learn no collection from this update, because it holds at most %d credentials; `+
				`run "cordon client reissue" for the oldest profiles`, len(followers)-index, followers[len(followers)-1].Name, supplement.MaxCredentialCount))
			break
		}
		publicKey, keyErr := hex.DecodeString(client.Key)
		if err := errors.Join(keyErr, template.UnmarshalVT(client.Following.Template)); err != nil {
			return nil, fmt.Errorf("the record of client %q is damaged: %w", client.Name, err)
		}
		if len(indexesByCohort[cohort]) == 0 {
			continue
		}
		if membersByCohort[cohort] == nil {
			names = append(names, cohort)
		}
		fingerprint := d.company.TLSAuthority.ComputeClientFingerprint(publicKey)
		membersByCohort[cohort] = append(membersByCohort[cohort], supplement.Follower{Fingerprint: fingerprint, Template: template})
	}
	for _, cohort := range names {
		cohorts = append(cohorts, supplement.SignCohort(authority, membersByCohort[cohort], scopes, indexesByCohort[cohort]))
	}
	return cohorts, nil
}
