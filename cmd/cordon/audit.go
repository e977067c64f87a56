package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/wire"
)

type auditFlags struct {
	operatorDirectory, deploymentDirectory, company string
	lastHeight                                      uint64
}

func newAuditCommand() *cobra.Command {
	var flags auditFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "audit COLLECTION",
		Short: "Verify a collection's header chain, certificates and dependency vectors",
		Long: "Verify a collection's log from its genesis, as the company's orderers hold it. No record is read.\n" +
			"The exit code is 1 if the log is invalid, or if an orderer did not answer or sent something invalid.",
		Example: "  cordon audit all\n  cordon audit maker-a+supplier --operator monitoring --height 5000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := flags.verifyLog(command.Context(), arguments[0])
			if result.Hash == "" {
				return err
			}
			if err == nil && len(result.Findings) > 0 {
				err = errors.New("the log is valid, but not every orderer served it")
			}
			if isJSON {
				return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
			}
			return errors.Join(err, printAuditResult(command.OutOrStdout(), result))
		},
	}
	command.Flags().StringVar(&flags.operatorDirectory, "operator", "", "`directory` from \"cordon operator issue --tier orderers\"")
	command.Flags().StringVar(&flags.deploymentDirectory, "dir", ".cordon", "`directory` of a development deployment")
	command.Flags().StringVar(&flags.company, "company", "", "the auditing `member` in a development deployment (default: the first)")
	command.Flags().Uint64Var(&flags.lastHeight, "height", 0, "stop at this `block`, to compare its hash with another member's (default: the last)")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	command.MarkFlagsMutuallyExclusive("operator", "dir")
	command.MarkFlagsMutuallyExclusive("operator", "company")
	return command
}

func (f auditFlags) verifyLog(ctx context.Context, collection string) (audit.Result, error) {
	sources, encoded, err := f.loadOrderers(collection)
	if err != nil {
		return audit.Result{}, err
	}
	directory, err := ledger.NewDirectory(encoded, crypto.NewSuite())
	if err != nil {
		return audit.Result{}, err
	}
	return audit.VerifyLog(ctx, directory, sources[0].Node.Cluster().Company, collection, f.lastHeight,
		func(ctx context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
			index := slices.IndexFunc(sources, func(source monitor.Source) bool { return source.Node == orderer })
			if index < 0 {
				return nil, errors.New("it is not among the operator's targets")
			}
			return audit.FetchPage(ctx, sources[index].Client, sources[index].BaseURL, collection, firstHeight)
		})
}

// loadOrderers returns at least one orderer of the auditing company, and that company's directory.
func (f auditFlags) loadOrderers(collection string) (sources []monitor.Source, directory *wire.Directory, err error) {
	if f.operatorDirectory != "" {
		if sources, err = monitor.LoadProfile(f.operatorDirectory); err == nil {
			directory, err = monitor.LoadDirectory(f.operatorDirectory)
		}
		return sources, directory, err
	}
	deployment, err := local.Open(f.deploymentDirectory)
	if err != nil {
		return nil, nil, err
	}
	for _, node := range deployment.Nodes {
		if node.ID.Role() != ledger.RoleOrderer || f.company != "" && node.Company != f.company {
			continue
		}
		if directory == nil {
			if directory, err = loadDirectoryWith(node.GetConfigPath(), collection); err != nil {
				return nil, nil, err
			} else if directory == nil {
				continue
			}
			f.company = node.Company
		}
		sources = append(sources, monitor.NewSocketSource(node.ID, node.Company, node.GetAdminSocketPath()))
	}
	if directory == nil {
		return nil, nil, fmt.Errorf("no selected company has a collection %q", collection)
	}
	return sources, directory, nil
}

// loadDirectoryWith returns the directory of the node at configPath, or nil if that lacks collection.
func loadDirectoryWith(configPath, collection string) (directory *wire.Directory, err error) {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	for _, signed := range nodeConfig.GetDirectory().GetCollections() {
		var descriptor wire.Descriptor
		if descriptor.UnmarshalVT(signed.GetEncodedDescriptor()) == nil && descriptor.Name == collection {
			directory = nodeConfig.Directory
		}
	}
	return directory, err
}

func printAuditResult(output io.Writer, result audit.Result) error {
	text := fmt.Appendf(nil, "%s: verified %d blocks, through position %d\nhash of block %d: %s\n",
		result.Collection, result.Height+1-result.FirstHeight, result.Position, result.Height, result.Hash)
	if result.FirstHeight > 1 {
		text = fmt.Appendf(text, "the retention has deleted the blocks before %d\n", result.FirstHeight)
	}
	if result.KeyEpoch > 0 {
		text = fmt.Appendf(text, "key epoch: %d\n", result.KeyEpoch)
	}
	for _, name := range slices.Sorted(maps.Keys(result.DependencyHeights)) {
		text = fmt.Appendf(text, "dependency %s: verified %d blocks\n", name, result.DependencyHeights[name])
	}
	for _, finding := range result.Findings {
		text = fmt.Appendln(text, finding)
	}
	_, err := output.Write(text)
	return err
}
