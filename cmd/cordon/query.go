package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
)

const quotingHelp = "\nFields are separated by tabs. One that is not plain text is quoted."

func newQueryCommands() []*cobra.Command {
	return []*cobra.Command{newScanCommand(), newHistoryCommand(), newWatchCommand(), newOutcomeCommand()}
}

// printFunc is a method of QueryCommand that takes the argument after the collection.
type printFunc func(query *clientcli.QueryCommand, ctx context.Context, argument string) error //nolint:revive // The receiver comes first.

// configureQueryCommand adds the shared flags to command, whose arguments are a collection and at most one more.
func configureQueryCommand(command *cobra.Command, minArgumentCount int, printAnswer printFunc) *clientcli.QueryOptions {
	options, flags := &clientcli.QueryOptions{}, command.Flags()
	addIdentityFlags(command, &options.Options)
	flags.DurationVar(&options.Timeout, "timeout", 15*time.Second, "how long to wait for each page")
	flags.BoolVar(&options.IsJSON, "json", false, "print one JSON object per line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := cobra.RangeArgs(minArgumentCount, 2)(command, arguments); err != nil {
			return fmt.Errorf("%w\nusage: %s", err, command.UseLine())
		}
		return clientcli.RunQuery(command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], func(query *clientcli.QueryCommand) error {
			return printAnswer(query, options.BuildContext(command.Context()), append(arguments, "")[1])
		})
	}
	return options
}

func addViaFlag(command *cobra.Command, options *clientcli.Options) {
	command.Flags().StringVar(&options.Via, "via", "", "run in `collection`, which depends on COLLECTION, so that partners do not see the query")
	addAllowStaleFlag(command, options)
}

func addAtFlag(command *cobra.Command, target *string) {
	command.Flags().StringVar(target, "at", "", "read as of `position`, or of a transaction ID (default: the latest)")
}

func addListingFlags(command *cobra.Command, options *clientcli.QueryOptions) {
	addViaFlag(command, &options.Options)
	command.Flags().IntVar(&options.Limit, "limit", 0, "stop after `count` entries (default: no limit)")
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "scan COLLECTION [PREFIX]",
		Short:   "List the records with a prefix",
		Long:    "Print the key and the value of each record with PREFIX, in key order, as of one position." + quotingHelp,
		Example: "  cordon scan maker-a stock/ --as maker-a\n  cordon scan all lot/ --via maker-a --json --as maker-a",
	}
	options := configureQueryCommand(command, 1, (*clientcli.QueryCommand).PrintScan)
	command.Flags().StringVar(&options.Start, "start", "", "list no key below this `key`")
	command.Flags().StringVar(&options.End, "end", "", "list only the keys below this `key`")
	command.Flags().BoolVar(&options.IsReversed, "reverse", false, "list from the highest key down")
	addListingFlags(command, options)
	addAtFlag(command, &options.At)
	return command
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history COLLECTION KEY",
		Short: "List the versions of a record",
		Long: "Print the transaction ID, the time, the company, the client and the value of each version of KEY, newest first.\n" +
			"A delete prints as (absent)." + quotingHelp,
		Example: "  cordon history all lot/42 --as supplier",
	}
	options := configureQueryCommand(command, 2, (*clientcli.QueryCommand).PrintHistory)
	addListingFlags(command, options)
	addAtFlag(command, &options.At)
	return command
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch COLLECTION [PREFIX]",
		Short: "Follow the changes of a collection",
		Long: "Print each transaction's ID, time, company, client, writes and events, in collection order, until Ctrl-C.\n" +
			"PREFIX selects the writes. --after with the last printed ID resumes without gap or duplicate." + quotingHelp,
		Example: "  cordon watch all lot/ --via maker-a --as maker-a\n  cordon watch maker-a --after 0 --until 500 --json --as maker-a",
	}
	after := command.Flags().String("after", "", "start after `position`, or after a transaction ID; 0 is the beginning (default: now)")
	options := configureQueryCommand(command, 1, func(query *clientcli.QueryCommand, ctx context.Context, prefix string) error {
		return query.PrintChanges(ctx, prefix, *after)
	})
	addListingFlags(command, options)
	command.Flags().StringVar(&options.At, "until", "", "stop at `position`, or at a transaction ID")
	return command
}

func newOutcomeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outcome COLLECTION IDEMPOTENCY-KEY",
		Short: "Look up how a transaction ended",
		Long: "Print the status, the ID and the values of the transaction that this profile submitted with the key.\n" +
			"Nothing is executed. Exit codes: 0 applied, 3 refused, 6 not found, 1 other errors.",
		Example: "  cordon outcome maker-a shipment-1871 --as maker-a",
	}
	configureQueryCommand(command, 2, (*clientcli.QueryCommand).PrintOutcome)
	return command
}
