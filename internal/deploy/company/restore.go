package company

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// PlanRestore returns a plan for each of the company's collections except skippedNames, whose stores then stay as they are.
// reportPaths are the reports of its backups and stopped nodes.
func (d *Directory) PlanRestore(reportPaths, skippedNames []string) (plans []*restoreplan.Plan, _ error) {
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	reports, err := d.loadReports(reportPaths)
	if err != nil {
		return nil, err
	}
	for _, name := range skippedNames {
		if member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name)) == nil {
			return nil, fmt.Errorf("the company has no collection %q to skip", name)
		}
	}
	var problems []error
	for _, collection := range member.Directory.Collections {
		if slices.Contains(skippedNames, collection.Name) {
			d.warnings = append(d.warnings, fmt.Sprintf("collection %q is not restored, and may not answer until a later restore includes it", collection.Name))
			continue
		}
		authorized := collection.Restarts
		collection.Restarts = nil
		plan, err := restoreplan.Build(member.Directory.TrustRetiredKeys(), collection, reports)
		if err != nil {
			problems = append(problems, fmt.Errorf("%w. To restore only the other collections, pass --skip-collection %s", err, collection.Name))
			continue
		}
		// Some nodes may have the restart of an unfinished restore, and only a later one can supersede that.
		plan.NeedsRestart = plan.NeedsRestart || authorized.GetPosition() > plan.Tip.Restarts.GetPosition()
		if plan.ImportedShards, err = d.listImportedShards(collection); err != nil {
			return nil, err
		}
		plans = append(plans, plan)
	}
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	}
	return plans, restoreplan.PlanClosures(member.Directory, plans)
}

// listImportedShards returns the shards whose genesis may have records. A recovered directory lacks the roots.
func (d *Directory) listImportedShards(collection *ledger.Collection) (shards []int, _ error) {
	emptyRoots, err := provision.ListEmptyGenesisRoots(d.state.Spec.ShardCount)
	roots := d.state.Collections[collection.Name].Offer.GenesisRoots
	for shard, emptyRoot := range emptyRoots {
		if collection.JoinBlock != nil || len(roots) == 0 || roots[shard] != emptyRoot {
			shards = append(shards, shard)
		}
	}
	return shards, err
}

func (d *Directory) loadReports(paths []string) (reports []restoreplan.Report, _ error) {
	nodes := slices.DeleteFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), func(node ledger.NodeID) bool { return node.Role() == ledger.RoleFilter })
	for _, path := range paths {
		report, err := backup.LoadReport(path)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(report.AuthorityKey, d.company.Manifest.AuthorityKey) || !slices.Contains(nodes, ledger.NodeID(report.Node)) {
			return nil, fmt.Errorf("%s is not the report of an orderer or executor from this company directory", path)
		}
		reports = append(reports, restoreplan.Report{StoreReport: report, Path: path})
	}
	for _, node := range nodes {
		isInTier := func(report restoreplan.Report) bool {
			return ledger.NodeID(report.Node).Cluster() == node.Cluster() && ledger.NodeID(report.Node).Role() == node.Role()
		}
		if node.Index() == 0 && !slices.ContainsFunc(reports, isInTier) {
			d.warnings = append(d.warnings, fmt.Sprintf("no report covers the %ss of shard %d, so their stores count as empty", node.Role(), node.Cluster().Shard))
		}
	}
	return reports, nil
}

// RestoreOptions are the inputs of WriteRestore.
type RestoreOptions struct {
	UpdateOptions
	// AcceptedLoss must list the recovery point of each plan that may lose a write, separated by commas.
	AcceptedLoss string
	// LostConfigs are the last configurations of nodes that get a new machine. Their directories also get that and the system files.
	LostConfigs []*wire.NodeConfig
}

// checkAcceptedLoss requires that acceptedLoss names the last recovered position of each of plans that may lose a write.
func checkAcceptedLoss(plans []*restoreplan.Plan, acceptedLoss string) error {
	var points []string
	for _, plan := range plans {
		if plan.MayLoseWrites() {
			points = append(points, fmt.Sprintf("%s:%d", plan.Collection.Name, plan.Tip.GetLastPosition()))
		}
	}
	slices.Sort(points)
	accepted := strings.Split(acceptedLoss, ",")
	if !slices.ContainsFunc(points, func(point string) bool { return !slices.Contains(accepted, point) }) {
		return nil
	}
	return fmt.Errorf("nothing was written, because transactions after %s may be lost; add the reports of further stores or, "+
		"once every machine that does not take part is disconnected for good, pass --accept-loss-after %s", strings.Join(points, " and "), strings.Join(points, ","))
}

// WriteRestore writes an update for each node, with its part of plans. The updates retire every earlier TLS certificate
// of the company's nodes, so no machine that has missed the restore can reach one that has not.
func (d *Directory) WriteRestore(plans []*restoreplan.Plan, options RestoreOptions) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	if err := cmp.Or(d.CheckLostConfigs(options.LostConfigs), checkAcceptedLoss(plans, options.AcceptedLoss)); err != nil {
		return err
	}
	restarts := make([]*wire.Block, len(plans))
	for index, plan := range plans {
		if !plan.NeedsRestart {
			continue
		}
		if restarts[index], err = d.authorizeRestart(member, plan); err != nil {
			return fmt.Errorf("collection %q: %w", plan.Collection.Name, err)
		}
	}
	if err := cmp.Or(d.suspendClientsIfNeeded(plans), d.retireAllCertificates()); err != nil {
		return err
	}
	if d.getSwitchedEpoch() < d.getAuthorityEpoch() {
		d.state.Rotation.SwitchedEpoch, d.state.Rotation.Revision = d.getAuthorityEpoch(), d.computeNextRevision()
		d.warnings = append(d.warnings, "the restore gives the nodes certificates of the new TLS authority, so reissue every profile and the operator hosts' files")
	}
	d.state.ShareSwitch = nil // Every node applies its update before any starts.
	options.extendUpdate = func(path string, content *envelope.Content) error {
		update, node := content.Update, ledger.NodeID(content.Update.Config.Node)
		update.RestorePlan = &wire.RestorePlan{Revision: d.state.Revision}
		for index, plan := range plans {
			if node.Role() != ledger.RoleFilter {
				update.RestorePlan.Collections = append(update.RestorePlan.Collections, plan.BuildNodePlan(node, restarts[index]))
			}
		}
		return d.writeLostConfig(path, content, plans, options)
	}
	_, err = d.WriteUpdates(options.UpdateOptions)
	return err
}

// authorizeRestart signs the block that follows plan.Tip, and records it in the state.
func (d *Directory) authorizeRestart(member *provision.Member, plan *restoreplan.Plan) (*wire.Block, error) {
	authority, err := d.newAuthoritySigner()
	if err != nil {
		return nil, err
	}
	change, err := buildRestartChange(member, plan)
	if err != nil {
		return nil, err
	}
	if !plan.Tip.GetRules().HasRestarts && !plan.Collection.GetApprovedFormat().GetRules().HasRestarts {
		return nil, fmt.Errorf("block %d has format %d, and a restart needs the company's approval of format 3", plan.Tip.Height, plan.Tip.GetFormat())
	}
	agreement := &d.state.Collections[plan.Collection.Name].Agreement
	signed := &wire.SignedChange{Change: wire.Encode(change)}
	signed.Signatures = [][]byte{authority.Sign(plan.Collection.FrameChange(signed.Change))}
	usedPosition := max(plan.Tip.GetLastPosition(), ledger.Restarts(agreement.Restarts).GetPosition())
	header, err := member.Parameters.NewRestartHeader(plan.Tip, consensus.GetRestartTerm(plan.Tip), signed, usedPosition, d.env.Now)
	if err == nil {
		err = member.Parameters.CheckExtends(header, plan.Tip)
	}
	if err != nil {
		return nil, err
	}
	agreement.Restarts = header.Restarts
	return &wire.Block{Header: header.Encoded, Certificate: consensus.SignRestartCertificate(authority, header)}, d.ApproveChanges(change)
}

// buildRestartChange returns the change with which the restart of plan ends its epoch.
func buildRestartChange(member *provision.Member, plan *restoreplan.Plan) (*wire.Change, error) {
	if !plan.Tip.HasOneSeat() {
		return plan.Collection.FindSoleClosure().EncodeChange(plan.Collection.ID, nil), nil
	}
	seat := ledger.BuildSeat(member.Manifest, plan.SeatShard)
	if seat.Generation < plan.Tip.GetGeneration(member.GetID()) {
		return nil, errors.New("the company directory predates the replacement of an orderer; run \"cordon company recover\" first")
	}
	seat.Revision = member.GetSeat(plan.Collection).Revision + 1
	for _, version := range plan.Tip.SeatVersions {
		seat.Revision = max(seat.Revision, version.Revision+1)
	}
	return &wire.Change{Collection: uint64(plan.Collection.ID), Seat: seat}, nil
}

func (d *Directory) retireAllCertificates() error {
	manifest := d.company.Manifest
	d.advanceReshareSerial()
	for _, entry := range manifest.CertificateGenerations {
		d.state.ReshareSerial = max(d.state.ReshareSerial, entry.Generation+1)
	}
	for _, node := range d.company.Parameters.ListCompanyNodes(d.company.GetID()) {
		d.renewCertificateGeneration(node, d.state.ReshareSerial)
	}
	return d.signManifest()
}

// CheckLostConfigs requires that each of lostConfigs is authentic, and that neither they nor the confirmed states of the other
// nodes have an update that this directory lacks. Such a node would refuse the restore.
func (d *Directory) CheckLostConfigs(lostConfigs []*wire.NodeConfig) error {
	if err := d.checkConfigOrigins(lostConfigs); err != nil {
		return err
	}
	later := map[uint32]uint64{}
	for node, revision := range d.state.LaterRevisions {
		// A later update has skipped each entry below the directory's revision.
		if revision >= d.state.Revision && !slices.ContainsFunc(lostConfigs, func(lost *wire.NodeConfig) bool { return lost.Node == node }) {
			later[node] = revision
		}
	}
	for _, nodeConfig := range lostConfigs {
		if d.lacksUpdate(ledger.NodeID(nodeConfig.Node), nodeConfig.Revision, nodeConfig.Tls.GetCertificate()) {
			later[nodeConfig.Node] = max(later[nodeConfig.Node], nodeConfig.Revision)
		}
	}
	if len(later) == 0 {
		return nil
	}
	d.state.LaterRevisions = later
	return fmt.Errorf("the states or key backups of %s have an update that this directory lacks, so it is an old copy unless those nodes were faulty; "+
		"restore the latest one, or %s. For a lost machine, pass its key backup and --secret-key instead", d.formatNodeNames(d.listNodesAhead()), d.describeRecovery())
}

func (d *Directory) checkConfigOrigins(lostConfigs []*wire.NodeConfig) error {
	if len(lostConfigs) == 0 {
		return nil
	}
	member, err := d.join()
	for _, nodeConfig := range lostConfigs {
		if err == nil {
			err = d.checkConfigOrigin(member.Directory, nodeConfig)
		}
	}
	return err
}

// checkConfigOrigin requires that nodeConfig has its node's TLS key, of any generation and age, since anyone can encrypt to the recovery key.
func (d *Directory) checkConfigOrigin(directory *ledger.Directory, nodeConfig *wire.NodeConfig) error {
	node := ledger.NodeID(nodeConfig.Node)
	own, err := ledger.NewDirectory(nodeConfig.Directory, directory.Suite)
	if err == nil {
		err = transport.CheckIdentityOrigin(own, node, nodeConfig.Tls)
	}
	// A backup of the directory may predate the TLS authority of nodeConfig.
	if manifest := ledger.FindEncodedCompany(nodeConfig.Directory, d.company.GetID()); err == nil && ledger.GetAuthorityEpoch(manifest) > d.getAuthorityEpoch() &&
		d.isPinnedExtension(manifest) && bytes.Equal(manifest.TlsAuthority, d.company.Manifest.TlsAuthority) {
		directory = own
	}
	if err == nil {
		certificate, _ := x509.ParseCertificate(nodeConfig.Tls.Certificate) // CheckIdentityOrigin has parsed it.
		if _, err = transport.FindIssuer(directory.FindCompany(d.company.GetID()), certificate); err != nil {
			err = errors.New("they are from another company directory, or from before the retirement of its TLS authority")
		}
	}
	if err != nil {
		return fmt.Errorf("keys of %s: %w", directory.FormatNodeName(node), err)
	}
	return nil
}

func (d *Directory) writeLostConfig(path string, content *envelope.Content, plans []*restoreplan.Plan, options RestoreOptions) error {
	node := ledger.NodeID(content.Update.Config.Node)
	var latest *wire.NodeConfig
	for _, nodeConfig := range options.LostConfigs {
		if ledger.NodeID(nodeConfig.Node) == node && (latest == nil || nodeConfig.Revision > latest.Revision) {
			latest = nodeConfig
		}
	}
	if latest == nil {
		return nil
	}
	if err := update.CheckNodeKeys(latest, content.Update); err != nil {
		return fmt.Errorf("nothing was written, because %s would refuse its update with the keys of its backup: %w. Pass a later key backup, "+
			"or omit this one, restore the other nodes, and then replace that node; see docs/replacement.md", node.FormatName(d.getName()), err)
	}
	// "cordon node restore" refuses a backup with blocks that a listed restart has abandoned, but a plan may supersede that restart.
	latest = proto.CloneOf(latest)
	latest.Directory.Restarts = slices.DeleteFunc(latest.Directory.Restarts, func(restart *wire.Restart) bool {
		return slices.ContainsFunc(plans, func(plan *restoreplan.Plan) bool { return plan.Supersedes(restart) })
	})
	if err := config.SaveNodeConfig(filepath.Join(path, provision.ConfigName), latest); err != nil {
		return err
	}
	content.IsFromKeyBackup = true
	if err := d.storeEnvelopeKey(latest, d.getCertificateGeneration(node)); err != nil || options.Inventory == nil {
		return err
	}
	plan, err := d.buildPublishedPlan(options.Inventory)
	if err != nil {
		return err
	}
	return d.writeMachineFiles(path, plan.FindMachine(node), plan.IsVirtual)
}
