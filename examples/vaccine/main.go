// Command vaccine is an example application: a vaccine supply chain that
// exchanges GS1 EPCIS events.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "vaccine:", err)
		os.Exit(1)
	}
}

// newRootCommand lists the subcommands.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "vaccine",
		Short:         "A vaccine supply chain that exchanges GS1 EPCIS events",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newDemoCommand(), newCheckCommand(), newCaptureCommand(), newEventsCommand(), newTraceCommand(), newVerifyCommand(), newHeartbeatCommand())
	return root
}
