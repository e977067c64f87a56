// Command cordon runs, uses and measures a Cordon ledger.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/node/host"
)

// exitCoder is an error that selects the process's exit code.
type exitCoder interface {
	error
	GetExitCode() int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := newRootCommand().ExecuteContextC(ctx)
	stop()
	if err == nil {
		return
	}
	if path := command.CommandPath(); path == "cordon node" || path == "cordon gateway" {
		// A failed server must exit, and so be restarted, even if nobody reads its log.
		time.AfterFunc(time.Second, func() { os.Exit(1) })
	}
	fmt.Fprintln(os.Stderr, "cordon:", err)
	if coder, ok := errors.AsType[exitCoder](err); ok {
		os.Exit(coder.GetExitCode())
	}
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cordon",
		Short:         "A confidential, sharded, Byzantine-fault-tolerant ledger for consortia",
		Example:       "  cordon demo\n  cordon dev up\n  cordon put all lot/42 released --as maker-a",
		Version:       host.GetProgramVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("On one machine", newDemoCommand(), newDevCommand(), newBenchCommand())
	transactionCommands := handleInterrupts(append(newTransactionCommands(), newContractCommand(), newLoadCommand(), newFileCommand(), newChannelCommand(), newRetentionCommand(), newReceiptCommand())...)
	addSection("Transactions", append(transactionCommands, newGatewayCommand(), newRelayCommand())...)
	addSection("Queries", handleInterrupts(append(newQueryCommands(), newExportCommand(), newMirrorCommand())...)...)
	addSection("Provisioning", newCompanyCommand(), newCollectionCommand(), newImportCommand(), newClientCommand(), newOperatorCommand())
	addSection("Operations", newNodeCommand(), newFleetCommand(), newBackupCommand(), newNetCommand(), newStatusCommand(), newAuditCommand())
	enforceStrictFlags(root)
	root.PersistentPreRunE = checkFlagPrerequisites
	return root
}
