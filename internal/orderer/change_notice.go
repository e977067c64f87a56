package orderer

import (
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// changeWaiterLifetime exceeds the interval at which a waiting client repeats its request.
const changeWaiterLifetime = 5 * time.Second

// changeWaiters holds the clients whose feeds wait for a block that may change this shard. A notice is only
// a hint of when to query: the feed's answers are certified. See journal/change-notices.md.
type changeWaiters struct {
	// position is the first one of the last such block through height.
	position, height uint64
	waiters          map[ledger.NodeID]changeWaiter
	sweptAt          time.Time
}

type changeWaiter struct {
	knownPosition uint64
	askedAt       time.Time
}

// noteChanges takes a delivered block and its batches for this shard.
func (l *collectionLog) noteChanges(header *ledger.Header, batches []*ledger.Batch) {
	c := &l.changeWaiters
	mayChange := func(batch *ledger.Batch) bool {
		return slices.ContainsFunc(batch.Submissions, func(s *ledger.Submission) bool { return !s.IsFeedQuery() })
	}
	// After a start, this orderer has not seen the earlier blocks. A client polls until it has any position.
	hasGap := header.Height != c.height+1 || c.position == 0
	if c.height = header.Height; !hasGap && !slices.ContainsFunc(batches, mayChange) {
		return
	}
	if c.position = header.FirstPosition; len(c.waiters) == 0 {
		return
	}
	for _, client := range slices.Sorted(maps.Keys(c.waiters)) {
		l.notifyWaiter(client)
	}
}

func (l *collectionLog) addChangeWaiter(client ledger.NodeID, knownPosition uint64) {
	c, now := &l.changeWaiters, l.env.Now()
	if c.waiters == nil {
		c.waiters = map[ledger.NodeID]changeWaiter{}
	}
	if now.Sub(c.sweptAt) > changeWaiterLifetime {
		c.sweptAt = now
		maps.DeleteFunc(c.waiters, func(_ ledger.NodeID, w changeWaiter) bool { return now.Sub(w.askedAt) > changeWaiterLifetime })
	}
	if delivered := l.history.delivered; delivered.Height != c.height {
		c.height, c.position = delivered.Height, delivered.FirstPosition
	}
	c.waiters[client] = changeWaiter{knownPosition, now}
	l.notifyWaiter(client)
}

func (l *collectionLog) notifyWaiter(client ledger.NodeID) {
	if c := &l.changeWaiters; c.position > c.waiters[client].knownPosition {
		delete(c.waiters, client)
		body := &wire.Message_ChangeNotice{ChangeNotice: &wire.ChangeNotice{Position: c.position}}
		l.env.Send(&wire.Message{Collection: uint64(l.collection.ID), Body: body}, client)
	}
}
