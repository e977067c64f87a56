package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// DrawVersionRetention returns the retention of versions in the run of seed. It is zero for three quarters of the seeds.
// The outages of a run can exceed it.
func DrawVersionRetention(seed uint64) time.Duration {
	random := rand.New(rand.NewPCG(seed, 58))
	if random.IntN(4) > 0 || HasOutcomeExpiry(seed) || DrawFirstFormat(seed) < ledger.Format3 {
		return 0
	}
	return time.Duration(1+random.IntN(4)) * time.Second
}

// approveVersionRetention has every company approve retention, unless that is zero, and waits for their updates.
func (w *World) approveVersionRetention(retention time.Duration) error {
	if retention == 0 {
		return nil
	}
	w.Counters["run/version retention"]++
	w.HasShortRetention = true
	w.CaptureOutcomes()
	for _, o := range w.operators {
		o.RetainVersions(retention)
		if err := w.RunUntil(ConvergenceTimeout, "the updates with a retention", o.IsIdle); err != nil {
			return err
		}
	}
	return nil
}

// countErasingExecutors counts the running executors that have deleted versions.
func (w *World) countErasingExecutors() {
	for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleExecutor && n.IsRunning() }) {
		if slices.ContainsFunc(n.GetStatus().Collections, func(status node.CollectionStatus) bool { return status.ErasedPosition > 0 }) {
			w.Counters["event/executor has erased versions"]++
		}
	}
}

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
