package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
)

func newFileCommand() *cobra.Command {
	return newGroupCommand("file", "Store, fetch and delete files of up to 1 GiB", newFilePutCommand(), newFileGetCommand(), newFileDeleteCommand())
}

func addFileChangeFlags(command *cobra.Command) *clientcli.Options {
	options := addTransferFlags(command)
	command.Flags().StringVar(&options.IdempotencyKey, "idempotency-key", "", "`key` under which a repeated command applies at most once (default: a new one)")
	return options
}

func newFilePutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "put COLLECTION KEY PATH",
		Short:   "Store a file",
		Long:    "Store a file under KEY, in place of an earlier one. Readers see it only once it is complete. PATH may be - for standard input.",
		Example: "  cordon file put maker-a certificate/42 analysis.pdf --as maker-a",
		Args:    cobra.ExactArgs(3),
	}
	options := addFileChangeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.PutFile(command.Context(), command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], arguments[1], arguments[2])
	}
	return command
}

func newFileGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get COLLECTION KEY PATH",
		Short:   "Fetch and verify a file",
		Long:    "Fetch a file, and replace PATH with it once its SHA-256 is verified. PATH may be - for standard output.",
		Example: "  cordon file get maker-a certificate/42 analysis.pdf --as maker-a",
		Args:    cobra.ExactArgs(3),
	}
	options := addTransferFlags(command)
	addViaFlag(command, options)
	addAtFlag(command, &options.At)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.RunQuery(command.OutOrStdout(), command.ErrOrStderr(), clientcli.QueryOptions{Options: *options}, arguments[0], func(query *clientcli.QueryCommand) error {
			return query.GetFile(options.BuildContext(command.Context()), arguments[1], arguments[2])
		})
	}
	return command
}

func newFileDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete COLLECTION KEY",
		Short: "Delete a file",
		Long:  "Delete a file. Its versions stay readable with --at; \"cordon purge\" erases them too.",
		Args:  cobra.ExactArgs(2),
	}
	options := addFileChangeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.DeleteFile(command.Context(), command.OutOrStdout(), *options, arguments[0], arguments[1])
	}
	return command
}
