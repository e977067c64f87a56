package bulk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientbatch"
)

// These limits divide a load into transactions. A change makes the repetition of an earlier version's load write its records again.
const (
	maxBatchRecords = 256
	// maxBatchBytes is the size from which a batch takes no further record.
	maxBatchBytes = 64 << 10
)

// maxPendingBatches bounds the memory of a load, and its share of the collection's blocks.
const maxPendingBatches = 64

// Options configure a load. Only Collection is required.
type Options struct {
	Collection string
	// IdempotencyKey, unless empty, lets the same client name repeat the load for client.RetryWindow. The repetition
	// writes only the transactions that have not executed, so it overwrites no later change of the others' records.
	IdempotencyKey string
	// Timeout, if positive, bounds the wait for each transaction.
	Timeout time.Duration
	// OnProgress, if set, receives the number of written records. Its calls do not overlap.
	OnProgress func(writtenCount int)
}

// Result describes the transactions that have applied.
type Result struct {
	WrittenCount int
	// Position is the highest of their positions.
	Position uint64
}

// Check returns a *DuplicateKeyError, or an error that wraps client.ErrInvalid if a contract protects a key. It writes nothing.
func (s *Spool) Check(ctx context.Context, c *client.Client, options Options) error {
	if err := s.checkDuplicates(ctx); err != nil {
		return err
	}
	contracts, err := loadContracts(ctx, clientbatch.Submitter{Client: c, Collection: options.Collection, Timeout: options.Timeout})
	if contracts = slices.DeleteFunc(contracts, func(each *client.Contract) bool { return len(each.ProtectedPrefixes) == 0 }); len(contracts) == 0 {
		return err
	}
	return s.visitRecords(ctx, func(key, _ []byte) error {
		for _, protector := range contracts {
			for _, prefix := range protector.ProtectedPrefixes {
				if bytes.HasPrefix(key, []byte(prefix)) {
					return fmt.Errorf("%w: only contract %s can write the keys with the prefix %q", client.ErrInvalid, protector.Name, prefix)
				}
			}
		}
		return nil
	})
}

func loadContracts(ctx context.Context, submitter clientbatch.Submitter) ([]*client.Contract, error) {
	ctx, cancel := submitter.LimitContext(ctx)
	defer cancel()
	listed, err := submitter.Client.ListContracts(ctx, submitter.Collection)
	contracts := make([]*client.Contract, len(listed))
	var group errgroup.Group
	for index, each := range listed {
		group.Go(func() (err error) {
			contracts[index], err = submitter.Client.GetContract(ctx, submitter.Collection, each.Name)
			return err
		})
	}
	if err := cmp.Or(err, group.Wait()); err != nil {
		return nil, err
	}
	return contracts, nil
}

// IncompleteError reports a load that has stopped after it began to write. Further records than Result.WrittenCount may have been written.
type IncompleteError struct {
	Result
	// Cause is usually a *client.RefusedError, a *client.UnknownError or a *client.NotSentError.
	Cause error
}

func (e *IncompleteError) Error() string {
	return fmt.Sprintf("the load stopped after writing at least %d records: %v", e.WrittenCount, e.Cause)
}

// Unwrap returns Cause.
func (e *IncompleteError) Unwrap() error { return e.Cause }

// Load runs Check, and then stores every record, in place of an existing one. An error other than an *IncompleteError has written nothing.
func (s *Spool) Load(ctx context.Context, c *client.Client, options Options) (Result, error) {
	if err := s.Check(ctx, c, options); err != nil {
		return Result{}, err
	}
	w := &batchWriter{options: options, submitter: clientbatch.Submitter{Client: c, Collection: options.Collection, Timeout: options.Timeout}}
	w.group, ctx = errgroup.WithContext(ctx)
	w.group.SetLimit(maxPendingBatches)
	batches := make([]batch, c.GetShardCount())
	err := s.visitRecords(ctx, func(key, value []byte) error {
		shard := w.submitter.ComputeShard(key)
		if isFull := batches[shard].addRecord(key, value); isFull {
			w.startBatch(ctx, batches[shard], shard)
			batches[shard] = batch{}
		}
		return nil
	})
	for shard, last := range batches {
		if err == nil && len(last.operations) > 0 {
			w.startBatch(ctx, last, shard)
		}
	}
	if err := cmp.Or(w.group.Wait(), err); err != nil {
		return w.result, &IncompleteError{w.result, err}
	}
	return w.result, nil
}

// batch is one transaction.
type batch struct {
	operations []client.Operation
	// encoded identifies the records, and holds the values of operations.
	encoded []byte
}

func (b *batch) addRecord(key, value []byte) (isFull bool) {
	if b.operations == nil {
		b.operations, b.encoded = make([]client.Operation, 0, maxBatchRecords), make([]byte, 0, maxBatchBytes)
	}
	b.encoded = binary.AppendUvarint(binary.AppendUvarint(b.encoded, uint64(len(key))), uint64(len(value)))
	b.encoded = append(append(b.encoded, key...), value...)
	b.operations = append(b.operations, client.Put(string(key), b.encoded[len(b.encoded)-len(value):]))
	return len(b.operations) == maxBatchRecords || len(b.encoded) >= maxBatchBytes
}

type batchWriter struct {
	options   Options
	submitter clientbatch.Submitter
	group     *errgroup.Group
	mutex     sync.Mutex
	result    Result
}

// startBatch waits while maxPendingBatches are pending.
func (w *batchWriter) startBatch(ctx context.Context, b batch, shard int) {
	w.group.Go(func() error {
		var idempotencyKey string
		if w.options.IdempotencyKey != "" {
			idempotencyKey = w.submitter.DeriveIdempotencyKey(w.options.IdempotencyKey, new(sha256.Sum256(b.encoded))[:], shard)
		}
		receipt, err := w.submitter.Submit(ctx, idempotencyKey, b.operations...)
		if err != nil {
			return err
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.result = Result{w.result.WrittenCount + len(b.operations), max(w.result.Position, receipt.ID.Position)}
		if w.options.OnProgress != nil {
			w.options.OnProgress(w.result.WrittenCount)
		}
		return nil
	})
}
