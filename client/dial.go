package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// maxConcurrentDials bounds the dials of all clients of this process to one address. Thousands of simultaneous handshakes
// would share the processors until all of them time out. It still allows 600 a second at a round trip of 70 ms.
const maxConcurrentDials = 128

var processDials = dialLimiter{queues: map[string]*dialQueue{}}

// dialLimiter runs the dials to each address in order of arrival. It is safe for concurrent use.
type dialLimiter struct {
	mutex sync.Mutex
	// queues has an entry while a dial to its address is running.
	queues map[string]*dialQueue
}

type dialQueue struct {
	runningCount int
	// A waiter receives nil when it may dial, or the error that it takes as its own result.
	waiters []chan error
}

// runDial calls dial once fewer than maxConcurrentDials are running. If an earlier dial times out
// meanwhile, it returns that error instead, so that the queue does not delay the detection of a silent orderer.
func (l *dialLimiter) runDial(ctx context.Context, address string, dial func() error) error {
	turn := l.addWaiter(address)
	select {
	case err := <-turn:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		if !l.removeWaiter(address, turn) && <-turn == nil {
			l.finishDial(address, nil)
		}
		return ctx.Err()
	}
	err := dial()
	l.finishDial(address, err)
	return err
}

func (l *dialLimiter) addWaiter(address string) chan error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues[address] == nil {
		l.queues[address] = &dialQueue{}
	}
	queue, turn := l.queues[address], make(chan error, 1)
	if queue.runningCount < maxConcurrentDials {
		queue.runningCount++
		turn <- nil
	} else {
		queue.waiters = append(queue.waiters, turn)
	}
	return turn
}

// removeWaiter returns false if turn has received its value.
func (l *dialLimiter) removeWaiter(address string, turn chan error) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queues[address]
	if queue == nil || !slices.Contains(queue.waiters, turn) {
		return false
	}
	queue.waiters = slices.DeleteFunc(queue.waiters, func(other chan error) bool { return other == turn })
	return true
}

func (l *dialLimiter) finishDial(address string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queues[address]
	if errors.Is(err, context.DeadlineExceeded) {
		for _, turn := range queue.waiters {
			turn <- err
		}
		queue.waiters = nil
	}
	if len(queue.waiters) > 0 {
		queue.waiters[0] <- nil
		queue.waiters = queue.waiters[1:]
	} else if queue.runningCount--; queue.runningCount == 0 {
		delete(l.queues, address)
	}
}

// dialOrderer allows dialTimeout from the end of its wait in processDials.
func dialOrderer(ctx context.Context, profile *wire.ClientProfile, directory *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	var address string
	for _, endpoint := range profile.GetOrderers() {
		if ledger.NodeID(endpoint.GetNode()) == orderer {
			address = endpoint.Address
		}
	}
	var dialed *transport.ClientConn
	err := processDials.runDial(ctx, address, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		dialed, err = transport.DialOrderer(ctx, profile, directory, orderer)
		return err
	})
	if err != nil {
		return nil, err
	}
	return dialed, nil
}

// isConnectError reports whether a dial failed before its handshake, and so has cost neither side much CPU time.
func isConnectError(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}
