package peers

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	// maxServedBytesPerSecond bounds the responses to one peer, since a request of
	// a few bytes makes the event loop read and send megabytes.
	maxServedBytesPerSecond = 64 << 20
	// BlockReadCostBytes is charged for each stored block that is served, in addition to its size.
	// A peer that asks for small blocks then takes about a fifth of the event loop.
	BlockReadCostBytes = 32 << 10
	// MaxLiveBlocks is how far a peer may lag before serving it counts as a catch-up.
	MaxLiveBlocks = 16

	// A step of a catch-up costs about maxStepCostBytes, so that a vote waits for it for a millisecond or two.
	// It has minStepBlocks even so, since a distant peer must gain on the log with each round trip.
	maxStepCostBytes = 512 << 10
	minStepBlocks    = 4
)

// IsCatchUpStepFull reports whether blockCount stored blocks with byteCount bytes are enough for one response.
func IsCatchUpStepFull(blockCount, byteCount int) bool {
	return blockCount >= minStepBlocks && byteCount+blockCount*BlockReadCostBytes >= maxStepCostBytes
}

// Throttle bounds the rate at which each peer is served. It holds the latest request
// of each peer, since an honest one has one at a time.
type Throttle struct {
	env   node.Env
	peers map[ledger.NodeID]*throttledPeer
}

// throttledPeer delays a peer's requests while a response is being built, and then while the timer for it runs.
type throttledPeer struct {
	isServing bool
	timer     node.Timer
	// pending is in order of arrival, and has at most one request of each throttle.
	pending []request
}

type request struct {
	throttle *Throttle
	serve    func(finish func(byteCount int))
}

// NewThrottle returns a throttle that has served no peer.
func NewThrottle(env node.Env) *Throttle {
	return &Throttle{env: env, peers: map[ledger.NodeID]*throttledPeer{}}
}

// ShareRate returns a throttle for other requests, which take turns with those of t within each peer's rate.
func (t *Throttle) ShareRate() *Throttle { return &Throttle{env: t.env, peers: t.peers} }

// ServeRequest calls serve, which returns the bytes that it sent, once the peer's rate allows it.
// serve may call ServeRequest for the rest of its response.
func (t *Throttle) ServeRequest(id ledger.NodeID, serve func() (byteCount int)) {
	t.ServeAsync(id, func(finish func(int)) { finish(serve()) })
}

// ServeAsync is ServeRequest for a response that may be built off the event loop. The
// peer's other requests wait until serve has called finish with the bytes that it sent.
func (t *Throttle) ServeAsync(id ledger.NodeID, serve func(finish func(byteCount int))) {
	peer := t.peers[id]
	if peer == nil {
		peer = &throttledPeer{}
		peer.timer = t.env.NewTimer(peer.servePending)
		t.peers[id] = peer
	}
	if index := slices.IndexFunc(peer.pending, func(held request) bool { return held.throttle == t }); index >= 0 {
		peer.pending[index].serve = serve
	} else {
		peer.pending = append(peer.pending, request{t, serve})
	}
	if !peer.isServing && !peer.timer.IsRunning() {
		peer.servePending()
	}
}

func (p *throttledPeer) servePending() {
	if len(p.pending) == 0 {
		return
	}
	serve := p.pending[0].serve
	p.pending = slices.Delete(p.pending, 0, 1)
	p.isServing = true
	serve(func(byteCount int) {
		p.isServing = false
		p.timer.Reset(time.Duration(byteCount) * time.Second / maxServedBytesPerSecond)
	})
}
