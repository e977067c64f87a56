package company

import (
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ApproveChanges signs changes of accepted collections. The approvals are saved with
// the directory's next state, and reach the orderers with every later update.
func (d *Directory) ApproveChanges(changes ...*wire.Change) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	if member, err = member.ApproveChange(d.env, changes...); err != nil {
		return err
	}
	for _, change := range changes {
		collection := member.Directory.FindCollection(ledger.CollectionID(change.Collection))
		d.state.Collections[collection.Name].Agreement.Approvals = member.GetAgreement(collection.ID).Approvals
	}
	return nil
}

// approveImpliedChanges is join, after approving each later superset as a dependency of the collections that lack it,
// and the company's format in the collections that started in an earlier one.
func (d *Directory) approveImpliedChanges() (*provision.Member, error) {
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	if err := d.ApproveChanges(append(member.ListDependencyChanges(), member.ListFormatChanges(member.GetApprovedFormat())...)...); err != nil {
		return nil, err
	}
	if err := d.approveAuthorityChanges(); err != nil {
		return nil, err
	}
	return d.join()
}
