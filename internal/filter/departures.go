package filter

import (
	"sort"
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/node"
)

// planDeparture returns the next release in sequence and its departure, or nil if that release cannot leave yet.
// After a backward step of the clock, the departure is the zero value, which is due at once.
func (r *releaseRelay) planDeparture() (*pendingRelease, deadline.Departure) {
	entry := r.pending.getFirstEntry()
	if entry == nil || entry.certified == nil || entry.isVerifying || r.isWindowFull() {
		return nil, deadline.Departure{}
	}
	height := entry.certified.statement.Height
	blockDeadline, isDelivered := r.findDeadline(height)
	if !isDelivered {
		return nil, deadline.Departure{}
	}
	now := r.ticker.getWallTime()
	if now.Before(blockDeadline.AcceptedAt) || now.Before(entry.certifiedAt) || now.Before(r.lastDeparture.SendAt) {
		return entry, deadline.Departure{}
	}
	blockDeadline.QueueingEndsAt = r.findQueueingEnd(height, blockDeadline.LogBytes)
	departure := r.policy.PlanDeparture(blockDeadline, r.lastDeparture, entry.certifiedAt)
	if departure.MissCount == 0 && height >= r.firstBodyHeight && entry.certified.lacksBody() {
		// The body has to be fetched, which the outer side notices, so the release counts as late.
		departure = r.policy.PlanDeparture(blockDeadline, r.lastDeparture, departure.DueAt.Add(1))
	}
	return entry, departure
}

// findQueueingEnd returns when the filter accepted the first block that ends half a window after the one at height,
// or the zero time. Queueing a release any longer would hold back the checkpoint that lets further blocks enter.
// See journal/bugs/timer-guesses/virtual-queue-holds-window.md.
func (r *releaseRelay) findQueueingEnd(height, logBytes uint64) time.Time {
	offset := sort.Search(int(r.deliveredEnd-height), func(offset int) bool {
		later, _ := r.findDeadline(height + uint64(offset))
		return later.LogBytes >= logBytes+r.windowLogBytes/2
	})
	found, _ := r.findDeadline(height + uint64(offset))
	return found.AcceptedAt
}

// requestTick requests the tick at which the next release leaves, if that release is certified.
func (r *releaseRelay) requestTick() {
	if entry, departure := r.planDeparture(); entry != nil {
		r.ticker.requestTickAt(r.collectionIndex, departure.SendAt)
	}
}

// sendDueReleases sends outward the certified releases that are next in sequence and due.
// It runs only at a tick, since a Probe shows the end of the cache.
func (r *releaseRelay) sendDueReleases(now time.Time) (hasReleased bool) {
	for {
		entry, departure := r.planDeparture()
		if entry == nil || departure.SendAt.After(now) {
			return hasReleased
		}
		hasReleased, r.lastDeparture = true, departure
		released := *entry.certified
		r.releasedHeight = released.statement.Height
		r.announcedHeight = max(r.announcedHeight, released.statement.Height)
		if released.statement.Height < r.firstBodyHeight {
			released.body = nil
		}
		if !departure.SendAt.IsZero() {
			r.policy.NoteDeparture(released.statement, departure)
			r.anomalies.noteDeparture(departure)
			r.ticker.env.RecordLatency(node.StageDeadline, departure.DueAt.Sub(departure.AcceptedAt))
			r.ticker.env.RecordLatency(node.StageCertification, entry.certifiedAt.Sub(departure.AcceptedAt))
		}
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
	}
}
