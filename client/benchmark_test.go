package client

import (
	"context"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// blockConnection answers in process, with one bundle per block and many blocks in parallel.
type blockConnection struct {
	executor          *submissiontest.Executor
	inbound, outbound chan *wire.Message
	ctx               context.Context
	cancel            context.CancelFunc
}

func (c *blockConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	switch {
	case message.GetPing() != nil:
		c.outbound <- message
	case message.GetKeyCheck() != nil:
		c.outbound <- c.executor.AnswerKeyCheck(message)
	default:
		c.inbound <- message
	}
	return nil
}

func (c *blockConnection) Receive() (*wire.Message, error) {
	select {
	case message := <-c.outbound:
		return message, nil
	case <-c.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (c *blockConnection) Close() error {
	c.cancel()
	return nil
}

func (c *blockConnection) formBlocks() {
	for ; c.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for len(c.inbound) > 0 {
			messages := make([]*wire.Message, min(len(c.inbound), 256))
			for index := range messages {
				messages[index] = <-c.inbound
			}
			go c.answerBlock(messages)
		}
	}
}

func (c *blockConnection) answerBlock(messages []*wire.Message) {
	collection := c.executor.Directory.FindCollection(ledger.CollectionID(messages[0].Collection))
	submissions := make([]*ledger.Submission, len(messages))
	for index, message := range messages {
		submissions[index], _ = ledger.ParseSubmission(collection, message.GetSubmission())
	}
	for _, receipts := range c.executor.ExecuteBlock(submissions...) {
		c.outbound <- &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Receipts{Receipts: receipts}}
	}
}

// BenchmarkIdentities keeps one transaction of each of 2,000 identities pending, so
// that none shares a signature. The mock executor runs in the same process.
func BenchmarkIdentities(b *testing.B) {
	const identityCount = 2000
	cluster := submissiontest.StartCluster(b)
	root := openClient(b, cluster, func(o *options) {
		o.dial = func(context.Context, *wire.ClientProfile, *ledger.Directory, ledger.NodeID) (connection, error) {
			c := &blockConnection{executor: cluster.Executor, inbound: make(chan *wire.Message, 1<<16), outbound: make(chan *wire.Message, 1<<16)}
			c.ctx, c.cancel = context.WithCancel(context.Background())
			go c.formBlocks()
			return c, nil
		}
	})
	idleClients := make(chan *Client, identityCount)
	for range identityCount {
		client, err := newClient(root.engine, cluster.Consortium.BuildClientProfile(b, transporttest.Maker.Company))
		transporttest.RequireNoError(b, err)
		idleClients <- client
	}
	var pending sync.WaitGroup
	b.ResetTimer()
	for index := range b.N {
		client := <-idleClients
		pending.Add(1)
		transaction := Transaction{Collection: "maker", Operations: []Operation{Add(strconv.Itoa(index%1000), 1)}}
		client.SubmitAsync(b.Context(), transaction, func(result Result) {
			if result.Err != nil {
				b.Error(result.Err)
			}
			idleClients <- client
			pending.Done()
		})
	}
	pending.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
}
