package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/nodestate"
)

func newNodeStateCommand() *cobra.Command {
	var configPath, outputPath string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "state --config FILE --output FILE",
		Short: "Write this node's signed state, for \"cordon company confirm\"",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			err := nodestate.WriteCurrent(ctx, configPath, outputPath)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Next, at the company directory: cordon company confirm\n", outputPath)
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the node's configuration `file`")
	addRequiredFlag(command, &outputPath, "output", "`file` for the state, such as NODE.json")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for a running node's answer")
	return command
}

func newConfirmCommand() (command *cobra.Command) {
	const summary = "Verify and store the nodes' signed states, from files or directories, and list the open steps"
	command = newDirectoryCommand("confirm STATES...", summary, func(directory *company.Directory) (string, error) {
		nodeCount, err := directory.ConfirmStates(command.Flags().Args())
		if err != nil {
			return "", err
		}
		text, err := describeNextSteps(directory)
		return fmt.Sprintf("Node states confirmed: %d.\n%s", nodeCount, text), err
	})
	command.Args = cobra.MinimumNArgs(1)
	return command
}

func newCompanyStatusCommand() *cobra.Command {
	return newDirectoryCommand("status", "List the steps that are open, by the nodes' confirmed states", describeNextSteps)
}

func describeNextSteps(directory *company.Directory) (string, error) {
	steps, err := directory.ListNextSteps()
	lines := []string{fmt.Sprintf("Revision %d. Next:", directory.GetRevision())}
	if len(steps) == 0 {
		lines[0] = fmt.Sprintf("Revision %d. No step is open.", directory.GetRevision())
	}
	for index, step := range steps {
		lines = append(lines, fmt.Sprintf("%d. %s", index+1, step))
	}
	return strings.Join(lines, "\n") + describeWithheldRotations(directory), err
}

// describeWithheldRotations returns a line, with a leading newline, for each group of rotations that need the same step.
func describeWithheldRotations(directory *company.Directory) string {
	var steps []string
	keysByStep := map[string][]string{}
	for _, rotation := range directory.ListWithheldRotations() {
		step := "are confirmed. To give the orderers their approvals: cordon company update"
		if !rotation.IsConfirmed() {
			step = "are not used before \"cordon company confirm\" has the states of the updated " + rotation.AwaitedExecutors
		}
		if !slices.Contains(steps, step) {
			steps = append(steps, step)
		}
		keysByStep[step] = append(keysByStep[step], fmt.Sprintf("%s (epoch %d)", rotation.Collection, rotation.KeyEpoch))
	}
	var text strings.Builder
	for _, step := range steps {
		fmt.Fprintf(&text, "\nThe new keys of %s %s", strings.Join(keysByStep[step], ", "), step)
	}
	return text.String()
}
