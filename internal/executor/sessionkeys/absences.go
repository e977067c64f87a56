package sessionkeys

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// A peer lags, as while it catches up, once maxAbsenceCount jobs in a row have lacked its values.
	maxAbsenceCount = 3
	// A value is timely until this long after its session was derived. Proofs complete a session before its
	// block commits, so even a healthy peer's value often arrives afterwards.
	timelyValueDelay = 4 * time.Millisecond
)

// getTimelyDelay is longer for a prefetched session, because the peers' periods end at different times.
func (p *pendingSession) getTimelyDelay() time.Duration {
	if p.isOnlyPrefetched() {
		return 2 * prefetchPeriod
	}
	return timelyValueDelay
}

// isPeerUnavailable reports whether waiting for all 2g+1 values is probably futile. The executor then
// proves its values and uses its peers' proofs at once, which saves a timeout and a round trip.
func (x *Exchange) isPeerUnavailable() bool {
	return slices.ContainsFunc(x.peers, func(p *peer) bool { return p.absenceCount >= maxAbsenceCount || x.env.IsLinkDown(p.id) })
}

// noteAbsences counts the peers without whose values one job has derived some of sessions.
func (x *Exchange) noteAbsences(sessions []*pendingSession, results []combination) {
	for _, p := range x.peers {
		hasValue := func(values []*peerValue) bool { return values[p.id.Index()] != nil }
		for index, pending := range sessions {
			if results[index].isComplete && !slices.ContainsFunc(pending.values, hasValue) {
				p.absenceCount++
				break
			}
		}
	}
}

// noteArrival ends a peer's absence if its value of a session is timely.
func (x *Exchange) noteArrival(from *peer, id sessionID) {
	if from.absenceCount == 0 {
		return
	}
	cached, isCached := x.cache.Peek(id)
	if x.pending[id] != nil || isCached && timing.GetRemaining(cached.timelyDelay, cached.completedAt, x.env.Now()) > 0 {
		from.absenceCount = 0
	}
}
