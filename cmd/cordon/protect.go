package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/vault"
)

// addSecretFlags returns a function that gives the secrets of the company directory, once the flags are parsed.
func addSecretFlags(command *cobra.Command) func() vault.Secrets {
	var secrets vault.Secrets
	command.Flags().StringVar(&secrets.IdentityPath, "identity", "", "the directory's age identity `file` or, to open it, the recovery key's secret file")
	command.Flags().StringVar(&secrets.PassphrasePath, "passphrase-file", "", "`file` with the directory's passphrase (default: ask on the terminal)")
	command.MarkFlagsMutuallyExclusive("identity", "passphrase-file")
	return func() vault.Secrets {
		if flag := command.Flags().Lookup("secret-key"); flag != nil {
			secrets.RecoveryKeyPath = flag.Value.String()
		}
		secrets.Prompt = findPrompt(command)
		return secrets
	}
}

// findPrompt returns nil without a terminal.
func findPrompt(command *cobra.Command) func(label string) (string, error) {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	return func(label string) (string, error) { return promptForPassphrase(command, label) }
}

// promptForPassphrase restores the terminal's echo after Ctrl-C, which does not interrupt the read.
func promptForPassphrase(command *cobra.Command, label string) (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	command.PrintErr(label)
	defer command.PrintErrln()
	var passphrase []byte
	result := make(chan error, 1)
	go func() {
		var err error
		passphrase, err = term.ReadPassword(descriptor)
		result <- err
	}()
	select {
	case err := <-result:
		return string(passphrase), err
	case <-command.Context().Done():
		return "", cmp.Or(term.Restore(descriptor, state), command.Context().Err())
	}
}

func addRecoveryKeyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "secret-key", "", "the recovery key's secret `file`, which then also opens the directory, and which the nodes pin")
}

func newProtectCommand() *cobra.Command {
	var protection company.Protection
	var command *cobra.Command
	const summary = "Encrypt the company directory, change its passphrase or identity, or add the recovery key"
	command = newDirectoryCommand("protect", summary, func(directory *company.Directory) (string, error) {
		if !directory.IsEncrypted() && (command.Flags().Changed("identity") || command.Flags().Changed("passphrase-file")) {
			return "", errors.New("the directory is not encrypted yet; pass --new-identity or --new-passphrase-file instead")
		}
		protection.Secrets.Prompt = findPrompt(command)
		description, err := directory.Protect(protection)
		return description + "\nBack it up now, and destroy its earlier backups, which keep their earlier protection.", err
	})
	command.Flags().StringVar(&protection.Secrets.IdentityPath, "new-identity", "", "age identity `file` that opens the directory from now on; created if absent")
	command.Flags().StringVar(&protection.Secrets.PassphrasePath, "new-passphrase-file", "", "`file` with the new passphrase (default: keep the file that opens it, or ask on the terminal)")
	command.MarkFlagsMutuallyExclusive("new-identity", "new-passphrase-file")
	addRecoveryKeyFlag(command, &protection.RecoveryKeyPath)
	return command
}
