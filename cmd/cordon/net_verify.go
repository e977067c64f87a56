package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/separation"
)

func newNetVerifyCommand() *cobra.Command {
	var options separation.VerifyOptions
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify --config FILE",
		Short: "Check this machine against its part of the wiring plan",
		Long: "Report allowed paths that are dead, forbidden ones that are alive, and unplanned interfaces, routes and settings.\n" +
			"Run it as root on each machine, before or while its node runs. It exits with code 1 on any finding.",
		Example: "  cordon net verify --config config.json\n  cordon net verify --config config.json --checks allowed,non-adjacent --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.ConfigPath == "" {
				return errors.New("--config is required")
			}
			report, err := separation.Verify(command.Context(), options)
			if err != nil {
				return err
			}
			writeReport := report.WriteText
			if isJSON {
				writeReport = report.WriteJSON
			}
			return cmp.Or(writeReport(command.OutOrStdout()), report.GetError())
		},
	}
	command.Flags().StringVar(&options.ConfigPath, "config", "", "the node's configuration `FILE`")
	command.Flags().StringSliceVar(&options.Checks, "checks", nil, "run only these `CHECKS`, of: "+strings.Join(separation.ListChecks(), ","))
	command.Flags().DurationVar(&options.Timeout, "timeout", separation.DefaultTimeout, "how long to wait for a probe's answer")
	command.Flags().BoolVar(&options.IsAtStart, "at-start", false, "for a service unit: record a passed link-layer check, and from then on only warn of its findings")
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as one JSON object")
	return command
}
