package sim

import (
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
)

// RetainLogs gives all of the company's collections the retention, and starts to update its orderers.
func (o *Operator) RetainLogs(retention time.Duration) {
	var agreements []provision.Agreement
	for _, collection := range o.Member.Directory.Collections {
		agreement := o.Member.GetAgreement(collection.ID)
		agreement.LogRetention = collection.BuildLogRetention(retention)
		agreements = append(agreements, agreement)
	}
	o.setMember(o.Member.Join(o.Environment, o.Member.EncodeOrdererDirectory().Companies, agreements))
	o.UpdateNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer })
}
