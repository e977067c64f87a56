package client

import "sync/atomic"

// account is one identity's state in one collection.
type account struct {
	// position is the highest that the identity has seen in a receipt.
	position atomic.Uint64
}

func (a *account) observePosition(position uint64) {
	for {
		if current := a.position.Load(); position <= current || a.position.CompareAndSwap(current, position) {
			return
		}
	}
}
