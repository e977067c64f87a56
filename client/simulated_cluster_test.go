package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

const (
	simulatedRoundTrip = 2 * time.Millisecond
	simulatedLatency   = 40 * time.Millisecond
	simulatedArrival   = 10 * time.Millisecond
)

// simulatedCluster stands in for the orderers of one cluster, in the simulated time of package synctest.
type simulatedCluster struct {
	*submissiontest.Cluster
	client *Client

	mutex sync.Mutex
	// getDelay returns how late an orderer sends what is due now.
	getDelay         func(ordererIndex int) time.Duration
	isDown           [4]bool
	connections      [4]*simulatedConnection
	submissionCounts [4]int
	pingCount        int
	// The first staleOrdererCount orderers report key epoch 0.
	staleOrdererCount int
	// editAnswer, if set, may modify each answer, which may be nil.
	editAnswer func(*wire.Message)
	// readLag is added to the latency of each submission that reads a dependency.
	readLag time.Duration
}

type simulatedConnection struct {
	cluster  *simulatedCluster
	index    int
	outbound chan *wire.Message
	ctx      context.Context
	cancel   context.CancelFunc
	// isSilent makes the connection discard what the client sends.
	isSilent bool
}

// runSimulated runs test with a client whose preferred orderer in the collection "maker" has index 0.
// In real time a slow machine causes retries, so a test that counts submissions or positions must run here.
func runSimulated(t *testing.T, test func(*testing.T, *simulatedCluster)) {
	t.Parallel()
	mock, startTime := submissiontest.StartCluster(t), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime.Round(0)))
		c := &simulatedCluster{Cluster: mock, getDelay: func(int) time.Duration { return 0 }}
		c.client = openClient(t, mock, func(o *options) { o.dial = c.dial })
		c.client.engine.getCatalog().collections["maker"].routes[0].selector.preferredIndex = 0
		test(t, c)
	})
}

func (c *simulatedCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

func (c *simulatedCluster) setDown(isDown bool, ordererIndexes ...int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range ordererIndexes {
		c.isDown[index] = isDown
		if isDown && c.connections[index] != nil {
			c.connections[index].cancel()
		}
	}
}

func (c *simulatedCluster) dial(_ context.Context, _ *wire.ClientProfile, _ *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDown[orderer.Index()] {
		return nil, errors.New("no route to host")
	}
	dialed := &simulatedConnection{cluster: c, index: orderer.Index(), outbound: make(chan *wire.Message, 1<<12)}
	dialed.ctx, dialed.cancel = context.WithCancel(context.Background())
	c.connections[dialed.index] = dialed
	return dialed, nil
}

func (c *simulatedConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	cluster, answer, latency := c.cluster, message, simulatedRoundTrip
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	switch {
	case c.isSilent:
		return nil
	case message.GetPing() != nil:
		cluster.pingCount++
	case message.GetKeyCheck() != nil:
		if c.index >= cluster.staleOrdererCount {
			answer = cluster.AnswerKeyCheck(message)
		}
	default:
		cluster.submissionCounts[c.index]++
		var err error
		if answer, err = cluster.Orderers[c.index].AnswerSubmission(message); err != nil {
			return err
		}
		if answer.GetReceipts() != nil {
			latency = simulatedLatency
		}
		if cluster.readLag > 0 && hasMinimums(message.GetSubmission()) {
			latency += cluster.readLag
		}
	}
	if cluster.editAnswer != nil {
		cluster.editAnswer(answer)
	}
	if answer != nil {
		time.AfterFunc(latency+cluster.getDelay(c.index), func() { c.outbound <- answer })
	}
	return nil
}

func hasMinimums(encoded []byte) bool {
	var body wire.Submission
	var envelope wire.Envelope
	return body.UnmarshalVT(encoded) == nil && envelope.UnmarshalVT(body.Envelope) == nil && len(envelope.Minimums) > 0
}

func (c *simulatedConnection) Receive() (*wire.Message, error) {
	select {
	case message := <-c.outbound:
		return message, nil
	case <-c.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (c *simulatedConnection) Close() error {
	c.cancel()
	return nil
}

// runLoad submits one transaction per simulatedArrival for duration. It returns
// the highest latency, and the number of submissions that each orderer received.
func (c *simulatedCluster) runLoad(t *testing.T, duration time.Duration) (maxLatency time.Duration, submissionCounts [4]int) {
	c.runLocked(func() { clear(c.submissionCounts[:]) })
	latencies := make([]time.Duration, duration/simulatedArrival)
	var pending sync.WaitGroup
	for index := range latencies {
		startedAt := time.Now()
		pending.Add(1)
		c.client.SubmitAsync(t.Context(), increment, func(result Result) {
			if result.Err != nil {
				t.Error(result.Err)
			}
			latencies[index] = time.Since(startedAt)
			pending.Done()
		})
		time.Sleep(simulatedArrival)
	}
	pending.Wait()
	c.runLocked(func() { submissionCounts = c.submissionCounts })
	return slices.Max(latencies), submissionCounts
}

// copyClient returns another client with the engine and the credentials of original.
func copyClient(original *Client, accounts *accountTable) *Client {
	copied := &Client{engine: original.engine, accounts: accounts}
	copied.identity.Store(original.identity.Load())
	return copied
}
