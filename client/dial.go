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

// dialOrderer dials all addresses of a moved orderer at once, and returns the first connection.
func dialOrderer(ctx context.Context, profile *wire.ClientProfile, directory *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	endpoints := slices.DeleteFunc(slices.Clone(profile.GetOrderers()), func(endpoint *wire.Endpoint) bool { return ledger.NodeID(endpoint.GetNode()) != orderer })
	if len(endpoints) <= 1 {
		return dialAddress(ctx, profile, directory, orderer, endpoints)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, errs := make([]connection, len(endpoints)), make([]error, len(endpoints))
	var group sync.WaitGroup
	for index := range endpoints {
		group.Go(func() {
			if connections[index], errs[index] = dialAddress(ctx, profile, directory, orderer, endpoints[index:index+1]); errs[index] == nil {
				cancel()
			}
		})
	}
	group.Wait()
	if connections = slices.DeleteFunc(connections, func(c connection) bool { return c == nil }); len(connections) == 0 {
		return nil, errors.Join(errs...)
	}
	for _, surplus := range connections[1:] {
		_ = surplus.Close() // Nothing was sent.
	}
	return connections[0], nil
}

// dialAddress takes at most one endpoint. It allows dialTimeout from the end of its wait in processDials.
func dialAddress(ctx context.Context, profile *wire.ClientProfile, directory *ledger.Directory, orderer ledger.NodeID, endpoints []*wire.Endpoint) (connection, error) {
	var address string
	for _, endpoint := range endpoints {
		address = endpoint.Address
	}
	profile = &wire.ClientProfile{Company: profile.GetCompany(), Tls: profile.GetTls(), Orderers: endpoints}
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
