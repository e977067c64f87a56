package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func (d *Directory) planAddition(plan *MembershipPlan, name string) (err error) {
	manifest, member := d.getManifest(name).Company, plan.member
	if manifest == nil {
		return fmt.Errorf(`no manifest of %.80q; run "cordon company add-peer"`, name)
	}
	if plan.addition, err = member.BuildAddition(plan.collection, manifest); err != nil {
		return err
	}
	if !plan.isApproved() {
		if err := d.checkNewMemberFormat(d.getManifest(name), member.GetApprovedFormat()); err != nil {
			return err
		}
	}
	approvers, added := plan.addition.Approvers, plan.addition.GetCompany()
	if err := member.CheckRemovalsOfNewcomer(plan.collection, manifest); err != nil {
		return err
	}
	plan.change = &ledger.MembershipChange{Approvers: approvers}
	plan.NeedsAddedMember = consensus.CountQuorumClusters(len(approvers)+1) > len(approvers) &&
		!plan.addition.StartsJoining(plan.collection.GetApprovedFormat().GetRules())
	for _, company := range approvers {
		if company != member.GetID() {
			plan.OtherApprovers = append(plan.OtherApprovers, member.Directory.FindCompany(company).Name)
		}
	}
	laterMembers := slices.Sorted(slices.Values(append(slices.Clip(approvers), added)))
	for _, other := range member.Directory.Collections {
		members := member.ListRemainingMembers(other)
		if plan.collection.HasSuperset(other.ID) && !slices.Contains(members, added) {
			plan.LostDependencies = append(plan.LostDependencies, other.Name)
		} else if other != plan.collection && slices.Equal(members, laterMembers) {
			plan.SameMembers = other.Name
		}
	}
	slices.Sort(plan.LostDependencies)
	return nil
}

// JoinOptions are the inputs of InviteMember and JoinCollection.
type JoinOptions struct {
	Collection, ExchangeDirectory string
	// ExportPaths are outputs of nodestate.WriteExport.
	ExportPaths []string
}

func formatInvitationName(collection ledger.CollectionID, sender, recipient string) string {
	return formatMessageName(fmt.Sprintf("invitation-%016x", uint64(collection)), sender, recipient)
}

// InviteMember writes to the company that the exports are for, and returns its name. The message states
// the join block and the roots of the exports, on each of which g+1 executors of a cluster must agree.
func (d *Directory) InviteMember(options JoinOptions) (recipient string, _ error) {
	member, err := d.join()
	if err != nil {
		return "", err
	}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(options.Collection))
	if collection == nil {
		return "", fmt.Errorf("company %q has no collection %.80q", d.getName(), options.Collection)
	}
	exports, err := loadCertifiedExports(member, collection, options.ExportPaths)
	if err != nil {
		return "", err
	}
	invitation := provision.Invitation{Descriptor: member.GetAgreement(collection.ID).Descriptor}
	for shard, export := range exports {
		if export == nil || !bytes.Equal(export.JoinBlock, exports[0].JoinBlock) {
			return "", fmt.Errorf(`shard %d needs equal exports for the same member from %d executors; run "cordon node export-state" on another`,
				shard, member.Parameters.ExecutorFaults+1)
		}
		invitation.JoinBlock, invitation.StateRoots = export.JoinBlock, append(invitation.StateRoots, export.Root)
	}
	header, err := member.Directory.ParseHeader(collection, invitation.JoinBlock)
	if err = errors.Join(err, os.MkdirAll(options.ExchangeDirectory, 0o755), d.refreshPeers(options.ExchangeDirectory)); err != nil {
		return "", err
	}
	added := ledger.CompanyID(header.GetLastAddedMember().GetCompany())
	if !slices.Contains(member.ListRemainingMembers(collection), added) {
		return "", fmt.Errorf("the exports are for company %d, which is not a member of collection %q", added, collection.Name)
	}
	recipient = member.Directory.FindCompany(added).Name
	name := formatInvitationName(collection.ID, d.getName(), recipient)
	m, err := d.buildMessage(name, recipient, invitation)
	if err != nil {
		return "", err
	}
	return recipient, writeJSON(filepath.Join(options.ExchangeDirectory, name), m, 0o644)
}

// loadCertifiedExports returns, by shard, the export that g+1 of the company's executors have signed, or nil.
func loadCertifiedExports(member *provision.Member, collection *ledger.Collection, paths []string) ([]*nodestate.Export, error) {
	certified, byExecutor := make([]*nodestate.Export, member.Parameters.ShardCount), map[ledger.NodeID]*nodestate.Export{}
	for _, path := range paths {
		state, err := nodestate.Load(filepath.Join(path, nodestate.FileName), member.Directory)
		if err != nil {
			return nil, err
		}
		cluster, export := state.Node.Cluster(), state.Export
		if cluster.Company != member.GetID() || state.Node.Role() != ledger.RoleExecutor || export == nil || export.Collection != collection.ID {
			return nil, fmt.Errorf("%s is not an export of collection %q by an executor of this company", path, collection.Name)
		}
		byExecutor[state.Node] = export
		matchCount := 0
		for executor, other := range byExecutor {
			if executor.Cluster() == cluster && other.Root == export.Root && bytes.Equal(other.JoinBlock, export.JoinBlock) {
				matchCount++
			}
		}
		if matchCount > member.Parameters.ExecutorFaults {
			certified[cluster.Shard] = export
		}
	}
	return certified, nil
}

// JoinCollection stores the key that one of senders has sent for adding this company to a collection. With
// options.ExportPaths, one for each shard, it also accepts the collection, if every sender's invitation names those exports.
// A repetition restores the records, for executors that have lost their first update.
func (d *Directory) JoinCollection(options JoinOptions, senders []string) error {
	member, err := d.joinForRotation()
	if err != nil {
		return err
	}
	name := options.Collection
	if c := d.state.Collections[name]; c != nil && c.Agreement.JoinPoint != nil {
		return errors.Join(d.importExports(options, c.Offer.GenesisRoots), d.PublishManifest(options.ExchangeDirectory))
	}
	if slices.ContainsFunc(d.state.Spec.Collections, func(c provision.Collection) bool { return c.Name == name }) {
		return fmt.Errorf("the consortium file lists %q as a member of collection %q; it must list only the members that created it", d.getName(), name)
	}
	if err := cmp.Or(d.refreshPeers(options.ExchangeDirectory), d.storeJoinKeys(options, senders)); err != nil {
		return err
	}
	if len(options.ExportPaths) == 0 {
		if slices.ContainsFunc(member.Directory.Collections, (*ledger.Collection).MayLackVersionHold) && member.GetApprovedFormat().GetRules().HasVersionHolds {
			d.warnings = append(d.warnings, fmt.Sprintf("update this company's nodes before the members update theirs, so that they keep the versions that %q may read", name))
		}
		return nil
	}
	invitation, err := d.readInvitations(options, senders)
	if err != nil {
		return err
	}
	if member, err = d.acceptInvitation(member, name, invitation); err != nil {
		return err
	}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
	entry, err := d.buildSpecEntry(collection)
	if err = errors.Join(err, d.checkInvitationSenders(collection, senders), d.checkUpdateKeys()); err != nil {
		return err
	}
	d.addRecoveredCollection(entry)
	d.state.Collections[name] = &collectionState{
		Offer: offer{GenesisRoots: invitation.StateRoots}, Agreement: member.GetAgreement(collection.ID), IsAccepted: true,
	}
	// The invitations to other collections need the same message key.
	if delete(d.state.JoinKeys, name); len(d.state.JoinKeys) == 0 {
		err = d.replaceUnneededMessageKey()
	}
	if err = errors.Join(err, d.checkPartnerAddresses()); err != nil {
		return err
	}
	if err := d.importExports(options, invitation.StateRoots); err != nil {
		return err
	}
	return d.PublishManifest(options.ExchangeDirectory)
}

// AbandonAddition deletes the keys that JoinCollection has stored for the named collection. From the next update, the executors keep no versions for it.
func (d *Directory) AbandonAddition(name string) error {
	if len(d.state.JoinKeys[name]) == 0 {
		return fmt.Errorf("company %q has no unfinished addition to collection %.80q", d.getName(), name)
	}
	delete(d.state.JoinKeys, name)
	return d.saveState()
}

func (d *Directory) storeJoinKeys(options JoinOptions, senders []string) error {
	name, id := options.Collection, d.company.Parameters.ComputeCollectionID(options.Collection)
	for _, sender := range senders {
		if _, isKnown := d.state.Peers[sender]; !isKnown {
			return fmt.Errorf(`no manifest of %.80q; run "cordon company add-peer"`, sender)
		}
		var key membershipKey
		path := filepath.Join(options.ExchangeDirectory, formatMembershipKeyName(id, sender, d.getName()))
		switch err := d.readMessage(path, sender, &key); {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
			return err
		case ledger.CollectionID(key.Secret.GetCollection()) != id || key.AddedSeat.GetCompany() != d.company.Manifest.Id:
			continue // It is the key of a later change.
		}
		if d.state.JoinKeys == nil {
			d.state.JoinKeys = map[string][]*wire.CollectionSecret{}
		}
		d.state.JoinKeys[name] = append(d.state.JoinKeys[name], key.Secret)
		if err := d.saveState(); err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	if len(d.state.JoinKeys[name]) == 0 {
		return fmt.Errorf(`%s has no key of collection %q from %q; wait for "cordon collection change-members --add"`, options.ExchangeDirectory, name, senders)
	}
	return nil
}

// readInvitations returns the invitation that all of senders have written.
func (d *Directory) readInvitations(options JoinOptions, senders []string) (first provision.Invitation, _ error) {
	for index, sender := range senders {
		var invitation provision.Invitation
		name := formatInvitationName(d.company.Parameters.ComputeCollectionID(options.Collection), sender, d.getName())
		if err := d.readMessage(filepath.Join(options.ExchangeDirectory, name), sender, &invitation); err != nil {
			return first, fmt.Errorf("wait for the invitation from %q: %w", sender, err)
		}
		if index == 0 {
			first = invitation
		} else if !first.IsEqual(invitation) {
			return first, fmt.Errorf("the invitations of %q and %q differ, so one of them is false; compare them with another member's", senders[0], sender)
		}
	}
	return first, nil
}

// acceptInvitation tries each stored key, since the log may have ordered an earlier one than the last.
func (d *Directory) acceptInvitation(member *provision.Member, name string, invitation provision.Invitation) (joined *provision.Member, err error) {
	var manifests []*wire.Company
	for _, peer := range d.listPeerNames() {
		manifests = append(manifests, d.state.Peers[peer].Company)
	}
	for _, secret := range d.state.JoinKeys[name] {
		if joined, err = member.AcceptInvitation(d.env, invitation, secret, manifests); err == nil {
			break
		}
	}
	return joined, err
}

// checkInvitationSenders requires more earlier members than a quorum can omit, and at least two.
func (d *Directory) checkInvitationSenders(collection *ledger.Collection, senders []string) error {
	approvers := collection.JoinBlock.Change.GetAddition().Approvers
	requiredCount, senderCount := max(2, len(approvers)-consensus.CountQuorumClusters(len(approvers))+1), 0
	for _, company := range approvers {
		if slices.ContainsFunc(senders, func(name string) bool { return d.state.Spec.GetCompanyID(name) == company }) {
			senderCount++
		}
	}
	if senderCount < requiredCount {
		return fmt.Errorf("--from names %d of the earlier members of collection %q, expected at least %d", senderCount, collection.Name, requiredCount)
	}
	return nil
}

// buildSpecEntry lists the members of collection's descriptor, as every member's consortium file does.
func (d *Directory) buildSpecEntry(collection *ledger.Collection) (entry provision.Collection, _ error) {
	entry.Name = collection.Name
	for _, seat := range collection.Committee {
		if int(seat.Company) > len(d.state.Spec.Companies) {
			return entry, fmt.Errorf("the consortium file lacks company %d, which was a member of collection %q", seat.Company, collection.Name)
		}
		entry.Members = append(entry.Members, d.state.Spec.Companies[seat.Company-1])
	}
	return entry, nil
}

// importExports makes the exports with roots the records with which the collection starts at this company.
func (d *Directory) importExports(options JoinOptions, roots []ledger.Hash) error {
	if len(options.ExportPaths) == 0 {
		return nil
	}
	var exportedRoots []ledger.Hash
	for _, path := range options.ExportPaths {
		root, err := records.ReadGenesisRoot(nodestate.GetExportedRecordsPath(path))
		if err != nil {
			return err
		}
		exportedRoots = append(exportedRoots, root)
	}
	if len(roots) == 0 {
		roots = exportedRoots // See lacksGenesisRoots.
	}
	return durable.ReplaceDirectory(d.getRecordsPath(options.Collection), func(stagingPath string) error {
		for shard, root := range roots {
			index := slices.Index(exportedRoots, root)
			if index < 0 {
				return fmt.Errorf("no export has the records of shard %d that the invitations name", shard)
			}
			source, destination := options.ExportPaths[index], genesis.GetShardDirectory(stagingPath, shard)
			if err := os.CopyFS(destination, os.DirFS(nodestate.GetExportedRecordsPath(source))); err != nil {
				return err
			}
			if _, err := records.OpenGenesisArtifact(destination); err != nil {
				return fmt.Errorf("%s: %w", source, err)
			}
		}
		return nil
	})
}
