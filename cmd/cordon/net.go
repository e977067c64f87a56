package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/deploy/wiring"
)

func newNetCommand() *cobra.Command {
	return newGroupCommand("net", "Plan and verify the network separation", newNetPlanCommand(), newNetVerifyCommand())
}

// planFlags holds the flags of "cordon net plan".
type planFlags struct {
	companyDirectory, specPath, inventoryPath, format string
	getSecrets                                        func() vault.Secrets
}

func newNetPlanCommand() *cobra.Command {
	var flags planFlags
	command := &cobra.Command{
		Use:   "plan (--dir DIRECTORY | --config FILE)",
		Short: "Print the segments, and each machine's interfaces, addresses and switches",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := flags.buildPlan()
			if err != nil {
				return err
			}
			content, err := plan.Render(flags.format)
			if err == nil {
				_, err = command.OutOrStdout().Write(content)
			}
			return err
		},
	}
	command.Flags().StringVar(&flags.companyDirectory, "dir", "", "plan the company in this `directory`")
	command.Flags().StringVar(&flags.specPath, "config", "", "plan all companies of this consortium `file`")
	command.Flags().StringVar(&flags.inventoryPath, "inventory", "", "inventory `file` (default: every default)")
	command.Flags().StringVar(&flags.format, "format", "table", "`format`: table, json or dot (Graphviz)")
	flags.getSecrets = addSecretFlags(command)
	command.MarkFlagsOneRequired("dir", "config")
	command.MarkFlagsMutuallyExclusive("dir", "config")
	return command
}

func (f *planFlags) buildPlan() (_ *wiring.Plan, err error) {
	inventory := &wiring.Inventory{}
	if f.inventoryPath != "" {
		if inventory, err = wiring.LoadInventory(f.inventoryPath); err != nil {
			return nil, err
		}
	}
	if f.specPath != "" {
		spec, err := specfile.Load(f.specPath)
		if err != nil {
			return nil, err
		}
		return wiring.BuildPlan(spec.GetParameters(nil), wiring.NumberCompanies(spec.Companies), inventory)
	}
	directory, err := company.OpenWith(f.companyDirectory, f.getSecrets())
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.BuildPlan(inventory)
}
