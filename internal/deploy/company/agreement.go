package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrAccepted is the error of a step of an agreement that is complete.
var ErrAccepted = errors.New("every collection is already accepted; add one to the consortium file, and pass that to \"cordon collection propose --config\"")

// offer is one member's view of a collection, and its contribution to it.
type offer struct {
	// Members is in committee order, and Dependencies is sorted.
	Members      []string      `json:"members"`
	Dependencies []string      `json:"dependencies"`
	GenesisRoots []ledger.Hash `json:"genesis_roots"`
	Seat         *wire.Seat    `json:"seat"`
	// Format is the highest one in which the member lets the collection start. v0.2.0 omits it, and uses format 2.
	Format ledger.Format `json:"format,omitempty"`
	// AuthorityEpoch is that of the member's authority key.
	AuthorityEpoch uint32 `json:"authority_epoch,omitempty"`
	// Secret is set by the first member.
	Secret []byte `json:"secret,omitempty"`
}

// isFounded reports whether the company has accepted any collection.
func (d *Directory) isFounded() bool {
	return len(d.listPending(d.getName())) < len(d.state.Spec.Collections)
}

func (d *Directory) isAccepted(collection provision.Collection) bool {
	c := d.state.Collections[collection.Name]
	return c != nil && c.IsAccepted
}

func (d *Directory) listAbandonedNames() (names []string) {
	for _, collection := range d.state.Spec.Collections {
		if collection.IsAbandoned {
			names = append(names, collection.Name)
		}
	}
	return names
}

// listPending returns the collections with member that are not accepted yet.
func (d *Directory) listPending(member string) []provision.Collection {
	return slices.DeleteFunc(d.state.Spec.ListCollections(member), d.isAccepted)
}

// ReplaceCollections takes the collections of spec, which must keep the accepted
// ones, and the companies that it appends. Propose must follow.
func (d *Directory) ReplaceCollections(spec provision.Spec) error {
	spec.Collections = slices.DeleteFunc(spec.ListCollections(d.getName()), func(c provision.Collection) bool { return c.IsAbandoned && !d.isAccepted(c) })
	earlier := d.state.Spec
	for _, accepted := range earlier.Collections {
		if !accepted.HasMember(d.getName()) {
			spec.Collections = append(spec.Collections, accepted) // The company has joined it later.
		}
		index := slices.IndexFunc(spec.Collections, func(c provision.Collection) bool { return c.Name == accepted.Name })
		if d.isAccepted(accepted) && (index < 0 || !accepted.IsEquivalent(spec.Collections[index])) {
			return fmt.Errorf("collection %q is missing or has other members; its entry never changes, not even after \"cordon collection change-members\"", accepted.Name)
		}
	}
	d.state.Spec.Collections, d.state.Spec.Companies = spec.Collections, spec.Companies
	if len(spec.Companies) < len(earlier.Companies) || !slices.Equal(spec.Companies[:len(earlier.Companies)], earlier.Companies) || !spec.IsEquivalent(d.state.Spec) {
		return errors.New("after \"cordon company init\", the consortium file may only gain collections, and companies at the end of their list")
	}
	return d.closeAbandonedCollections(d.listAbandonedNames())
}

// Propose writes this company's offers of the pending collections to exchangeDirectory, after
// it has taken the peers' newer manifests from there. A repetition keeps the seat and the
// secret of each collection whose members are unchanged. A signed collection keeps all of its
// terms, also while the consortium file omits it.
func (d *Directory) Propose(exchangeDirectory string) error {
	pending := d.listPending(d.getName())
	// The consortium file's list of abandoned collections may be the only change to save.
	if len(pending) == 0 && len(d.state.Collections) == len(d.state.Spec.Collections) && len(d.listAbandonedNames()) == 0 {
		return ErrAccepted
	}
	if err := d.checkSignedTerms(); err != nil {
		return err
	}
	if err := errors.Join(d.checkImportsUsed(), d.refreshPeers(exchangeDirectory)); err != nil {
		return err
	}
	seats, err := d.company.AssignSeats(d.env, pending)
	if err != nil {
		return err
	}
	format, err := d.getOfferedFormat()
	if err != nil {
		return err
	}
	collections := maps.Clone(d.state.Collections)
	maps.DeleteFunc(collections, func(_ string, c *collectionState) bool { return !c.isSigned() })
	earlierOffers := d.readOwnOffers(exchangeDirectory)
	for _, collection := range pending {
		if collections[collection.Name], err = d.buildOffer(collection, seats[collection.Name], format, earlierOffers[collection.Name]); err != nil {
			return err
		}
	}
	d.state.Collections = collections
	if err := d.saveState(); err != nil {
		return err
	}
	return d.sendOffers(exchangeDirectory)
}

func (d *Directory) buildOffer(collection provision.Collection, seat int, format ledger.Format, earlier ownOffer) (_ *collectionState, err error) {
	spec := d.state.Spec
	members := slices.SortedFunc(slices.Values(collection.Members), func(a, b string) int { return cmp.Compare(spec.GetCompanyID(a), spec.GetCompanyID(b)) })
	for _, member := range members {
		if _, isKnown := d.state.Peers[member]; !isKnown && member != d.getName() {
			return nil, fmt.Errorf("no manifest of %q, a member of collection %q; run \"cordon company add-peer\"", member, collection.Name)
		}
	}
	c := d.state.Collections[collection.Name]
	if c.isSigned() {
		return c, nil
	}
	if c == nil {
		c = &collectionState{Offer: earlier.Offer, DelegationSeed: earlier.DelegationSeed}
	}
	if !slices.Equal(c.Offer.Members, members) {
		c = &collectionState{Offer: offer{Members: members, Seat: ledger.BuildSeat(d.company.Manifest, seat)}}
		// A repetition keeps the format too, since a partner may have signed the first offer.
		c.Offer.Format = format
		// No orderer can be replaced during the founding.
		if d.isFounded() {
			if c.DelegationSeed, c.Offer.Seat.DelegationKey, err = crypto.GenerateSigningKey(d.env.Random); err != nil {
				return nil, err
			}
		}
		if members[0] == d.getName() {
			if c.Offer.Secret, err = seal.GenerateCollectionSecret(d.env.Random); err != nil {
				return nil, err
			}
		}
	}
	c.Offer.AuthorityEpoch = d.getAuthorityEpoch()
	// Another member may lack an abandoned collection.
	known := slices.DeleteFunc(slices.Clone(spec.Collections), func(other provision.Collection) bool { return other.IsAbandoned })
	c.Offer.Dependencies = slices.Sorted(slices.Values(provision.ListDependencies(collection, known)))
	c.Offer.GenesisRoots, err = d.listGenesisRoots(collection.Name)
	return c, err
}

// Sign reads the offers in exchangeDirectory and, if every member has this
// company's view of every pending collection, writes its signatures there. If all
// are signed or accepted already, it writes the signatures again, to the peers' latest keys.
func (d *Directory) Sign(exchangeDirectory string) error {
	pending := d.listPending(d.getName())
	if slices.ContainsFunc(pending, func(c provision.Collection) bool { return d.state.Collections[c.Name] == nil }) {
		return errors.New("nothing is proposed; run \"cordon collection propose\" first")
	}
	if err := errors.Join(d.refreshPeers(exchangeDirectory), d.checkSignedTerms()); err != nil {
		return err
	}
	isResend := !slices.ContainsFunc(pending, func(c provision.Collection) bool { return !d.state.Collections[c.Name].isSigned() })
	// A resend needs no offers, which may be encrypted to a message key that was replaced.
	if offersByPeer, err := receiveRound[offer](d, exchangeDirectory, proposalRound); err == nil {
		for _, collection := range pending {
			if err := d.signCollection(collection.Name, offersByPeer); err != nil {
				return fmt.Errorf("collection %q: %w", collection.Name, err)
			}
		}
	} else if !isResend {
		return err
	}
	if err := d.checkPartnerAddresses(); err != nil && !isResend {
		return err
	}
	if err := d.saveState(); err != nil {
		return err
	}
	return d.sendSignatures(exchangeDirectory, isResend)
}

func (d *Directory) signCollection(name string, offersByPeer map[string]map[string]offer) error {
	c := d.state.Collections[name]
	if err := d.verifyRecords(name); err != nil {
		return err
	}
	terms := provision.Terms{Name: name, Dependencies: c.Offer.Dependencies, GenesisRoots: c.Offer.GenesisRoots, Format: ledger.CurrentFormat}
	var secret []byte
	for index, member := range c.Offer.Members {
		other := c.Offer
		if member != d.getName() {
			other = offersByPeer[member][name]
		}
		switch {
		case !slices.Equal(other.Members, c.Offer.Members):
			return fmt.Errorf("%q lists the members %.64q, expected %q", member, other.Members, c.Offer.Members)
		case !slices.Equal(other.Dependencies, c.Offer.Dependencies):
			return fmt.Errorf("%q lists the dependencies %.64q, expected %q", member, other.Dependencies, c.Offer.Dependencies)
		case !slices.Equal(other.GenesisRoots, c.Offer.GenesisRoots):
			return fmt.Errorf("%q starts from records with the digest %s, and this company from %s; import the same records, and propose again",
				member, formatDigest(other.GenesisRoots), formatDigest(c.Offer.GenesisRoots))
		case d.company.Parameters.CheckSeat(other.Seat) != nil || ledger.CompanyID(other.Seat.Company) != d.state.Spec.GetCompanyID(member):
			return fmt.Errorf("%q chose shard %d as its seat, expected one of its own from 0 to %d, with its orderers' keys", member, other.Seat.GetShard(), d.state.Spec.ShardCount-1)
		case other.AuthorityEpoch > ledger.GetAuthorityEpoch(d.getManifest(member).Company):
			return fmt.Errorf("%q names authority epoch %d, which its manifest lacks", member, other.AuthorityEpoch)
		case other.AuthorityEpoch < ledger.GetAuthorityEpoch(d.getManifest(member).Company) && !c.isSigned():
			return fmt.Errorf("%q has replaced its authority key since its proposal; it must propose again", member)
		case index == 0:
			secret = other.Secret
		}
		if epoch := other.AuthorityEpoch; epoch > 0 {
			terms.AuthorityEpochs = append(terms.AuthorityEpochs, &wire.AuthorityEpoch{Company: other.Seat.Company, Epoch: epoch, FirstTrustedEpoch: epoch})
		}
		terms.Committee, terms.Format = append(terms.Committee, other.Seat), min(terms.Format, max(other.Format, ledger.Format2))
	}
	if c.isSigned() {
		signed, err := c.decodeDescriptor()
		if err != nil {
			return err
		}
		terms.Format = ledger.DecodeDescriptorFormat(signed)
	}
	hasRotated := func(member string) bool { return ledger.GetAuthorityEpoch(d.getManifest(member).Company) > 0 }
	if index := slices.IndexFunc(c.Offer.Members, hasRotated); index >= 0 && terms.Format < ledger.Format5 {
		return fmt.Errorf("%q has replaced its authority key, so every member must first approve format %d; then rename the collection, and propose again",
			c.Offer.Members[index], ledger.Format5)
	}
	if err := d.checkCommittee(terms.Committee); err != nil {
		return err
	}
	proposal, err := d.company.BuildProposal(terms, secret)
	if err != nil {
		return err
	}
	if signed := c.Agreement.Descriptor; signed != nil && !bytes.Equal(signed.EncodedDescriptor, proposal.EncodedDescriptor) {
		return errOtherTerms
	}
	signature, err := d.company.SignProposal(d.env, terms, proposal)
	c.Agreement = provision.Agreement{Secret: secret, Descriptor: &wire.SignedDescriptor{EncodedDescriptor: proposal.EncodedDescriptor, Signatures: [][]byte{signature}}}
	return err
}

// Accept verifies every member's signature in exchangeDirectory on the descriptors
// that this company signed, replaces the message key, writes the manifest with the
// new one to exchangeDirectory, and returns the newly accepted collections.
func (d *Directory) Accept(exchangeDirectory string) ([]provision.Collection, error) {
	pending := d.listPending(d.getName())
	if len(pending) == 0 {
		return nil, errors.Join(ErrAccepted, d.finishAcceptance(exchangeDirectory))
	}
	if d.isPartlyBundled() {
		return nil, errors.New("only some nodes have a bundle, and they would never get the new collections; finish \"cordon company bundle\" first")
	}
	if err := errors.Join(d.refreshPeers(exchangeDirectory), d.checkSignedTerms()); err != nil {
		return nil, err
	}
	for _, collection := range pending {
		c := d.state.Collections[collection.Name]
		if !c.isSigned() {
			return nil, fmt.Errorf("collection %q is not signed; run \"cordon collection sign\" first", collection.Name)
		}
		descriptor, err := c.decodeDescriptor()
		if err == nil {
			err = cmp.Or(d.checkCommittee(descriptor.Committee), d.checkAuthorityEpochs(c.Offer.Members, descriptor))
		}
		if err == nil && ledger.Format(descriptor.FormatVersion) >= ledger.Format2 {
			err = d.checkUpdateKeys()
		}
		if err != nil {
			return nil, fmt.Errorf("collection %q: %w", collection.Name, err)
		}
	}
	signaturesByPeer, err := receiveRound[[]byte](d, exchangeDirectory, signatureRound)
	if err != nil {
		return nil, err
	}
	for _, collection := range pending {
		c := d.state.Collections[collection.Name]
		var signatures [][]byte
		for _, member := range c.Offer.Members {
			if member == d.getName() {
				signatures = append(signatures, c.Agreement.Descriptor.Signatures[0])
			} else {
				signatures = append(signatures, signaturesByPeer[member][collection.Name])
			}
		}
		c.Agreement.Descriptor.Signatures, c.Offer.Secret, c.IsAccepted = signatures, nil, true
	}
	if err := d.replaceUnneededMessageKey(); err != nil {
		return nil, err
	}
	if err := d.PublishManifest(exchangeDirectory); err != nil {
		return nil, err
	}
	if err := d.upgradeAccepted(exchangeDirectory, pending); err != nil {
		return nil, explainMissingFormatChange(err)
	}
	return pending, nil
}

// checkAuthorityEpochs refuses a descriptor that trusts a replaced authority key of one of members.
func (d *Directory) checkAuthorityEpochs(members []string, descriptor *wire.Descriptor) error {
	for _, member := range members {
		manifest := d.getManifest(member).Company
		if ledger.AuthorityEpochs(descriptor.AuthorityEpochs).Find(ledger.CompanyID(manifest.Id)).GetEpoch() < ledger.GetAuthorityEpoch(manifest) {
			return fmt.Errorf("it was signed before %q replaced its authority key, and would trust the earlier one; rename the collection, and propose again; "+
				"a member that has accepted it lists it as abandoned", member)
		}
	}
	return nil
}

// replaceUnneededMessageKey verifies the accepted collections, and replaces the message key unless
// a message of an agreement or of a format change may be on its way.
func (d *Directory) replaceUnneededMessageKey() error {
	member, err := d.join()
	if err != nil || len(d.listPending(d.getName())) > 0 || slices.ContainsFunc(member.Directory.Collections, func(c *ledger.Collection) bool {
		return !c.IsFormatApproved() && c.Committee[0].Company != member.GetID() && !slices.Contains(d.listAbandonedNames(), c.Name)
	}) {
		return err
	}
	return d.generateMessageKey()
}

// isPartlyBundled reports whether some, but not all, of the nodes' keys are handed out.
func (d *Directory) isPartlyBundled() bool {
	nodes := d.company.Parameters.ListCompanyNodes(d.company.GetID())
	return slices.ContainsFunc(nodes, d.hasKey) &&
		slices.ContainsFunc(nodes, func(node ledger.NodeID) bool { return d.findKey(node) != nil && !d.hasKey(node) })
}

// join returns the company with its verified, accepted collections.
func (d *Directory) join() (*provision.Member, error) {
	if !d.isFounded() {
		return nil, errors.New("the collections are not agreed yet; finish with \"cordon collection accept\"")
	}
	var manifests []*wire.Company
	for _, name := range d.listPeerNames() {
		manifests = append(manifests, d.state.Peers[name].Company)
	}
	var agreements []provision.Agreement
	for _, collection := range d.state.Spec.Collections {
		if d.isAccepted(collection) {
			agreement := d.state.Collections[collection.Name].Agreement
			agreement.IsAbandoned = collection.IsAbandoned
			agreement.WithheldKeyEpochs = slices.Collect(maps.Keys(d.state.Collections[collection.Name].WithheldKeys))
			agreements = append(agreements, agreement)
		}
	}
	d.company.AddingCollections = slices.Sorted(maps.Keys(d.state.JoinKeys))
	return d.company.Join(d.env, manifests, agreements)
}
