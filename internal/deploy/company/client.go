package company

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/submission"
)

var clientNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.@/-]{0,63}$`)

// ParseScope decodes COLLECTION or COLLECTION:DEPENDENCY,DEPENDENCY.
func ParseScope(text string) provision.Scope {
	collection, dependencies, hasDependencies := strings.Cut(text, ":")
	if !hasDependencies {
		return provision.Scope{Collection: collection}
	}
	return provision.Scope{Collection: collection, ReadableDependencies: slices.Compact(slices.Sorted(strings.SplitSeq(dependencies, ",")))}
}

// IssueClient writes the profile of a new client to outputPath, which must not exist.
func (d *Directory) IssueClient(client provision.ClientSpec, outputPath string) error {
	if err := checkClientName(client.Name); err != nil {
		return err
	}
	if client.Lifetime <= 0 {
		return fmt.Errorf("lifetime %s is not positive", client.Lifetime)
	}
	if err := durable.CheckAbsent(outputPath); err != nil {
		return err
	}
	member, err := d.joinAsIssuer()
	if err != nil {
		return err
	}
	client.Format1Keys, err = d.listFormat1Keys(member, client.Name, "")
	if err != nil {
		return err
	}
	profile, err := member.BuildClientProfile(d.env, client, d.findOrdererAddress)
	if err != nil {
		return err
	}
	if err := d.checkProfileAdoptions(member, profile); err != nil {
		d.warnings = append(d.warnings, fmt.Sprintf("a collection refuses this profile until it has adopted the new authority key: %v", err))
	}
	// The record comes first, so that no profile exists that cannot be revoked by name.
	if err := d.recordClient(client, profile); err != nil {
		return err
	}
	return config.SaveClientProfile(outputPath, profile)
}

func checkClientName(name string) error {
	if !clientNamePattern.MatchString(name) {
		return fmt.Errorf("client name %.80q is invalid: expected a match of %s", name, clientNamePattern)
	}
	return nil
}

// joinAsIssuer is join for a command that writes a profile.
func (d *Directory) joinAsIssuer() (*provision.Member, error) {
	member, err := d.join()
	switch {
	case err != nil:
		return nil, err
	case !d.hasAuthorityKey():
		return nil, errNoAuthorityKey
	case len(d.state.Manifest.Orderers) == 0:
		return nil, errors.New("the orderers' addresses are unknown; run \"cordon company manifest\" first")
	case len(member.Directory.Collections) == 0:
		return nil, errors.New("the company has no collection")
	case len(d.listFormat1Nodes(member.Directory)) > 0:
		// v0.1.0 could still issue another profile of the name, whose key this one would not list.
		return nil, errors.New("the company directory is still that of v0.1.0; run \"cordon collection upgrade\" first")
	}
	member.TLSAuthority.Suspension = d.state.ClientSuspension
	return member, nil
}

// format1KeyRetention exceeds the time after a profile's end in which its transactions may be retried.
const format1KeyRetention = 48 * time.Hour

// listFormat1Keys returns ClientSpec.Format1Keys, with which a new profile finds the outcomes from before the upgrade.
func (d *Directory) listFormat1Keys(member *provision.Member, name, ownKey string) (publicKeys [][]byte, _ error) {
	startedInFormat1 := func(collection *ledger.Collection) bool { return collection.Format == ledger.Format1 }
	if !slices.ContainsFunc(member.Directory.Collections, startedInFormat1) {
		return nil, nil
	}
	clients, err := d.ListClients()
	if err != nil {
		return nil, err
	}
	isLongPast := func(end time.Time) bool { return !end.IsZero() && d.env.Now.Sub(end) > format1KeyRetention }
	for _, client := range clients {
		// The earliest profiles of v0.2.0 may have been used before the format change too.
		// All later ones have NeedsUpgradedClient, which prevents that.
		isSurplus := client.HasNamedOutcomes && len(publicKeys) >= submission.MaxFormat1ClientIDs
		if client.Name != name || client.Key == ownKey || isSurplus || isLongPast(client.ExpiresAt) || isLongPast(client.RevokedAt) {
			continue
		}
		publicKey, err := hex.DecodeString(client.Key)
		if err != nil {
			return nil, fmt.Errorf("recorded key %.80q of client %q is not hexadecimal", client.Key, name)
		}
		publicKeys = append(publicKeys, publicKey)
	}
	if len(publicKeys) > submission.MaxFormat1ClientIDs {
		return nil, fmt.Errorf("client %q has %d other profiles from before the upgrade, and a new one can detect the retries of only %d; "+
			"pass another --name, or revoke the unused ones with --key and wait %.0f hours",
			name, len(publicKeys), submission.MaxFormat1ClientIDs, format1KeyRetention.Hours())
	}
	return publicKeys, nil
}
