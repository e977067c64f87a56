package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

const (
	dialTimeout = 10 * time.Second
	// firstDialWait is how long requests wait for an orderer's first connection before the next is tried.
	firstDialWait  = 500 * time.Millisecond
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = 2 * time.Second
	// maxBusyRedialDelay replaces maxRedialDelay while the cluster has pending transactions.
	maxBusyRedialDelay = 200 * time.Millisecond
	// transferTimeout is the pause after which a transfer counts as finished or stalled.
	transferTimeout = time.Second
)

var errNotConnected = errors.New("not connected")

// connection is an authenticated connection to an orderer.
type connection interface {
	SendPaced(message *wire.Message, writeInterval time.Duration) error
	Receive() (*wire.Message, error)
	Close() error
}

// transferReporter is a connection whose messages can take time to cross it.
type transferReporter interface{ GetLastTransferTime() time.Time }

var _ transferReporter = (*transport.ClientConn)(nil)

type dialFunc func(context.Context, *wire.ClientProfile, *ledger.Directory, ledger.NodeID) (connection, error)

// linkState is an immutable snapshot of a link.
type linkState struct {
	connection connection
	// err is the last failure of a link without a connection, or its misbehavior.
	err error
	// firstDialAt is set only during the first dial.
	firstDialAt time.Time
	// The orderer is avoided until avoidUntil after misbehavior, and until recoveringUntil after a reconnection.
	avoidUntil, recoveringUntil time.Time
}

func (s *linkState) isDialing(now time.Time) bool {
	return !s.firstDialAt.IsZero() && now.Sub(s.firstDialAt) < firstDialWait
}

// link keeps a connection to one orderer, from its first use until the engine closes.
type link struct {
	engine  *engine
	cluster *cluster
	index   int
	bit     ordererSet

	// state is nil before the first use. mutex serializes its writers.
	state atomic.Pointer[linkState]
	mutex sync.Mutex
	meter delayMeter
}

// requestConnection starts the link if necessary and returns its state.
func (l *link) requestConnection(now time.Time) *linkState {
	if l.state.Load() == nil && l.state.CompareAndSwap(nil, &linkState{firstDialAt: now}) {
		l.engine.goroutines.Go(l.maintainConnection)
	}
	return l.state.Load()
}

func (l *link) updateState(update func(*linkState)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := *l.state.Load()
	update(&state)
	l.state.Store(&state)
}

func (l *link) getError() error {
	if state := l.state.Load(); state != nil && state.err != nil {
		return state.err
	}
	return nil
}

// isTransferring reports whether a large message is crossing the connection, in either direction.
func (l *link) isTransferring(now time.Time) bool {
	current, canReport := l.state.Load().connection.(transferReporter)
	return canReport && now.Sub(current.GetLastTransferTime()) < transferTimeout
}

func (l *link) recordMisbehavior(cause error, now time.Time) {
	l.updateState(func(state *linkState) { state.err, state.avoidUntil = cause, now.Add(misbehaviorPenalty) })
}

// sendMessage lets message wait until writeInterval has passed since the connection's last write.
func (l *link) sendMessage(message *wire.Message, writeInterval time.Duration) error {
	if current := l.state.Load().connection; current != nil {
		return current.SendPaced(message, writeInterval)
	}
	return errNotConnected
}

// publishConnection records a new connection, or the error that ended or prevented one.
func (l *link) publishConnection(current connection, err error) {
	l.updateState(func(state *linkState) {
		if current != nil && state.firstDialAt.IsZero() {
			state.recoveringUntil = time.Now().Add(recoveryPenalty + rand.N(recoveryPenalty))
		}
		state.connection, state.err, state.firstDialAt = current, err, time.Time{}
	})
	l.meter.resetEstimate()
	for _, target := range l.engine.getCatalog().collections {
		target.routes[l.cluster.id.Shard].handleLinkChange(l, err != nil)
	}
}

func (l *link) maintainConnection() {
	backoff := timing.Backoff{Initial: minRedialDelay, Max: maxRedialDelay}
	for ctx := l.engine.ctx; ctx.Err() == nil; {
		startedAt := time.Now()
		current, err := l.dialWithQuorum(ctx)
		// A slow handshake that fails shows a lack of CPU time, which an early redial would make worse.
		isCongested := err != nil && !isConnectError(err) && time.Since(startedAt) > maxBusyRedialDelay
		if err == nil {
			if err = l.serveConnection(ctx, current); time.Since(startedAt) > dialTimeout {
				backoff.Reset()
			}
		}
		l.publishConnection(nil, err)
		l.waitForRedial(ctx, addJitter(backoff.GetNextDelay()), isCongested)
	}
}

// waitForRedial waits for delay, or less if transactions are pending and isCongested is false.
func (l *link) waitForRedial(ctx context.Context, delay time.Duration, isCongested bool) {
	for ; delay > 0; delay -= maxBusyRedialDelay {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(delay, maxBusyRedialDelay)):
		}
		for _, target := range l.engine.getCatalog().collections {
			if size := &target.routes[l.cluster.id.Shard].size; !isCongested && size.pendingCount.Load()+size.exemptCount.Load() > 0 {
				return
			}
		}
	}
}

// serveConnection dispatches the orderer's messages until an error occurs.
func (l *link) serveConnection(ctx context.Context, current connection) error {
	closeConnection := sync.OnceFunc(func() { _ = current.Close() })
	defer closeConnection()
	defer context.AfterFunc(ctx, closeConnection)()
	l.publishConnection(current, nil)
	for {
		message, err := current.Receive()
		if err != nil {
			return err
		}
		l.meter.hasReceived.Store(true)
		if message.GetPing() != nil {
			l.meter.finishPing(time.Now())
		}
		target := l.engine.getCatalog().collectionsByID[ledger.CollectionID(message.GetCollection())]
		if target == nil {
			continue
		}
		switch body := message.Body.(type) {
		case *wire.Message_Receipts, *wire.Message_BundleReceipts:
			target.routes[l.cluster.id.Shard].handleAnswers(l, submission.ListAnswers(message), message.CreditShare)
		case *wire.Message_KeyCheck:
			target.routes[l.cluster.id.Shard].handleKeyReport(l, body.KeyCheck)
		case *wire.Message_ChangeNotice:
			target.changeNotices.handleNotice(l, body.ChangeNotice.GetPosition())
		case *wire.Message_Rejection:
			target.routes[l.cluster.id.Shard].handleRejection(l, body.Rejection)
		}
	}
}
