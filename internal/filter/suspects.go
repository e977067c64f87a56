package filter

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// recheckDelay is how long a collection must wait for a release that a suspect
// could supply before the filter verifies that one copy.
const recheckDelay = 250 * time.Millisecond

// neighbor is the standing of an inner neighbor in all collections.
//
// A neighbor that sent an invalid copy is a suspect: its copies are stored but
// enter no batch, since the honest neighbors suffice. It may be repaired and
// become necessary, so it is trusted again once it holds a valid copy that the
// others have failed to supply for recheckDelay. A suspect therefore costs at
// most one verification per recheckDelay, outside the batches.
type neighbor struct {
	id        ledger.NodeID
	isSuspect bool

	// recheckEntry, the first entry of recheckRelay, is set from the start of
	// recheckTimer to the end of the recheck.
	recheckTimer node.Timer
	recheckRelay *releaseRelay
	recheckEntry *pendingRelease
}

func (v *verifier) isTrusted(sender int) bool { return !v.neighbors[sender].isSuspect }

func (v *verifier) markSuspect(suspect *neighbor, cause error) {
	v.env.ReportMisbehavior(suspect.id, cause)
	suspect.isSuspect = true
	for _, relay := range v.relays {
		relay.pending.removeSender(suspect.id.Index())
	}
}

// findNeededCopy returns suspect's copy of relay's first entry, if the entry
// has a quorum only with the copies of suspects. Otherwise it returns nil.
func (v *verifier) findNeededCopy(suspect *neighbor, relay *releaseRelay) *releaseCopy {
	entry := relay.pending.getFirstEntry()
	if entry == nil || entry.certified != nil {
		return nil
	}
	needed, quorum := entry.copies[suspect.id.Index()], v.certifier.quorum
	if needed == nil || entry.countMatches(needed, func(int) bool { return true }) < quorum ||
		entry.findQuorum(quorum, v.isTrusted) != nil {
		return nil
	}
	return needed
}

func (v *verifier) scheduleRechecks(relay *releaseRelay) {
	for _, each := range v.neighbors {
		if each.isSuspect && each.recheckEntry == nil && v.findNeededCopy(each, relay) != nil {
			each.recheckRelay, each.recheckEntry = relay, relay.pending.getFirstEntry()
			each.recheckTimer.Reset(recheckDelay)
		}
	}
}

func (v *verifier) recheckSuspect(suspect *neighbor) {
	needed := v.findNeededCopy(suspect, suspect.recheckRelay)
	if needed == nil || suspect.recheckRelay.pending.getFirstEntry() != suspect.recheckEntry {
		v.finishRecheck(suspect)
		return
	}
	var err error
	certifier := v.certifier
	v.env.RunAsync(func() { err = certifier.checkCopy(needed) }, func() {
		if suspect.isSuspect = err != nil; suspect.isSuspect {
			v.markSuspect(suspect, err)
		}
		v.finishRecheck(suspect)
	})
}

// finishRecheck looks in every collection for the next recheck, or for the copies that are now usable.
func (v *verifier) finishRecheck(suspect *neighbor) {
	suspect.recheckRelay, suspect.recheckEntry = nil, nil
	v.scanRelays()
}
