package filter

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// A batch stops at either limit. Larger batches save little per signature, and
// the limits bound the delay that one invalid or large batch causes.
const (
	maxBatchReleases  = 32
	maxBatchBodyBytes = 4 << 20
)

const (
	// In the last row, a pairing waits at most maxShareWait after a release's quorum, and until minVerificationLead before its deadline.
	maxShareWait        = 4 * time.Millisecond
	minVerificationLead = 4 * time.Millisecond
	minPairingInterval  = minVerificationLead / 2
	// pairingDuration is about what a pairing takes.
	pairingDuration = time.Millisecond
)

// verifier schedules the verification of all collections' releases. One batch runs at a time.
//
// The time between a verification and the deadline absorbs the filter's own stalls, so a wait would lengthen every delay.
// Only the last row waits briefly, because the last executor's share makes the pairing unnecessary.
type verifier struct {
	env       node.Env
	certifier certifier
	// neighbors is the inner tier, by index.
	neighbors []*neighbor
	relays    []*releaseRelay
	// queue holds, once each, the relays that may have a release to verify.
	queue     []*releaseRelay
	isRunning bool
	// batchTimer runs until batchAt. Even without a delay, it lets the messages of one read share a batch.
	batchTimer node.Timer
	batchAt    time.Time
	// nextPairingAt spaces the pairings of the last row, so that a backlog does not overtake the last executor's shares.
	nextPairingAt time.Time
}

// batchItem is a release in the running batch.
type batchItem struct {
	relay *releaseRelay
	entry *pendingRelease
	// avoidableTime is how much sooner the release would be certified if it had not waited for the last share.
	avoidableTime time.Duration
}

func newVerifier(env node.Env, certifier certifier, inner []ledger.NodeID) *verifier {
	v := &verifier{env: env, certifier: certifier}
	v.batchTimer = env.NewTimer(v.startBatch)
	for _, id := range inner {
		added := &neighbor{id: id}
		added.recheckTimer = env.NewTimer(func() { v.recheckSuspect(added) })
		v.neighbors = append(v.neighbors, added)
	}
	return v
}

// noteCopy reacts to a new copy in entry. One that makes no work costs no scan of the window.
func (v *verifier) noteCopy(relay *releaseRelay, entry *pendingRelease) {
	now := v.env.Now()
	if copies := v.selectCopies(entry); copies != nil {
		// A quorum of shares includes an honest one, so its sequence number is correct.
		if entry.verifyAt.IsZero() && v.certifier.isCombining {
			latestAt := relay.findDeadline(copies[0].statement.Sequence).Add(-minVerificationLead)
			entry.quorumAt, entry.verifyAt = now, now.Add(min(max(latestAt.Sub(now), 0), maxShareWait))
		}
		v.enqueueRelay(relay)
		v.scheduleBatch(v.getWaitingTime(entry, copies, now))
	} else {
		v.scheduleRechecks(relay)
	}
}

// noteChange looks for work in relay.
func (v *verifier) noteChange(relay *releaseRelay) {
	v.enqueueRelay(relay)
	v.scheduleBatch(0)
}

// getWaitingTime returns how much longer the verification of entry's quorum may wait.
func (v *verifier) getWaitingTime(entry *pendingRelease, copies []*releaseCopy, now time.Time) time.Duration {
	remaining := max(entry.verifyAt.Sub(now), v.nextPairingAt.Sub(now))
	// A wait beyond maxShareWait means that the clock has stepped back.
	if v.certifier.hasEveryShare(copies) || remaining > maxShareWait {
		return 0
	}
	return max(remaining, 0)
}

func (v *verifier) measureAvoidableTime(entry *pendingRelease, copies []*releaseCopy) time.Duration {
	waitedTime := min(v.env.Now().Sub(entry.quorumAt), entry.verifyAt.Sub(entry.quorumAt))
	if v.certifier.hasEveryShare(copies) {
		waitedTime -= pairingDuration
	}
	return max(waitedTime, 0)
}

func (v *verifier) scheduleBatch(delay time.Duration) {
	batchAt := v.env.Now().Add(delay)
	if !v.isRunning && (!v.batchTimer.IsRunning() || batchAt.Before(v.batchAt)) {
		v.batchAt = batchAt
		v.batchTimer.Reset(delay)
	}
}

func (v *verifier) enqueueRelay(relay *releaseRelay) {
	if !slices.Contains(v.queue, relay) {
		v.queue = append(v.queue, relay)
	}
	v.scheduleRechecks(relay)
}

// scanRelays looks for work in every collection.
func (v *verifier) scanRelays() {
	for _, relay := range v.relays {
		v.enqueueRelay(relay)
	}
	v.startBatch()
}

// selectCopies returns entry's quorum if that is ready for verification, or nil.
func (v *verifier) selectCopies(entry *pendingRelease) []*releaseCopy {
	if entry == nil || entry.isComplete() || entry.isVerifying {
		return nil
	}
	copies := entry.findQuorum(v.certifier.quorum, v.isTrusted)
	// A release that was certified without its body is verified again once a copy has one.
	if entry.certified != nil && !slices.ContainsFunc(copies, func(each *releaseCopy) bool { return len(each.body) > 0 }) {
		return nil
	}
	return copies
}

// findWork returns relay's earliest entry that is ready for verification, with its quorum.
// Unless isPairingDue, it takes only quorums that need no pairing.
func (v *verifier) findWork(relay *releaseRelay, isPairingDue bool) (*pendingRelease, []*releaseCopy) {
	for _, entry := range relay.pending.entries {
		if copies := v.selectCopies(entry); copies != nil && (isPairingDue || v.certifier.hasEveryShare(copies)) {
			return entry, copies
		}
	}
	return nil, nil
}

// listRelaysWithPairings returns the queued relays with a quorum that needs a pairing, and the shortest time that one may wait.
func (v *verifier) listRelaysWithPairings() (relays []*releaseRelay, waitingTime time.Duration) {
	now, waitingTime := v.env.Now(), maxShareWait
	for _, relay := range v.queue {
		needsPairing := false
		for _, entry := range relay.pending.entries {
			if copies := v.selectCopies(entry); copies != nil && !v.certifier.hasEveryShare(copies) {
				needsPairing, waitingTime = true, min(waitingTime, v.getWaitingTime(entry, copies, now))
			}
		}
		if needsPairing {
			relays = append(relays, relay)
		}
	}
	return relays, waitingTime
}

// startBatch takes releases from the queued collections in turn, so that a
// backlog in one delays the others by at most one batch.
func (v *verifier) startBatch() {
	if v.isRunning {
		return
	}
	waitingRelays, waitingTime := v.listRelaysWithPairings()
	var items []batchItem
	var quorums [][]*releaseCopy
	for bodyBytes := 0; len(v.queue) > 0 && len(items) < maxBatchReleases && bodyBytes < maxBatchBodyBytes; {
		relay := v.queue[0]
		v.queue = slices.Delete(v.queue, 0, 1)
		if entry, copies := v.findWork(relay, waitingTime == 0); entry != nil {
			entry.isVerifying = true
			items, quorums = append(items, batchItem{relay, entry, v.measureAvoidableTime(entry, copies)}), append(quorums, copies)
			bodyBytes += len(copies[0].body)
			v.queue = append(v.queue, relay)
		}
	}
	v.batchTimer.Stop()
	v.isRunning = len(items) > 0
	if v.certifier.isCombining && waitingTime == 0 && len(v.queue) == 0 {
		v.nextPairingAt = v.env.Now().Add(minPairingInterval)
	}
	for _, relay := range waitingRelays {
		v.enqueueRelay(relay)
		v.scheduleBatch(waitingTime)
	}
	if !v.isRunning {
		return
	}
	var result batchResult
	certifier := v.certifier
	v.env.RunAsync(func() { result = certifier.certifyBatch(quorums) }, func() { v.finishBatch(items, result) })
}

func (v *verifier) finishBatch(items []batchItem, result batchResult) {
	v.isRunning = false
	if slices.Contains(result.certified, nil) && len(result.faults) == 0 {
		v.env.Fail(errors.New("valid shares combine to an invalid signature: the share keys do not match the release key"))
		return
	}
	for index, item := range items {
		item.entry.isVerifying, item.entry.certified = false, result.certified[index]
		// A shorter delay would shorten the wait, so the policy must not take that for a reason to keep a longer one.
		item.entry.certifiedAt = v.env.Now().Add(-item.avoidableTime).Round(0)
	}
	for index, each := range v.neighbors {
		if cause := result.faults[index]; cause != nil {
			v.markSuspect(each, cause)
		}
	}
	for _, item := range items {
		v.enqueueRelay(item.relay)
	}
	v.startBatch()
}
