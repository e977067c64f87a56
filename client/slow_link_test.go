package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

const slowLinkBytesPerSecond = 250_000

// slowLink is a bandwidth limit that all connections of a client share, in both directions.
type slowLink struct {
	mutex     sync.Mutex
	idleAt    time.Time
	byteCount int
}

func (l *slowLink) reserveBytes(byteCount int) (finishedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byteCount += byteCount
	l.idleAt = time.Now().Add(max(time.Until(l.idleAt), 0) + time.Duration(byteCount)*time.Second/slowLinkBytesPerSecond)
	return l.idleAt
}

// slowConnection passes the messages of a simulatedConnection through a slowLink.
type slowConnection struct {
	*simulatedConnection
	link          *slowLink
	uploads       chan *wire.Message
	transferredAt atomic.Int64
}

func (c *slowConnection) GetLastTransferTime() time.Time { return time.Unix(0, c.transferredAt.Load()) }

func (c *slowConnection) transferMessage(message *wire.Message) {
	const segmentBytes = 16 << 10
	for remaining := message.SizeVT(); remaining > 0; remaining -= segmentBytes {
		select {
		case <-time.After(time.Until(c.link.reserveBytes(min(remaining, segmentBytes)))):
		case <-c.ctx.Done():
			return
		}
		if remaining > segmentBytes {
			c.transferredAt.Store(time.Now().UnixNano())
		}
	}
}

func (c *slowConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	c.uploads <- message
	return nil
}

func (c *slowConnection) uploadMessages() {
	for {
		select {
		case message := <-c.uploads:
			if c.transferMessage(message); c.ctx.Err() == nil && c.simulatedConnection.SendPaced(message, 0) != nil {
				c.cancel()
			}
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *slowConnection) Receive() (*wire.Message, error) {
	message, err := c.simulatedConnection.Receive()
	c.transferMessage(message)
	return message, err
}

func openSlowClient(t *testing.T, cluster *simulatedCluster, link *slowLink) *Client {
	return openClient(t, cluster.Cluster, func(o *options) {
		o.dial = func(ctx context.Context, _ *wire.ClientProfile, _ *ledger.Directory, id ledger.NodeID) (connection, error) {
			dialed, err := cluster.dial(ctx, nil, nil, id)
			c := &slowConnection{simulatedConnection: dialed.(*simulatedConnection), link: link}
			c.uploads = make(chan *wire.Message, 1<<12)
			go c.uploadMessages()
			return c, err
		}
	})
}

// The values need 67 s on the link, which exceeds the lifetime of a submission.
func TestLargeValuesCrossSlowLinkOnce(t *testing.T) {
	const valueCount = 64
	put := func(key string) Operation { return Put(key, make([]byte, ledger.MaxValueBytes)) }
	for name, buildOperation := range map[string]func(string) Operation{"put": put, "get": Get} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
				var link slowLink
				slowClient := openSlowClient(t, cluster, &link)
				submitAll := func(client *Client, buildOperation func(string) Operation) {
					ctx, pending := newTimeoutContext(t, 5*time.Minute), make([]<-chan Result, valueCount)
					for index := range pending {
						operation := buildOperation(fmt.Sprint("{counter}", index))
						pending[index] = submitAsync(ctx, client, Transaction{Collection: "maker", Operations: []Operation{operation}})
					}
					for _, results := range pending {
						if result := <-results; result.Err != nil {
							t.Fatal(result.Err)
						}
					}
				}
				submitAll(cluster.client, put)
				submitAll(slowClient, buildOperation)
				link.mutex.Lock()
				defer link.mutex.Unlock()
				if neededBytes := valueCount * ledger.MaxValueBytes; link.byteCount > neededBytes*5/4 {
					t.Errorf("the link carried %d bytes, of %d needed", link.byteCount, neededBytes)
				}
			})
		})
	}
}

func TestLargeRequestsThatAwaitAPositionDoNotFillTheWindow(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			if len(received.Encoded) > maxSmallSubmissionBytes {
				return submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED)(orderer, received)
			}
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		put := Transaction{Collection: "maker", Operations: []Operation{Put("counter", make([]byte, ledger.MaxValueBytes))}}
		for range 256 {
			submitAsync(t.Context(), cluster.client, put)
		}
		time.Sleep(100 * time.Millisecond)
		requireStatus(t, submitAsync(newTimeoutContext(t, time.Second), cluster.client, increment), StatusApplied)
	})
}

// A second orderer would send its own copy over the same links between the members.
func TestLargeSubmissionIsNotResentWhileItMayCrossLinksBetweenMembers(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.runLocked(func() { cluster.getDelay = func(int) time.Duration { return 3 * time.Second } })
		// With such late answers, the client also sends small probes for the collection's key.
		var copyCount atomic.Int64
		cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			if len(received.Encoded) > maxSmallSubmissionBytes {
				copyCount.Add(1)
			}
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		large := Transaction{Collection: "maker"}
		for index := range 7 {
			large.Operations = append(large.Operations, Put(fmt.Sprint("{counter}", index), make([]byte, ledger.MaxValueBytes)))
		}
		requireStatus(t, submitAsync(t.Context(), cluster.client, large), StatusApplied)
		if count := copyCount.Load(); count != 1 {
			t.Errorf("the orderers got %d copies of the submission, expected one", count)
		}
	})
}

func TestOrdererIsAvoidedAfterLargeSubmissionEndsWithoutAnswer(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		var silent atomic.Pointer[submissiontest.Orderer]
		cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			if len(received.Encoded) > maxSmallSubmissionBytes && (silent.CompareAndSwap(nil, orderer) || silent.Load() == orderer) {
				return nil
			}
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		large := Transaction{Collection: "maker"}
		for index := range 7 {
			large.Operations = append(large.Operations, Put(fmt.Sprint("{counter}", index), make([]byte, ledger.MaxValueBytes)))
		}
		if result := <-submitAsync(newTimeoutContext(t, 3*time.Second), cluster.client, large); result.Err == nil {
			t.Fatal("the first submission was resent before its caller's deadline")
		}
		requireStatus(t, submitAsync(newTimeoutContext(t, 3*time.Second), cluster.client, large), StatusApplied)
	})
}

func TestSilentOrdererIsAvoidedAlthoughEveryDeadlinePrecedesTheTimeout(t *testing.T) {
	for _, deadline := range []time.Duration{minTimeout / 3, initialTimeout / 2} {
		submitUntilAnswered := func(t *testing.T, cluster *simulatedCluster) {
			var silent atomic.Pointer[submissiontest.Orderer]
			cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
				if silent.CompareAndSwap(nil, orderer) || silent.Load() == orderer {
					return nil
				}
				return submissiontest.AnswerCorrectly(orderer, received)
			})
			transaction := Transaction{Collection: "maker", Operations: []Operation{Put("{counter}", nil)}}
			for start := time.Now(); time.Since(start) < 2*initialTimeout; {
				if _, err := cluster.client.Submit(newTimeoutContext(t, deadline), transaction); err == nil {
					return
				}
			}
			t.Errorf("no submission with a deadline of %s was answered", deadline)
		}
		t.Run(deadline.String(), func(t *testing.T) { runSimulated(t, submitUntilAnswered) })
	}
}

// The caller offers four times what the link carries, so most of its deadlines pass.
func TestAbandonedUploadsDoNotAccumulateOnSlowLink(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		const putCount, putTimeout = 240, 10 * time.Second
		var link slowLink
		slowClient := openSlowClient(t, cluster, &link)
		put := Transaction{Collection: "maker", Operations: []Operation{Put("{counter}large", make([]byte, ledger.MaxValueBytes))}}
		for range putCount {
			submitAsync(newTimeoutContext(t, putTimeout), slowClient, put)
			time.Sleep(250 * time.Millisecond)
		}
		time.Sleep(putTimeout)
		getByteCount := func() int {
			link.mutex.Lock()
			defer link.mutex.Unlock()
			return link.byteCount
		}
		byteCountAtLastDeadline := getByteCount()
		time.Sleep(5 * time.Minute)
		if lateBytes := getByteCount() - byteCountAtLastDeadline; lateBytes > minWindowBytes+submission.MaxPayloadBytes {
			t.Errorf("the link carried %d bytes after the last deadline, expected at most the window and one submission", lateBytes)
		}
		requireStatus(t, submitAsync(newTimeoutContext(t, putTimeout), slowClient, increment), StatusApplied)
	})
}

// The caller offers four times what the link carries. The puts that do not fit should end as not sent.
func TestOverloadedUplinkAnswersMostSentPuts(t *testing.T) {
	for _, putTimeout := range []time.Duration{4 * time.Second, 10 * time.Second, 30 * time.Second} {
		t.Run(putTimeout.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
				require.NoError(t, overloadUplink(t, cluster, putTimeout, 1))
			})
		})
	}
}

func TestOverloadedUplinkAnswersMostSentSmallPuts(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		require.NoError(t, overloadUplink(t, cluster, 2*time.Second, 16))
	})
}

// overloadUplink returns an error if most of the sent puts are unknown, or none has a receipt.
// sizeDivisor divides the load into smaller values.
func overloadUplink(t *testing.T, cluster *simulatedCluster, putTimeout time.Duration, sizeDivisor int) error {
	slowClient, value := openSlowClient(t, cluster, &slowLink{}), make([]byte, ledger.MaxValueBytes/sizeDivisor)
	put := Transaction{Collection: "maker", Operations: []Operation{Put("{counter}large", value)}}
	pending := make([]<-chan Result, 240*sizeDivisor)
	for index := range pending {
		pending[index] = submitAsync(newTimeoutContext(t, putTimeout), slowClient, put)
		time.Sleep(250 * time.Millisecond / time.Duration(sizeDivisor))
	}
	withoutDeadline := submitAsync(t.Context(), slowClient, put)
	receiptCount, unknownCount := 0, 0
	for _, results := range pending {
		if err := (<-results).Err; err == nil {
			receiptCount++
		} else if _, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
			unknownCount++
		}
	}
	requireStatus(t, withoutDeadline, StatusApplied)
	t.Logf("%d puts have receipts, and %d are unknown", receiptCount, unknownCount)
	if unknownCount > receiptCount || receiptCount == 0 {
		return fmt.Errorf("of %d puts, %d are unknown and %d have receipts", len(pending), unknownCount, receiptCount)
	}
	return nil
}

// runAfterMissedDeadline runs steps after large has missed one deadline, while a writer sends smaller requests.
// Sequential requests that do not fill the link measure its latency, and so underestimate its throughput.
func runAfterMissedDeadline(t *testing.T, steps func(t *testing.T, client *Client, large Transaction)) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.runLocked(func() { cluster.getDelay = func(int) time.Duration { return 300 * time.Millisecond } })
		large := Transaction{Collection: "maker"}
		for index := range 7 {
			large.Operations = append(large.Operations, Put(fmt.Sprint("{counter}", index), make([]byte, ledger.MaxValueBytes)))
		}
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			put := Transaction{Collection: "maker", Operations: []Operation{Put("{counter}", make([]byte, 70_000))}}
			for ctx.Err() == nil {
				if _, err := cluster.client.Submit(ctx, put); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
		cluster.SetBehavior(func(*submissiontest.Orderer, *ledger.Submission) *wire.Message { return nil })
		if _, err := cluster.client.Submit(newTimeoutContext(t, time.Second), large); err == nil {
			t.Fatal("silent orderers answered")
		}
		time.Sleep(time.Second)
		cluster.SetBehavior(submissiontest.AnswerCorrectly)
		steps(t, cluster.client, large)
	})
}

func TestLargeTransactionIsSentAfterOneMissedDeadline(t *testing.T) {
	for timeout, recoveryTime := range map[time.Duration]time.Duration{5 * time.Second: 20 * time.Second, 400 * time.Millisecond: 70 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			runAfterMissedDeadline(t, func(t *testing.T, client *Client, large Transaction) {
				time.Sleep(recoveryTime)
				for range 2 {
					requireStatus(t, submitAsync(newTimeoutContext(t, timeout), client, large), StatusApplied)
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}

func TestShortDeadlineIsSentAfterMissedDeadline(t *testing.T) {
	const timeout = 400 * time.Millisecond
	runAfterMissedDeadline(t, func(t *testing.T, client *Client, large Transaction) {
		time.Sleep(20 * time.Second)
		requireStatus(t, submitAsync(newTimeoutContext(t, timeout), client, large), StatusApplied)
	})
}

func TestSmallPutPassesLargeReadsOnSlowLink(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		buildTransaction := func(operation Operation) Transaction {
			return Transaction{Collection: "maker", Operations: []Operation{operation}}
		}
		slowClient, largeRead := openSlowClient(t, cluster, &slowLink{}), buildTransaction(Get("{counter}large"))
		largePut := buildTransaction(Put("{counter}large", make([]byte, ledger.MaxValueBytes)))
		requireStatus(t, submitAsync(t.Context(), cluster.client, largePut), StatusApplied)
		requireStatus(t, submitAsync(t.Context(), slowClient, largeRead), StatusApplied)
		for range 64 {
			submitAsync(t.Context(), slowClient, largeRead)
		}
		time.Sleep(time.Second)
		result := <-submitAsync(newTimeoutContext(t, 15*time.Second), slowClient, buildTransaction(Put("{counter}small", []byte("1"))))
		require.NoError(t, result.Err)
	})
}
