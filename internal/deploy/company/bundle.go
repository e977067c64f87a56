package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/datadir"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// BundleOptions are the inputs of WriteBundles.
type BundleOptions struct {
	Inventory *wiring.Inventory
	// OutputDirectory must not exist. It receives one directory per node.
	OutputDirectory string
	// NodeNames selects nodes. Empty means all.
	NodeNames []string
	// ReusedConfigPath, instead of NodeNames, is a node's earlier configuration. Its new
	// bundle takes the keys from there, and has no data directory.
	ReusedConfigPath string
	// IsDevelopment turns off the nodes' separation checks, for a rehearsal on one machine.
	IsDevelopment bool
}

// WriteBundles writes the files of each selected machine, erases the keys that it
// handed out, and returns the number of bundles.
func (d *Directory) WriteBundles(options BundleOptions) (bundleCount int, err error) {
	member, err := d.approveImpliedChanges()
	if err != nil {
		return 0, err
	}
	plan, err := d.buildPublishedPlan(options.Inventory)
	if err != nil {
		return 0, err
	}
	var configs []*wire.NodeConfig
	if options.ReusedConfigPath != "" {
		configs, err = d.rebuildConfig(member, plan, options.ReusedConfigPath)
	} else {
		configs, err = d.buildConfigs(member, plan, options.NodeNames)
	}
	if err != nil {
		return 0, err
	}
	if d.state.IssuedDigest == nil && d.state.Revision == 0 {
		if d.state.IssuedDigest, err = d.computeIssuedDigest(); err != nil {
			return 0, err
		}
	}
	d.state.Inventory = newSavedInventory(options.Inventory)
	return len(configs), d.commitOutput(options.OutputDirectory, func(stagingDirectory string) error {
		for _, nodeConfig := range configs {
			d.setDevelopmentMode(nodeConfig, plan, options.IsDevelopment)
			if err := d.writeBundle(stagingDirectory, member, plan, nodeConfig, options.ReusedConfigPath == ""); err != nil {
				return err
			}
			if options.ReusedConfigPath == "" {
				if err := d.writeKeyBackup(stagingDirectory, ledger.NodeID(nodeConfig.Node)); err != nil {
					return err
				}
			}
		}
		d.eraseKeys(configs)
		return nil
	})
}

func (d *Directory) setDevelopmentMode(nodeConfig *wire.NodeConfig, plan *wiring.Plan, isDevelopment bool) {
	if nodeConfig.DevelopmentMode = isDevelopment; isDevelopment {
		nodeConfig.NodesOnMachine = uint32(len(plan.Machines) * len(d.state.Spec.Companies))
	}
}

// findKey returns where the directory holds the key of node, or nil for a filter.
func (d *Directory) findKey(node ledger.NodeID) *[]byte {
	switch cluster := d.state.Clusters[node.Cluster().Shard]; node.Role() {
	case ledger.RoleOrderer:
		return &cluster.OrdererSeeds[node.Index()]
	case ledger.RoleExecutor:
		return &cluster.ReleaseShares[node.Index()]
	default:
		return nil
	}
}

func (d *Directory) buildConfigs(member *provision.Member, plan *wiring.Plan, names []string) (configs []*wire.NodeConfig, _ error) {
	for _, name := range names {
		if !slices.ContainsFunc(plan.Machines, func(machine *wiring.Machine) bool { return machine.NodeName == name }) {
			return nil, fmt.Errorf("unknown node %q; \"cordon net plan\" lists the nodes", name)
		}
	}
	if d.hasUnissuedCollections() {
		return nil, errors.New("the nodes lack a collection or a key that was accepted; update them first")
	}
	for _, machine := range plan.Machines {
		if len(names) > 0 && !slices.Contains(names, machine.NodeName) {
			continue
		}
		if key := d.findKey(machine.Node); key != nil && *key == nil {
			return nil, fmt.Errorf("%s was already bundled: a node's key and an orderer's initial voting state are handed out once; "+
				"to move it to another machine, pass its config.json as --reuse-keys, and for new keys run \"cordon company replace-node\"", machine.NodeName)
		}
		nodeConfig, err := member.BuildNodeConfig(d.env, machine.Node, plan.GetAddress)
		if err == nil {
			err = errors.Join(GenerateUpdateSecret(d.env.Random, nodeConfig), d.storeUpdateKey(nodeConfig))
		}
		if err != nil {
			return nil, err
		}
		configs = append(configs, nodeConfig)
	}
	return configs, nil
}

func (d *Directory) rebuildConfig(member *provision.Member, plan *wiring.Plan, path string) ([]*wire.NodeConfig, error) {
	earlier, err := config.LoadNodeConfig(path)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(earlier.Directory.GetCompanies(), func(company *wire.Company) bool {
		return bytes.Equal(company.AuthorityKey, member.Manifest.AuthorityKey)
	}) || ledger.NodeID(earlier.Node).Cluster().Company != member.GetID() {
		return nil, fmt.Errorf("%s is not a configuration from this company directory", path)
	}
	nodeConfig, err := member.BuildNodeConfig(d.env, ledger.NodeID(earlier.Node), plan.GetAddress)
	if err != nil {
		return nil, err
	}
	if earlier.Revision != d.state.Revision || d.hasUnissuedCollections() {
		return nil, fmt.Errorf("%s is at revision %d, but the company has later collections or updates; apply them to it first", path, earlier.Revision)
	}
	// A recovered directory has the nodes' revision, but the partners' manifests of its backup.
	if d.state.RevisionGap > 0 {
		err := cmp.Or(update.CheckCompaniesKept(earlier.Directory.Companies, nodeConfig.Directory.Companies),
			checkPartnerAddressesKept(earlier, nodeConfig))
		if err != nil {
			return nil, fmt.Errorf("the recovered directory is older than %s: %w; update the nodes with --exchange first", path, err)
		}
	}
	nodeConfig.SigningSeed, nodeConfig.ReleaseShare, nodeConfig.CollectionSecrets = envelope.GetSeed(earlier), earlier.ReleaseShare, earlier.CollectionSecrets
	if len(earlier.Reshare.GetReplacementSeed()) > 0 {
		return nil, fmt.Errorf("%s is of an executor whose replacement is not finished", path)
	}
	nodeConfig.Revision, nodeConfig.Reshare, nodeConfig.UpdateSecret = earlier.Revision, earlier.Reshare, earlier.UpdateSecret
	nodeConfig.RevokedCertificates, nodeConfig.RecoveryTimeNs = earlier.RevokedCertificates, earlier.RecoveryTimeNs
	nodeConfig.ClientSuspension, nodeConfig.Supplements = earlier.ClientSuspension, earlier.Supplements
	return []*wire.NodeConfig{nodeConfig}, reshare.SwitchShare(nodeConfig)
}

func checkPartnerAddressesKept(earlier, later *wire.NodeConfig) error {
	for _, held := range earlier.Peers {
		isMoved := slices.ContainsFunc(later.Peers, func(peer *wire.Endpoint) bool {
			return peer.Node == held.GetNode() && peer.Address != held.GetAddress()
		})
		if isMoved && ledger.NodeID(held.Node).Cluster().Company != ledger.NodeID(later.Node).Cluster().Company {
			return fmt.Errorf("it lacks the address %s of a partner's orderer", held.Address)
		}
	}
	return nil
}

// eraseKeys erases the keys of configs and, with the last executor's, the collection secrets.
func (d *Directory) eraseKeys(configs []*wire.NodeConfig) {
	for _, nodeConfig := range configs {
		if key := d.findKey(ledger.NodeID(nodeConfig.Node)); key != nil {
			*key = nil
		}
	}
	if !slices.ContainsFunc(d.state.Clusters, func(cluster provision.ClusterSecrets) bool { return len(slices.Concat(cluster.ReleaseShares...)) > 0 }) {
		d.eraseCollectionSecrets()
	}
}

func (d *Directory) eraseCollectionSecrets() {
	for _, collection := range d.state.Collections {
		if collection.IsAccepted {
			collection.Agreement.Secret, collection.DelegationSeed = nil, nil
			for _, rotated := range collection.Agreement.RotatedSecrets {
				rotated.Secret = nil
			}
		}
	}
}

// saveBundleConfig writes the configuration of a bundle in parentDirectory, and stores the key for that machine's updates.
func (d *Directory) saveBundleConfig(parentDirectory string, nodeConfig *wire.NodeConfig) error {
	nodeConfig.SigningSeed = envelope.GetSeed(nodeConfig)
	path := filepath.Join(parentDirectory, ledger.NodeID(nodeConfig.Node).FormatName(d.getName()), provision.ConfigName)
	return errors.Join(d.storeBundleKey(nodeConfig), config.SaveNodeConfig(path, nodeConfig))
}

func (d *Directory) writeBundle(parentDirectory string, member *provision.Member, plan *wiring.Plan, nodeConfig *wire.NodeConfig, isFirstBundle bool) error {
	if err := errors.Join(plan.ConfigureNode(nodeConfig), d.addRevokedCertificates(nodeConfig)); err != nil {
		return err
	}
	machine := plan.FindMachine(ledger.NodeID(nodeConfig.Node))
	path := filepath.Join(parentDirectory, machine.NodeName)
	if err := d.saveBundleConfig(parentDirectory, nodeConfig); err != nil {
		return err
	}
	if isFirstBundle {
		dataDirectory := filepath.Join(path, nodeConfig.DataDirectory)
		err := datadir.Initialize(dataDirectory, nodeConfig, member.Directory, nil)
		if err == nil {
			// The records stay outside the store, so that the executor verifies them on its own machine.
			err = d.visitArtifacts(member, machine.Node, func(id ledger.CollectionID, source string) error {
				return os.CopyFS(daemon.GetIncomingPath(dataDirectory, id), os.DirFS(source))
			})
		}
		if err != nil {
			return fmt.Errorf("initialize the store of %s: %w", machine.NodeName, err)
		}
	}
	return d.writeMachineFiles(path, machine, plan.IsVirtual)
}

// writeMachineFiles writes the files of the bundle at path that hold no secret.
func (d *Directory) writeMachineFiles(path string, machine *wiring.Machine, isVirtual bool) error {
	if err := writeSystemFiles(filepath.Join(path, "etc"), machine, isVirtual); err != nil || len(d.state.RecoveryPublicKey) == 0 {
		return err
	}
	return keybackup.SavePublicKey(filepath.Join(path, updater.RecoveryKeyName), d.state.RecoveryPublicKey)
}

// writeKeyBackup writes NODE.keys beside the bundle of node in parentDirectory, if the directory has a recovery key.
func (d *Directory) writeKeyBackup(parentDirectory string, node ledger.NodeID) error {
	if len(d.state.RecoveryPublicKey) == 0 {
		return nil
	}
	path := filepath.Join(parentDirectory, node.FormatName(d.getName()))
	return keybackup.SaveNodeKeys(filepath.Join(path, provision.ConfigName), filepath.Join(path, updater.RecoveryKeyName), path+keybackup.Suffix)
}
