package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/supplychain"
)

// heartbeatInterval lets several heartbeats fail within the contracts' MAX_HEARTBEAT_AGE_SECONDS.
const heartbeatInterval = 10 * time.Second

func newHeartbeatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "heartbeat",
		Short:   "Record the time in the collection all every 10 s, which shipping and dispensing require",
		Example: "  vaccine heartbeat --as maker",
		Args:    cobra.NoArgs,
	}
	runsOnce := command.Flags().Bool("once", false, "record one heartbeat and exit")
	return runWithClient(command, func(ledger *client.Client, _ []string) error {
		for ticks := time.Tick(heartbeatInterval); ; <-ticks {
			ctx, cancel := context.WithTimeout(command.Context(), 3*heartbeatInterval)
			err := supplychain.Company{Client: ledger}.RecordHeartbeat(ctx)
			cancel()
			// An outage ends by itself. Any other error needs an operator.
			_, isUnknown := errors.AsType[*client.UnknownError](err)
			if *runsOnce || err != nil && !isUnknown && !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
			if err != nil {
				command.PrintErrf("warning: the heartbeat failed, and will be retried: %v\n", err)
			}
		}
	})
}
