package update

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// checkConsistency returns an error if changes, whose directory is later, omits or contradicts something that the node
// holds. A company directory only ever gains collections, approvals and generations of keys, so such an update comes
// from an old copy of it. The revision does not show that, because the copy counts on from its own.
func checkConsistency(current, changes *wire.NodeConfig, later *ledger.Directory, retentionRevisions map[string]uint64) error {
	earlier, err := ledger.NewDirectory(current.Directory, crypto.NewSuite())
	if err != nil {
		return err
	}
	if !proto.Equal(current.Directory.Parameters, changes.Directory.Parameters) {
		return errors.New("it has other consortium parameters than the node")
	}
	for _, err := range []error{
		checkCollectionsKept(earlier, later),
		CheckCompaniesKept(omitAdvancedPartners(current, changes.Directory.Companies), changes.Directory.Companies),
		checkSecretsKept(current, changes, earlier),
		checkSettingsKept(current, earlier, later, retentionRevisions),
	} {
		if err != nil && ledger.NodeID(current.Node).Role() == ledger.RoleOrderer {
			return fmt.Errorf("%w, with a --from for this orderer's config.json too", explainOldCopy(err))
		} else if err != nil {
			return explainOldCopy(err)
		}
	}
	return nil
}

// checkSharedCollectionsKept is the part of checkConsistency that a thief of the authority key cannot make fail alone.
// It concerns the collections that a partner in later, which is decoded from encoded, has signed too.
func checkSharedCollectionsKept(current *wire.NodeConfig, encoded *wire.Directory, later *ledger.Directory) error {
	for _, signed := range current.Directory.Collections {
		var descriptor wire.Descriptor
		if descriptor.UnmarshalVT(signed.GetEncodedDescriptor()) != nil || len(descriptor.Committee) < 2 || later.FindCollection(later.ComputeCollectionID(descriptor.Name)) != nil {
			continue
		}
		extended := proto.CloneOf(encoded)
		extended.Collections = append(extended.Collections, signed)
		if _, err := ledger.NewDirectory(extended, later.Suite); err == nil {
			return explainOldCopy(fmt.Errorf("it lacks the node's descriptor of collection %q", descriptor.Name))
		}
	}
	return nil
}

func explainOldCopy(cause error) error {
	return fmt.Errorf("%w, so it was written from an old copy of the company directory; "+
		"apply it to no node, and restore the latest copy or run \"cordon company recover\"", cause)
}

func checkCollectionsKept(earlier, later *ledger.Directory) error {
	for _, held := range earlier.Collections {
		updated := later.FindCollection(held.ID)
		if updated == nil || updated.GenesisHash != held.GenesisHash {
			return fmt.Errorf("it lacks the node's descriptor of collection %q", held.Name)
		}
		if updated.Restarts.GetPosition() < held.Restarts.GetPosition() {
			return fmt.Errorf("it lacks the restart of collection %q at position %d", held.Name, held.Restarts.GetPosition())
		}
		if held.LogRetention != nil && updated.LogRetention == nil {
			return fmt.Errorf("it lacks the retention of collection %q", held.Name)
		}
		for _, approval := range held.Approvals {
			// A later adoption or retirement replaces the earlier one, and follows from the manifests.
			isKept := approval.IsAuthorityChange() || slices.ContainsFunc(updated.Approvals, func(other *ledger.Approval) bool {
				isLaterSeat := approval.Seat != nil && other.Seat.GetRevision() > approval.Seat.Revision
				return isLaterSeat || bytes.Equal(other.Encoded, approval.Encoded)
			})
			if !isKept {
				return fmt.Errorf("it lacks the node's approval of %s in collection %q", describeChange(approval.Change), held.Name)
			}
		}
	}
	return nil
}

// checkSettingsKept allows another log retention only if the company directory set it after the node's revision.
func checkSettingsKept(current *wire.NodeConfig, earlier, later *ledger.Directory, retentionRevisions map[string]uint64) error {
	for _, updated := range later.Collections {
		revision, hasRevision := retentionRevisions[updated.Name]
		if held := earlier.FindCollection(updated.ID); held != nil && hasRevision && revision <= current.Revision &&
			held.LogRetention.GetSeconds() != updated.LogRetention.GetSeconds() {
			return fmt.Errorf("it has another retention of collection %q, from revision %d, and the node is at revision %d", held.Name, revision, current.Revision)
		}
	}
	company := ledger.NodeID(current.Node).Cluster().Company
	if later.FindCompany(company).GetRefusedKeyCount() < earlier.FindCompany(company).GetRefusedKeyCount() {
		return errors.New("it trusts a retired orderer key that the node refuses")
	}
	return nil
}

// checkReplacedSettings covers the settings that every update replaces, so that an earlier value shows no gap. It lets
// an update change them only if the same copy of the company directory has issued the node's certificate, or if it replaces that certificate's CA.
func checkReplacedSettings(current, merged *wire.NodeConfig, tags map[uint64][]byte) error {
	if !transport.HasOtherRevisionTag(current.Tls.GetCertificate(), ledger.NodeID(current.Node), current.Revision, tags) ||
		!transport.HasSameIssuer(current.Tls.GetCertificate(), merged.Tls.GetCertificate()) {
		return nil
	}
	var setting string
	switch {
	case transport.GetCertificateLifetime(current.Tls.GetCertificate()) != transport.GetCertificateLifetime(merged.Tls.GetCertificate()):
		setting = "the certificate lifetime"
	case len(listMovedPeers(current, merged)) > 0:
		setting = "the address of " + listMovedPeers(current, merged)[0]
	case !proto.Equal(current.Wiring, merged.Wiring) || !slices.Equal(current.ListenAddresses, merged.ListenAddresses) || current.OperatorAddress != merged.OperatorAddress:
		setting = "the wiring"
	default:
		return nil
	}
	return explainOldCopy(fmt.Errorf("it changes %s, and does not follow the node's revision %d", setting, current.Revision))
}

func describeChange(change *ledger.Change) string {
	switch {
	case change.GetMembership() != nil:
		return "a change of membership"
	case change.GetVersionRetention() != nil:
		return fmt.Sprintf("retention revision %d", change.GetVersionRetention().Revision)
	case change.KeyEpoch != 0:
		return fmt.Sprintf("key epoch %d", change.KeyEpoch)
	case change.IsFormatChange():
		return fmt.Sprintf("format %d", change.GetFormat())
	case change.Seat != nil:
		return fmt.Sprintf("seat revision %d", change.Seat.Revision)
	default:
		return "a dependency"
	}
}

// omitAdvancedPartners returns the node's manifests, except those of partners whose manifest in later has something that the node lacks.
// That is no sign of an old copy, even if it contradicts the node's. Version 0.3.0 stored such manifests of a partner that had restored its directory.
func omitAdvancedPartners(current *wire.NodeConfig, later []*wire.Company) []*wire.Company {
	return slices.DeleteFunc(slices.Clone(current.Directory.Companies), func(held *wire.Company) bool {
		index := slices.IndexFunc(later, func(company *wire.Company) bool {
			return company.Id == held.Id && ledger.ExtendsAuthorities(company, held) && company.FirstTrustedEpoch >= held.FirstTrustedEpoch
		})
		return index >= 0 && ledger.CompanyID(held.Id) != ledger.NodeID(current.Node).Cluster().Company &&
			CheckCompaniesKept(later[index:index+1], []*wire.Company{held}) != nil
	})
}

// CheckCompaniesKept returns an error unless each of later has the keys and replacements of its company in earlier.
func CheckCompaniesKept(earlier, later []*wire.Company) error {
	for _, held := range earlier {
		index := slices.IndexFunc(later, func(company *wire.Company) bool { return company.Id == held.Id })
		if index < 0 || !ledger.ExtendsAuthorities(later[index], held) ||
			!bytes.Equal(later[index].TlsAuthority, held.TlsAuthority) || len(later[index].Clusters) != len(held.Clusters) {
			return fmt.Errorf("it lacks the node's keys of company %q", held.Name)
		}
		updated := later[index]
		if updated.FirstTrustedEpoch < held.FirstTrustedEpoch {
			return fmt.Errorf("it lacks the retirement of a TLS authority of %q", held.Name)
		}
		if !extendsOrdererKeys(held, updated) {
			return fmt.Errorf("it lacks the replacement of an orderer of %q", held.Name)
		}
		for _, entry := range ledger.ListOwnGenerations(held) {
			if node := ledger.NodeID(entry.Node); ledger.FindCertificateGeneration(updated.CertificateGenerations, node) < entry.Generation {
				if node == ledger.OperatorCertificateID {
					return fmt.Errorf("it lacks a revocation of the operator certificates of %q", held.Name)
				}
				return fmt.Errorf("it lacks the replacement of %s", node.FormatName(held.Name))
			}
		}
		for shard, keys := range held.Clusters {
			if !extendsShareKeys(keys, updated.Clusters[shard]) {
				return fmt.Errorf("it lacks share generation %d of shard %d of %q", keys.ShareGeneration, shard, held.Name)
			}
		}
	}
	return nil
}

// extendsOrdererKeys reports whether updated has the retired keys of held, and has kept or retired each current one.
func extendsOrdererKeys(held, updated *wire.Company) bool {
	retiredCount := len(held.RetiredKeys)
	isEqual := func(a, b *wire.RetiredKey) bool { return proto.Equal(a, b) }
	if len(updated.RetiredKeys) < retiredCount || !slices.EqualFunc(held.RetiredKeys, updated.RetiredKeys[:retiredCount], isEqual) {
		return false
	}
	for shard, cluster := range held.Clusters {
		for index, key := range cluster.OrdererKeys {
			isRetired := slices.ContainsFunc(updated.RetiredKeys, func(retired *wire.RetiredKey) bool { return bytes.Equal(retired.GetKey(), key) })
			if !isRetired && !bytes.Equal(updated.Clusters[shard].OrdererKeys[index], key) {
				return false
			}
		}
	}
	return true
}

func extendsShareKeys(held, updated *wire.ClusterKeys) bool {
	if !bytes.Equal(held.ReleaseKey, updated.ReleaseKey) || updated.ShareGeneration < held.ShareGeneration {
		return false
	}
	return updated.ShareGeneration > held.ShareGeneration || slices.EqualFunc(held.ShareKeys, updated.ShareKeys, bytes.Equal)
}

// checkSecretsKept relies on every update of an executor naming all key epochs but the first. Only a recovery of the
// company directory abandons any.
func checkSecretsKept(current, changes *wire.NodeConfig, directory *ledger.Directory) error {
	for _, held := range current.CollectionSecrets {
		updated := keyring.FindSecret(changes.CollectionSecrets, held.GetCollection(), held.GetKeyEpoch())
		mayBeOmitted := held.GetKeyEpoch() == 0 || held.IsAbandoned || changes.RecoveryTimeNs > current.RecoveryTimeNs
		isChanged := keyring.HasKey(updated) && (!bytes.Equal(updated.Secret, held.GetSecret()) || !proto.Equal(updated.Share, held.GetShare()))
		if updated == nil && !mayBeOmitted || isChanged {
			return fmt.Errorf("it lacks the node's key of key epoch %d in collection %q",
				held.GetKeyEpoch(), directory.FormatCollectionName(ledger.CollectionID(held.GetCollection())))
		}
	}
	return nil
}

// extractExecutorApprovals returns the approvals of an executor's update, and leaves only the signed ones of formats, removals and closures in it.
func extractExecutorApprovals(update *wire.NodeUpdate) (approvals []*wire.ChangeApproval) {
	if directory := update.Config.GetDirectory(); directory != nil && ledger.NodeID(update.Config.Node).Role() == ledger.RoleExecutor {
		approvals = directory.Approvals
		directory.Approvals = slices.DeleteFunc(slices.Clone(approvals), func(approval *wire.ChangeApproval) bool {
			change, _ := ledger.ParseChange(approval.GetChange()) // checkApprovedKeys reports an error.
			return !change.IsFormatChange() && (change.GetMembership() == nil || len(approval.Signature) == 0)
		})
	}
	return approvals
}

// checkApprovedKeys compares an executor's shares with approvals, since an update may name a key epoch without its key.
func checkApprovedKeys(nodeConfig *wire.NodeConfig, approvals []*wire.ChangeApproval) error {
	for _, approval := range approvals {
		change, err := ledger.ParseChange(approval.GetChange())
		if err != nil {
			return err
		}
		share := keyring.FindSecret(nodeConfig.CollectionSecrets, change.Collection, change.KeyEpoch).GetShare()
		if change.KeyEpoch != 0 && share != nil && !bytes.Equal(share.PublicKey, change.PublicKey) {
			return explainOldCopy(fmt.Errorf("it approves another key in key epoch %d than the node has", change.KeyEpoch))
		}
	}
	return nil
}
