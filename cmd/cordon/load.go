package main

import (
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/importer"
)

// addTransferFlags adds the flags of a command that sends many transactions or queries.
func addTransferFlags(command *cobra.Command) *clientcli.Options {
	options := &clientcli.Options{}
	addIdentityFlags(command, options)
	command.Flags().DurationVar(&options.Timeout, "timeout", time.Minute, "how long to wait for each transaction or query")
	command.Flags().BoolVar(&options.IsJSON, "json", false, "print the result as JSON")
	return options
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load COLLECTION FILE...",
		Short: "Write the records of CSV or JSON Lines files to a running collection",
		Long: "Write the records of CSV or JSON Lines files to a running collection, in place of existing ones. The files are those of\n" +
			"\"cordon import\", and an error in them writes nothing. A load is not atomic; to resume one, repeat it with its --idempotency-key.",
		Example: "  cordon load maker-a prices.csv --key gtin --prefix price/ --as maker-a",
		Args:    cobra.MinimumNArgs(2),
	}
	var files importer.Files
	options := addTransferFlags(command)
	addInputFlags(command, &files.Options)
	command.Flags().StringVar(&options.IdempotencyKey, "idempotency-key", "", "`key` under which a repeated load writes each record once (default: a new one)")
	isCheck := command.Flags().Bool("check", false, "only read and validate the files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		files.Paths = arguments[1:]
		return clientcli.Load(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], &files, *isCheck)
	}
	return command
}
