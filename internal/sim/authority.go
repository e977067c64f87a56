package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The simulated network has no TLS, so these steps replace only a company's authority key. None of them updates a node.

// RotateAuthority gives Member a new authority key, and its approvals of that key's adoption.
func (o *Operator) RotateAuthority() {
	company, authority := *o.Member.Company, &wire.Authority{TlsAuthority: o.Member.Manifest.TlsAuthority}
	var err error
	if company.AuthoritySeed, authority.AuthorityKey, err = crypto.GenerateSigningKey(o.Environment.Random); err != nil {
		o.setMember(nil, err)
		return
	}
	company.Manifest = proto.CloneOf(company.Manifest)
	company.Manifest.LaterAuthorities = append(company.Manifest.LaterAuthorities, authority)
	o.setMember(o.approveAuthorities(&company))
}

// AcceptAuthority adds the current keys of partner to Member, and its approvals of their adoption.
func (o *Operator) AcceptAuthority(partner *Operator) {
	o.setMember(o.approveAuthorities(o.Member.Company, partner.Member.Manifest))
}

// RetireAuthority adds to Member the approvals with which the logs refuse the credentials of its earlier keys.
func (o *Operator) RetireAuthority() {
	o.firstTrustedEpoch = ledger.GetAuthorityEpoch(o.Member.Manifest)
	o.setMember(o.approveAuthorities(o.Member.Company))
}

// approveAuthorities returns Member with the keys of company and of laterManifests. As a company directory does, it signs
// every approval again, and replaces the adoptions and retirements.
func (o *Operator) approveAuthorities(company *provision.Company, laterManifests ...*wire.Company) (*provision.Member, error) {
	signer, err := o.Environment.Suite.NewSigner(company.AuthoritySeed)
	if err != nil {
		return nil, err
	}
	var agreements []provision.Agreement
	for _, collection := range o.Member.Directory.Collections {
		agreement := o.Member.GetAgreement(collection.ID)
		agreement.Approvals = nil
		for _, approval := range collection.Approvals {
			if encoded := approval.Encode(); !approval.IsAuthorityChange() {
				encoded.Signature = signer.Sign(collection.FrameChange(encoded.Change))
				agreement.Approvals = append(agreement.Approvals, encoded)
			}
		}
		agreements = append(agreements, agreement)
	}
	member, err := company.Join(o.Environment, slices.Concat(laterManifests, o.Member.EncodeOrdererDirectory().Companies), agreements)
	if err != nil {
		return nil, err
	}
	return member.ApproveChange(o.Environment, member.ListAuthorityChanges(o.firstTrustedEpoch)...)
}
