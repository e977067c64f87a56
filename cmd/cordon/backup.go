package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/daemon"
)

func newBackupCommand() *cobra.Command {
	var configPath, outputPath string
	command := &cobra.Command{
		Use:   "backup --config FILE --output FILE",
		Short: "Write a consistent copy of this running node's store",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return daemon.FetchBackup(command.Context(), configPath, outputPath)
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	addRequiredFlag(command, &outputPath, "output", "new backup `file`; an executor's holds its records unencrypted")
	return command
}

func newRestoreCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "restore --config FILE BACKUP",
		Short: "Fill this stopped node's empty data directory from its backup",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return daemon.Restore(configPath, arguments[0]) },
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	return command
}

func newReplayCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "replay --config FILE",
		Short: "Prepare this stopped node for its cluster to compute lost records again from the log",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return daemon.PrepareReplay(configPath) },
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	return command
}
