package sessionkeys

import (
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxListLength bounds the encapsulations of one message, and of one job, which then takes a few milliseconds.
	maxListLength = 64
	// maxCachedSessions bounds the cache to about 40 MiB.
	maxCachedSessions = 16384
	// maxEarlyValues bounds the values of one peer whose encapsulations have not arrived yet.
	maxEarlyValues = 8192
)

// Key is what an Exchange needs of a collection's key in one key epoch. Jobs call its functions.
type Key struct {
	Collection ledger.CollectionID
	KeyEpoch   uint32
	// Shares has one share or, during a resharing, two. A session comes from whichever sharing completes first.
	Shares        []*thresholddh.Share
	DeriveSession func(encapsulation seal.Encapsulation, sharedPoint [32]byte) *seal.Session
	// LoadEncapsulations returns the concatenated encapsulations of the stored block at height.
	// It returns none if that block is not stored, or is of another key epoch.
	LoadEncapsulations func(height uint64) ([]byte, error)
	// ListUnstoredEncapsulations does the same for a block from its verification until it is stored, since the cache
	// may evict its sessions. Unlike the other functions, it runs on the event loop. Its result is immutable.
	ListUnstoredEncapsulations func(height uint64) []seal.Encapsulation
}

type keyID struct {
	collection ledger.CollectionID
	keyEpoch   uint32
}

// sessionID identifies the session of an encapsulation under one key.
type sessionID struct {
	key           *Key
	encapsulation seal.Encapsulation
}

// sharing identifies one of the Shares of a key.
type sharing struct {
	key   *Key
	index int
}

func (s sharing) getShare() *thresholddh.Share { return s.key.Shares[s.index] }

// cachedSession is a session, or nil for an invalid encapsulation, with what a peer may still request.
type cachedSession struct {
	session     *seal.Session
	own         *ownValues
	completedAt time.Time
	// A peer's value is timely until timelyDelay after completedAt.
	timelyDelay time.Duration
}

// peer is another executor of the cluster.
type peer struct {
	id          ledger.NodeID
	earlyValues *simplelru.LRU[earlyValueID, *peerValue]
	requests    []*request
	isServed    bool
	budget      servingBudget
	// loaded is the last stored block that a request of this peer has needed.
	loaded loadedBlock
	// absenceCount is the number of jobs that have derived sessions without its values, since its last timely one.
	absenceCount int
	// pauseTimer runs while the budget is exhausted.
	pauseTimer node.Timer
}

// Exchange derives the sessions of all collections of one executor.
type Exchange struct {
	env     node.Env
	self    ledger.NodeID
	peers   []*peer
	peerIDs []ledger.NodeID
	keys    map[keyID]*Key
	pending map[sessionID]*pendingSession
	cache   *simplelru.LRU[sessionID, cachedSession]

	jobQueues  map[ledger.CollectionID]*jobQueue
	prefetcher prefetcher
}

// New returns the Exchange of executor self, which has executorCount executors in its cluster.
func New(env node.Env, self ledger.NodeID, executorCount int) *Exchange {
	x := &Exchange{
		env: env, self: self, keys: make(map[keyID]*Key), pending: make(map[sessionID]*pendingSession),
		cache: newLRU[sessionID, cachedSession](maxCachedSessions), jobQueues: make(map[ledger.CollectionID]*jobQueue),
	}
	for index := range executorCount {
		if id := self.Cluster().Executor(index); id != self {
			added := &peer{id: id, earlyValues: newLRU[earlyValueID, *peerValue](maxEarlyValues)}
			added.pauseTimer = env.NewTimer(func() { x.serveNextRequest(added) })
			x.peers = append(x.peers, added)
			x.peerIDs = append(x.peerIDs, id)
		}
	}
	x.prefetcher.timer = env.NewTimer(x.startPrefetches)
	return x
}

func newLRU[K comparable, V any](capacity int) *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](capacity, nil) // It fails only if capacity is not positive.
	return cache
}

// AddKey must be called for each key before the first event.
func (x *Exchange) AddKey(key Key) {
	x.keys[keyID{key.Collection, key.KeyEpoch}] = &key
	x.jobQueues[key.Collection] = &jobQueue{env: x.env}
}

// HandleMessage handles a message of this protocol, and reports whether message is one.
func (x *Exchange) HandleMessage(from ledger.NodeID, message *wire.Message) bool {
	values, request := message.GetExecutor().GetPartialValues(), message.GetExecutor().GetPartialRequest()
	if values == nil && request == nil {
		return false
	}
	var err error
	collection, index := ledger.CollectionID(message.GetCollection()), slices.Index(x.peerIDs, from)
	switch {
	case index < 0:
		err = errors.New("partial values are exchanged only between the executors of one cluster")
	case values != nil:
		err = x.handleValues(x.peers[index], collection, values)
	default:
		err = x.handleRequest(x.peers[index], collection, request)
	}
	if err != nil {
		x.env.ReportMisbehavior(from, err)
	}
	return true
}

// findSharing may fail for an honest peer, which can be ahead or behind by one update.
func (x *Exchange) findSharing(collection ledger.CollectionID, keyEpoch uint32, id []byte) (_ sharing, found bool) {
	key := x.keys[keyID{collection, keyEpoch}]
	if key == nil || len(id) != thresholddh.SharingIDSize {
		return sharing{}, false
	}
	index := slices.IndexFunc(key.Shares, func(share *thresholddh.Share) bool { return share.GetSharingID() == thresholddh.SharingID(id) })
	return sharing{key, index}, index >= 0
}
