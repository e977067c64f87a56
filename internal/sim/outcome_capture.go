package sim

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// If an outage exceeds the retention of versions, a retry gets history_pruned instead of its receipt. The history checker
// needs every outcome, so the simulator reads those of the pending transactions from the executors' disks, before a base erases them.

// outcomeCapture is the state of World.CaptureOutcomes.
type outcomeCapture struct {
	// requests includes all those that lack a receipt.
	requests []*request
	// outcomeByDigest has the outcomes of their transactions.
	outcomeByDigest map[string]*wire.Outcome
}

// CaptureOutcomes lets a later transaction complete with history_pruned, if its outcome has left the retention.
// Finish checks that outcome like a receipt.
func (w *World) CaptureOutcomes() {
	w.capture = &outcomeCapture{outcomeByDigest: map[string]*wire.Outcome{}}
	// No base is installed before an executor that has stored its blocks has signed a later checkpoint.
	// A request's age is no guide, since a leader's clock can move its outcome out of the retention at once.
	w.SendObservers = append(w.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if from.Role() == ledger.RoleExecutor && message.GetRelease() != nil && len(message.GetRelease().Body) == 0 {
			w.GetNode(from).capturePendingOutcomes(ledger.CollectionID(message.Collection))
		}
	})
}

func (w *World) trackRequest(r *request) {
	if w.capture != nil {
		w.capture.requests = append(w.capture.requests, r)
	}
}

// capturePendingOutcomes reads the disk of an executor if it may have an outcome in collection id that is still missing.
func (n *Node) capturePendingOutcomes(id ledger.CollectionID) {
	capture, isMissing := n.world.capture, map[string]bool{}
	capture.requests = slices.DeleteFunc(capture.requests, (*request).isComplete)
	for _, r := range capture.requests {
		if r.collection.ID != id || r.draft.Cluster.Shard != n.ID.Cluster().Shard {
			continue
		}
		for _, t := range r.transactions {
			if digest := string(t.body.Canonical.Digest[:]); t.Receipt == nil && !t.body.IsReadOnly() && capture.outcomeByDigest[digest] == nil {
				isMissing[digest] = true
			}
		}
	}
	if len(isMissing) > 0 && !n.isByzantine {
		n.scanOutcomes(id, isMissing)
	}
}

// scanOutcomes captures the complete outcomes whose transaction digests are in isMissing, and deletes those entries.
func (n *Node) scanOutcomes(id ledger.CollectionID, isMissing map[string]bool) {
	// Opening a store can write to it. If a damaged disk yields no outcome, and no other disk does, resolvePrunedRetry reports that.
	store := records.NewStore(n.Store.Clone())
	_ = store.ScanRecords(uint64(id), records.NamespaceExpiring, nil, nil, kv.LatestVersion, func(_ []byte, value records.Value) bool {
		_, encoded := records.CutExpiry(value.Data)
		outcome := &wire.Outcome{Position: value.Position}
		if outcome.UnmarshalVT(bytes.Clone(encoded)) != nil || !isMissing[string(outcome.TransactionDigest)] {
			return true
		}
		// A base has reduced the outcomes through its position. A later one without a result has only written values.
		if outcome.Result == nil && value.Position > store.GetBase(uint64(id)).GetBase().GetPosition() {
			outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
			for _, data := range outcome.WrittenValues {
				outcome.Result.Values = append(outcome.Result.Values, &wire.Value{Exists: true, Data: data, Position: outcome.Position})
			}
		}
		if outcome.Result != nil {
			n.world.capture.outcomeByDigest[string(outcome.TransactionDigest)] = outcome
			delete(isMissing, string(outcome.TransactionDigest))
		}
		return len(isMissing) > 0
	})
}

// resolvePrunedRetry returns the receipt of the first execution of t if answer withholds that rightly, and otherwise answer.
func (w *World) resolvePrunedRetry(collection *ledger.Collection, t *Transaction, answer *submission.Receipt) *submission.Receipt {
	if w.capture == nil || t.Receipt != nil || answer.Result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED || answer.Result.Reason != wire.Reason_REASON_HISTORY_PRUNED {
		return answer
	}
	for _, n := range w.Nodes {
		if n.ID.Role() == ledger.RoleExecutor && collection.HasMember(n.ID.Cluster().Company) {
			n.capturePendingOutcomes(collection.ID)
		}
	}
	outcome := w.capture.outcomeByDigest[string(t.body.Canonical.Digest[:])]
	if outcome == nil || !w.hasLeftRetention(collection.ID, outcome.Position-1) {
		w.ReportViolation("%s:%d is answered as pruned, but its outcome is retained or absent (position %d)", collection.Name, answer.Position, outcome.GetPosition())
		return answer
	}
	w.Counters["transaction/pruned outcome"]++
	receipt := &submission.Receipt{Position: outcome.Position, Vector: w.findHeader(collection, outcome.Position).GetVector()}
	_ = receipt.Result.UnmarshalVT(wire.Encode(outcome.Result)) // It has just been encoded.
	return receipt
}
