package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/wire"
)

func newCompanyRestoreCommand() *cobra.Command {
	var inventoryPath, secretKeyPath string
	var skippedNames []string
	var options company.RestoreOptions
	var command *cobra.Command
	const summary = "Write the updates that bring the company back from its backups and stopped nodes"
	command = newDirectoryCommand("restore (REPORT | BACKUP | NODE"+keybackup.Suffix+")...", summary, func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = loadOptionalInventory(inventoryPath); err != nil {
			return "", err
		}
		var reportPaths []string
		if options.LostConfigs, reportPaths, err = loadKeyBackups(command.Flags().Args(), secretKeyPath); err != nil {
			return "", err
		}
		// An old copy of the directory may be unable to plan.
		if err := directory.CheckLostConfigs(options.LostConfigs); err != nil {
			return "", err
		}
		plans, err := directory.PlanRestore(reportPaths, skippedNames)
		if err == nil {
			_, err = fmt.Fprint(command.OutOrStdout(), restoreplan.Describe(plans, time.Now()))
		}
		if err == nil {
			err = directory.WriteRestore(plans, options)
		}
		return fmt.Sprintf("Wrote %s. Next, on each lost orderer and executor: cordon node restore. Then, on every node: cordon node apply", options.OutputDirectory), err
	})
	command.Args = cobra.MinimumNArgs(1)
	addRequiredFlag(command, &options.OutputDirectory, "output", "new `directory` for the updates")
	command.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file`, if a machine is new")
	addSecretKeyFlag(command, &secretKeyPath)
	command.Flags().StringVar(&options.AcceptedLoss, "accept-loss-after", "",
		"give up the transactions after these comma-separated `IDs`, and assert that the lost machines stay disconnected")
	command.Flags().StringArrayVar(&skippedNames, "skip-collection", nil, "leave the stores of the collection with this `name` as they are; repeatable")
	return command
}

func addSecretKeyFlag(command *cobra.Command, secretKeyPath *string) {
	command.Flags().StringVar(secretKeyPath, "secret-key", "", "the recovery key's secret `file`, which decrypts the keys of lost machines")
}

// loadKeyBackups decrypts the key backups among paths, and returns the other paths too.
func loadKeyBackups(paths []string, secretKeyPath string) (lostConfigs []*wire.NodeConfig, otherPaths []string, _ error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		switch {
		case err != nil:
			return nil, nil, err
		case info.IsDir() || !strings.HasSuffix(path, keybackup.Suffix):
			otherPaths = append(otherPaths, path)
		case secretKeyPath == "":
			return nil, nil, errors.New("--secret-key is required to read " + path)
		default:
			nodeConfig, err := keybackup.LoadNodeKeys(path, secretKeyPath)
			if err != nil {
				return nil, nil, err
			}
			lostConfigs = append(lostConfigs, nodeConfig)
		}
	}
	return lostConfigs, otherPaths, nil
}

func newReportCommand() *cobra.Command {
	var configPath, outputPath string
	command := &cobra.Command{
		Use:   "report --config FILE --output FILE",
		Short: "Write what this stopped node's store holds, for \"cordon company restore\"",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			omittedNames, err := daemon.WriteReport(configPath, outputPath)
			if err == nil && len(omittedNames) > 0 {
				_, err = fmt.Fprintf(command.OutOrStdout(), "The report omits %q, since this executor lacks some of their records.\n", omittedNames)
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	addRequiredFlag(command, &outputPath, "output", "the report's `file`")
	return command
}

func newRestoreCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "restore --config FILE BACKUP",
		Short: "Fill this stopped node's empty data directory from its backup",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return daemon.Restore(command.Context(), configPath, arguments[0])
		},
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
