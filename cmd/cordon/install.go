package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/install"
)

var installOutcomeTexts = map[install.Outcome]string{
	install.Started:         "Installed and started the node. Next, once all machines are up: cordon net verify --config " + install.NodeDirectory + "/config.json",
	install.AwaitsResharing: "Installed the node. Do not start it yet. Next: cordon node reshare",
	install.AwaitsRestore:   "Installed the node. Do not start it yet. Next: cordon node restore, if it has a backup, and then cordon node apply",
}

func newInstallCommand() *cobra.Command {
	var machine install.Machine
	command := &cobra.Command{
		Use:   "install BUNDLE_DIRECTORY",
		Short: "As root, move a bundle's files to this machine, configure its network, and start its node",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			machine.RunCommand = func(name string, arguments ...string) error {
				line := strings.Join(append([]string{name}, arguments...), " ")
				if filepath.Clean(machine.Root) != "/" {
					_, err := fmt.Fprintln(command.OutOrStdout(), "Not run, because of --root:", line)
					return err
				}
				if output, err := exec.CommandContext(command.Context(), name, arguments...).CombinedOutput(); err != nil {
					return fmt.Errorf("%s: %w: %s", line, err, strings.TrimSpace(string(output)))
				}
				return nil
			}
			outcome, err := machine.Install(arguments[0])
			if err != nil {
				return err
			}
			text := installOutcomeTexts[outcome]
			if filepath.Clean(machine.Root) != "/" && outcome == install.Started {
				text = "Installed the node's files in " + filepath.Join(machine.Root, install.NodeDirectory)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
			return err
		},
	}
	command.Flags().StringVar(&machine.Root, "root", "/", "write the files under this `directory`, and only print the system commands")
	return command
}
