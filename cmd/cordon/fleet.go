package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/fleet"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
)

var stepsAfterPush = map[ledger.Role]string{
	ledger.RoleExecutor: "push on the filters' hosts",
	ledger.RoleFilter:   "push on the remaining filters' hosts, and then on the orderers'",
	ledger.RoleOrderer:  `pass every host's directory to "cordon company confirm"`,
}

func newFleetCommand() *cobra.Command {
	push := newOperatorHostCommand(&cobra.Command{
		Use:   "push --operator DIRECTORY UPDATES_DIRECTORY",
		Short: "Apply the updates of this host's nodes, one node of each cluster at a time, and collect their states and key backups",
		Args:  cobra.ExactArgs(1),
	}, 2*time.Minute, func(command *cobra.Command, options fleet.Options) (string, error) {
		directory := command.Flags().Arg(0)
		updatedCount, err := fleet.Push(command.Context(), options, directory)
		if err != nil {
			return "", fmt.Errorf("%w\nNodes updated: %d. Repeat this command to continue", err, updatedCount)
		}
		return fmt.Sprintf("Nodes updated: %d. Their states are in %s. Next: %s", updatedCount, directory, stepsAfterPush[options.Sources[0].Node.Role()]), nil
	})
	var outputDirectory string
	states := newOperatorHostCommand(&cobra.Command{
		Use:   "states --operator DIRECTORY --output DIRECTORY",
		Short: "Collect the signed states and the key backups of this host's nodes",
		Args:  cobra.NoArgs,
	}, 20*time.Second, func(command *cobra.Command, options fleet.Options) (string, error) {
		stateCount, err := fleet.CollectStates(command.Context(), options, outputDirectory)
		return fmt.Sprintf("States in %s: %d. Next, at the company directory: cordon company confirm", outputDirectory, stateCount), err
	})
	addRequiredFlag(states, &outputDirectory, "output", "`directory` for the states")
	return newGroupCommand("fleet", "Update one tier's nodes from its operator host", push, states)
}

// newOperatorHostCommand makes command call run with the nodes of --operator, and print the text that run returns.
func newOperatorHostCommand(command *cobra.Command, defaultTimeout time.Duration, run func(*cobra.Command, fleet.Options) (string, error)) *cobra.Command {
	var operatorDirectory string
	var options fleet.Options
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Sources, err = monitor.LoadProfile(operatorDirectory); err != nil {
			return err
		}
		options.Output = command.OutOrStdout()
		text, err := run(command, options)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
		}
		return err
	}
	addRequiredFlag(command, &operatorDirectory, "operator", "this host's `directory` from \"cordon operator issue\"")
	command.Flags().StringSliceVar(&options.SkippedNodes, "skip", nil, "`nodes` that are down, to continue without them")
	command.Flags().DurationVar(&options.Timeout, "timeout", defaultTimeout, "how long to wait for each node")
	return command
}

func newUpdaterCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "updater --config FILE",
		Short: "Run the service that applies the updates of \"cordon fleet push\", until it receives SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updater.Run(command.Context(), configPath, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	return command
}
