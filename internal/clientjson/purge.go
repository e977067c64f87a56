package clientjson

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
)

// maxConcurrentFilePurges bounds the scans of one transaction's purged keys.
const maxConcurrentFilePurges = 64

// PurgeFiles erases the chunks of the files that the purges among operations have named, in the transaction of an applied receipt.
// It returns the last position that it has used, or zero if there was no file. timeout applies to each step.
func PurgeFiles(ctx context.Context, ledger *client.Client, receipt *client.Receipt, operations []Operation, timeout time.Duration) (uint64, error) {
	if !slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Name == "purge" }) {
		return 0, nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFilePurges)
	positions := make([]uint64, len(operations))
	for index, operation := range operations {
		if operation.Name == "purge" {
			group.Go(func() (err error) {
				options := attachment.Options{Collection: receipt.ID.Collection, Key: operation.Key, Timeout: timeout}
				positions[index], err = attachment.PurgeChunks(ctx, ledger, options, receipt.ID.Position)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return 0, fmt.Errorf("the purge applied at %s, but if a key is that of a file, its chunks may remain: %w", receipt.ID, err)
	}
	if last := slices.Max(positions); last > receipt.ID.Position {
		return last, nil
	}
	return 0, nil
}
