package company

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// MembershipOptions are the inputs of CloseCollection and RemoveMembers.
type MembershipOptions struct {
	Collection string
	// OmittedMembers names the companies that have no part in the change. IsAlone omits all others.
	OmittedMembers []string
	IsAlone        bool
	// IsCheckOnly leaves the directory unchanged.
	IsCheckOnly bool

	// The other fields concern the key of a removal. Sender is the member that has generated it, or empty for this one.
	ExchangeDirectory, Sender string
	// NeedsNewKey generates a key although the company has already approved the same removal.
	NeedsNewKey bool
}

// MembershipPlan describes the effects of a change of membership.
type MembershipPlan struct {
	// OtherApprovers names the members that must approve the same change.
	OtherApprovers []string
	// Dependents names the company's collections that can no longer read the changed one.
	Dependents []string
	// SameMembers names another collection of exactly the remaining members, if there is one.
	SameMembers string

	member     *provision.Member
	collection *ledger.Collection
	change     *ledger.MembershipChange
}

// removalKey is the plaintext of the message with which one member sends the others the key of a removal.
type removalKey struct {
	Approvers []ledger.CompanyID     `json:"approvers"`
	Secret    *wire.CollectionSecret `json:"secret"`
}

func (d *Directory) planMembershipChange(options MembershipOptions, closes bool) (plan MembershipPlan, err error) {
	if plan.member, err = d.joinForRotation(); err != nil {
		return plan, err
	}
	directory := plan.member.Directory
	if plan.collection = directory.FindCollection(directory.ComputeCollectionID(options.Collection)); plan.collection == nil {
		return plan, fmt.Errorf("company %q has no collection %.80q", d.getName(), options.Collection)
	}
	var omitted []ledger.CompanyID
	for _, name := range options.OmittedMembers {
		if omitted = append(omitted, d.state.Spec.GetCompanyID(name)); !plan.collection.HasMember(d.state.Spec.GetCompanyID(name)) {
			return plan, fmt.Errorf("%.80q is not a member of collection %q", name, options.Collection)
		}
	}
	for _, seat := range plan.collection.Committee {
		if options.IsAlone && seat.Company != d.company.GetID() {
			omitted = append(omitted, seat.Company)
		}
	}
	if plan.change, err = plan.member.BuildMembershipChange(plan.collection, omitted, closes); err != nil {
		return plan, err
	}
	for _, company := range plan.change.Approvers {
		if company != d.company.GetID() {
			plan.OtherApprovers = append(plan.OtherApprovers, directory.FindCompany(company).Name)
		}
	}
	isOmitted := func(company ledger.CompanyID) bool { return !plan.change.HasApprover(company) }
	for _, other := range directory.Collections {
		members := plan.member.ListRemainingMembers(other)
		if other.HasSuperset(plan.collection.ID) && (closes || slices.ContainsFunc(members, isOmitted)) {
			plan.Dependents = append(plan.Dependents, other.Name)
		} else if !closes && other != plan.collection && slices.Equal(members, plan.change.Approvers) {
			plan.SameMembers = other.Name
		}
	}
	slices.Sort(plan.Dependents)
	return plan, nil
}

// CloseCollection approves that the collection takes no further write. A repetition may omit further members.
func (d *Directory) CloseCollection(options MembershipOptions) (MembershipPlan, error) {
	plan, err := d.planMembershipChange(options, true)
	if err != nil || options.IsCheckOnly {
		return plan, err
	}
	if err := d.ApproveChanges(plan.change.EncodeChange(plan.collection.ID, nil)); err != nil {
		return plan, err
	}
	return plan, d.saveState()
}

// closeAbandonedCollections closes, without their other members, the collections that the consortium file lists as abandoned.
// It skips those that cannot be closed, as before the company's approval of format 3.
func (d *Directory) closeAbandonedCollections() error {
	for _, name := range d.listAbandonedNames() {
		plan, err := d.planMembershipChange(MembershipOptions{Collection: name, IsAlone: true}, true)
		if err != nil || plan.change.IsEqual(provision.FindLastMembershipChange(plan.collection)) {
			continue
		}
		if err := d.ApproveChanges(plan.change.EncodeChange(plan.collection.ID, nil)); err != nil {
			return err
		}
		d.warnings = append(d.warnings, fmt.Sprintf("the next update closes the abandoned collection %q", name))
	}
	return nil
}

// RemoveMembers approves that the collection continues without options.OmittedMembers, under a new key. One of the
// remaining members generates that key, and writes a message to each of the others, which name it as their Sender.
func (d *Directory) RemoveMembers(options MembershipOptions) (MembershipPlan, error) {
	if len(options.OmittedMembers) == 0 {
		return MembershipPlan{}, errors.New("--remove names no member")
	}
	plan, err := d.planMembershipChange(options, false)
	if err != nil || options.IsCheckOnly {
		return plan, err
	}
	if options.ExchangeDirectory == "" {
		return plan, errors.New("the remaining members need a new key; pass --exchange")
	}
	if err := errors.Join(os.MkdirAll(options.ExchangeDirectory, 0o755), d.flushMessages(options.ExchangeDirectory), d.refreshPeers(options.ExchangeDirectory)); err != nil {
		return plan, err
	}
	switch {
	case options.Sender != "":
		return plan, d.acceptRemovalKey(plan, options)
	case plan.isApproved() && !options.NeedsNewKey:
		d.warnings = append(d.warnings, "an earlier command has approved this removal; to send the other members another key, pass --new-key")
		return plan, nil
	default:
		return plan, d.sendRemovalKey(plan, options)
	}
}

func (p MembershipPlan) isApproved() bool {
	return p.change.IsEqual(provision.FindLastMembershipChange(p.collection))
}

// formatMessageName names the collection, so that one exchange can carry the removals from several.
func (p MembershipPlan) formatMessageName(sender, recipient string) string {
	return formatMessageName(fmt.Sprintf("members-%016x", uint64(p.collection.ID)), sender, recipient)
}

func (d *Directory) sendRemovalKey(plan MembershipPlan, options MembershipOptions) error {
	secret, err := provision.GenerateKeySecret(d.env, plan.collection)
	if err != nil {
		return err
	}
	secret.KeyEpoch = max(secret.KeyEpoch, d.state.Collections[plan.collection.Name].getLastKeyEpoch()+1)
	d.state.UnwrittenMessages = map[string]message{}
	for _, peer := range plan.OtherApprovers {
		if !options.NeedsNewKey && !durable.IsAbsent(filepath.Join(options.ExchangeDirectory, plan.formatMessageName(peer, d.getName()))) {
			return fmt.Errorf("%q has already sent a key; pass --from %s", peer, peer)
		}
		name := plan.formatMessageName(d.getName(), peer)
		if d.state.UnwrittenMessages[name], err = d.buildMessage(name, peer, removalKey{plan.change.Approvers, secret}); err != nil {
			return err
		}
	}
	if err := d.approveRemoval(plan, secret); err != nil {
		return err
	}
	// A secret that another member has approved must not be lost here.
	if err := d.saveState(); err != nil {
		return err
	}
	return d.flushMessages(options.ExchangeDirectory)
}

func (d *Directory) acceptRemovalKey(plan MembershipPlan, options MembershipOptions) error {
	if !slices.Contains(plan.OtherApprovers, options.Sender) {
		return fmt.Errorf("%.80q is not one of the other remaining members %q", options.Sender, plan.OtherApprovers)
	}
	name := plan.formatMessageName(options.Sender, d.getName())
	path, received := filepath.Join(options.ExchangeDirectory, name), message{}
	if err := readJSON(path, &received, &received.FormatVersion); errors.Is(err, fs.ErrNotExist) && plan.isApproved() {
		d.warnings = append(d.warnings, fmt.Sprintf("an earlier command has approved this removal, and %s is absent", path))
		return nil
	} else if err != nil {
		return fmt.Errorf("wait for the key from %q: %w", options.Sender, err)
	}
	if !slices.Equal(d.state.AcceptedKeySignatures[name], received.Signature) || !plan.isApproved() {
		var key removalKey
		if err := d.readMessage(path, options.Sender, &key); err != nil {
			return err
		}
		if !slices.Equal(key.Approvers, plan.change.Approvers) || ledger.CollectionID(key.Secret.GetCollection()) != plan.collection.ID {
			return fmt.Errorf("%q removes other members from collection %q than this command", options.Sender, plan.collection.Name)
		}
		if err := cmp.Or(plan.member.CheckKeyEpoch(plan.collection, key.Secret), d.checkUnreserved(plan.collection.Name, key.Secret.KeyEpoch)); err != nil {
			return fmt.Errorf("%w: repeat this command with --new-key instead of --from", err)
		}
		if d.state.AcceptedKeySignatures == nil {
			d.state.AcceptedKeySignatures = map[string][]byte{}
		}
		d.state.AcceptedKeySignatures[name] = received.Signature
		if err := d.approveRemoval(plan, key.Secret); err != nil {
			return err
		}
		// The messages of other removals need the same message key.
		if others, _ := fs.Glob(os.DirFS(options.ExchangeDirectory), formatMessageName("members-*", "*", d.getName())); len(others) == 1 {
			if err := d.replaceUnneededMessageKey(); err != nil {
				return err
			}
		}
	}
	if err := d.PublishManifest(options.ExchangeDirectory); err != nil {
		return err
	}
	return os.Remove(path)
}

func (d *Directory) approveRemoval(plan MembershipPlan, secret *wire.CollectionSecret) error {
	if err := d.checkRemovalIssued(plan.collection); err != nil && !plan.isApproved() {
		return err
	}
	member, err := plan.member.ApproveRemoval(d.env, plan.change, secret)
	if err == nil {
		d.releaseConfirmedKeys()
		d.state.Collections[plan.collection.Name].Agreement = member.GetAgreement(plan.collection.ID)
		d.dropUnconfirmedKeys(plan.collection.Name)
	}
	return err
}

// checkRemovalIssued refuses a key rotation that would drop the withheld approval of a removal.
func (d *Directory) checkRemovalIssued(collection *ledger.Collection) error {
	c := d.state.Collections[collection.Name]
	for _, approval := range collection.Approvals {
		if _, isWithheld := c.WithheldKeys[approval.KeyEpoch]; isWithheld && approval.GetMembership() != nil {
			return fmt.Errorf("collection %q: finish the removal of its member first, by confirming the executors' states and updating the nodes", collection.Name)
		}
	}
	return nil
}
