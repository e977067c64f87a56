package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/clientjson"
)

func newContractCommand() *cobra.Command {
	return newGroupCommand("contract", "Test, approve, inspect, call and retire contracts", newContractTestCommand(),
		newContractApproveCommand(), newContractRetireCommand(), newContractListCommand(), newContractShowCommand(), newContractCallCommand())
}

func addContractFlags(command *cobra.Command) *clientcli.Options {
	options := &clientcli.Options{}
	addIdentityFlags(command, options)
	command.Flags().DurationVar(&options.Timeout, "timeout", 15*time.Second, "how long to retry before giving up")
	command.Flags().BoolVar(&options.IsJSON, "json", false, "print JSON")
	return options
}

func newContractApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "approve COLLECTION FILE",
		Aliases: []string{"install"},
		Short:   "Approve a contract's source for your company",
		Long: "Approve a contract's source for your company, in place of its earlier approval. The contract is installed\n" +
			"or upgraded once every member of COLLECTION has approved the same bytes. FILE may be - for standard input.",
		Example: "  cordon contract approve maker-a examples/contracts/stock.star --as maker-a",
		Args:    cobra.ExactArgs(2),
	}
	options := addContractFlags(command)
	name := command.Flags().String("name", "", "the contract's `name` (default: that of FILE, without its extension)")
	reviewedPosition := command.Flags().Uint64("reviewed-at", 0,
		"refuse if a record that the contract would newly protect was written after `position` (default: the latest)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("reviewed-at") {
			reviewedPosition = nil
		}
		return clientcli.ApproveContract(command.Context(), command.InOrStdin(), command.OutOrStdout(),
			*options, arguments[0], *name, arguments[1], reviewedPosition)
	}
	return command
}

func newContractRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire COLLECTION NAME",
		Short: "Approve a contract's retirement for your company",
		Long: "Approve a contract's retirement for your company, in place of its earlier approval. Once every member has done so,\n" +
			"it has no functions, and its records are no longer protected. Before the first version, this withdraws the approval.",
		Example: "  cordon contract retire maker-a stock --as maker-a",
		Args:    cobra.ExactArgs(2),
	}
	options := addContractFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.RetireContract(command.Context(), command.OutOrStdout(), *options, arguments[0], arguments[1])
	}
	return command
}

func newContractListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list COLLECTION", Short: "List the installed and proposed contracts", Args: cobra.ExactArgs(1)}
	options := addContractFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.ListContracts(command.Context(), command.OutOrStdout(), *options, arguments[0])
	}
	return command
}

func newContractShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show COLLECTION NAME",
		Short:   "Print a contract's state and source",
		Long:    "Print a contract's state, and its installed source or else its only proposed one. Unprintable characters show as <U+001B>.",
		Example: "  cordon contract show all recalls --digest 9f86... --raw --as supplier > recalls.star",
		Args:    cobra.ExactArgs(2),
	}
	options := addContractFlags(command)
	digest := command.Flags().String("digest", "", "print the proposed or earlier source with this `SHA-256`")
	command.Flags().BoolVar(&options.IsRaw, "raw", false, "write exactly the bytes of the source")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.ShowContract(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], arguments[1], *digest)
	}
	return command
}

func newContractCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "call COLLECTION NAME FUNCTION [JSON | --file FILE]",
		Short:   "Call a function of a contract",
		Long:    "Call a function of a contract, and print its result as JSON. Its events go to standard error.",
		Example: `  cordon contract call maker-a stock receive '{"lot": "42", "site": "basel", "doses": 100}' --as maker-a`,
	}
	path := command.Flags().String("file", "", "read the JSON arguments from `file`, or from standard input if it is -")
	var options *clientcli.Options
	options = configureTransactionCommand(command, func(operands []string) ([]clientjson.Operation, error) {
		if !options.IsDryRun && cmp.Or(options.Via, options.At, options.Time) != "" {
			return nil, errors.New("--via, --at and --time need --dry-run")
		}
		return clientcli.ParseCall(operands, *path, command.InOrStdin())
	})
	addAfterFlag(command, options)
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "run the function here, on verified records, and show its writes without changing anything")
	flags.StringVar(&options.Via, "via", "", "with --dry-run, read through `collection`, which depends on COLLECTION, so that no partner is needed")
	flags.StringVar(&options.At, "at", "", "with --dry-run, use the records and the contract as of `position`, or of a transaction ID")
	flags.StringVar(&options.Time, "time", "", "with --dry-run, the `timestamp` of ctx.time, such as 2030-01-31T12:00:00Z (default: now, or that of --at)")
	return command
}
