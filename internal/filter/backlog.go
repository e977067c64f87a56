package filter

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// expectedRelease is a release that an accepted block causes. The filter derives it from the block alone.
type expectedRelease struct {
	height                        uint64
	isCheckpoint, hasCrossSection bool
	acceptedAt                    time.Time
}

// isCoveredBy reports whether statement is that of this release or of a later one.
func (e expectedRelease) isCoveredBy(statement *ledger.Statement) bool {
	return e.height < statement.Height || e.height == statement.Height && (!e.isCheckpoint || statement.IsCheckpoint())
}

// noteAcceptedBlock adds the block's releases to the backlog, unless the filter has accepted it before and then lost its slot.
func (r *releaseRelay) noteAcceptedBlock(header *ledger.Header, block *stream.Block) {
	r.anomalies.expected.addMessage(0)
	r.setDeliveredEnd(header.Height + 1)
	if header.Height < r.backlogEnd {
		return
	}
	r.backlogEnd, r.acceptedLogBytes = header.Height+1, header.LogBytes
	now := r.ticker.getWallTime()
	r.updateBacklog(now)
	if slices.ContainsFunc(block.ShardBatches, r.hasReplies) || slices.ContainsFunc(block.CrossBatches, r.hasReplies) {
		r.backlog = append(r.backlog, expectedRelease{header.Height, false, len(block.CrossBatches) > 0, now})
	}
	if r.directory.IsCheckpoint(header) {
		r.backlog = append(r.backlog, expectedRelease{header.Height, true, len(block.CrossBatches) > 0, now})
	}
	r.requestTick()
}

// hasReplies reports whether batch holds a submission to this cluster. It must agree with the executors'
// rule for a block's bundle, because a release that is not in the backlog waits for the collection's next one.
func (r *releaseRelay) hasReplies(batch *stream.Batch) bool {
	var fields wire.Batch
	return fields.UnmarshalVTUnsafe(batch.Encoded) == nil && len(fields.Submissions) > 0 && ledger.NodeID(fields.Origin).Cluster() == r.cluster
}

// updateBacklog removes the releases that will never leave, and reports whether any remain. Those are the ones that
// a stable checkpoint has dropped, and in format 1 the bundles of blocks in which no submission decrypts.
func (r *releaseRelay) updateBacklog(now time.Time) bool {
	for len(r.backlog) > 0 && (r.lastStatement != nil && r.backlog[0].isCoveredBy(r.lastStatement) ||
		r.backlog[0].height <= r.stable.Height && r.pending.first > r.stable.Sequence) {
		r.backlog = r.backlog[1:]
	}
	for index := len(r.backlog) - 1; index >= 0 && r.backlog[index].acceptedAt.After(now); index-- {
		r.backlog[index].acceptedAt = now // The clock has stepped back.
	}
	return len(r.backlog) > 0
}

// requestTick requests the tick of the policy's next decision about this collection.
func (r *releaseRelay) requestTick() {
	if now := r.ticker.getWallTime(); r.updateBacklog(now) {
		r.ticker.requestTickAt(r.collectionIndex, r.policy.PlanDecision(r, now))
	}
}

// findDeadline returns the zero time if the release has left, or the filter has not accepted its block.
func (r *releaseRelay) findDeadline(sequence uint64) time.Time {
	if index := sequence - r.pending.first; index < uint64(len(r.backlog)) {
		return r.backlog[index].acceptedAt.Add(r.policy.GetDelay(r.collectionIndex))
	}
	return time.Time{}
}

func (r *releaseRelay) findUnsentBundle() (bundle expectedRelease, found bool) {
	if index := slices.IndexFunc(r.backlog, func(each expectedRelease) bool { return !each.isCheckpoint }); index >= 0 {
		return r.backlog[index], true
	}
	return bundle, false
}

// GetCollectionIndex implements deadline.Backlog.
func (r *releaseRelay) GetCollectionIndex() int { return r.collectionIndex }

// CountReleases implements deadline.Backlog.
func (r *releaseRelay) CountReleases() int { return len(r.backlog) }

// GetAcceptanceTime implements deadline.Backlog.
func (r *releaseRelay) GetAcceptanceTime(index int) time.Time { return r.backlog[index].acceptedAt }

// HasCrossSection implements deadline.Backlog.
func (r *releaseRelay) HasCrossSection(index int) bool { return r.backlog[index].hasCrossSection }

// HoldsWindow implements deadline.Backlog.
func (r *releaseRelay) HoldsWindow() bool {
	return r.acceptedLogBytes >= max(r.releasedLogBytes, r.stable.LogBytes)+r.windowLogBytes/2
}

// GetCertification implements deadline.Backlog.
func (r *releaseRelay) GetCertification(index int) deadline.Certification {
	if index >= len(r.pending.entries) {
		return deadline.Certification{}
	}
	entry := r.pending.entries[index]
	if entry == nil || entry.certified == nil || entry.isVerifying {
		return deadline.Certification{}
	}
	return deadline.Certification{At: entry.certifiedAt, LacksBody: entry.certified.lacksBody() && entry.certified.statement.Height >= r.firstBodyHeight}
}

// SendRelease implements deadline.Backlog. It runs only at a tick, since a Probe shows the end of the cache.
func (r *releaseRelay) SendRelease(keepsBody bool) *ledger.Statement {
	entry, acceptedAt := r.pending.getFirstEntry(), r.backlog[0].acceptedAt
	released := *entry.certified
	r.backlog, r.lastStatement, r.outbox.hasRelease = r.backlog[1:], released.statement, true
	r.announcedHeight = max(r.announcedHeight, released.statement.Height)
	if !keepsBody || released.statement.Height < r.firstBodyHeight {
		released.body = nil
	}
	r.ticker.env.RecordLatency(node.StageDeadline, r.policy.GetDelay(r.collectionIndex))
	r.ticker.env.RecordLatency(node.StageCertification, entry.certifiedAt.Sub(acceptedAt))
	r.anomalies.noteRelease(entry)
	if released.statement.IsCheckpoint() {
		r.releasedLogBytes = released.statement.LogBytes
	}
	r.cache.addRelease(released)
	r.pending.advanceTo(r.cache.GetEnd())
	r.receiver.NoteProgress(entry.receivedBytes)
	r.verifier.scheduleRechecks(r)
	if released.statement.Sequence <= r.stable.Sequence {
		r.noteCoveredRelease(released.statement)
	}
	return released.statement
}
