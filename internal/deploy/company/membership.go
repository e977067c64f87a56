package company

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// MembershipOptions are the inputs of CloseCollection and ChangeMembers.
type MembershipOptions struct {
	Collection string
	// OmittedMembers names the companies that have no part in the change. IsAlone omits all others.
	OmittedMembers []string
	IsAlone        bool
	// OtherCollections are closed in the same step, without the same members.
	OtherCollections []string
	// AddedMember excludes OmittedMembers.
	AddedMember string
	// IsCheckOnly leaves the directory unchanged.
	IsCheckOnly bool

	// The other fields concern the key of a change of members. Sender is the member that has generated it, or empty for this one.
	ExchangeDirectory, Sender string
	// NeedsNewKey generates a key although the company has already approved the same change.
	NeedsNewKey bool
}

// MembershipPlan describes the effects of a change of membership.
type MembershipPlan struct {
	// Collection is the name of the changed collection. OtherPlans has the plans of MembershipOptions.OtherCollections.
	Collection string
	OtherPlans []MembershipPlan
	// OtherApprovers names the members that must approve the same change.
	OtherApprovers []string
	// Dependents names the company's collections that can no longer read the changed one.
	Dependents []string
	// LostDependencies names the collections that the changed one can no longer read, since they lack the added member.
	LostDependencies []string
	// NeedsAddedMember reports that the earlier members are no quorum of the new committee.
	NeedsAddedMember bool
	// SameMembers names another collection of exactly the resulting members, if there is one.
	SameMembers string

	member     *provision.Member
	collection *ledger.Collection
	// If addition is set, change only lists its approvers.
	change   *ledger.MembershipChange
	addition *ledger.Addition
}

// membershipKey is the plaintext of the message with which one member sends the others the key of a change of members.
type membershipKey struct {
	Approvers []ledger.CompanyID     `json:"approvers"`
	Secret    *wire.CollectionSecret `json:"secret"`
	AddedSeat *wire.Seat             `json:"added_seat,omitempty"`
	// AddedAuthorityEpoch is ledger.Addition.AuthorityEpoch.
	AddedAuthorityEpoch uint32 `json:"added_authority_epoch,omitempty"`
}

func (d *Directory) planMembershipChange(options MembershipOptions, closes bool) (plan MembershipPlan, err error) {
	plan.Collection = options.Collection
	if plan.member, err = d.joinForRotation(); err != nil {
		return plan, err
	}
	directory := plan.member.Directory
	if plan.collection = directory.FindCollection(directory.ComputeCollectionID(options.Collection)); plan.collection == nil {
		return plan, fmt.Errorf("company %q has no collection %.80q", d.getName(), options.Collection)
	}
	if options.AddedMember != "" {
		err = d.planAddition(&plan, options.AddedMember)
		return plan, err
	}
	var omitted []ledger.CompanyID
	for _, name := range options.OmittedMembers {
		if omitted = append(omitted, d.state.Spec.GetCompanyID(name)); !plan.collection.HasMember(d.state.Spec.GetCompanyID(name)) {
			return plan, fmt.Errorf("%.80q is not a member of collection %q", name, options.Collection)
		}
	}
	for _, company := range plan.collection.ListMembers() {
		if options.IsAlone && company != d.company.GetID() {
			omitted = append(omitted, company)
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
	if err != nil {
		return plan, err
	}
	directory, collections := plan.member.Directory, []*ledger.Collection{plan.collection}
	for _, name := range options.OtherCollections {
		other := directory.FindCollection(directory.ComputeCollectionID(name))
		if other == nil {
			return plan, fmt.Errorf("company %q has no collection %.80q", d.getName(), name)
		}
		if slices.Contains(collections, other) {
			continue
		}
		isNonmember := func(member string) bool { return !other.HasMember(d.state.Spec.GetCompanyID(member)) }
		otherOptions := MembershipOptions{Collection: name, IsAlone: options.IsAlone, OmittedMembers: slices.DeleteFunc(slices.Clone(options.OmittedMembers), isNonmember)}
		otherPlan, err := d.planMembershipChange(otherOptions, true)
		if err != nil {
			return plan, err
		}
		collections, plan.OtherPlans = append(collections, other), append(plan.OtherPlans, otherPlan)
	}
	var omitted []ledger.CompanyID
	for _, company := range directory.Companies {
		if options.IsAlone && company.ID != d.company.GetID() || slices.Contains(options.OmittedMembers, company.Name) {
			omitted = append(omitted, company.ID)
		}
	}
	closures, err := plan.member.BuildClosures(collections, omitted)
	if err != nil {
		return plan, err
	}
	for index, closure := range closures {
		collection := collections[index]
		if 2*len(closure.Approvers) == len(plan.member.ListRemainingMembers(collection)) && !collection.Format.GetRules().SendsOnlyFromMajority {
			d.warnings = append(d.warnings, fmt.Sprintf("half of the members close %q; if it has channels and is not in format 5 yet, "+
				"a relay, gateway or client of v0.4.0 at any member can double goods; see docs/transfers.md before you update the nodes", collection.Name))
		}
	}
	if options.IsCheckOnly {
		return plan, nil
	}
	for index, closure := range closures {
		if err := d.ApproveChanges(closure.EncodeChange(collections[index].ID, nil)); err != nil {
			return plan, err
		}
	}
	return plan, d.saveState()
}

// planAbandonedClosure closes the named collection without its other members. isNeeded is false if the company
// has approved that, or cannot, as before its approval of format 3.
func (d *Directory) planAbandonedClosure(name string) (plan MembershipPlan, isNeeded bool) {
	plan, err := d.planMembershipChange(MembershipOptions{Collection: name, IsAlone: true}, true)
	return plan, err == nil && !plan.isApproved()
}

// closeAbandonedCollections approves the needed closures of the collections with names.
func (d *Directory) closeAbandonedCollections(names []string) error {
	for _, name := range names {
		plan, isNeeded := d.planAbandonedClosure(name)
		if !isNeeded {
			continue
		}
		if err := d.ApproveChanges(plan.change.EncodeChange(plan.collection.ID, nil)); err != nil {
			return err
		}
		d.warnings = append(d.warnings, fmt.Sprintf("the next update closes the abandoned collection %q", name))
	}
	return nil
}

// ChangeMembers approves that the collection continues without options.OmittedMembers or with options.AddedMember, under a new key.
// One approver generates that key, and writes a message to each of the others, which name it as their Sender.
func (d *Directory) ChangeMembers(options MembershipOptions) (MembershipPlan, error) {
	if len(options.OmittedMembers) == 0 && options.AddedMember == "" {
		return MembershipPlan{}, errors.New("--add or --remove names no member")
	}
	// The seat of an added member has the keys of its latest manifest.
	if options.ExchangeDirectory != "" {
		if err := d.refreshPeers(options.ExchangeDirectory); err != nil {
			return MembershipPlan{}, err
		}
	}
	plan, err := d.planMembershipChange(options, false)
	if err != nil || options.IsCheckOnly {
		return plan, err
	}
	if options.ExchangeDirectory == "" {
		return plan, errors.New("the members need a new key; pass --exchange")
	}
	if err := errors.Join(os.MkdirAll(options.ExchangeDirectory, 0o755), d.flushMessages(options.ExchangeDirectory)); err != nil {
		return plan, err
	}
	switch {
	case options.Sender != "":
		return plan, d.acceptMembershipKey(plan, options)
	case plan.isApproved() && !options.NeedsNewKey:
		d.warnings = append(d.warnings, "an earlier command has approved this change; to send the other members another key, pass --new-key")
		return plan, nil
	default:
		return plan, d.sendMembershipKey(plan, options)
	}
}

func (p MembershipPlan) isApproved() bool {
	if p.addition != nil {
		return p.collection.HasMember(p.addition.GetCompany())
	}
	return p.change.IsEqual(provision.FindLastMembershipChange(p.collection))
}

// formatMembershipKeyName names the collection, so that one exchange can carry the changes of several.
func formatMembershipKeyName(collection ledger.CollectionID, sender, recipient string) string {
	return formatMessageName(fmt.Sprintf("members-%016x", uint64(collection)), sender, recipient)
}

func (d *Directory) sendMembershipKey(plan MembershipPlan, options MembershipOptions) error {
	secret, err := provision.GenerateKeySecret(d.env, plan.collection)
	if err != nil {
		return err
	}
	secret.KeyEpoch = max(secret.KeyEpoch, d.state.Collections[plan.collection.Name].getLastKeyEpoch()+1)
	d.state.UnwrittenMessages = map[string]message{}
	key, recipients := membershipKey{Approvers: plan.change.Approvers, Secret: secret}, plan.OtherApprovers
	if plan.addition != nil {
		key.AddedSeat, key.AddedAuthorityEpoch = plan.addition.Seat, plan.addition.AuthorityEpoch
		recipients = append(slices.Clip(recipients), options.AddedMember)
	}
	for _, peer := range recipients {
		if !options.NeedsNewKey && !durable.IsAbsent(filepath.Join(options.ExchangeDirectory, formatMembershipKeyName(plan.collection.ID, peer, d.getName()))) {
			return fmt.Errorf("%q has already sent a key; pass --from %s", peer, peer)
		}
		name := formatMembershipKeyName(plan.collection.ID, d.getName(), peer)
		if d.state.UnwrittenMessages[name], err = d.buildMessage(name, peer, key); err != nil {
			return err
		}
	}
	if err := d.approveMembershipKey(plan, secret); err != nil {
		return err
	}
	// A secret that another member has approved must not be lost here.
	if err := d.saveState(); err != nil {
		return err
	}
	return d.flushMessages(options.ExchangeDirectory)
}

func (d *Directory) acceptMembershipKey(plan MembershipPlan, options MembershipOptions) error {
	if !slices.Contains(plan.OtherApprovers, options.Sender) {
		return fmt.Errorf("%.80q is not one of the other remaining members %q", options.Sender, plan.OtherApprovers)
	}
	name := formatMembershipKeyName(plan.collection.ID, options.Sender, d.getName())
	path, received := filepath.Join(options.ExchangeDirectory, name), message{}
	if err := readJSON(path, &received, &received.FormatVersion); errors.Is(err, fs.ErrNotExist) && plan.isApproved() {
		d.warnings = append(d.warnings, fmt.Sprintf("an earlier command has approved this change, and %s is absent", path))
		return nil
	} else if err != nil {
		return fmt.Errorf("wait for the key from %q: %w", options.Sender, err)
	}
	if !slices.Equal(d.state.AcceptedKeySignatures[name], received.Signature) || !plan.isApproved() {
		var key membershipKey
		if err := d.readMessage(path, options.Sender, &key); err != nil {
			return err
		}
		if !slices.Equal(key.Approvers, plan.change.Approvers) || ledger.CollectionID(key.Secret.GetCollection()) != plan.collection.ID ||
			ledger.CompanyID(key.AddedSeat.GetCompany()) != d.state.Spec.GetCompanyID(options.AddedMember) {
			return fmt.Errorf("%q changes other members of collection %q than this command", options.Sender, plan.collection.Name)
		}
		if plan.addition != nil && (!proto.Equal(key.AddedSeat, plan.addition.Seat) || key.AddedAuthorityEpoch != plan.addition.AuthorityEpoch) {
			return fmt.Errorf("%q has another manifest of %q; put the latest one in both exchange directories, and let it pass --new-key", options.Sender, options.AddedMember)
		}
		if err := cmp.Or(plan.member.CheckKeyEpoch(plan.collection, key.Secret), d.checkUnreserved(plan.collection.Name, key.Secret.KeyEpoch)); err != nil {
			return fmt.Errorf("%w: repeat this command with --new-key instead of --from", err)
		}
		if d.state.AcceptedKeySignatures == nil {
			d.state.AcceptedKeySignatures = map[string][]byte{}
		}
		d.state.AcceptedKeySignatures[name] = received.Signature
		if err := d.approveMembershipKey(plan, key.Secret); err != nil {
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

func (d *Directory) approveMembershipKey(plan MembershipPlan, secret *wire.CollectionSecret) (err error) {
	if err := d.checkMembershipIssued(plan.collection); err != nil && !plan.isApproved() {
		return err
	}
	var member *provision.Member
	if plan.addition != nil {
		manifest := d.state.Peers[d.state.Spec.Companies[plan.addition.GetCompany()-1]].Company
		member, err = plan.member.ApproveAddition(d.env, plan.addition, manifest, secret)
	} else {
		member, err = plan.member.ApproveRemoval(d.env, plan.change, secret)
	}
	if err == nil {
		d.releaseConfirmedKeys()
		d.state.Collections[plan.collection.Name].Agreement = member.GetAgreement(plan.collection.ID)
		d.withholdEarlierAdditions(plan)
		d.dropUnconfirmedKeys(plan.collection.Name)
	}
	return err
}

// checkMembershipIssued refuses a key rotation that would drop the withheld approval of a change of members.
func (d *Directory) checkMembershipIssued(collection *ledger.Collection) error {
	c := d.state.Collections[collection.Name]
	for _, approval := range collection.Approvals {
		if _, isWithheld := c.WithheldKeys[approval.KeyEpoch]; isWithheld && (approval.GetMembership() != nil || approval.GetAddition() != nil) {
			return fmt.Errorf("collection %q: finish the change of its members first, by confirming the executors' states and updating the nodes", collection.Name)
		}
	}
	return nil
}
