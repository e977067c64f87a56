package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/wire"
)

func describeBackup(report *wire.StoreReport, storeBytes int64) string {
	var positions []string
	for _, collection := range report.Collections {
		positions = append(positions, fmt.Sprintf("%s:%d", collection.Name, collection.Position))
	}
	return fmt.Sprintf("%.1f MiB of %s from %s, through %s", float64(storeBytes)/(1<<20), report.NodeName,
		time.Unix(0, report.TimeNs).UTC().Format(time.RFC3339), strings.Join(positions, ", "))
}

func newNodeBackupCommand() *cobra.Command {
	var configPath, outputPath string
	command := &cobra.Command{
		Use:   "backup --config FILE --output DIRECTORY",
		Short: "Create or update the backup of this node's cluster and tier",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := daemon.UpdateBackup(command.Context(), configPath, outputPath)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %.1f MiB. %s has %s.\n",
					float64(result.WrittenBytes)/(1<<20), outputPath, describeBackup(result.Report, result.StoreBytes))
			}
			if err == nil && !result.IsCurrent {
				_, err = fmt.Fprintln(command.ErrOrStderr(), "The node was not ready, so the backup may lack recent transactions, and the alert CordonBackupOld ignores it.")
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	addRequiredFlag(command, &outputPath, "output", "the backup `directory`; an executor's holds its records unencrypted")
	return command
}

func newBackupKeysCommand() *cobra.Command {
	var configPath, publicKeyPath, outputPath string
	command := &cobra.Command{
		Use:   "backup-keys --config FILE --public-key FILE --output FILE",
		Short: "Encrypt this node's configuration and keys to the company's recovery key",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return keybackup.SaveNodeKeys(configPath, publicKeyPath, outputPath)
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	addRequiredFlag(command, &publicKeyPath, "public-key", "the public `file` from \"cordon backup create-key\"")
	addRequiredFlag(command, &outputPath, "output", "new `file`, whose name ends in "+keybackup.Suffix)
	return command
}

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Work with backups, without a node", newBackupVerifyCommand(), newBackupExportCommand(), newCreateKeyCommand())
}

func newBackupVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check every byte of a backup against its hashes, check its store's files, and print its positions",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := daemon.VerifyBackup(command.Context(), arguments[0])
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s is intact. It has %s.\n", arguments[0], describeBackup(result.Report, result.StoreBytes))
			}
			return err
		},
	}
}

func newBackupExportCommand() *cobra.Command {
	var isSingleShard bool
	command := &cobra.Command{
		Use:   "export COLLECTION FILE DIRECTORY...",
		Short: "Write a collection's records from an executor's backup of each shard, as JSON Lines that \"cordon import\" reads",
		Args:  cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			name, path := arguments[0], arguments[1]
			// A killed export of v0.3.0 has left an unencrypted copy of the store there.
			if err := os.RemoveAll(path + ".cordon-store"); err != nil {
				return err
			}
			return clientcli.WriteExport(command.OutOrStdout(), name, path, func(writeRecord func(key, value []byte) error) (uint64, error) {
				return daemon.ScanBackups(command.Context(), arguments[2:], isSingleShard, name, filepath.Dir(path), writeRecord)
			})
		},
	}
	command.Flags().BoolVar(&isSingleShard, "single-shard", false, "take one backup, and write only its shard's records, as of its last position")
	return command
}

func newCreateKeyCommand() *cobra.Command {
	var secretPath, publicPath string
	command := &cobra.Command{
		Use:   "create-key --secret-key FILE --public-key FILE",
		Short: "Create the recovery key, to which nodes encrypt their keys",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A script that knows nothing of the default identity thereby keeps it with its recovery key.
			identityPath, identity, err := vault.ReadDefaultIdentity(findPrompt(command) == nil)
			if err == nil {
				err = keybackup.CreateRecoveryKey(secretPath, publicPath, identity)
			}
			if err == nil && len(identity) > 0 {
				command.PrintErrf("%s includes %s, and so opens the company directories that this identity opens.\n", secretPath, identityPath)
			}
			return err
		},
	}
	addRequiredFlag(command, &secretPath, "secret-key", "new `file`; keep it offline, and apart from the backups")
	addRequiredFlag(command, &publicPath, "public-key", "new `file` for \"cordon node backup-keys\"")
	return command
}
