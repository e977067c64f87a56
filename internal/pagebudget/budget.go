package pagebudget

import (
	"context"
	"slices"
	"sync"
	"time"
)

// overdraftFactor times a Budget's limit bounds its use after Overdraw.
const overdraftFactor = 2

// Budget is a weighted semaphore of bytes or slots, whose holders it can evict.
type Budget struct {
	limit, groupLimit int64
	// Reserve is the part of the limit that only a group without an amount can acquire. Set it before the first use.
	Reserve int64

	mutex   sync.Mutex
	used    int64
	holders map[*Holder]struct{}
	groups  map[any]*group
	// waitingGroups are those with waiters, the least recently served first.
	waitingGroups []*group
	// timer repeats admitWaiters during a shortage.
	timer *time.Timer
}

// group is the state of the accounts with one Account.Group.
type group struct {
	used int64
	// waiters ascend by Account.StartedAt. The oldest and the newest take turns, so that none
	// starves, and the backlog of a burst does not delay every later request.
	waiters      []*waiter
	isNewestNext bool
}

type waiter struct {
	holder   *Holder
	amount   int64
	admitted chan struct{}
}

// NewBudget returns a budget of limit, of which one group can acquire groupLimit.
func NewBudget(limit, groupLimit int64) *Budget {
	return &Budget{limit: limit, groupLimit: groupLimit, holders: map[*Holder]struct{}{}, groups: map[any]*group{}}
}

// GetUsed returns the sum of all holders' amounts.
func (b *Budget) GetUsed() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used
}

// HasOverdraftRoom reports whether Overdraw of amount would evict only stalled callers.
func (b *Budget) HasOverdraftRoom(amount int64) bool {
	return b.GetUsed()+amount <= overdraftFactor*b.limit
}

// Holder is an account's charge to a Budget. One goroutine uses it at a time.
type Holder struct {
	budget   *Budget
	account  *Account
	groupKey any

	// budget.mutex guards the remaining fields. group is valid while the holder has an amount or a waiter.
	group  *group
	amount int64
	// interrupt ends the wait that began at waitStartedAt.
	interrupt                     func()
	waitStartedAt                 time.Time
	isWaitingForCaller, isEvicted bool
}

// NewHolder returns an empty holder in the state of StartLedgerWait.
func (b *Budget) NewHolder(account *Account, cancel func()) *Holder {
	return &Holder{budget: b, account: account, groupKey: account.Group, interrupt: cancel}
}

// StartLedgerWait notes that h waits for the ledger or for a budget. An eviction calls cancel,
// which must not block, and must lead to Release. That call never follows Release or the start of another wait.
func (h *Holder) StartLedgerWait(cancel func()) { h.startWait(cancel, false) }

// StartCallerWait is StartLedgerWait for a caller's upload or download.
func (h *Holder) StartCallerWait(disconnect func()) { h.startWait(disconnect, true) }

func (h *Holder) startWait(interrupt func(), isForCaller bool) {
	h.budget.mutex.Lock()
	defer h.budget.mutex.Unlock()
	h.interrupt, h.waitStartedAt, h.isWaitingForCaller, h.isEvicted = interrupt, time.Now(), isForCaller, false
}

// TryAcquire adds amount to h if headroom remains free, and no waiter could use it instead.
func (h *Holder) TryAcquire(amount, headroom int64) bool {
	b := h.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if g := b.groups[h.groupKey]; g != nil && (g.used+amount > b.groupLimit || b.needsReserve(g, amount)) || b.used+amount+headroom > b.limit || b.selectWaiter() != nil {
		return false
	}
	h.addAmount(amount)
	return true
}

// Acquire waits until it can add amount to h. amount may be at most half of the limit, since slow callers may keep the rest.
func (h *Holder) Acquire(ctx context.Context, amount int64) error {
	b, w := h.budget, &waiter{holder: h, amount: amount, admitted: make(chan struct{})}
	b.mutex.Lock()
	b.addWaiter(w)
	b.admitWaiters()
	b.mutex.Unlock()
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(h.group.waiters, w) {
		return nil
	}
	b.removeWaiter(w)
	h.addAmount(0) // This deletes an unused group.
	b.admitWaiters()
	return ctx.Err()
}

// Overdraw adds amount to h at once, for memory that is already in use. It must follow StartCallerWait.
func (h *Holder) Overdraw(amount int64) {
	h.budget.mutex.Lock()
	defer h.budget.mutex.Unlock()
	h.addAmount(amount)
	h.budget.admitWaiters()
}

// ShrinkTo releases what h holds beyond amount.
func (h *Holder) ShrinkTo(amount int64) {
	h.budget.mutex.Lock()
	defer h.budget.mutex.Unlock()
	if h.amount > amount {
		h.addAmount(amount - h.amount)
		h.budget.admitWaiters()
	}
}

// Release empties h, which may be nil or empty.
func (h *Holder) Release() {
	if h != nil {
		h.ShrinkTo(0)
	}
}

func (h *Holder) joinGroup() {
	if h.group = h.budget.groups[h.groupKey]; h.group == nil {
		h.group = &group{}
		h.budget.groups[h.groupKey] = h.group
	}
}

func (h *Holder) addAmount(delta int64) {
	b := h.budget
	if h.joinGroup(); h.amount == 0 {
		b.holders[h], h.waitStartedAt = struct{}{}, time.Now()
	}
	h.amount, h.group.used, b.used = h.amount+delta, h.group.used+delta, b.used+delta
	if h.amount == 0 {
		delete(b.holders, h)
	}
	if h.group.used == 0 && len(h.group.waiters) == 0 {
		delete(b.groups, h.groupKey)
	}
}

func (b *Budget) addWaiter(w *waiter) {
	w.holder.joinGroup()
	g := w.holder.group
	index := len(g.waiters)
	if index == 0 {
		b.waitingGroups = append(b.waitingGroups, g)
	}
	for index > 0 && g.waiters[index-1].holder.account.StartedAt.After(w.holder.account.StartedAt) {
		index--
	}
	g.waiters = slices.Insert(g.waiters, index, w)
}

func (b *Budget) removeWaiter(w *waiter) {
	g := w.holder.group
	g.waiters = slices.DeleteFunc(g.waiters, func(other *waiter) bool { return other == w })
	b.waitingGroups = slices.DeleteFunc(b.waitingGroups, func(other *group) bool { return other == g })
	if len(g.waiters) > 0 {
		b.waitingGroups = append(b.waitingGroups, g)
	}
}

// needsReserve reports whether g, which already holds an amount, could get the further amount only from the reserve.
func (b *Budget) needsReserve(g *group, amount int64) bool {
	return b.Reserve > 0 && g.used > 0 && b.used+amount > b.limit-b.Reserve
}

// selectWaiter returns the next waiter of the group that holds least, or nil if each one waits for its groupLimit or the reserve.
func (b *Budget) selectWaiter() (selected *waiter) {
	for _, g := range b.waitingGroups {
		next := g.waiters[0]
		if g.isNewestNext {
			next = g.waiters[len(g.waiters)-1]
		}
		isWithinGroupLimit := b.groupLimit >= b.limit || g.used+next.amount <= b.groupLimit
		if isWithinGroupLimit && !b.needsReserve(g, next.amount) && (selected == nil || g.used < selected.holder.group.used) {
			selected = next
		}
	}
	return selected
}

// admitWaiters admits the waiters that fit, and makes room for the next one.
func (b *Budget) admitWaiters() {
	next := b.selectWaiter()
	for ; next != nil && b.used+next.amount <= b.limit; next = b.selectWaiter() {
		b.removeWaiter(next)
		next.holder.addAmount(next.amount)
		next.holder.group.isNewestNext = !next.holder.group.isNewestNext
		close(next.admitted)
	}
	if next == nil && b.used <= b.limit {
		return
	}
	if b.evictHolders(next); b.timer == nil {
		b.timer = time.AfterFunc(recheckInterval, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.timer = nil
			b.admitWaiters()
		})
	}
}
