package client

import "sync/atomic"

// clockEra is the clock era of a collection's latest verified reply that has named one. A block time that steps back starts
// a new era, which expires every submission of another. A restart can return to a lower era, but never to a lower position.
type clockEra struct {
	latest atomic.Pointer[eraObservation]
}

type eraObservation struct {
	era      uint32
	position uint64
}

func (c *clockEra) getLatest() uint32 {
	if latest := c.latest.Load(); latest != nil {
		return latest.era
	}
	return 0
}

func (c *clockEra) observeEra(era uint32, position uint64) {
	for latest := c.latest.Load(); latest == nil || position > latest.position; latest = c.latest.Load() {
		c.latest.CompareAndSwap(latest, &eraObservation{era, position})
	}
}
