package company

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// withdrawLostKeys removes each issued key rotation whose approval none of orderers has, and which is therefore in no log.
// orderers must be all of the company's, since one suffices to offer an approval to a committee.
func (d *Directory) withdrawLostKeys(orderers []configFile) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	for _, node := range member.Parameters.ListCompanyNodes(member.GetID()) {
		if node.Role() == ledger.RoleOrderer && !slices.ContainsFunc(orderers, func(file configFile) bool { return file.Node == uint32(node) }) {
			return fmt.Errorf("this directory, at revision %d, is ahead of the orderers; if it has written updates since it was restored, "+
				"restore it again; to withdraw the keys of a lost update, pass the configurations of all orderers, including %s",
				d.state.Revision, node.FormatName(d.getName()))
		}
	}
	var names []string
	for _, collection := range member.Directory.Collections {
		c := d.state.Collections[collection.Name]
		for _, approval := range collection.Approvals {
			isSame := func(other *wire.ChangeApproval) bool { return bytes.Equal(other.Change, approval.Encoded) }
			isApplied := slices.ContainsFunc(orderers, func(file configFile) bool { return slices.ContainsFunc(file.Directory.Approvals, isSame) })
			secret := keyring.FindSecret(c.Agreement.RotatedSecrets, uint64(collection.ID), approval.KeyEpoch)
			if secret == nil || keyring.HasKey(secret) || isApplied {
				continue
			}
			c.Agreement.Approvals = slices.DeleteFunc(c.Agreement.Approvals, isSame)
			c.Agreement.RotatedSecrets = slices.DeleteFunc(c.Agreement.RotatedSecrets, func(other *wire.CollectionSecret) bool { return other == secret })
			c.ReservedKeyEpoch, names = max(c.ReservedKeyEpoch, approval.KeyEpoch), append(names, collection.Name)
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("this directory, at revision %d, is ahead of the orderers, and has no key to withdraw; "+
			"if it has written updates since it was restored, restore it again; "+
			"if an executor lacks a key, pass these configurations to \"cordon company update --from\"", d.state.Revision)
	}
	d.warnings = append(d.warnings, fmt.Sprintf("withdrew key rotations of %q; delete the unapplied updates, and run "+
		"\"cordon collection rotate-keys\" for these collections", slices.Compact(names)))
	// An orderer with one of the escrowed updates may approve a key that remains.
	if !slices.ContainsFunc(orderers, func(file configFile) bool { return file.Revision >= d.state.Escrow.FirstRevision }) {
		d.state.Escrow.HasRotation = false
	}
	return d.saveState()
}
