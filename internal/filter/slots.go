package filter

import (
	"cmp"
	"slices"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// A filter cannot reserve a checkpoint interval for each of a thousand collections. Once the quota of blocks is full, a
// collection therefore needs one of a few slots, which admits its blocks through its next checkpoint.
//
// That checkpoint may depend on a collection without a slot, here or at another shard. An idle holder is therefore
// preempted: it drops what the slot admitted, as after a restart. The executors keep the blocks that they have received.
//
// A filter cannot tell a stalled collection from a slow one, except by the time that it has idled in slots since its
// last checkpoint. Half of the slots go to the collections with the least such time, and the others in order.
//
// The outer side sees all of this, so the only inputs are the outer neighbors' messages and timers.
const (
	// outerSlotCount is the number of slots in row 0. A filter of another row has as many as all of row 0.
	outerSlotCount = 4
	// slotIdleTimeout is how long a holder keeps a contended slot without accepting a block. It exceeds a sender's longest
	// probe timeout, so a collection that an outer neighbor still offers is refused again within that time.
	slotIdleTimeout = 3 * time.Second
	// A holder with priority loses its slot earlier, after at least minSlotIdleTimeout, once its idle time is
	// idleTimeFactor times a waiter's. Stalled collections therefore soon stop preempting each other early.
	minSlotIdleTimeout = 150 * time.Millisecond
	idleTimeFactor     = 2
)

// slotScheduler assigns a filter's slots.
type slotScheduler struct {
	env       node.Env
	slotCount int
	// waiters is in the order of the first refusal.
	holders, waiters []*slotClient
	timer            node.Timer
}

// slotClient is one collection's use of the slotScheduler.
type slotClient struct {
	scheduler                     *slotScheduler
	handleGrant, handlePreemption func()
	isHolding, isWaiting          bool
	// hasPriority is true if the holder got its slot out of turn.
	hasPriority bool
	// idleTime is the sum of the waits that have ended in a preemption since the last stable checkpoint.
	idleTime time.Duration
	// activeAt is the time of a holder's grant or last accepted block, or of a waiter's last refused block.
	activeAt time.Time
}

func newSlotScheduler(env node.Env, row, rowWidth int) *slotScheduler {
	s := &slotScheduler{env: env, slotCount: outerSlotCount}
	if row > 0 {
		s.slotCount *= rowWidth
	}
	s.timer = env.NewTimer(s.assignSlots)
	return s
}

// requestSlot runs when a collection without a slot refuses a block that its next checkpoint needs. isResumed clears its idle time.
func (c *slotClient) requestSlot(isResumed bool) {
	s := c.scheduler
	if c.noteActivity(); isResumed {
		c.idleTime = 0
	} else if c.isWaiting {
		return
	}
	if !c.isWaiting {
		c.isWaiting, s.waiters = true, append(s.waiters, c)
	}
	s.assignSlots()
}

func (c *slotClient) noteActivity() { c.activeAt = c.scheduler.env.Now() }

func (c *slotClient) getRemainingTime() time.Duration {
	return timing.GetRemaining(slotIdleTimeout, c.activeAt, c.scheduler.env.Now())
}

// getTimeToPreemption returns how long a holder keeps its slot from waiter, unless it accepts a block.
func (c *slotClient) getTimeToPreemption(waiter *slotClient) time.Duration {
	timeout := slotIdleTimeout
	if c.hasPriority {
		timeout = min(max(idleTimeFactor*waiter.idleTime-c.idleTime, minSlotIdleTimeout), timeout)
	}
	return timing.GetRemaining(timeout, c.activeAt, c.scheduler.env.Now())
}

// releaseSlot runs at each stable checkpoint. While slots are contended, the holder competes for the next one at once.
func (c *slotClient) releaseSlot() {
	s := c.scheduler
	c.idleTime = 0
	if !c.isHolding {
		return
	}
	if s.removeHolder(c); len(s.waiters) > 0 {
		c.requestSlot(false)
	}
}

func (s *slotScheduler) removeHolder(holder *slotClient) {
	holder.isHolding = false
	s.holders = slices.DeleteFunc(s.holders, func(c *slotClient) bool { return c == holder })
}

func (s *slotScheduler) assignSlots() {
	s.timer.Stop()
	s.waiters = slices.DeleteFunc(s.waiters, func(c *slotClient) bool {
		c.isWaiting = c.getRemainingTime() > 0
		return !c.isWaiting
	})
	for len(s.waiters) > 0 {
		if len(s.holders) == s.slotCount {
			waiter := s.waiters[s.findLeastIdleWaiter()]
			idlest := slices.MinFunc(s.holders, func(a, b *slotClient) int {
				return cmp.Or(cmp.Compare(a.getTimeToPreemption(waiter), b.getTimeToPreemption(waiter)), cmp.Compare(b.idleTime, a.idleTime))
			})
			if remaining := idlest.getTimeToPreemption(waiter); remaining > 0 {
				s.timer.Reset(remaining)
				return
			}
			s.removeHolder(idlest)
			idlest.idleTime += slotIdleTimeout - idlest.getRemainingTime()
			idlest.handlePreemption()
		}
		index, hasPriority := s.selectWaiter()
		granted := s.waiters[index]
		s.waiters, s.holders = slices.Delete(s.waiters, index, index+1), append(s.holders, granted)
		granted.isWaiting, granted.isHolding, granted.hasPriority = false, true, hasPriority
		granted.noteActivity()
		granted.handleGrant()
	}
}

// selectWaiter gives half of the slots to the waiters with the least idle time, so that a
// collection that makes progress does not queue behind all stalled ones. The other half go in order.
func (s *slotScheduler) selectWaiter() (index int, hasPriority bool) {
	priorityCount := 0
	for _, holder := range s.holders {
		if holder.hasPriority {
			priorityCount++
		}
	}
	if 2*priorityCount >= s.slotCount {
		return 0, false
	}
	return s.findLeastIdleWaiter(), true
}

// findLeastIdleWaiter prefers the latest of equal waiters, since the earlier ones may have stalled together.
func (s *slotScheduler) findLeastIdleWaiter() (leastIndex int) {
	for index, waiter := range s.waiters {
		if waiter.idleTime <= s.waiters[leastIndex].idleTime {
			leastIndex = index
		}
	}
	return leastIndex
}
