package company

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// UpdateOptions are the inputs of WriteUpdates.
type UpdateOptions struct {
	// Inventory of nil keeps the addresses of the company's own nodes.
	Inventory *wiring.Inventory
	// OutputDirectory must not exist. It receives one directory per node.
	OutputDirectory string
	// CertificateLifetime of zero keeps the last one, at first transport.DefaultCertificateLifetime.
	CertificateLifetime time.Duration
	// ExchangeDirectory may have newer manifests of the peers. Empty means the last one, for new addresses only.
	ExchangeDirectory string
	// IsFormatChangeChecked means that the caller has every member's directory, and has checked their approvals of format 2.
	IsFormatChangeChecked bool

	// replaced gets the files of writeBundle instead of an update, unless it is zero.
	replaced    ledger.NodeID
	writeBundle func(stagingDirectory string) error
	// extendUpdate, unless nil, may modify each update, and add files to its directory.
	extendUpdate func(path string, content *envelope.Content) error
}

// WriteUpdates writes, for each node, the company's collections and partners, the secrets that it
// lacks and a new TLS identity. It erases those secrets, and returns the new revision.
func (d *Directory) WriteUpdates(options UpdateOptions) (revision uint64, err error) {
	if err := cmp.Or(d.checkCurrent(), d.requireShareSwitch(options.replaced)); err != nil {
		return 0, err
	}
	d.state.ShareSwitch = nil
	// RotateKeys changes the format too, so UpgradeCollections may not have run.
	if member, err := d.join(); err == nil && d.hasUnissuedCollections() {
		if err := d.retireFormat1Certificates(member.Directory); err != nil {
			return 0, err
		}
	}
	if options.ExchangeDirectory != "" {
		if _, err := os.Stat(options.ExchangeDirectory); err != nil {
			return 0, err
		}
		if err := d.refreshPeers(options.ExchangeDirectory); err != nil {
			return 0, err
		}
		d.restoreManifestAddresses()
	} else if options.replaced == 0 {
		d.refreshPeerAddresses()
	}
	d.releaseConfirmedKeys()
	d.withholdUnissuedKeys()
	if err := d.approveCurrentKeys(); err != nil {
		return 0, err
	}
	member, err := d.approveImpliedChanges()
	if err != nil {
		return 0, err
	}
	nodes := member.Parameters.ListCompanyNodes(member.GetID())
	if index := slices.IndexFunc(nodes, d.hasKey); index >= 0 {
		return 0, fmt.Errorf("%s has no bundle yet; run \"cordon company bundle\" first", nodes[index].FormatName(d.getName()))
	}
	if !options.IsFormatChangeChecked {
		if err := d.checkFormat1Exit(member); err != nil {
			return 0, err
		}
	}
	if err := d.checkNewCollectionKeys(member); err != nil {
		return 0, err
	}
	if options.CertificateLifetime < 0 {
		return 0, errors.New("the certificate lifetime is negative")
	}
	var plan *wiring.Plan
	if options.Inventory != nil {
		if plan, err = d.buildPublishedPlan(options.Inventory); err != nil {
			return 0, err
		}
		d.state.Inventory = newSavedInventory(options.Inventory)
	}
	// Without a plan, an orderer refuses an update that has a partner's new address, and takes any other.
	ordererPlan := plan
	if savedPlan, err := d.buildSavedPlan(d.state.Inventory); err == nil {
		ordererPlan = savedPlan
	}
	d.state.CertificateLifetime = cmp.Or(options.CertificateLifetime, d.state.CertificateLifetime)
	member.TLSAuthority.Lifetime = d.state.CertificateLifetime
	if d.state.IssuedDigest, err = d.computeIssuedDigest(); err != nil {
		return 0, err
	}
	generation := uint32(len(member.Manifest.RetiredKeys))
	for _, c := range d.state.Collections {
		if c.IsAccepted && c.Agreement.Secret != nil {
			c.UnstartedGeneration = &generation
		}
	}
	d.advanceRevision()
	if err := d.addRevisionTag(); err != nil {
		return 0, err
	}
	supplements, err := d.buildSupplements(member)
	if err != nil {
		return 0, err
	}
	return d.state.Revision, d.commitUpdates(options.OutputDirectory, func(stagingDirectory string) error {
		for _, node := range nodes {
			if node == options.replaced {
				if err := options.writeBundle(stagingDirectory); err != nil {
					return err
				}
				continue
			}
			nodePlan := plan
			if node.Role() == ledger.RoleOrderer {
				nodePlan = ordererPlan
			}
			update, err := d.buildUpdate(member, nodePlan, node)
			if err == nil && node.Role() == ledger.RoleOrderer {
				update.Config.Supplements = supplements
			}
			if err == nil {
				err = d.saveIssuedKeys(update.Config)
			}
			path, content := filepath.Join(stagingDirectory, node.FormatName(d.getName())), &envelope.Content{Update: update}
			if err == nil && options.extendUpdate != nil {
				err = options.extendUpdate(path, content)
			}
			if err == nil {
				err = d.visitArtifacts(member, node, func(id ledger.CollectionID, source string) error {
					return content.AddRecords(source, envelope.GetRecordsPath(path, id))
				})
			}
			if err == nil {
				err = d.saveUpdate(path, content)
			}
			if err != nil {
				return err
			}
		}
		if d.eraseCollectionSecrets(); options.replaced != 0 {
			return d.markReplaced(stagingDirectory, options.replaced)
		}
		return nil
	})
}

// markReplaced tells "cordon fleet push" not to wait for the new machines of nodes. It marks every update, since scripts take each entry of updatesDirectory for a node.
func (d *Directory) markReplaced(updatesDirectory string, nodes ...ledger.NodeID) error {
	updatePaths, err := fs.Glob(os.DirFS(updatesDirectory), "*/"+envelope.FileName)
	for _, path := range updatePaths {
		for _, node := range nodes {
			markerPath := filepath.Join(updatesDirectory, filepath.Dir(path), node.FormatName(d.getName())+envelope.ReplacedSuffix)
			err = errors.Join(err, os.WriteFile(markerPath, nil, 0o600))
		}
	}
	return err
}

func (d *Directory) advanceRevision() {
	d.state.Revision, d.state.RevisionGap = d.computeNextRevision(), 0
	// A state with the new revision clears an entry, even a false one.
	for node, revision := range d.state.LaterRevisions {
		d.state.LaterRevisions[node] = min(revision, d.state.Revision-1)
	}
	d.company.TLSAuthority.Revision, d.company.TLSAuthority.RevisionTag = d.state.Revision, nil
	d.recordIssuedRetentions(d.state.Revision)
}

func (d *Directory) hasKey(node ledger.NodeID) bool {
	key := d.findKey(node)
	return key != nil && *key != nil
}

// hasUnissuedCollections reports whether a collection or its key was accepted after the executors were bundled or last updated.
func (d *Directory) hasUnissuedCollections() bool {
	hasSecret := false
	for _, c := range d.state.Collections {
		hasRotatedSecret := slices.ContainsFunc(c.Agreement.RotatedSecrets, func(rotated *wire.CollectionSecret) bool { return rotated.Secret != nil })
		hasSecret = hasSecret || c.IsAccepted && (c.Agreement.Secret != nil || hasRotatedSecret)
	}
	return hasSecret && !slices.ContainsFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.hasKey)
}

func (d *Directory) buildUpdate(member *provision.Member, plan *wiring.Plan, node ledger.NodeID) (*wire.NodeUpdate, error) {
	nodeConfig, err := member.BuildNodeConfig(d.env, node, d.findOrdererAddress)
	if err == nil {
		err = d.addRevokedCertificates(nodeConfig)
	}
	if err != nil {
		return nil, err
	}
	if nodeConfig.Revision = d.state.Revision; d.isInOverlap() {
		nodeConfig.Tls = nil // The node's peers may not trust the new TLS authority yet.
	}
	nodeConfig.CollectionSecrets = slices.DeleteFunc(nodeConfig.CollectionSecrets, func(secret *wire.CollectionSecret) bool {
		return !keyring.HasKey(secret) && secret.KeyEpoch == 0
	})
	nodeConfig.Peers = slices.DeleteFunc(nodeConfig.Peers, func(peer *wire.Endpoint) bool {
		return ledger.NodeID(peer.Node).Cluster().Company == member.GetID()
	})
	if nodeConfig.ListenAddresses = nil; plan != nil {
		err = plan.ConfigureNode(nodeConfig)
	}
	update := &wire.NodeUpdate{Config: nodeConfig}
	if err == nil && node.Role() == ledger.RoleExecutor {
		nodeConfig.Directory.Approvals = append(nodeConfig.Directory.Approvals, member.ListUnsignedRotations()...)
		update.RecoverySalt, nodeConfig.RecoveryTimeNs = d.getExecutorKeys(node).RecoverySalt, d.state.RecoveryTimeNs
		if update.ReshareTranscript, err = d.encodeLastTranscript(node.Cluster().Shard); err == nil {
			update.IssuedKeys, err = d.loadIssuedKeys(node)
		}
	}
	for _, collection := range member.Directory.Collections {
		if member.GetAgreement(collection.ID).Secret != nil {
			update.NewCollections = append(update.NewCollections, uint64(collection.ID))
		}
	}
	return update, err
}

// findOrdererAddress is a provision.AddressFunc that knows the orderers in the manifests, and returns "" for other nodes.
func (d *Directory) findOrdererAddress(_, to ledger.NodeID) string {
	orderers := d.state.Manifest.Orderers
	if company := to.Cluster().Company; company != d.company.GetID() {
		orderers = d.getPeerOrderers(d.state.Spec.Companies[company-1])
	}
	for _, endpoint := range orderers {
		if endpoint.GetNode() == uint32(to) {
			return endpoint.Address
		}
	}
	return ""
}
