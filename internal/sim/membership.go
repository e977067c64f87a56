package sim

import (
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
)

// ChangeMembership starts the updates with which the approvers of change approve it. The first change of a collection
// selects the logs that the monitor compares: those of its approvers.
func (w *World) ChangeMembership(collection *ledger.Collection, change *ledger.MembershipChange) {
	if c := w.monitor.findChain(collection.ID); !slices.Contains(c.excluded, change.Approvers[0]) {
		c.owner = change.Approvers[0]
		c.excluded = slices.DeleteFunc(ledger.NewGenesisHeader(collection).ListOrderingMembers(c.owner), change.HasApprover)
	}
	first := w.GetOperator(change.Approvers[0])
	secret, err := provision.GenerateKeySecret(first.Environment, first.Member.Directory.FindCollection(collection.ID))
	if err != nil {
		w.ReportViolation("generate a key: %w", err)
		return
	}
	for _, company := range change.Approvers {
		o := w.GetOperator(company)
		if change.Closes {
			o.ApproveChanges(change.EncodeChange(collection.ID, nil))
		} else {
			o.setMember(o.Member.ApproveRemoval(o.Environment, change, secret))
		}
		o.UpdateNodes(func(*Node) bool { return true })
	}
}

// isFollowedBy reports whether company's block at height must be the chain's.
func (c *chain) isFollowedBy(company ledger.CompanyID, height uint64) bool {
	return !slices.Contains(c.excluded, company) && c.headers[min(height-1, c.getTip().Height)].IsSharedWith(c.owner, company)
}
