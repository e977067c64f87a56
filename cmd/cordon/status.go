package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
)

// statusInterval exceeds a leader change, which is therefore not reported as a stall.
const statusInterval = time.Second

// statusFlags select the nodes of "cordon status".
type statusFlags struct {
	operatorDirectory, configPath, deploymentDirectory string
}

func newStatusCommand() *cobra.Command {
	var flags statusFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show positions, leaders and lag, faulty peers, and what stalled collections wait for",
		Long: "Ask nodes for their state twice, a second apart. Without flags, ask those of the development deployment.\n" +
			"The exit code is 1 if the report has a problem.",
		Example: "  cordon status\n  cordon status --operator monitoring\n  cordon status --config /var/lib/cordon/config.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			sources, err := flags.listSources()
			if err != nil {
				return err
			}
			report := monitor.Observe(command.Context(), sources, statusInterval)
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			if err == nil && len(report.Problems) > 0 {
				err = fmt.Errorf("problems found: %d", len(report.Problems))
			}
			return err
		},
	}
	command.Flags().StringVar(&flags.operatorDirectory, "operator", "", "ask the nodes of this `directory` from \"cordon operator issue\"")
	command.Flags().StringVar(&flags.configPath, "config", "", "ask the node with this configuration `file`, on this machine")
	command.Flags().StringVar(&flags.deploymentDirectory, "dir", ".cordon", "ask the nodes of the development deployment in this `directory`")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	command.MarkFlagsMutuallyExclusive("operator", "config", "dir")
	return command
}

func (f statusFlags) listSources() (sources []monitor.Source, err error) {
	if f.operatorDirectory != "" {
		return monitor.LoadProfile(f.operatorDirectory)
	}
	if f.configPath != "" {
		nodeConfig, err := config.LoadNodeConfig(f.configPath)
		if err != nil {
			return nil, err
		}
		directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
		if err != nil {
			return nil, err
		}
		node := ledger.NodeID(nodeConfig.Node)
		owner := directory.FindCompany(node.Cluster().Company)
		if owner == nil {
			return nil, fmt.Errorf("%s lacks the company of %s", f.configPath, node)
		}
		return []monitor.Source{monitor.NewSocketSource(node, owner.Name, nodeConfig.AdminSocket)}, nil
	}
	deployment, err := local.Open(f.deploymentDirectory)
	if err != nil {
		return nil, err
	}
	for _, node := range deployment.Nodes {
		sources = append(sources, monitor.NewSocketSource(node.ID, node.Company, node.GetAdminSocketPath()))
	}
	return sources, nil
}

func newOperatorCommand() *cobra.Command {
	var inventoryPath string
	var options company.OperatorOptions
	issue := newDirectoryCommand("issue", "Write the certificate and Prometheus files of each operator host", func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = loadOptionalInventory(inventoryPath); err != nil {
			return "", err
		}
		if options.Tier == "" && len(options.Shards) > 0 {
			return "", errors.New("--shard needs --tier")
		}
		nodeCount, err := directory.IssueOperator(options)
		if options.Tier == "" {
			return fmt.Sprintf("Wrote %s, for %d nodes. Give each operator host only its own subdirectory, as its --operator.", options.OutputDirectory, nodeCount), err
		}
		return fmt.Sprintf("Wrote %s, for %d nodes.", options.OutputDirectory, nodeCount), err
	})
	issue.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file` (default: the last one used)")
	issue.Flags().StringVar(&options.Tier, "tier", "", "write only the files of this `tier`: orderers, executors, or filters such as row0")
	addRequiredFlag(issue, &options.OutputDirectory, "output", "new `directory` for the files")
	issue.Flags().IntSliceVar(&options.Shards, "shard", nil, "only the nodes of these `shards` (default: all)")
	revoke := newDirectoryCommand("revoke", "Revoke all operator certificates issued so far", func(directory *company.Directory) (string, error) {
		return "Each node refuses the earlier operator certificates from its next update on. " +
			"Next: cordon operator issue, and cordon company update", directory.RevokeOperators()
	})
	return newGroupCommand("operator", "Issue and revoke operator certificates", issue, revoke)
}
