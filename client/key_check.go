package client

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// A transaction is encrypted to a key only if 2f+1 orderers have just reported no later one, approved or committed.
// Otherwise it waits for a key probe. A rotation that f+1 honest orderers know of thus ends the use of the key.
const (
	// keyCheckValidity is how long after it was asked for a report covers new transactions.
	keyCheckValidity = time.Second
	// keyCheckInterval renews the reports of a busy route before they expire.
	keyCheckInterval = keyCheckValidity / 2
	// keyCheckTimeout is how long transactions wait for an orderer's report.
	keyCheckTimeout = 3 * time.Second
)

// keyCheck is what the orderers of one route have reported about its collection's key. The route's mutex guards it.
type keyCheck struct {
	// reports is indexed by orderer.
	reports []keyReport
	// coveredThroughNs is the wall time through which submitted transactions need no probe.
	coveredThroughNs int64
}

type keyReport struct {
	// requestedAt is the time of the last request, and awaitedSince is zero unless an answer is outstanding.
	requestedAt, awaitedSince time.Time
	// askedAtNs and keyEpoch are from the last answer.
	askedAtNs int64
	keyEpoch  uint32
}

func (t *route) getKeyCheck() *keyCheck { return &t.target.keyChecks[t.cluster.id.Shard] }

// requestKeyReports asks each orderer that was not asked within keyCheckInterval.
func (t *route) requestKeyReports(now time.Time) {
	for index, l := range t.cluster.links {
		report := &t.getKeyCheck().reports[index]
		if now.Sub(report.requestedAt) < keyCheckInterval {
			continue
		}
		if report.awaitedSince.IsZero() {
			report.awaitedSince = now
		}
		if l.requestConnection(now).connection != nil {
			report.requestedAt = now
			body := &wire.Message_KeyCheck{KeyCheck: &wire.KeyCheck{AskedAtNs: now.UnixNano()}}
			_ = l.sendMessage(&wire.Message{Collection: uint64(t.target.ID), Body: body}, 0) // A lost request is repeated.
		}
	}
}

func (t *route) handleKeyReport(from *link, answer *wire.KeyCheck) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	check := t.getKeyCheck()
	report := &check.reports[from.index]
	report.awaitedSince, report.askedAtNs, report.keyEpoch = time.Time{}, answer.GetAskedAtNs(), answer.GetKeyEpoch()
	var askedAtNs []int64
	for _, report := range check.reports {
		if report.keyEpoch <= t.target.key.current.Load().Epoch {
			askedAtNs = append(askedAtNs, report.askedAtNs)
		}
	}
	if index := len(askedAtNs) - (2*t.cluster.faultBound + 1); index >= 0 {
		slices.Sort(askedAtNs)
		check.coveredThroughNs = askedAtNs[index] + int64(keyCheckValidity)
	}
	// Further calls would keep the oldest request ahead of reports that take longer than keyCheckValidity.
	if waiting := t.queue.waiting; len(waiting) > 0 && waiting[0].needsKeyProbe() {
		t.queue.closeBatch(waiting[0])
	}
	t.scheduleFlush(time.Now())
}

// isAwaitingKey reports whether r needs its key confirmed, and a probe or enough reports are outstanding.
func (t *route) isAwaitingKey(r *request, now time.Time) bool {
	if !r.needsKeyProbe() {
		return false
	}
	expectedCount := 0
	for index, report := range t.getKeyCheck().reports {
		state := t.cluster.links[index].requestConnection(now)
		isReachable := state.connection != nil || state.err == nil
		isLate := !report.awaitedSince.IsZero() && now.Sub(report.awaitedSince) > keyCheckTimeout
		if isReachable && !isLate && report.keyEpoch <= t.target.key.current.Load().Epoch {
			expectedCount++
		}
	}
	return t.isProbingKey || !r.hasExpiredLease() && expectedCount > 2*t.cluster.faultBound
}
