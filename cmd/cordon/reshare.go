package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/update"
)

func newReplaceExecutorCommand() *cobra.Command {
	var inventoryPath string
	var options company.BundleOptions
	const summary = "Write the bundle of an executor's replacement, and start resharing its cluster's key"
	command := newDirectoryCommand("replace-executor", summary, func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = loadOptionalInventory(inventoryPath); err != nil {
			return "", err
		}
		transcriptPath := filepath.Join(options.OutputDirectory, company.TranscriptName)
		return fmt.Sprintf("Next, run \"cordon node install\" with the bundle in %s. Then carry %s to each executor of its cluster: cordon node reshare",
			options.OutputDirectory, transcriptPath), directory.ReplaceExecutors(options)
	})
	command.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file`")
	addRequiredFlag(command, &options.OutputDirectory, "output", "new `directory` for the bundles and the transcript")
	command.Flags().StringSliceVar(&options.NodeNames, "node", nil, "the `executors` to replace: at most g, of one cluster")
	command.Flags().StringVar(&options.ReusedConfigPath, "reuse-addresses", "", "replace the executor of this configuration `file`, in a deployment without an inventory")
	command.Flags().BoolVar(&options.IsDevelopment, "development", false, "skip the node's separation checks, to rehearse on one machine")
	command.MarkFlagsRequiredTogether("inventory", "node")
	command.MarkFlagsOneRequired("node", "reuse-addresses")
	command.MarkFlagsMutuallyExclusive("node", "reuse-addresses")
	return command
}

func newNodeReshareCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "reshare --config FILE TRANSCRIPT",
		Short: "Add this executor's part to the transcript from \"cordon company replace-executor\"",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), time.Minute)
			defer cancel()
			awaitedNames, err := update.AdvanceReshare(ctx, configPath, arguments[0])
			if err != nil {
				return err
			}
			text := "The transcript is complete. Next: cordon company finish-reshare"
			if len(awaitedNames) > 0 {
				text = "Next, run this command with the same file on " + strings.Join(awaitedNames, " or ")
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the executor's configuration `file`")
	return command
}

func newFinishReshareCommand() *cobra.Command {
	var transcriptPath, outputDirectory string
	const summary = "Verify a complete transcript, and write the updates with which the cluster accepts the new shares"
	command := newDirectoryCommand("finish-reshare", summary, func(directory *company.Directory) (string, error) {
		return fmt.Sprintf("Wrote the updates to %s. Next, on each operator host and the executors' first: cordon fleet push", outputDirectory), directory.FinishReshare(transcriptPath, outputDirectory)
	})
	addRequiredFlag(command, &transcriptPath, "transcript", "the transcript `file`")
	addRequiredFlag(command, &outputDirectory, "output", "new `directory` for the updates")
	return command
}
