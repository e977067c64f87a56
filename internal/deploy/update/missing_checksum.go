package update

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A configuration of v0.1.0 has no checksum, and its first update adds one. That update must therefore replace
// or verify every value that the checksum covers. mergeConfig verifies the signing seed and the release share.

// adoptPublicValues replaces the parameters and the nodes' public keys in stored with those of changes, so that
// damage to them does not count as a contradiction. An update from an old copy of the company directory is still
// refused, because the authority keys, descriptors, approvals, retired keys and generations stay.
func adoptPublicValues(stored, changes *wire.NodeConfig) {
	if stored.Directory == nil {
		return
	}
	stored.Directory.Parameters = changes.GetDirectory().GetParameters()
	for _, held := range stored.Directory.Companies {
		for _, updated := range changes.GetDirectory().GetCompanies() {
			isSameGeneration := func(a, b *wire.ClusterKeys) bool { return a.GetShareGeneration() == b.GetShareGeneration() }
			if updated.Id == held.Id && len(updated.RetiredKeys) == len(held.RetiredKeys) && slices.EqualFunc(updated.Clusters, held.Clusters, isSameGeneration) {
				held.Clusters = updated.Clusters
			}
		}
	}
}

// checkStoredSecrets compares each collection key of an executor with the public key in its descriptor or rotation.
func checkStoredSecrets(merged *wire.NodeConfig, approvals []*wire.ChangeApproval) error {
	directory, err := ledger.NewDirectory(merged.Directory, crypto.NewSuite())
	if err != nil {
		return err
	}
	for _, secret := range merged.CollectionSecrets {
		if !secret.IsAbandoned && !isAgreedKey(secret, directory, approvals) {
			return fmt.Errorf("the node's key of key epoch %d in collection %q does not match the approved public key; "+
				"restore its configuration from a copy, or replace the node", secret.KeyEpoch, directory.FormatCollectionName(ledger.CollectionID(secret.Collection)))
		}
	}
	return nil
}
