package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/transport"
)

func newUpdateCommand() *cobra.Command {
	var inventoryPath string
	var options company.UpdateOptions
	const summary = "Write each node's update: new collections and partners, and a new TLS certificate"
	command := newDirectoryCommand("update", summary, func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = loadOptionalInventory(inventoryPath); err != nil {
			return "", err
		}
		finishesRotation, err := directory.FinishRotation(options.ExchangeDirectory)
		if err != nil {
			return "", err
		}
		revision, err := directory.WriteUpdates(options)
		text := fmt.Sprintf("Wrote revision %d to %s. Next, on each operator host and the executors' first: cordon fleet push", revision, options.OutputDirectory)
		if finishesRotation {
			text += "\n" + rotationEndText
		}
		return text + describeWithheldRotations(directory), err
	})
	addRequiredFlag(command, &options.OutputDirectory, "output", "new `directory` for the updates")
	command.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file`, if an address or a partner is new")
	command.Flags().DurationVar(&options.CertificateLifetime, "certificate-lifetime", transport.DefaultCertificateLifetime,
		"how long the new certificates, and those of replacements until the next update, are valid")
	command.Flags().StringVar(&options.ExchangeDirectory, "exchange", "", "`directory` with newer manifests of partners (default: the last one used)")
	return command
}

func newRecoverCommand() *cobra.Command {
	var sourcePaths []string
	var secretKeyPath string
	const summary = "Bring a company directory from an old backup up to date, from its orderers' configurations"
	command := newDirectoryCommand("recover", summary, func(directory *company.Directory) (string, error) {
		lostConfigs, configPaths, err := loadKeyBackups(sourcePaths, secretKeyPath)
		if err != nil {
			return "", err
		}
		revision, err := directory.RecoverState(configPaths, lostConfigs...)
		return fmt.Sprintf("Recovered revision %d. Next, send the partners a new manifest: cordon company manifest", revision), err
	})
	command.Flags().StringArrayVar(&sourcePaths, "from", nil,
		"a current configuration `file`, or a lost machine's NODE"+keybackup.Suffix+"; repeat it for f+1 orderers of one cluster and, during a resharing, for its last row of filters")
	addSecretKeyFlag(command, &secretKeyPath)
	command.MarkFlagsOneRequired("from")
	return command
}

func newApplyCommand() *cobra.Command {
	var configPath string
	var timeout time.Duration
	var options update.Options
	command := &cobra.Command{
		Use:   "apply --config FILE UPDATE_DIRECTORY",
		Short: "Apply this node's update from \"cordon company update\", without stopping its process",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			outcome, err := update.ApplyWith(ctx, configPath, arguments[0], options)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Applied the update; %s.\nThe node's state, for \"cordon company confirm\": %s\n",
					outcome, filepath.Join(arguments[0], nodestate.FileName))
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait until the node works again")
	command.Flags().StringVar(&options.Fingerprint, "fingerprint", "", "accept the company's new authority key with this fingerprint in `hex`, which the pinned key has not signed")
	command.Flags().BoolVar(&options.IsAfterLoss, "after-loss", false,
		"go on without a lost update or lost imported records; never for a configuration that was restored from an older backup")
	return command
}

func (f *devFlags) newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "apply UPDATES_DIRECTORY",
		Short:   "Apply a company's updates to its nodes, one node of each cluster at a time",
		Example: "  cordon company update --dir .cordon/companies/supplier --output updates\n  cordon dev apply updates",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
			defer cancel()
			updateCount, err := deployment.ApplyUpdates(ctx, arguments[0])
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Updated %d nodes.\n", updateCount)
			}
			return err
		},
	}
	f.addTimeoutFlag(command)
	return command
}
