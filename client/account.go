package client

import (
	"sync"
	"sync/atomic"
)

// account is one identity's state in one collection.
type account struct {
	// position is the highest that the identity has seen in a receipt.
	position atomic.Uint64
	// successor is nil, or the account of the client that replaces this one.
	successor atomic.Pointer[account]

	claimMutex sync.Mutex
	// ObservePosition raises openClaim. checkedClaim is an earlier one while checkClaims runs. Either may be nil.
	openClaim, checkedClaim *positionClaim
	// probedClaim is true, and replaces the lower ones. It still binds reads of supersets, since a probe has no vector.
	probedClaim    *positionClaim
	isCheckRunning bool
}

func (a *account) observePosition(position uint64) {
	for a != nil {
		if current := a.position.Load(); position <= current || a.position.CompareAndSwap(current, position) {
			a = a.successor.Load()
		}
	}
}
