package sim

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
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

// RetainVersions approves the version retention for all of the company's collections, and starts to update its orderers.
func (o *Operator) RetainVersions(retention time.Duration) {
	for _, collection := range o.Member.Directory.Collections {
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{
			Revision: collection.FindApprovedRetention().GetRevision() + 1, Seconds: uint64(retention / time.Second),
		}))
	}
	o.UpdateNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer })
}

// StartQueries starts a few random queries, whose answers Finish checks.
func (w *World) StartQueries() (stop func()) { return w.startQueries() }

// checkPrunedQuery requires that the earliest position in a query's refusal is older than the retention.
func (w *World) checkPrunedQuery(collection *ledger.Collection, request *wire.Query, receipt *submission.Receipt) {
	if !w.hasLeftRetention(cmp.Or(ledger.CollectionID(request.GetCollection()), collection.ID), receipt.Result.EarliestPosition) {
		w.ReportViolation("%s:%d was refused, although position %d is retained", collection.Name, receipt.Position, receipt.Result.EarliestPosition)
	}
	w.Counters["query/pruned"]++
}

// hasLeftRetention reports whether the block with the position after earliestPosition is older than the collection's retention of versions.
func (w *World) hasLeftRetention(id ledger.CollectionID, earliestPosition uint64) bool {
	source := w.monitor.findChain(id)
	tip, earliest := source.getTip(), w.findHeader(source.collection, earliestPosition+1)
	seconds := tip.VersionRetention.GetSeconds()
	return seconds > 0 && tip.GetLogTimeNs()-earliest.GetLogTimeNs() >= int64(seconds)*int64(time.Second)
}
