package clientcli

import (
	"context"
	"errors"
	"fmt"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/mirror"
)

// mirrorGCPercent bounds the heap of a mirror that is behind, which holds two large batches.
const mirrorGCPercent = 50

// RunMirror copies the records with prefix to the database at location until ctx ends. from is empty, or where a new mirror starts.
func (q *QueryCommand) RunMirror(ctx context.Context, location, prefix, from string) error {
	return q.options.runAcrossRenewals(ctx, q.ledger, q.reportRenewal, func(ctx context.Context, ledger *client.Client) error {
		return q.runMirrorAs(ctx, ledger, location, prefix, from)
	})
}

func (q *QueryCommand) runMirrorAs(ctx context.Context, ledger *client.Client, location, prefix, from string) error {
	profile, err := q.options.loadProfile()
	if err != nil {
		return err
	}
	source := mirror.Source{Ledger: ledger, Query: q.query, Prefix: prefix, ConsortiumID: profile.GetDirectory().GetParameters().GetConsortiumId()}
	if from != "" {
		position, err := clientjson.ParsePosition(from, q.query.Collection)
		if source.SnapshotPosition = &position; err != nil {
			return fmt.Errorf("--from: %w", err)
		}
	}
	// An invalid query must create no database. During an outage, the mirror starts anyway.
	probe := q.query
	probe.At, probe.Limit = nil, 1
	if _, err := ledger.GetScanPage(ctx, probe, prefix); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	database, err := mirror.OpenDatabase(ctx, location)
	if err != nil {
		return fmt.Errorf("open the database: %w", err)
	}
	defer database.Close()
	setDefaultGCPercent(mirrorGCPercent)
	for {
		err := database.Run(ctx, source, func(position uint64) {
			fmt.Fprintf(q.stderr, "following %s after position %d\n", q.query.Collection, position)
		})
		switch {
		case ctx.Err() != nil && q.query.At == nil:
			return nil
		case ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded):
			return err
		}
		fmt.Fprintln(q.stderr, "waiting for the ledger:", err)
	}
}
