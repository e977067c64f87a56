package client

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// boundedCluster stands in for all orderers. It holds at most capacity submissions
// of the collection "maker" until the test executes them, rejects the others as
// overloaded, and answers those of other collections at once.
type boundedCluster struct {
	executor *submissiontest.Executor
	capacity int

	mutex         sync.Mutex
	admitted      []admittedSubmission
	rejectedCount int
	signedIDs     map[ledger.SubmissionID]bool
}

type admittedSubmission struct {
	*ledger.Submission
	from *boundedConnection
}

type boundedConnection struct {
	cluster  *boundedCluster
	outbound chan *wire.Message
	isClosed chan struct{}
}

func (c *boundedCluster) dial(context.Context, *wire.ClientProfile, *ledger.Directory, ledger.NodeID) (connection, error) {
	return &boundedConnection{cluster: c, outbound: make(chan *wire.Message, 1<<16), isClosed: make(chan struct{})}, nil
}

func (c *boundedConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	if message.GetPing() != nil {
		c.outbound <- message
		return nil
	}
	cluster := c.cluster
	if message.GetKeyCheck() != nil {
		c.outbound <- cluster.executor.AnswerKeyCheck(message)
		return nil
	}
	collection := cluster.executor.Directory.FindCollection(ledger.CollectionID(message.Collection))
	received, err := ledger.ParseSubmission(collection, message.GetSubmission())
	if err != nil {
		return err
	}
	if collection.Name != "maker" {
		cluster.executeBlock([]admittedSubmission{{received, c}})
		return nil
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.signedIDs[ledger.ComputeSubmissionID(received.Encoded)] = true
	if len(cluster.admitted) < cluster.capacity {
		cluster.admitted = append(cluster.admitted, admittedSubmission{received, c})
	} else {
		cluster.rejectedCount++
		c.outbound <- submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED)(nil, received)
	}
	return nil
}

func (c *boundedConnection) Receive() (*wire.Message, error) {
	select {
	case message := <-c.outbound:
		return message, nil
	case <-c.isClosed:
		return nil, net.ErrClosed
	}
}

func (c *boundedConnection) Close() error {
	close(c.isClosed)
	return nil
}

func (c *boundedCluster) executeBlock(block []admittedSubmission) {
	submissions := make([]*ledger.Submission, len(block))
	for index := range block {
		submissions[index] = block[index].Submission
	}
	for index, receipts := range c.executor.ExecuteBlock(submissions...) {
		block[index].from.outbound <- &wire.Message{Collection: submissions[0].Envelope.Collection, Body: &wire.Message_Receipts{Receipts: receipts}}
	}
}

// executeAdmitted executes at most limit submissions, and returns their count.
func (c *boundedCluster) executeAdmitted(limit int) int {
	c.mutex.Lock()
	count := min(limit, len(c.admitted))
	block := c.admitted[:count:count]
	c.admitted = c.admitted[count:]
	c.mutex.Unlock()
	if count > 0 {
		c.executeBlock(block)
	}
	return count
}

// Transactions arrive three times as fast as the cluster executes them. Each has its
// own identity, so that none shares a signature, and its position is its rank of execution.
func TestOverloadServesOldestFirst(t *testing.T) {
	t.Parallel()
	mock, startTime := submissiontest.StartCluster(t), time.Now()
	// Simulated time advances only while the client is idle, so the machine's load does not matter.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime.Round(0)))
		checkOverloadOrder(t, mock)
	})
}

func checkOverloadOrder(t *testing.T, mock *submissiontest.Cluster) {
	const transactionCount, capacity, blockSize = 1000, 32, 16
	cluster := &boundedCluster{executor: mock.Executor, capacity: capacity, signedIDs: map[ledger.SubmissionID]bool{}}
	root := openClient(t, mock, func(o *options) { o.dial = cluster.dial })
	var pending []<-chan Result
	submitTransactions := func(count int) {
		for range min(count, transactionCount-len(pending)) {
			client := copyClient(root, &accountTable{})
			transaction := Transaction{Collection: "maker", Operations: []Operation{Add(strconv.Itoa(len(pending)), 1)}}
			pending = append(pending, submitAsync(t.Context(), client, transaction))
		}
	}
	submitTransactions(2 * capacity)
	synctest.Wait()
	requireReceipt(t, root, StatusApplied, "all", Put("unaffected", nil))
	isOpen := func(results <-chan Result) bool { return len(results) == 0 }
	for ctx := newTimeoutContext(t, time.Minute); slices.ContainsFunc(pending, isOpen) && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		submitTransactions(3 * cluster.executeAdmitted(blockSize))
	}
	maxOvertakenCount := 0
	for index, results := range pending {
		maxOvertakenCount = max(maxOvertakenCount, int(requireStatus(t, results, StatusApplied).Receipt.ID.Position)-1-index)
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if maxOvertakenCount > 2*capacity {
		t.Errorf("a transaction was overtaken by %d later ones, expected at most %d", maxOvertakenCount, 2*capacity)
	}
	if cluster.rejectedCount == 0 || cluster.rejectedCount > transactionCount || len(cluster.signedIDs) != transactionCount {
		t.Errorf("%d rejections and %d signatures for %d transactions", cluster.rejectedCount, len(cluster.signedIDs), transactionCount)
	}
}
