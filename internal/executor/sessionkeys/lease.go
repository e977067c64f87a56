package sessionkeys

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// unanimityTimeout is how long a committed block waits for all 2g+1 values before proofs are requested.
	unanimityTimeout  = 2 * time.Millisecond
	initialRetryDelay = 20 * time.Millisecond
	maxRetryDelay     = 320 * time.Millisecond
	// maxSelectiveTimeouts bounds the timeouts of a lease at which only peers that have sent a value are asked. Without
	// it, a faulty peer could cause unanimityTimeout again and again, and no other peer would ever be asked.
	maxSelectiveTimeouts = 4
)

// SessionFunc returns the session of an encapsulation, or nil if that is invalid. It is safe for concurrent use.
type SessionFunc = func(seal.Encapsulation) *seal.Session

// Lease is one caller's interest in the sessions of some encapsulations.
type Lease struct {
	exchange *Exchange
	key      *Key
	sessions map[seal.Encapsulation]*seal.Session
	// awaited has the sessions that were not cached, of which missingCount are still pending.
	awaited      []*pendingSession
	missingCount int
	// done is nil once the lease has ended.
	done       func(SessionFunc)
	isPrefetch bool

	// The other fields are set by SetCommitted.
	height  uint64
	timer   node.Timer
	backoff timing.Backoff
	// isRetrying means that timer runs for a retry, and not for unanimityTimeout.
	isRetrying   bool
	timeoutCount int
}

// Resolve derives the sessions of encapsulations, which must have come through the firewall, under a key that was
// added. It calls done once, before it returns if all are cached. Until SetCommitted, it may never complete.
func (x *Exchange) Resolve(collection ledger.CollectionID, keyEpoch uint32, encapsulations []seal.Encapsulation, done func(SessionFunc)) *Lease {
	l := &Lease{exchange: x, key: x.keys[keyID{collection, keyEpoch}], sessions: make(map[seal.Encapsulation]*seal.Session), done: done}
	var created []*pendingSession
	for _, encapsulation := range encapsulations {
		if _, isRepeated := l.sessions[encapsulation]; isRepeated {
			continue
		}
		id := sessionID{l.key, encapsulation}
		cached, isCached := x.cache.Get(id)
		l.sessions[encapsulation] = cached.session
		if isCached {
			continue
		}
		pending := x.pending[id]
		if pending == nil {
			pending = x.addPending(id)
			created = append(created, pending)
		}
		pending.leases = append(pending.leases, l)
		l.awaited = append(l.awaited, pending)
	}
	for chunk := range slices.Chunk(created, maxListLength) {
		x.publishValues(l.key, chunk)
	}
	l.missingCount = len(l.awaited)
	l.finishIfComplete()
	return l
}

// SetCommitted states that the committed block at height has all of the lease's encapsulations.
// The lease then completes as soon as g peers answer.
func (l *Lease) SetCommitted(height uint64) {
	if l.done == nil || l.isCommitted() {
		return
	}
	l.height, l.timer = height, l.exchange.env.NewTimer(l.handleTimeout)
	l.backoff = timing.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}
	l.timer.Reset(unanimityTimeout)
}

// Cancel ends the lease without a call of done. It does nothing after the lease has ended.
func (l *Lease) Cancel() {
	if l.isCommitted() {
		l.timer.Stop()
	}
	for _, pending := range l.awaited {
		if l.exchange.isPending(pending) {
			pending.leases = slices.DeleteFunc(pending.leases, func(other *Lease) bool { return other == l })
			if len(pending.leases) == 0 {
				delete(l.exchange.pending, pending.id)
			}
		}
	}
	l.done, l.awaited = nil, nil
}

func (l *Lease) isCommitted() bool { return l.timer != nil }

func (l *Lease) finishIfComplete() {
	if l.done == nil || l.missingCount > 0 {
		return
	}
	done, sessions := l.done, l.sessions
	l.Cancel()
	done(func(encapsulation seal.Encapsulation) *seal.Session { return sessions[encapsulation] })
}

// handleTimeout stops waiting for unanimity. It uses the proofs that have arrived, and requests the others.
func (l *Lease) handleTimeout() {
	var overdue []*pendingSession
	for _, pending := range l.awaited {
		if l.exchange.isPending(pending) && pending.own != nil && pending.findRequester() == l {
			pending.isOverdue = true
			overdue = append(overdue, pending)
		}
	}
	l.exchange.combineValues(overdue)
	l.timeoutCount++
	for index := range l.key.Shares {
		for _, peer := range l.exchange.peerIDs {
			l.requestProofs(sharing{l.key, index}, peer, overdue)
		}
	}
	l.isRetrying = true
	l.timer.Reset(l.backoff.GetNextDelay())
}

func (l *Lease) requestProofs(s sharing, peer ledger.NodeID, overdue []*pendingSession) {
	var missing []seal.Encapsulation
	for _, pending := range overdue {
		// A first combination is expected to succeed. A faulty peer could keep later ones running forever.
		isAboutToComplete := pending.isCombining && !pending.hasFailed
		value := pending.values[s.index][peer.Index()]
		// A peer that has sent nothing is usually just slower, and publishes its value without a request.
		isWorthAsking := value != nil || l.isRetrying || l.timeoutCount > maxSelectiveTimeouts
		if isWorthAsking && !isAboutToComplete && !value.hasProof() {
			missing = append(missing, pending.id.encapsulation)
		}
	}
	for chunk := range slices.Chunk(missing, maxListLength) {
		l.exchange.env.Send(s.buildRequest(l.height, chunk), peer)
	}
}

// expediteRetry replaces the wait for a retry with unanimityTimeout. l may be nil.
func (l *Lease) expediteRetry() {
	if l != nil && l.isRetrying {
		l.isRetrying = false
		l.timer.Reset(unanimityTimeout)
	}
}
