package client

import (
	"context"
	"sync"
)

// maxPartialBatchCount is the number of running batches of one key from which only a full one starts.
const maxPartialBatchCount = 2

// batcher combines concurrent requests with the same key. A lone request does not wait. The zero value is empty.
type batcher[Key comparable, Request, Response any] struct {
	mutex  sync.Mutex
	queues map[queueKey[Key]]*batchQueue[Request, Response]
}

// queueKey keeps the requests of a context from WithStaleReads apart from the others.
type queueKey[Key comparable] struct {
	key              Key
	allowsStaleReads bool
}

type batchQueue[Request, Response any] struct {
	runningCount int
	// next is nil, or the batch that has yet to start.
	next *batch[Request, Response]
}

type batch[Request, Response any] struct {
	run      func(context.Context, []Request) ([]Response, error)
	requests []Request
	// ctx ends once waiterCount is zero.
	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount int

	done      chan struct{}
	responses []Response
	err       error
}

// do returns the response to request. run returns one for each request of a batch, and must be the same for equal keys.
func (b *batcher[Key, Request, Response]) do(
	ctx context.Context, key Key, request Request, run func(context.Context, []Request) ([]Response, error),
) (response Response, err error) {
	b.mutex.Lock()
	if b.queues == nil {
		b.queues = map[queueKey[Key]]*batchQueue[Request, Response]{}
	}
	fullKey := queueKey[Key]{key, allowsStaleReads(ctx)}
	queue := b.queues[fullKey]
	if queue == nil {
		queue = &batchQueue[Request, Response]{}
		b.queues[fullKey] = queue
	}
	if queue.next == nil || queue.next.waiterCount == 0 {
		queue.next = &batch[Request, Response]{run: run, done: make(chan struct{})}
		queue.next.ctx, queue.next.cancel = context.WithCancel(context.Background())
		if fullKey.allowsStaleReads {
			queue.next.ctx = WithStaleReads(queue.next.ctx)
		}
	}
	joined, index := queue.next, len(queue.next.requests)
	joined.requests, joined.waiterCount = append(joined.requests, request), joined.waiterCount+1
	b.startBatch(queue)
	b.mutex.Unlock()

	defer func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if joined.waiterCount--; joined.waiterCount == 0 {
			joined.cancel()
		}
	}()
	select {
	case <-ctx.Done():
		return response, ctx.Err()
	case <-joined.done:
		if joined.err != nil {
			return response, joined.err
		}
		return joined.responses[index], nil
	}
}

// startBatch starts queue.next if it is due. The caller holds b.mutex.
func (b *batcher[Key, Request, Response]) startBatch(queue *batchQueue[Request, Response]) {
	started := queue.next
	if started == nil || queue.runningCount >= maxPartialBatchCount && len(started.requests) < maxMessageBatchSize {
		return
	}
	queue.next, queue.runningCount = nil, queue.runningCount+1
	go func() {
		started.responses, started.err = started.run(started.ctx, started.requests)
		close(started.done)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		queue.runningCount--
		b.startBatch(queue)
	}()
}
