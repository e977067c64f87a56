package exchange

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// A socket write costs more than the execution of a small block. See journal/deferred-values.md.
const (
	// maxDeferral is the longest that values wait for another message to their shard.
	maxDeferral = 8 * time.Millisecond
	// maxDeferredValueBytes is the size of the largest values that wait, and maxDeferredCount their number per shard.
	maxDeferredValueBytes, maxDeferredCount = 4 << 10, 64
)

// Sender sends the exchange messages of all of an executor's collections, in order per shard.
// The values of blocks that cause no release in this company share the next write to their shard.
type Sender struct {
	env node.Env
	// deferred is indexed by shard. timer fires within maxDeferral of each of its messages.
	deferred [][]deferredMessage
	timer    node.Timer
}

type deferredMessage struct {
	message   *wire.Message
	receivers []ledger.NodeID
}

// NewSender returns the Sender of an executor in a company with shardCount shards.
func NewSender(env node.Env, shardCount int) *Sender {
	s := &Sender{env: env, deferred: make([][]deferredMessage, shardCount)}
	s.timer = env.NewTimer(s.flushMessages)
	return s
}

// sendMessage sends the deferred messages to the shards of receivers, and then message.
func (s *Sender) sendMessage(message *wire.Message, receivers []ledger.NodeID) {
	for _, receiver := range receivers {
		s.flushShard(receiver.Cluster().Shard)
	}
	s.env.Send(message, receivers...)
}

// deferMessage takes receivers of one shard.
func (s *Sender) deferMessage(message *wire.Message, shard int, receivers []ledger.NodeID) {
	if len(s.deferred[shard]) == maxDeferredCount || message.SizeVT() > maxDeferredValueBytes {
		s.sendMessage(message, receivers)
		return
	}
	s.deferred[shard] = append(s.deferred[shard], deferredMessage{message, receivers})
	node.StartTimer(s.timer, maxDeferral)
}

func (s *Sender) flushShard(shard int) {
	for _, each := range s.deferred[shard] {
		s.env.Send(each.message, each.receivers...)
	}
	clear(s.deferred[shard])
	s.deferred[shard] = s.deferred[shard][:0]
}

func (s *Sender) flushMessages() {
	for shard := range s.deferred {
		s.flushShard(shard)
	}
}

// FlushCollection sends the deferred messages to each shard that waits for one of collection.
func (s *Sender) FlushCollection(collection ledger.CollectionID) {
	for shard, messages := range s.deferred {
		if slices.ContainsFunc(messages, func(each deferredMessage) bool { return each.message.Collection == uint64(collection) }) {
			s.flushShard(shard)
		}
	}
}
