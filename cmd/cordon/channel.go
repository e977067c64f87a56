package main

import (
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientcli"
)

func newChannelCommand() *cobra.Command {
	return newGroupCommand("channel", "Connect contracts of two collections, and list their open messages",
		newChannelCreateCommand(), newChannelPendingCommand(), newExportVerdictsCommand(), newImportVerdictsCommand())
}

func newChannelCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME COLLECTION CONTRACT COLLECTION CONTRACT",
		Short: "Print the two lines that declare a new channel",
		Long: "Print the lines that declare a new channel between two contracts, one for each. It contacts no node.\n" +
			"The companies that are members of both collections sign the channel's messages. The members of both see NAME.",
		Example: "  cordon channel create resale maker+distributor lots distributor+hospital lots --as distributor",
		Args:    cobra.ExactArgs(5),
	}
	options := addContractFlags(command)
	keyPaths := command.Flags().StringArray("keys", nil, "`file` from \"cordon receipt keys\" of another member of both collections; repeat it for each")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.CreateChannel(command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], [2]client.ChannelEnd{
			{Collection: arguments[1], Contract: arguments[2]}, {Collection: arguments[3], Contract: arguments[4]},
		}, *keyPaths)
	}
	return command
}

func newChannelPendingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pending COLLECTION",
		Short: "List the sent messages that await their verdicts",
		Args:  cobra.ExactArgs(1),
	}
	options := addContractFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.ListOpenMessages(command.Context(), command.OutOrStdout(), *options, arguments[0])
	}
	return command
}

func newExportVerdictsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-verdicts COLLECTION",
		Short: "Print the attested verdicts of a closed collection's open messages",
		Long: "Print one line for each open message of COLLECTION that your company signs, and that its destination has decided.\n" +
			"The lines hold the messages' data, so give them only to members of COLLECTION.",
		Example: "  cordon channel export-verdicts maker+distributor --as distributor > verdicts.jsonl",
		Args:    cobra.ExactArgs(1),
	}
	options := addContractFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.ExportVerdicts(command.Context(), command.OutOrStdout(), *options, arguments[0])
	}
	return command
}

func newImportVerdictsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import-verdicts FILE",
		Short:   "Apply exported verdicts to your copy of a closed collection",
		Long:    "Apply the output of \"cordon channel export-verdicts\" to your company's copy of the closed collection. Repeating it changes nothing.",
		Example: "  cordon channel import-verdicts verdicts.jsonl --as maker",
		Args:    cobra.ExactArgs(1),
	}
	options := addContractFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clientcli.ImportVerdicts(command.Context(), command.InOrStdin(), command.OutOrStdout(), *options, arguments[0])
	}
	return command
}

func newRelayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "relay",
		Short: "Deliver the open messages between collections",
		Long: "Deliver every open message of the channels that the profile's company signs, and each new one, until interrupted.\n" +
			"It stores nothing, and several may run at once.",
		Example: "  cordon relay --as distributor",
		Args:    cobra.NoArgs,
	}
	// openClient requires a timeout, which a relay does not use.
	options := clientcli.Options{Timeout: time.Second}
	addIdentityFlags(command, &options)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return clientcli.RunRelay(command.Context(), command.ErrOrStderr(), options)
	}
	return command
}
