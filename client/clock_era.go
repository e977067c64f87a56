package client

import "sync/atomic"

// clockEra is the highest clock era that a collection's verified replies have named. A block
// time that steps back starts a new era, which expires every submission of an earlier one.
type clockEra struct{ latest atomic.Uint32 }

func (c *clockEra) getLatest() uint32 { return c.latest.Load() }

func (c *clockEra) observeEra(era uint32) {
	for latest := c.latest.Load(); era > latest; latest = c.latest.Load() {
		c.latest.CompareAndSwap(latest, era)
	}
}
