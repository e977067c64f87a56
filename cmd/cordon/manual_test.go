package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/require"
)

// documentedCommand captures the arguments of a command in a code span, or those of one on its own line, up to a comment.
var documentedCommand = regexp.MustCompile("(?m)`cordon ([^`\n]+)`|^ *(?:\\$ )?cordon ([^#\n]+)")

// TestOperatorPagesUseExistingCommandsAndFlags also covers the commands that need root or a lost machine, which test/deployment cannot run.
func TestOperatorPagesUseExistingCommandsAndFlags(t *testing.T) {
	for _, page := range []string{
		"consortium.md", "deployment.md", "network.md", "operations.md", "collections.md", "replacement.md",
		"recovery.md", "retention.md", "upgrade.md", "upgrade-v0.1.0.md", "audit.md",
	} {
		matches := documentedCommand.FindAllStringSubmatch(string(require.Value(os.ReadFile(filepath.Join("../../docs", page)))), -1)
		if len(matches) == 0 {
			t.Errorf("%s has no command", page)
		}
		for _, match := range matches {
			spanArguments, lineArguments := match[1], match[2]
			command, arguments, err := newRootCommand().Find(strings.Fields(spanArguments + lineArguments))
			if err == nil && lineArguments != "" {
				err = validateArguments(command, arguments)
			} else if err == nil {
				err = validateNames(command, arguments)
			}
			if err != nil {
				t.Errorf("%s: %s: %v", page, match[0], err)
			}
		}
	}
}

// validateArguments requires a complete command line.
func validateArguments(command *cobra.Command, arguments []string) error {
	if err := command.ParseFlags(arguments); err != nil {
		return err
	}
	return errors.Join(command.ValidateArgs(command.Flags().Args()), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
}

// validateNames requires only that the subcommand and the flags exist, since a sentence may omit values and required flags.
func validateNames(command *cobra.Command, arguments []string) error {
	for index, argument := range arguments {
		flagName, isFlag := strings.CutPrefix(argument, "--")
		if isFlag && command.Flag(flagName) == nil || !isFlag && index == 0 && command.HasSubCommands() {
			return fmt.Errorf("%q has no subcommand or flag %q", command.CommandPath(), argument)
		}
	}
	return nil
}
