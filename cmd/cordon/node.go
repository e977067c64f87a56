package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/daemon"
)

func newNodeCommand() *cobra.Command {
	var options daemon.Options
	var logLevel string
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run an orderer, filter or executor until it receives SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.ConfigPath == "" {
				return errors.New("--config is required")
			}
			if err := options.LogLevel.UnmarshalText([]byte(logLevel)); err != nil {
				return fmt.Errorf("--log-level %q is not debug, info, warn or error", logLevel)
			}
			return daemon.Run(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.ConfigPath, "config", "", "the node's configuration `FILE`")
	command.Flags().StringVar(&logLevel, "log-level", "info", "the lowest `LEVEL` that is logged: debug, info, warn or error")
	command.Flags().BoolVar(&options.LogsJSON, "log-json", false, "log JSON objects instead of key=value pairs")
	command.AddCommand(newInstallCommand(), newApplyCommand(), newUpdaterCommand(), newNodeStateCommand(), newNodeReshareCommand(),
		newNodeBackupCommand(), newExportStateCommand(), newBackupKeysCommand(), newReportCommand(), newRestoreCommand(), newReplayCommand())
	return command
}
