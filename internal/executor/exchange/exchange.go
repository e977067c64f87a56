package exchange

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	minTimeout = 250 * time.Millisecond
	maxTimeout = 2 * time.Second
	// MaxEarlyBytes bounds one sibling's values for the blocks after the next one.
	MaxEarlyBytes         = 16 << 20
	earlyValueChargeBytes = 1 << 10
)

// sibling is an executor of another shard of this company.
type sibling struct {
	// values holds its values by height, and byteCount is their charge.
	values    map[uint64]receivedValues
	byteCount int
	// executedHeight is its latest unverified claim.
	executedHeight uint64
	requests       requestQueue
	// sentRequests holds, by height, the last request for values that it was sent.
	sentRequests map[uint64]sentRequest
	// lastValueBytes is the size of the values that it sent last.
	lastValueBytes int
	lag            lagTracker
}

type receivedValues struct {
	encoded     []byte
	isReplanned bool
}

func (s *sibling) findValues(b *plan.Block) (encoded []byte, found bool) {
	values, found := s.values[b.Header.Height]
	return values.encoded, found && values.isReplanned == b.Cross.IsReplanned
}

func (s *sibling) dropValues(height uint64) {
	if values, found := s.values[height]; found {
		s.byteCount -= earlyValueChargeBytes + len(values.encoded)
		delete(s.values, height)
	}
}

// pushedValues are this executor's values for one block's slice at shard.
type pushedValues struct {
	shard  int
	values *wire.SliceValues
}

// Exchange is the exchange of one collection at one executor.
type Exchange struct {
	env        node.Env
	parameters ledger.Parameters
	collection *ledger.Collection
	cluster    ledger.ClusterID
	storage    Storage
	throttle   *peers.Throttle
	sender     *Sender
	// executors and siblings are indexed by shard and executor index.
	executors [][]ledger.NodeID
	siblings  [][]sibling

	// baseHeight is the last block whose values are not needed, and storedHeight the last one that storage has.
	baseHeight, storedHeight uint64
	// round is the block between its two sections, if any.
	round *plan.Block
	// pushed holds the values that were sent for the blocks after storedHeight.
	pushed  []pushedValues
	timer   node.Timer
	backoff timing.Backoff
	// probeNumber is that of the last probe.
	probeNumber uint64
}

// New returns the exchange of an executor of cluster that has executed the blocks through height.
// All collections of an executor pass the same throttle and sender.
func New(
	env node.Env,
	parameters ledger.Parameters,
	collection *ledger.Collection,
	cluster ledger.ClusterID,
	storage Storage,
	throttle *peers.Throttle,
	sender *Sender,
	height uint64,
) *Exchange {
	e := &Exchange{
		env: env, parameters: parameters, collection: collection, cluster: cluster, storage: storage, throttle: throttle.ShareRate(),
		sender: sender, baseHeight: height, storedHeight: height, backoff: timing.Backoff{Initial: minTimeout, Max: maxTimeout},
	}
	for shard := range parameters.ShardCount {
		executors := parameters.ListExecutors(ledger.ClusterID{Company: cluster.Company, Shard: shard})
		e.executors, e.siblings = append(e.executors, executors), append(e.siblings, make([]sibling, len(executors)))
	}
	e.timer = env.NewTimer(e.handleTimeout)
	return e
}

// findSibling returns nil unless id is an executor of another shard of this company.
func (e *Exchange) findSibling(id ledger.NodeID) *sibling {
	cluster := id.Cluster()
	if cluster.Company != e.cluster.Company || cluster == e.cluster || id.Role() != ledger.RoleExecutor ||
		!e.parameters.IsNode(id) {
		return nil
	}
	return &e.siblings[cluster.Shard][id.Index()]
}

// PushValues sends outgoing, which is indexed by shard, for a block whose shard section is executed.
// Unless isAwaited, the values wait briefly for other messages. A sibling that has stored the block gets none.
func (e *Exchange) PushValues(b *plan.Block, outgoing [][]byte, isAwaited bool) {
	for shard, executors := range e.executors {
		if b.Targets.HasShard(shard) {
			values := &wire.SliceValues{Height: b.Header.Height, Values: outgoing[shard], Replanned: b.Cross.IsReplanned}
			e.pushed = append(e.pushed, pushedValues{shard, values})
			receivers := slices.DeleteFunc(slices.Clone(executors), func(id ledger.NodeID) bool {
				s := &e.siblings[shard][id.Index()]
				return s.lag.addValues(values.Height, len(values.Values), e.env.Now()) || s.executedHeight >= values.Height
			})
			if isAwaited {
				e.sendValues(values, receivers...)
			} else {
				e.sender.deferMessage(e.wrapValues(values), shard, receivers)
			}
		}
	}
}

// StartRound waits for the values of the next block, whose own values are pushed.
func (e *Exchange) StartRound(b *plan.Block) {
	if e.round = b; b.Sources != 0 {
		e.RequestOverdueValues(b)
		e.backoff.Reset()
		e.timer.Reset(e.backoff.GetNextDelay())
	}
}

func (e *Exchange) sendValues(values *wire.SliceValues, receivers ...ledger.NodeID) {
	e.sender.sendMessage(e.wrapValues(values), receivers)
}

func (e *Exchange) wrapValues(values *wire.SliceValues) *wire.Message {
	values.ExecutedHeight = e.storedHeight
	return e.wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceValues{SliceValues: values}})
}

func (e *Exchange) sendMessage(message *wire.ExecutorMessage, receivers ...ledger.NodeID) {
	e.sender.sendMessage(e.wrapMessage(message), receivers)
}

func (e *Exchange) wrapMessage(message *wire.ExecutorMessage) *wire.Message {
	return &wire.Message{Collection: uint64(e.collection.ID), Body: &wire.Message_Executor{Executor: message}}
}

// HandleValues stores a sibling's values, and reports whether they are for the current round.
func (e *Exchange) HandleValues(from ledger.NodeID, message *wire.SliceValues) (isForRound bool) {
	sender := e.findSibling(from)
	if sender == nil {
		return false
	}
	sender.executedHeight = message.GetExecutedHeight()
	height, nextHeight := message.GetHeight(), e.baseHeight+1
	if earlier, found := sender.values[height]; found {
		// A request that preceded the block's execution may have been for its first plan.
		isForLaterPlan := !earlier.isReplanned && message.GetReplanned()
		// The earlier values may be from a time when the sender was faulty.
		isForRoundsPlan := height == nextHeight && e.round != nil && message.GetReplanned() == e.round.Cross.IsReplanned
		if !isForLaterPlan && !isForRoundsPlan {
			return false
		}
		sender.dropValues(height)
	}
	sender.lastValueBytes = len(message.GetValues())
	chargeBytes := earlyValueChargeBytes + sender.lastValueBytes
	if _, isRequested := sender.sentRequests[height]; isRequested && height > nextHeight && sender.byteCount+chargeBytes > MaxEarlyBytes {
		sender.evictValuesAfter(height, chargeBytes)
	}
	byteCount := sender.byteCount + chargeBytes
	if height < nextHeight || height > nextHeight && byteCount > MaxEarlyBytes {
		return false
	}
	if sender.values == nil {
		sender.values = make(map[uint64]receivedValues)
	}
	sender.values[height] = receivedValues{e.copyValues(from.Cluster().Shard, message), message.Replanned}
	sender.byteCount = byteCount
	return height == nextHeight && e.round != nil
}

// copyValues returns a copy that does not retain the frame, whose size the sender chose. Equal values share one.
func (e *Exchange) copyValues(shard int, message *wire.SliceValues) []byte {
	for index := range e.siblings[shard] {
		if held := e.siblings[shard][index].values[message.Height].encoded; bytes.Equal(held, message.Values) {
			return held
		}
	}
	return bytes.Clone(message.Values)
}

// FindMissingShards returns the sources of the current round on whose values fewer than g+1 executors agree so far.
func (e *Exchange) FindMissingShards() (missing plan.ShardSet) {
	for shard := range e.siblings {
		if !e.round.Sources.HasShard(shard) {
			continue
		}
		if _, found := e.findAgreedValues(e.round, shard); !found {
			missing |= 1 << shard
		}
	}
	return missing
}

// FindValues returns the agreed values for b by shard, or nil if those of a source are missing.
func (e *Exchange) FindValues(b *plan.Block) [][]byte {
	incoming := make([][]byte, len(e.siblings))
	for shard := range incoming {
		if !b.Sources.HasShard(shard) {
			continue
		}
		var found bool
		if incoming[shard], found = e.findAgreedValues(b, shard); !found {
			return nil
		}
	}
	return incoming
}

func (e *Exchange) findAgreedValues(b *plan.Block, shard int) (values []byte, found bool) {
	siblings := e.siblings[shard]
	for index := range siblings {
		if values, found = siblings[index].findValues(b); !found {
			continue
		}
		matchCount := 1
		for other := index + 1; other < len(siblings); other++ {
			if otherValues, found := siblings[other].findValues(b); found && bytes.Equal(values, otherValues) {
				matchCount++
			}
		}
		if matchCount > e.parameters.ExecutorFaults {
			return values, true
		}
	}
	return nil, false
}

// DropThrough ends the current round, and forgets the values of the blocks through height.
func (e *Exchange) DropThrough(height uint64) {
	e.timer.Stop()
	for _, siblings := range e.siblings {
		for index := range siblings {
			s := &siblings[index]
			if height == e.baseHeight+1 {
				s.dropValues(height)
				delete(s.sentRequests, height)
				continue
			}
			clear(s.sentRequests)
			for storedHeight := range s.values {
				if storedHeight <= height {
					s.dropValues(storedHeight)
				}
			}
		}
	}
	e.baseHeight, e.round = height, nil
}

// SetStoredHeight announces that storage has the versions of the blocks through height.
func (e *Exchange) SetStoredHeight(height uint64) {
	e.storedHeight = height
	e.pushed = slices.DeleteFunc(e.pushed, func(pushed pushedValues) bool { return pushed.values.Height <= height })
}
