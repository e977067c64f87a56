package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newRotateAuthorityCommand() *cobra.Command {
	var options company.RotationOptions
	const summary = "Replace the company's authority key and TLS authority, and print the new fingerprint"
	command := newDirectoryCommand("rotate-authority", summary, func(directory *company.Directory) (string, error) {
		fingerprint, err := directory.RotateAuthority(options)
		return fmt.Sprintf("%s\nBack up the directory. Send the partners the new manifest, and tell them this fingerprint by other means, for \"cordon company add-peer --replace-keys\".\nNext: cordon company update", fingerprint), err
	})
	addRequiredFlag(command, &options.RecoveryKeyPath, "secret-key", "the secret `file` of the recovery key that the nodes pin")
	command.Flags().StringVar(&options.NextRecoveryKeyPath, "new-secret-key", "", "the secret `file` of another recovery key, which the nodes pin from now on")
	command.Flags().BoolVar(&options.IsAfterTheft, "discard-updates", false, "make the nodes discard a thief's updates; never for a backup that may lack your own")
	command.Flags().BoolVar(&options.IsUnpinned, "unpinned", false, `continue although nodes do not pin this recovery key; they need "cordon node apply --fingerprint"`)
	addExchangeFlag(command, &options.ExchangeDirectory)
	return command
}

const rotationEndText = `With this update, the nodes refuse the earlier certificates, and a restore refuses the earlier key backups.
Then send the partners the new manifest, run "cordon operator issue" again, and give verifiers of receipts a new file from "cordon receipt keys".`

func newRetireAuthorityCommand() *cobra.Command {
	var skipsChecks bool
	const summary = "End the trust in the replaced authority key"
	command := newDirectoryCommand("retire-authority", summary, func(directory *company.Directory) (string, error) {
		isLast, err := directory.RetireAuthority(skipsChecks)
		if isLast {
			return "Next: cordon company manifest, and cordon company update\n" + rotationEndText, err
		}
		return "From the next update, earlier profiles and operator files stop working. Next: cordon company update", err
	})
	command.Flags().BoolVar(&skipsChecks, "skip-checks", false, "do not wait for a lost node or for a partner")
	return command
}
