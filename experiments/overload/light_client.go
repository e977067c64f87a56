package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

const (
	lightReadPeriod  = 100 * time.Millisecond
	lightReadTimeout = 15 * time.Second
	// lightKeyCount consecutive balances cover every shard.
	lightKeyCount = 64
)

// runLightClient reads one balance per lightReadPeriod, without waiting for earlier reads, until ctx ends.
// It then writes their history to output. Reads leave the generator's history checkable.
func runLightClient(ctx context.Context, profilePath, collection string, output io.Writer) error {
	submitter, err := client.Open(profilePath)
	if err != nil {
		return err
	}
	var entries []*history.Entry
	var reads sync.WaitGroup
	ticker := time.NewTicker(lightReadPeriod)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		entry := &history.Entry{
			Phase: "light", Operation: workload.Get, Collection: collection, ShardSpan: 1, Status: history.Unknown,
			Keys: []workload.Key{workload.NewBalanceKey(uint64(len(entries) % lightKeyCount))}, ScheduledNs: time.Now().UnixNano(),
		}
		entries = append(entries, entry)
		reads.Go(func() { submitRead(context.WithoutCancel(ctx), submitter, entry) })
	}
	reads.Wait()
	encoder := json.NewEncoder(output)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = encoder.Encode(entries[index])
	}
	return errors.Join(err, submitter.Close())
}

// submitRead completes entry if its read gets a receipt within lightReadTimeout.
func submitRead(ctx context.Context, submitter *client.Client, entry *history.Entry) {
	ctx, cancel := context.WithTimeout(ctx, lightReadTimeout)
	defer cancel()
	operations := []client.Operation{client.Get(entry.Keys[0].String())}
	if _, err := submitter.Submit(ctx, client.Transaction{Collection: entry.Collection, Operations: operations}); err == nil {
		entry.Status, entry.CompletedNs = history.Applied, time.Now().UnixNano()
	}
}
