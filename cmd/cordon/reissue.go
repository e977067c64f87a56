package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newClientReissueCommand() (command *cobra.Command) {
	var profilePath, name, outputPath string
	const summary = "Replace each profile with a current one that has its key, permissions and expiry"
	command = newDirectoryCommand("reissue PROFILES...", summary, func(directory *company.Directory) (string, error) {
		paths := command.Flags().Args()
		if profilePath != "" {
			paths = append(paths, profilePath)
		}
		if len(paths) == 0 || len(paths) > 1 && outputPath+name != "" {
			return "", errors.New("name at least one profile, and exactly one with --output or --name")
		}
		if len(paths) == 1 {
			outputPath = cmp.Or(outputPath, paths[0])
			return "Wrote " + outputPath, directory.ReissueClient(paths[0], name, outputPath)
		}
		var failures []error
		for _, path := range paths {
			if err := directory.ReissueClient(path, "", path); err != nil {
				failures = append(failures, err)
			}
		}
		text := fmt.Sprintf("Profiles replaced: %d of %d", len(paths)-len(failures), len(paths))
		if len(failures) > 0 {
			return "", fmt.Errorf("%w\n%s", errors.Join(failures...), text)
		}
		return text, nil
	})
	command.Args = cobra.ArbitraryArgs
	command.Flags().StringVar(&profilePath, "profile", "", "the earlier profile `file`, instead of an argument")
	command.Flags().StringVar(&outputPath, "output", "", "new profile `file` (default: replace the earlier one)")
	command.Flags().StringVar(&name, "name", "", "a new `name` for the client, which then shares no idempotency keys with its earlier name")
	return command
}
