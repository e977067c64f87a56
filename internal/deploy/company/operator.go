package company

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/transport"
)

// OperatorOptions are the inputs of IssueOperator.
type OperatorOptions struct {
	// Inventory of nil means the last one that nodes were configured from.
	Inventory *wiring.Inventory
	// Tier is "orderers", "executors" or a row of filters, such as "row0". If it is empty, each host gets a subdirectory.
	Tier string
	// Shards selects clusters. Empty means all.
	Shards []int
	// OutputDirectory must not exist.
	OutputDirectory string
}

// IssueOperator writes the files of a host that monitors one tier, or of all hosts, and returns the number of their nodes.
func (d *Directory) IssueOperator(options OperatorOptions) (nodeCount int, err error) {
	member, err := d.join()
	if err != nil {
		return 0, err
	}
	if !d.hasAuthorityKey() {
		return 0, errNoAuthorityKey
	}
	var plan *wiring.Plan
	if options.Inventory != nil {
		plan, err = d.BuildPlan(options.Inventory)
	} else if plan, err = d.buildSavedPlan(d.state.Inventory); plan == nil && err == nil {
		err = errors.New("the directory has no inventory yet; pass --inventory")
	}
	if err != nil {
		return 0, err
	}
	if options.Tier != "" {
		return d.writeOperatorFiles(member, plan, options)
	}
	if err := durable.CheckAbsent(options.OutputDirectory); err != nil {
		return 0, err
	}
	staged, err := durable.StageDirectory(options.OutputDirectory, func(stagingDirectory string) error {
		for _, host := range d.listOperatorHosts(stagingDirectory) {
			hostNodeCount, err := d.writeOperatorFiles(member, plan, host)
			if nodeCount += hostNodeCount; err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return nodeCount, staged.Commit()
}

// listOperatorHosts has one element for each segment that needs a host. Only the filters' segments differ by shard.
func (d *Directory) listOperatorHosts(parentDirectory string) (hosts []OperatorOptions) {
	for _, tier := range []string{"orderers", "executors"} {
		hosts = append(hosts, OperatorOptions{Tier: tier, OutputDirectory: filepath.Join(parentDirectory, tier)})
	}
	for shard := range d.company.Parameters.ShardCount {
		for row := range d.company.Parameters.RowCount() {
			tier := fmt.Sprintf("row%d", row)
			hosts = append(hosts, OperatorOptions{Tier: tier, Shards: []int{shard}, OutputDirectory: filepath.Join(parentDirectory, fmt.Sprintf("s%d-%s", shard, tier))})
		}
	}
	return hosts
}

func (d *Directory) writeOperatorFiles(member *provision.Member, plan *wiring.Plan, options OperatorOptions) (nodeCount int, _ error) {
	var targets []monitor.Target
	for _, machine := range plan.Machines {
		if machine.OperatorPort == 0 {
			return 0, errors.New("the inventory has no operator_port, so the nodes serve only their local sockets")
		}
		if getTierName(machine.Node) == options.Tier && (len(options.Shards) == 0 || slices.Contains(options.Shards, machine.Node.Cluster().Shard)) {
			target := monitor.Target{Node: machine.Node, Company: d.getName(), Address: machine.GetOperatorAddress(), ServerName: transport.SharedServerName}
			// Until the update with this approval, a node may have a certificate of v0.2.0.
			if member.GetApprovedFormat() >= ledger.Format3 {
				target.ServerName = transport.FormatServerName(machine.Node)
			}
			targets = append(targets, target)
		}
	}
	if parameters := d.company.Parameters; len(targets) == 0 {
		return 0, fmt.Errorf("tier %q has no node in shards %v; the tiers are orderers, row0 to row%d and executors, and the shards 0 to %d",
			options.Tier, options.Shards, parameters.RowCount()-1, parameters.ShardCount-1)
	}
	identity, err := d.company.TLSAuthority.IssueOperator(d.env.Random, d.getOperatorGeneration(), d.env.Now)
	if err != nil {
		return 0, err
	}
	anchors := slices.Clone(member.Directory.FindCompany(member.GetID()).TLSAuthorities)
	anchors[len(anchors)-1], err = d.company.TLSAuthority.BuildTrustAnchor(d.env.Random)
	if err != nil {
		return 0, err
	}
	err = monitor.WriteProfile(options.OutputDirectory, anchors, identity, targets)
	if err == nil && targets[0].Node.Role() == ledger.RoleOrderer {
		err = monitor.WriteDirectory(options.OutputDirectory, member.EncodeOrdererDirectory())
	}
	return len(targets), err
}

// RevokeOperators makes every later update refuse the operator certificates that were issued so far.
func (d *Directory) RevokeOperators() error {
	if err := d.retireCertificates(ledger.OperatorCertificateID, d.getOperatorGeneration()+1); err != nil {
		return err
	}
	return d.saveState()
}

func (d *Directory) getOperatorGeneration() uint32 {
	return ledger.FindCertificateGeneration(d.company.Manifest.CertificateGenerations, ledger.OperatorCertificateID)
}

func getTierName(node ledger.NodeID) string {
	if node.Role() == ledger.RoleFilter {
		return fmt.Sprintf("row%d", node.Row())
	}
	return node.Role().String() + "s"
}
