package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newMoveSeatCommand() *cobra.Command {
	var collection string
	var shard int
	command := newDirectoryCommand("move-seat", "Let another of the company's clusters order a collection", func(directory *company.Directory) (string, error) {
		return "Approved. Next: cordon company update", directory.MoveSeat(collection, shard)
	})
	addRequiredFlag(command, &collection, "collection", "the collection's `name`")
	command.Flags().IntVar(&shard, "shard", 0, "the `number` of the shard whose cluster takes the seat")
	command.MarkFlagsOneRequired("shard")
	return command
}

func newReplaceNodeCommand() *cobra.Command {
	var inventoryPath string
	var options company.BundleOptions
	const summary = "Write the bundle of an orderer's or filter's replacement, with new keys"
	command := newDirectoryCommand("replace-node", summary, func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = loadOptionalInventory(inventoryPath); err != nil {
			return "", err
		}
		needsUpdatesFirst, err := directory.ReplaceNode(options)
		if needsUpdatesFirst {
			return fmt.Sprintf("Wrote the bundle and the other nodes' updates to %s. Next: disconnect the old machine, and run \"cordon fleet push\" on each operator host. "+
				"Only then install the new machine.", options.OutputDirectory), err
		}
		return fmt.Sprintf("Wrote the bundle and the other nodes' updates to %s. Next: disconnect the old machine, and run \"cordon node install\" on the new one. "+
			"Then run \"cordon fleet push\" on each operator host, which retires the old certificate.", options.OutputDirectory), err
	})
	command.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file`")
	addRequiredFlag(command, &options.OutputDirectory, "output", "new `directory` for the bundle and the updates")
	command.Flags().StringSliceVar(&options.NodeNames, "node", nil, "the `node` to replace")
	command.Flags().StringVar(&options.ReusedConfigPath, "reuse-addresses", "", "replace the node of this configuration `file`, in a deployment without an inventory")
	command.Flags().BoolVar(&options.IsDevelopment, "development", false, "skip the node's separation checks, to rehearse on one machine")
	command.MarkFlagsRequiredTogether("inventory", "node")
	command.MarkFlagsOneRequired("node", "reuse-addresses")
	command.MarkFlagsMutuallyExclusive("node", "reuse-addresses")
	return command
}
