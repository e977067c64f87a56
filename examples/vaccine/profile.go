package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/client"
)

// runWithClient makes command call run with a client. The flags are those of the cordon command.
func runWithClient(command *cobra.Command, run func(ledger *client.Client, arguments []string) error) *cobra.Command {
	profilePath := command.Flags().String("profile", os.Getenv("CORDON_PROFILE"), "client profile `file`; default $CORDON_PROFILE")
	company := command.Flags().String("as", "", "use the profile of this `company` in a development deployment")
	directory := command.Flags().String("dir", ".cordon", "`directory` of that deployment")
	command.MarkFlagsMutuallyExclusive("profile", "as")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *company != "" {
			*profilePath = filepath.Join(*directory, "clients", *company, "0.json")
		}
		if *profilePath == "" || *company == "" && command.Flags().Changed("as") {
			return errors.New("no identity: pass --as COMPANY or --profile FILE")
		}
		ledger, err := client.Open(*profilePath)
		if err != nil {
			return err
		}
		defer ledger.Close()
		return run(ledger, arguments)
	}
	return command
}
