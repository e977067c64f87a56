package client

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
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
	// maxOpenKeyChecks is how many of its latest requests an orderer's report may answer.
	maxOpenKeyChecks = 64
)

// keyCheck is what the orderers of one route have reported about its collection's key. The route's mutex guards it.
type keyCheck struct {
	// reports is indexed by orderer.
	reports []keyReport
	// askedAt is the latest time at or after which 2f+1 orderers had no later key.
	askedAt time.Time
	// answered, unless nil, is closed at the next answer.
	answered chan struct{}
}

type keyReport struct {
	// requestedAt is the time of the last request, and awaitedSince is zero unless an answer is outstanding.
	requestedAt, awaitedSince time.Time
	// openRequests holds the times of the unanswered requests. An answer repeats only the wall time.
	openRequests []time.Time
	// The remaining fields are from the last answer.
	askedAt          time.Time
	keyEpoch         uint32
	format           ledger.Format
	clock            clockReading
	restartPosition  uint64
	hasClosureByHalf bool
}

func (t *route) getKeyCheck() *keyCheck { return &t.target.keyChecks[t.cluster.id.Shard] }

// requestKeyReports asks each orderer that was not asked within keyCheckInterval.
func (t *route) requestKeyReports(now time.Time) { t.renewKeyReports(keyCheckInterval, now) }

// renewKeyReports asks each orderer that was not asked within maxAge.
func (t *route) renewKeyReports(maxAge time.Duration, now time.Time) {
	for index, l := range t.cluster.links {
		report := &t.getKeyCheck().reports[index]
		if now.Sub(report.requestedAt) < maxAge {
			continue
		}
		if report.awaitedSince.IsZero() {
			report.awaitedSince = now
		}
		if l.requestConnection(now).connection != nil {
			report.requestedAt = now
			report.openRequests = append(report.openRequests[max(len(report.openRequests)+1-maxOpenKeyChecks, 0):], now)
			body := &wire.Message_KeyCheck{KeyCheck: &wire.KeyCheck{AskedAtNs: now.UnixNano()}}
			_ = l.sendMessage(&wire.Message{Collection: uint64(t.target.ID), Body: body}, 0) // A lost request is repeated.
		}
	}
}

func (t *route) handleKeyReport(from *link, answer *wire.KeyCheck) {
	// Every orderer is asked, so the one that sends the receipts cannot hide a later release key.
	_, _ = t.cluster.selectVerifier(from.engine.directory, answer.GetKeyCertificate())
	t.cluster.keyReporters.Or(uint32(from.bit))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	check := t.getKeyCheck()
	report := &check.reports[from.index]
	requestIndex := slices.IndexFunc(report.openRequests, func(askedAt time.Time) bool { return askedAt.UnixNano() == answer.GetAskedAtNs() })
	if requestIndex < 0 {
		return
	}
	report.askedAt, report.openRequests = report.openRequests[requestIndex], report.openRequests[requestIndex+1:]
	report.awaitedSince, report.keyEpoch = time.Time{}, answer.GetKeyEpoch()
	report.format = ledger.DecodeFormat(answer.GetFormatVersion())
	t.target.format.observeReports(check.reports, t.cluster.faultBound)
	report.clock, report.restartPosition = clockReading{answer.GetAnsweredAtNs(), time.Now()}, answer.GetRestartPosition()
	if report.hasClosureByHalf = answer.GetHasClosureByHalf(); check.answered != nil {
		close(check.answered)
		check.answered = nil
	}
	t.observeClocks(check.reports)
	t.target.observeRestarts(check.reports, t.cluster.faultBound)
	var requestTimes []time.Time
	for _, report := range check.reports {
		if report.keyEpoch <= t.target.key.current.Load().Epoch {
			requestTimes = append(requestTimes, report.askedAt)
		}
	}
	if index := len(requestTimes) - (2*t.cluster.faultBound + 1); index >= 0 {
		slices.SortFunc(requestTimes, time.Time.Compare)
		check.askedAt = requestTimes[index]
	}
	// Further calls would keep the oldest request ahead of reports that take longer than keyCheckValidity.
	if waiting := t.queue.waiting; len(waiting) > 0 && waiting[0].needsKeyProbe() {
		waiting[0].closeBatch()
	}
	t.scheduleFlush(time.Now())
}

// isAwaitingKey reports whether r needs its key confirmed, and a probe or enough reports are outstanding.
func (t *route) isAwaitingKey(r *request, now time.Time) bool {
	if !r.needsKeyProbe() {
		return false
	}
	// Before an honest orderer has reported, a retired release key could sign the answer to a probe.
	if ordererSet(t.cluster.keyReporters.Load()).countMembers() <= t.cluster.faultBound {
		return true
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
