package pagebudget

import (
	"slices"
	"time"
)

const (
	// A holder is stalled after stallTimeout in one wait. Each progressBytes that its caller transfers restart that time.
	stallTimeout  = time.Second
	progressBytes = 1 << 20
	// A group evicts the ledger waits of others only while it holds less than limit/minShareDivisor. Above that it
	// makes progress, and grows by what they release.
	minShareDivisor = 16
	recheckInterval = stallTimeout / 10
)

func (h *Holder) getWaitDuration(now time.Time) time.Duration {
	duration := now.Sub(h.waitStartedAt)
	if progressedAt := h.account.progressedAt.Load(); h.isWaitingForCaller && progressedAt != nil {
		return min(duration, now.Sub(*progressedAt))
	}
	return duration
}

// evictHolders ends an overdraft, and makes room for next unless that is nil.
func (b *Budget) evictHolders(next *waiter) {
	// excess is by how much the holders that are not evicted exceed the limit.
	excess, now := -b.limit, time.Now()
	var stalledCallers, activeCallers, stalledLedgerWaits []*Holder
	for h := range b.holders {
		if h.isEvicted {
			continue
		}
		excess += h.amount
		switch isStalled := h.getWaitDuration(now) >= stallTimeout; {
		case h.isWaitingForCaller && isStalled:
			stalledCallers = append(stalledCallers, h)
		case h.isWaitingForCaller:
			activeCallers = append(activeCallers, h)
		case isStalled:
			stalledLedgerWaits = append(stalledLedgerWaits, h)
		}
	}
	evictHolder := func(h *Holder) {
		h.isEvicted, excess = true, excess-h.amount
		h.interrupt()
	}
	var required, stalledAmount int64
	if next != nil {
		required = next.amount
	}

	// The oldest stalled callers keep half of the limit, so that some finish however many of them retry.
	for _, h := range stalledCallers {
		stalledAmount += h.amount
	}
	for slices.SortFunc(stalledCallers, compareNewestFirst); excess+required > 0 && stalledAmount > b.limit/2; stalledCallers = stalledCallers[1:] {
		stalledAmount -= stalledCallers[0].amount
		evictHolder(stalledCallers[0])
	}

	if maxExcess := (overdraftFactor - 1) * b.limit; excess > maxExcess {
		slices.SortFunc(activeCallers, compareLongestWaitFirst)
		for _, h := range slices.Concat(stalledCallers, activeCallers) {
			if excess > maxExcess {
				evictHolder(h)
			}
		}
	}

	// Within one group, next would only replace one wait for the same nodes by another.
	if next != nil && next.holder.group.used*minShareDivisor < b.limit {
		slices.SortFunc(stalledLedgerWaits, compareLongestWaitFirst)
		for _, h := range stalledLedgerWaits {
			if excess+required > 0 && h.group.used > next.holder.group.used {
				evictHolder(h)
			}
		}
	}
}

func compareNewestFirst(a, b *Holder) int { return b.account.StartedAt.Compare(a.account.StartedAt) }

func compareLongestWaitFirst(a, b *Holder) int { return a.waitStartedAt.Compare(b.waitStartedAt) }
