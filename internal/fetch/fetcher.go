package fetch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// ChunkBytes fits in the initial congestion window of TCP, so one chunk measures a link without a round trip.
	ChunkBytes = 8 << 10
	// congestionPollPeriod is the time between two calls of Config.IsCongested while that returns true.
	congestionPollPeriod = 10 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// ErrUnavailable is the result of Request.HandleResponse for a peer that lacks the data. That is no misbehavior.
var ErrUnavailable = errors.New("the peer lacks the requested data")

// Priority orders the requests that wait for a link. A server has a separate rate for each priority.
type Priority int

// The priorities, from the highest.
const (
	// PriorityLive is for the data of recent blocks.
	PriorityLive Priority = iota
	// PriorityCatchUp is for the blocks that a node has missed.
	PriorityCatchUp
	// PriorityHistory is for the data of a lost or damaged disk.
	PriorityHistory

	priorityCount
)

// SelectPriority returns the priority of the requests of a node at height, in a log that has reached tipHeight.
func SelectPriority(height, tipHeight uint64) Priority {
	if tipHeight-min(height, tipHeight) < peers.MaxLiveBlocks {
		return PriorityLive
	}
	return PriorityCatchUp
}

// Request says what is missing and how to verify it.
type Request struct {
	Collection ledger.CollectionID
	Priority   Priority
	// ListSources returns the peers that may have the data. Among peers with equal scores, the first is asked first.
	ListSources func() []ledger.NodeID
	// BuildQuery returns a new message. The Fetcher sets its collection.
	BuildQuery func(source ledger.NodeID) *wire.Message
	// HandleResponse verifies and takes an untrusted message of any type. A nil result ends the request.
	// Otherwise another source is asked, and any error but ErrUnavailable is reported as misbehavior.
	HandleResponse func(source ledger.NodeID, response *wire.Message) error
	// HandleFailure, if set, runs whenever every source lacks the data or has long been silent. It may cancel the request.
	HandleFailure func()

	// MaxBytes bounds the encoded response. ExpectedBytes estimates it, or is zero.
	MaxBytes, ExpectedBytes int
	// ShareKey, unless zero, identifies data that the other nodes of this cluster request too, and serve once they have it.
	// Only one of them then fetches it from another cluster.
	ShareKey uint64
	// MayBePushed means that another cluster may be sending the data already. Cancel the request when it arrives.
	MayBePushed bool
	// IsReplicated means that honest peers in several clusters have the data, so a slow link to one need not be filled.
	IsReplicated bool
}

// Config describes the node of a Fetcher.
type Config struct {
	Self ledger.NodeID
	// ClusterPeers are the other nodes with the role of Self in its cluster.
	ClusterPeers []ledger.NodeID
	// FaultBound is the highest number of faulty peers in one cluster.
	FaultBound int
	// ServedBytesPerSecond, unless zero, bounds the cost of the responses to one peer at each priority.
	ServedBytesPerSecond int
	// IsCongested, if set, reports that the node cannot store more data now. No query is sent meanwhile.
	IsCongested func() bool
	// IsExcused, if set, reports that the cause for rejecting a response lies with this node. The peer is then not reported.
	IsExcused func(cause error) bool
}

// Fetcher makes and answers the requests of one node.
type Fetcher struct {
	config Config
	env    node.Env
	clock  clock
	server *server

	// transfers holds the requests of each priority, oldest first.
	transfers     [priorityCount][]*Transfer
	peerByID      map[ledger.NodeID]*peer
	linkByCluster map[ledger.ClusterID]*link
	lastRequestID uint64
	downlink      downlinkLoad
	timer         node.Timer
	// timerDeadline is the time at which timer fires, if it is running.
	timerDeadline time.Duration
}

// New returns a Fetcher without requests.
func New(env node.Env, config Config) *Fetcher {
	f := &Fetcher{
		config: config, env: env, clock: clock{env: env, lastReading: env.Now()},
		peerByID: map[ledger.NodeID]*peer{}, linkByCluster: map[ledger.ClusterID]*link{},
	}
	f.server, f.timer = newServer(env, &f.clock, config.ServedBytesPerSecond), env.NewTimer(f.advanceTransfers)
	return f
}

// StartTransfer begins to fetch. It calls no function of request before it returns.
func (f *Fetcher) StartTransfer(request Request) *Transfer {
	now := f.clock.getElapsed()
	t := &Transfer{request: request, fetcher: f, awaitedSince: now, roundStartsAt: now, exclusionsAsOf: now}
	f.transfers[request.Priority] = append(f.transfers[request.Priority], t)
	f.scheduleAdvance(t.roundStartsAt)
	return t
}

// RejectPeer takes the error of a response that was verified after Request.HandleResponse had returned.
func (f *Fetcher) RejectPeer(id ledger.NodeID, cause error) {
	if f.config.IsExcused == nil || !f.config.IsExcused(cause) {
		f.env.ReportMisbehavior(id, cause)
	}
	p := f.getPeer(id)
	p.excludedUntil = f.clock.getElapsed() + timing.ComputeBackoff(minExclusionPeriod, maxScore, p.rejectionCount)
	p.rejectionCount++
}

// HandleMessage takes each message of a peer with this node's role, and reports whether it was a response or a FetchControl.
// The owner handles all others, and passes each query to ServeQuery.
func (f *Fetcher) HandleMessage(from ledger.NodeID, message *wire.Message) (isHandled bool) {
	switch header := message.Fetch; {
	case message.GetFetchControl() != nil:
		f.handleControl(from, message)
	case header == nil, header.Part == wire.FetchPart_FETCH_PART_QUERY:
		return false
	default:
		if a := f.getPeer(from).findAttempt(header.RequestId); a != nil {
			a.handlePart(message)
			f.scheduleAdvance(0)
		}
	}
	return true
}

func (f *Fetcher) handleControl(from ledger.NodeID, message *wire.Message) {
	switch control := message.GetFetchControl(); control.Action {
	case wire.FetchAction_FETCH_ACTION_SEND_CHUNKS:
		f.server.handleChunkRequest(from, message)
	case wire.FetchAction_FETCH_ACTION_CLOSE:
		f.server.closeRequest(from, control.Id)
	case wire.FetchAction_FETCH_ACTION_REFUSE:
		if a := f.getPeer(from).findAttempt(control.Id); a != nil {
			a.finish(ErrUnavailable)
		}
	case wire.FetchAction_FETCH_ACTION_CLAIM:
		f.handleClaim(from, control.Id)
	case wire.FetchAction_FETCH_ACTION_RELEASE:
		f.handleRelease(from, control.Id)
	default:
		f.env.ReportMisbehavior(from, fmt.Errorf("unknown fetch action %d", control.Action))
	}
}

// HandleLinkChange runs when the link to a peer with this node's role breaks or comes up. Either loses the requests on it,
// except that the first connection carries those that were sent while it was dialed.
func (f *Fetcher) HandleLinkChange(id ledger.NodeID) {
	f.server.discardRequests(id)
	p, now := f.getPeer(id), f.clock.getElapsed()
	for isFirstConnection := !p.hasLinkEvent && !f.env.IsLinkDown(id); len(p.attempts) > 0 && !isFirstConnection; {
		p.attempts[0].finish(ErrUnavailable)
	}
	p.hasLinkEvent = true
	p.resetConnection()
	for _, transfers := range f.transfers {
		for _, t := range transfers {
			if t.failedRoundCount > 0 && t.IsActive() && slices.Contains(t.request.ListSources(), id) {
				t.retryPeer(p, now)
			}
		}
	}
	f.scheduleAdvance(0)
}

// scheduleAdvance makes advanceTransfers run by deadline. No caller's function therefore runs inside a call of that caller.
func (f *Fetcher) scheduleAdvance(deadline time.Duration) {
	if deadline != never && (!f.timer.IsRunning() || deadline < f.timerDeadline) {
		f.timerDeadline = deadline
		f.timer.Reset(max(deadline-f.clock.getElapsed(), 0))
	}
}

// advanceTransfers gives the room in the windows to the running attempts, and then to new ones, each in order of priority and age.
func (f *Fetcher) advanceTransfers() {
	now := f.clock.getElapsed()
	isCongested := f.config.IsCongested != nil && f.config.IsCongested()
	deadline := never
	f.measureDownlink(now)
	for priority := range f.transfers {
		f.transfers[priority] = slices.DeleteFunc(f.transfers[priority], func(t *Transfer) bool { return t.isFinished })
		for _, t := range f.transfers[priority] {
			deadline = min(deadline, t.advanceAttempts(now))
		}
	}
	for _, transfers := range f.transfers {
		for _, t := range transfers {
			if isCongested {
				deadline = min(deadline, now+congestionPollPeriod)
			} else if !t.isFinished {
				deadline = min(deadline, t.askNextSource(now))
			}
		}
	}
	f.scheduleAdvance(deadline)
}

func sendControl(env node.Env, collection ledger.CollectionID, control *wire.FetchControl, to ...ledger.NodeID) {
	env.Send(&wire.Message{Collection: uint64(collection), Body: &wire.Message_FetchControl{FetchControl: control}}, to...)
}

// drawRequestID starts at a random value, so that a response to an earlier run of this node matches no request.
func (f *Fetcher) drawRequestID() uint64 {
	if f.lastRequestID == 0 {
		var random [8]byte
		if _, err := io.ReadFull(f.env.Random(), random[:]); err != nil {
			f.env.Fail(fmt.Errorf("draw a request ID: %w", err))
		}
		f.lastRequestID = binary.LittleEndian.Uint64(random[:])
	}
	f.lastRequestID++
	return f.lastRequestID
}

// clock measures the time since the start of the Fetcher. It ignores the backward steps of the node's clock.
type clock struct {
	env         node.Env
	lastReading time.Time
	elapsed     time.Duration
}

// maxClockStep exceeds every period in this package, and keeps a wrong clock from overflowing elapsed.
const maxClockStep = time.Hour

func (c *clock) getElapsed() time.Duration {
	reading := c.env.Now()
	c.elapsed += min(max(reading.Sub(c.lastReading), 0), maxClockStep)
	c.lastReading = reading
	return c.elapsed
}

func countChunks(byteCount int) int { return (byteCount + ChunkBytes - 1) / ChunkBytes }
