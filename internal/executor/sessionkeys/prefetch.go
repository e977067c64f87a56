package sessionkeys

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	// The encapsulations that clients announce within prefetchPeriod share their jobs, proofs and socket writes.
	prefetchPeriod = 50 * time.Millisecond
	// maxPrefetchedPerPeriod bounds those of one key. The others are derived when a block needs them.
	maxPrefetchedPerPeriod = 8 * maxListLength
	// maxPendingPrefetches bounds the sessions that wait for a peer's value although no block needs them yet.
	maxPendingPrefetches = 4096
)

type announcementList struct {
	key            *Key
	encapsulations []seal.Encapsulation
}

// prefetcher derives the sessions that clients have announced, before a block needs them.
type prefetcher struct {
	// lists holds the announcements of the current period, and timer fires at its end.
	lists []*announcementList
	timer node.Timer
	// leases is in order of age.
	leases []*Lease
}

// Prefetch soon derives the sessions of encapsulations, which a committed block has announced under a key that was added.
func (x *Exchange) Prefetch(collection ledger.CollectionID, keyEpoch uint32, encapsulations []seal.Encapsulation) {
	f, key := &x.prefetcher, x.keys[keyID{collection, keyEpoch}]
	index := slices.IndexFunc(f.lists, func(list *announcementList) bool { return list.key == key })
	if index < 0 {
		index, f.lists = len(f.lists), append(f.lists, &announcementList{key: key})
	}
	list := f.lists[index]
	addedCount := min(len(encapsulations), maxPrefetchedPerPeriod-len(list.encapsulations))
	list.encapsulations = append(list.encapsulations, encapsulations[:addedCount]...)
	node.StartAlignedTimer(x.env, f.timer, prefetchPeriod)
}

func (x *Exchange) startPrefetches() {
	f := &x.prefetcher
	for _, list := range f.lists {
		lease := x.Resolve(list.key.Collection, list.key.KeyEpoch, list.encapsulations, func(SessionFunc) {})
		lease.isPrefetch, f.leases = true, append(f.leases, lease)
	}
	f.lists = nil
	pendingCount := 0
	for _, lease := range slices.Backward(f.leases) {
		if pendingCount += len(lease.awaited); pendingCount > maxPendingPrefetches {
			lease.Cancel()
		}
	}
	f.leases = slices.DeleteFunc(f.leases, func(lease *Lease) bool { return lease.done == nil })
}

// isOnlyPrefetched reports whether no batch or block has needed the session yet.
func (p *pendingSession) isOnlyPrefetched() bool {
	return !slices.ContainsFunc(p.leases, func(lease *Lease) bool { return !lease.isPrefetch })
}
