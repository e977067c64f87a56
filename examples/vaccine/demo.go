package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/examples/vaccine/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Follow a vaccine from raw materials to a recall, on a local cluster of eight companies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A signal only cancels ctx, so that the demo can stop its nodes.
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			// With a closed standard output, the demo must still stop its nodes.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			return demo.Run(ctx, command.OutOrStdout(), options)
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "keep the stopped deployment in this new `directory`")
	command.Flags().StringVar(&options.Executable, "cordon", "", "the cordon `command` (default: build it with go build)")
	return command
}
