package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// InitialCredits is the smallest window: two blocks of bytes, or about 800 small transactions.
	InitialCredits = 2 * ledger.MaxBlockBytes
	// maxUnorderedBytes bounds an origin's admitted submissions that are in no block yet, whatever the window.
	maxUnorderedBytes = 2 * ledger.MaxBlockBytes
)

// CreditWindow bounds the unanswered work that a cluster's origins have admitted to one collection.
//
// Every orderer of the cluster sees the same blocks and releases, so each of them knows the whole window, and can take
// over another's clients at once. It counts no work of another company or collection.
type CreditWindow struct {
	window
	originCount float64
	// unordered holds this origin's admitted tickets without reads, oldest first. The first one is still unordered.
	unordered                        []*Ticket
	unorderedCredits, unorderedBytes int
	// admittedCredits covers this origin's admitted tickets until they are answered.
	admittedCredits int
}

// getGuaranteedCredits returns what this origin may always have unanswered, so that a flood through another cannot starve it.
func (w *CreditWindow) getGuaranteedCredits() float64 { return w.size / (2 * w.originCount) }

// hasRoom reports whether this origin may admit a submission of any size without exceeding fraction of the window.
//
// The origins cannot see each other's unordered work, so each assumes that it has the same part of that as of the ordered work.
// Slow ordering is no load on the executors: while a submission waits for it, the cluster may go on
// admitting at twice the window's rate. That rate falls to zero over the last quarter of the window, or the origins would overshoot it.
func (w *CreditWindow) hasRoom(fraction float64, isCongested bool, now time.Time) bool {
	size, admitted, unordered := w.getSize(now), float64(w.admittedCredits), float64(w.unorderedCredits)
	switch {
	case w.unorderedBytes >= maxUnorderedBytes:
		return false
	case isCongested:
		return admitted < InitialCredits/w.originCount
	case admitted < w.getGuaranteedCredits():
		return true
	}
	var excess float64
	if len(w.unordered) > 0 {
		orderingTime := min(now.Sub(w.unordered[0].queuedAt).Abs(), TargetLatency)
		allowance := min(2*size, 8*(size-w.getWork()))
		if w.late != (latePeriods{}) {
			allowance = 0 // A slowdown may be delaying the votes.
		}
		busyOriginCount := min(max(w.getWork()+1, admitted-unordered)/(admitted-unordered+1/w.originCount), w.originCount)
		excess = max(busyOriginCount*unordered-allowance*orderingTime.Seconds()/TargetLatency.Seconds(), 0)
	}
	return w.getWork()+excess < fraction*size
}

func (w *CreditWindow) addUnordered(ticket *Ticket) {
	w.unordered = append(w.unordered, ticket)
	w.unorderedCredits += ticket.Credits
	w.unorderedBytes += ticket.ByteCount
}

// removeUnordered runs after ticket has left stateUnordered.
func (w *CreditWindow) removeUnordered(ticket *Ticket) {
	w.unorderedCredits -= ticket.Credits
	w.unorderedBytes -= ticket.ByteCount
	for len(w.unordered) > 0 {
		if w.unordered[0].state == stateUnordered {
			if len(w.unordered) == 1 || w.unordered[1].state == stateUnordered {
				return
			}
			w.unordered[1] = w.unordered[0] // A batch that is never ordered must not retain all later tickets.
		}
		w.unordered[0], w.unordered = nil, w.unordered[1:]
	}
}
