package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newClientReissueCommand() *cobra.Command {
	var profilePath, name, outputPath string
	command := newDirectoryCommand("reissue", "Write a current profile with the key, permissions and expiry of an earlier one",
		func(directory *company.Directory) (string, error) {
			return "Wrote " + outputPath, directory.ReissueClient(profilePath, name, outputPath)
		})
	addRequiredFlag(command, &profilePath, "profile", "the earlier profile `file`")
	addRequiredFlag(command, &outputPath, "output", "new profile `file`, or that of --profile to replace it")
	command.Flags().StringVar(&name, "name", "", "a new `name` for the client, which then shares no idempotency keys with its earlier name")
	return command
}
