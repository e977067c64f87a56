package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/deploy/specfile"
)

// devFlags holds the flags that the "cordon dev" commands share.
type devFlags struct {
	directory string
	timeout   time.Duration
}

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole consortium on this machine",
		Long:  "Run every node of a consortium as a process on this machine, over loopback or in network namespaces.\n" + console.BoundaryWarning,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := &devFlags{}
	command.PersistentFlags().StringVar(&flags.directory, "dir", ".cordon", "`directory` of the deployment")
	command.AddCommand(flags.newUpCommand(), flags.newStatusCommand(), flags.newStartCommand(), flags.newStopCommand(), flags.newDownCommand())
	command.AddCommand(flags.newApplyCommand(), flags.newExtendCommand(), flags.newChangeMembersCommand(), flags.newExecCommand(), newSupervisorCommand())
	return command
}

func (f *devFlags) newUpCommand() *cobra.Command {
	var options console.UpOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Start every stopped node and wait until all are ready",
		Long: "Start every stopped node and wait until all are ready. A new directory is provisioned first,\n" +
			"from --config or else with two makers and their supplier on two shards.",
		Example: "  cordon dev up\n  cordon dev up --config examples/consortium.yaml --dir trial --foreground",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Directory, options.Timeout = f.directory, f.timeout
			return console.StartDeployment(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), options)
		},
	}
	command.Flags().StringVar(&options.ConfigPath, "config", "", "consortium YAML `file` for a new directory")
	command.Flags().BoolVar(&options.Foreground, "foreground", false, "keep running until Ctrl-C, then stop all nodes")
	command.Flags().BoolVar(&options.Isolate, "isolate", false, "rehearse the wiring plan, with a network namespace per node (Linux)")
	f.addTimeoutFlag(command)
	return command
}

func (f *devFlags) newExtendCommand() *cobra.Command {
	var specPath string
	command := &cobra.Command{
		Use:   "extend",
		Short: "Admit the further companies, and create the further collections, of a consortium file",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			spec, err := specfile.Load(specPath)
			if err != nil {
				return err
			}
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
			defer cancel()
			if err = deployment.ExtendConsortium(ctx, spec, local.StartOptions{Timeout: f.timeout}); err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "The deployment has %d companies and %d collections.\n", len(spec.Companies), len(spec.Collections))
			}
			return err
		},
	}
	addRequiredFlag(command, &specPath, "config", "consortium YAML `file`, with the deployment's companies first")
	f.addTimeoutFlag(command)
	return command
}

func (f *devFlags) newStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "List the nodes and their state",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			return console.PrintStatus(command.Context(), command.OutOrStdout(), deployment, isJSON)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array; a stopped node has pid 0")
	return command
}

func (f *devFlags) newStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "start NODE...",
		Short:   "Start a stopped node and wait until it is ready",
		Example: "  cordon dev start maker-a-s0-executor1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			nodes, err := f.findNodes(names)
			if err != nil {
				return err
			}
			return console.StartNodes(command.Context(), command.ErrOrStderr(), f.timeout, nodes...)
		},
	}
	f.addTimeoutFlag(command)
	return command
}

func (f *devFlags) newStopCommand() *cobra.Command {
	var shouldKill bool
	command := &cobra.Command{
		Use:     "stop NODE...",
		Short:   "Stop a node",
		Example: "  cordon dev stop maker-a-s0-orderer0 --kill",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			nodes, err := f.findNodes(names)
			if err != nil {
				return err
			}
			return console.StopNodes(command.OutOrStdout(), shouldKill, nodes...)
		},
	}
	command.Flags().BoolVar(&shouldKill, "kill", false, "send SIGKILL, as in a crash")
	return command
}

func (f *devFlags) newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop every node, keeping its data, and remove any namespaces",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			return console.StopDeployment(command.OutOrStdout(), deployment)
		},
	}
}

func (f *devFlags) newExecCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "exec MACHINE -- PROGRAM [ARGUMENT...]",
		Short: "Run a program in a network namespace of an isolated deployment",
		Long: "Run a program in a network namespace of an isolated deployment. MACHINE is a node's name,\n" +
			local.ClientsMachine + " for a host on the consortium segment, or " + namespaces.SwitchesName + " for the bridges.",
		Example: "  cordon dev exec maker-a-s0-executor0 -- cordon net verify --config .cordon/network/maker-a-s0-executor0.json",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			return console.RunOnMachine(command.Context(), deployment, arguments[0], arguments[1:])
		},
	}
}

func newSupervisorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    local.SupervisorCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(command *cobra.Command, _ []string) error { return namespaces.RunSupervisor(command.Context()) },
	}
}

func (f *devFlags) addTimeoutFlag(command *cobra.Command) {
	command.Flags().DurationVar(&f.timeout, "timeout", local.DefaultStartTimeout, "how long to wait for readiness")
}

func (f *devFlags) findNodes(names []string) ([]local.Node, error) {
	deployment, err := local.Open(f.directory)
	if err != nil {
		return nil, err
	}
	return deployment.FindNodes(names...)
}
