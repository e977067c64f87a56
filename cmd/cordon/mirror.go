package main

import (
	"context"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
)

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror COLLECTION DATABASE",
		Short: "Keep a collection's records, history and events in SQL tables",
		Long: "Copy a snapshot of COLLECTION to DATABASE, and then follow its changes until interrupted. It resumes where it stopped.\n" +
			"DATABASE is the path of an SQLite file, or a postgres:// URL. Put a password in $PGPASSWORD or ~/.pgpass.",
		Example: "  cordon mirror maker-a maker-a.db --as maker-a\n  cordon mirror all postgres://mirror@db.internal/reports --via maker-a --as maker-a",
	}
	prefix := command.Flags().String("prefix", "", "copy only the keys with this `prefix`")
	from := command.Flags().String("from", "", "take a new database's snapshot at `position`; 0 gives the whole history (default: the latest)")
	options := configureQueryCommand(command, 2, func(query *clientcli.QueryCommand, ctx context.Context, location string) error {
		return query.RunMirror(ctx, location, *prefix, *from)
	})
	addViaFlag(command, &options.Options)
	command.Flags().StringVar(&options.At, "until", "", "stop at `position`, or at a transaction ID")
	return command
}
