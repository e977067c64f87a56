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

// accountTable holds one identity's accounts. Its zero value is empty.
type accountTable struct {
	// byIndex is indexed by collectionState.index, and only grows. mutex serializes its writers.
	byIndex atomic.Pointer[[]*account]
	mutex   sync.Mutex
}

func (c *Client) getAccount(target *collectionState) *account {
	if accounts := c.accounts.byIndex.Load(); accounts != nil && target.index < len(*accounts) {
		return (*accounts)[target.index]
	}
	c.accounts.mutex.Lock()
	defer c.accounts.mutex.Unlock()
	var accounts []*account
	if current := c.accounts.byIndex.Load(); current != nil {
		accounts = *current
	}
	for len(accounts) <= target.index {
		accounts = append(accounts, &account{})
	}
	c.accounts.byIndex.Store(&accounts)
	return accounts[target.index]
}

func (a *account) observePosition(position uint64) {
	for a != nil {
		if current := a.position.Load(); position <= current || a.position.CompareAndSwap(current, position) {
			a = a.successor.Load()
		}
	}
}
