package company

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrNotUpgradable means that the company's nodes have not shown that they can switch to ledger.CurrentFormat.
var ErrNotUpgradable = fmt.Errorf("format %d is not approved", ledger.CurrentFormat)

// maxStateAge limits the time in which a node can be rolled back unnoticed.
const maxStateAge = 24 * time.Hour

// FormatOptions are the inputs of ApproveFormat.
type FormatOptions struct {
	// IsCheckOnly leaves the directory unchanged.
	IsCheckOnly bool
	// StartsStoppedNodes means that the caller starts each stopped node with the program that wrote its state.
	StartsStoppedNodes bool
}

// ApproveFormat approves ledger.CurrentFormat in every collection that lacks the company's approval, and returns their names.
// Every node must have confirmed a program that knows the format. Later collections get the approval with their first update.
func (d *Directory) ApproveFormat(options FormatOptions) (names []string, _ error) {
	member, err := d.joinForRotation()
	if err != nil {
		return nil, err
	}
	changes := member.ListFormatChanges(ledger.CurrentFormat)
	for _, change := range changes {
		names = append(names, member.Directory.FormatCollectionName(ledger.CollectionID(change.Collection)))
	}
	names = slices.Compact(names) // A collection in format 2 needs two changes.
	if member.GetApprovedFormat() < ledger.CurrentFormat {
		if err := errors.Join(d.checkNoReplacement(), d.checkNodePrograms(options.StartsStoppedNodes)); err != nil {
			return nil, fmt.Errorf("%w:\n%w", ErrNotUpgradable, err)
		}
	}
	// Format 2 has no closure, so a collection may have been listed as abandoned, and have been used afterwards.
	unstartedNames := slices.DeleteFunc(d.listAbandonedNames(), d.mayHaveStarted)
	if options.IsCheckOnly {
		for _, name := range unstartedNames {
			if slices.Contains(names, name) {
				d.warnings = append(d.warnings, fmt.Sprintf("the approval also closes the abandoned collection %q, unless that is closed already", name))
			}
		}
		return names, nil
	}
	if err := d.ApproveChanges(changes...); err != nil {
		return nil, err
	}
	if err := d.closeAbandonedCollections(unstartedNames); err != nil {
		return nil, err
	}
	return names, d.saveState()
}

// mayHaveStarted is false if some confirmed state is of a running orderer, and none shows the start of the named collection.
func (d *Directory) mayHaveStarted(name string) bool {
	id, hasRunningOrderer := d.company.Parameters.ComputeCollectionID(name), false
	for _, state := range d.state.NodeStates {
		if state.FindCollection(id).IsStarted {
			return true
		}
		hasRunningOrderer = hasRunningOrderer || state.IsRunning && state.Node.Role() == ledger.RoleOrderer
	}
	return !hasRunningOrderer
}

// checkNoReplacement refuses a resharing in progress, whose new executor has no state yet. A later update abandons one.
func (d *Directory) checkNoReplacement() error {
	var request wire.ReshareRequest
	if len(d.state.ReshareRequest) > 0 && request.UnmarshalVT(d.state.ReshareRequest) == nil && request.Revision == d.state.Revision {
		return errors.New("finish the replacement of an executor first")
	}
	return nil
}

// checkNodePrograms requires every node, since one of an earlier program would stop at the format change, and
// count against its cluster's fault bound. The revision excludes a state from before the last update.
func (d *Directory) checkNodePrograms(acceptsStoppedNodes bool) (err error) {
	var unconfirmed, expired, outdated, stopped, behind []ledger.NodeID
	for _, node := range d.company.Parameters.ListCompanyNodes(d.company.GetID()) {
		switch state, found := d.findNodeState(node); {
		case !found:
			unconfirmed = append(unconfirmed, node)
		case d.env.Now.Sub(d.state.NodeStates[uint32(node)].ConfirmedAt) > maxStateAge:
			expired = append(expired, node)
		case state.NewestFormat < ledger.CurrentFormat:
			outdated = append(outdated, node)
		case !state.IsRunning && !acceptsStoppedNodes:
			stopped = append(stopped, node)
		case state.Revision != d.state.Revision:
			behind = append(behind, node)
		}
	}
	addProblem := func(nodes []ledger.NodeID, problem string) {
		if len(nodes) > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %s", problem, d.formatNodeNames(nodes)))
		}
	}
	addProblem(unconfirmed, "no confirmed state")
	addProblem(expired, fmt.Sprintf("confirmed over %.0f hours ago, or written that long ago by the node's clock", maxStateAge.Hours()))
	addProblem(outdated, "not restarted with the new program")
	addProblem(stopped, "not running")
	addProblem(behind, fmt.Sprintf("not at revision %d", d.state.Revision))
	if err != nil {
		err = fmt.Errorf("%w\nfor each of these nodes, pass a new result of \"cordon node state\" to \"cordon company confirm\"; replace a lost one", err)
	}
	return err
}

// getOfferedFormat returns the highest format in which a new collection of the company may start.
// Before the founding, the company has no node, and so none that an earlier program must still be able to run.
func (d *Directory) getOfferedFormat() (ledger.Format, error) {
	if !d.isFounded() {
		return ledger.CurrentFormat, nil
	}
	member, err := d.join()
	if err != nil {
		return 0, err
	}
	return max(member.GetApprovedFormat(), ledger.Format2), nil
}

// formatStatement tells a company's partners the highest format that it has approved.
type formatStatement struct {
	Approved  ledger.Format `json:"approved"`
	Signature []byte        `json:"signature"`
}

func (s *formatStatement) frame() []byte {
	return ledger.FrameMessage("approved-format", binary.BigEndian.AppendUint32(nil, uint32(s.Approved)))
}

// refreshFormatStatement keeps the last statement while the directory lacks a partner's manifest, and so cannot read its collections.
func (d *Directory) refreshFormatStatement() (err error) {
	if format, joinErr := d.getOfferedFormat(); joinErr == nil {
		err = d.signFormatStatement(format)
	}
	return err
}

func (d *Directory) signFormatStatement(format ledger.Format) (err error) {
	statement := &formatStatement{Approved: format}
	statement.Signature, err = d.signAsAuthority(statement.frame())
	d.state.Manifest.Format = statement
	return err
}

// checkNewMemberFormat refuses a company that may be unable to read a join block of format. No addition can be withdrawn.
func (d *Directory) checkNewMemberFormat(manifest Manifest, format ledger.Format) error {
	statement := manifest.Format
	if format <= ledger.Format3 || statement != nil && statement.Approved >= format && d.isSignedBy(manifest.Company, statement.frame(), statement.Signature) {
		return nil
	}
	return fmt.Errorf(`the manifest of %q does not show that it has approved format %d; it must follow docs/upgrade.md, `+
		`and then send the result of "cordon company manifest"`, manifest.Company.Name, format)
}
