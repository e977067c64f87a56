package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export COLLECTION FILE",
		Short:   "Write a collection's records as of one position, as JSON Lines that \"cordon import\" reads",
		Example: "  cordon export maker-a+supplier orders.jsonl --at 1042 --as maker-a",
	}
	options := configureQueryCommand(command, 2, (*clientcli.QueryCommand).Export)
	_ = command.Flags().MarkHidden("json") // The flag exists, and the file is always JSON.
	addViaFlag(command, &options.Options)
	addAtFlag(command, &options.At)
	return command
}
