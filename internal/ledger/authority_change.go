package ledger

import (
	"cmp"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// A log follows its members' authority keys in two changes. All members approve the *adoption*, from which the new key signs
// changes and revocations. The member alone approves the *retirement*, from which the earlier keys' credentials are invalid.

// maxAuthorityEpochBytes bounds one encoded element of AuthorityEpochs.
const maxAuthorityEpochBytes = 12

// AuthorityEpochs has an element for each member whose authority epoch in a log is above 0, in ascending order of company.
type AuthorityEpochs []*wire.AuthorityEpoch

// Find returns nil, whose getters return 0, for a company without an element.
func (e AuthorityEpochs) Find(company CompanyID) *wire.AuthorityEpoch {
	for _, entry := range e {
		if CompanyID(entry.Company) == company {
			return entry
		}
	}
	return nil
}

// TrustsCredentials reports whether the credentials that company has signed with the key of epoch are valid.
func (e AuthorityEpochs) TrustsCredentials(company CompanyID, epoch uint32) bool {
	entry := e.Find(company)
	return entry.GetFirstTrustedEpoch() <= epoch && epoch <= entry.GetEpoch()
}

// RevertCompany returns company, which may be nil, with the authority key that the log has adopted last.
func (e AuthorityEpochs) RevertCompany(company *Company) *Company {
	if company == nil {
		return nil
	}
	return company.RevertToEpoch(e.Find(company.ID).GetEpoch())
}

// IsEqual compares the sizes too, since every later header would repeat unknown fields.
func (e AuthorityEpochs) IsEqual(other AuthorityEpochs) bool {
	return slices.EqualFunc(e, other, func(a, b *wire.AuthorityEpoch) bool {
		return a.Company == b.Company && a.Epoch == b.Epoch && a.FirstTrustedEpoch == b.FirstTrustedEpoch && a.SizeVT() == b.SizeVT()
	})
}

func (e AuthorityEpochs) checkShape() error {
	for index, entry := range e {
		if entry.GetEpoch() == 0 || entry.Epoch > MaxAuthorityEpoch || entry.Company > MaxCompanyID || entry.FirstTrustedEpoch > entry.Epoch ||
			entry.SizeVT() > maxAuthorityEpochBytes-3 || index > 0 && e[index-1].Company >= entry.Company {
			return errors.New("authority epochs are out of range or out of order")
		}
	}
	return nil
}

// GetAuthorityEpochs returns those in force in this block, which include its change.
func (h *Header) GetAuthorityEpochs() AuthorityEpochs { return h.AuthorityEpochs }

// KnowsAuthorities reports whether the directory has each authority key that header has adopted for a current member.
func (d *Directory) KnowsAuthorities(header *Header) bool {
	return !slices.ContainsFunc(header.AuthorityEpochs, func(entry *wire.AuthorityEpoch) bool {
		company := d.FindCompany(CompanyID(entry.Company))
		return header.HasMember(CompanyID(entry.Company)) && (company == nil || company.GetAuthorityEpoch() < entry.Epoch)
	})
}

// NewAdoption returns the change with which collection adopts the last authority key in each of manifests, or nil if all are in epoch 0.
// manifests is in ascending order of company.
func NewAdoption(collection CollectionID, manifests []*wire.Company) *wire.Change {
	adoption, fingerprints := &wire.AuthorityChange{}, []byte(nil)
	for _, manifest := range manifests {
		if epoch := GetAuthorityEpoch(manifest); epoch > 0 {
			adoption.Epochs = append(adoption.Epochs, &wire.AuthorityEpoch{Company: manifest.Id, Epoch: epoch})
			fingerprints = append(fingerprints, ComputeAuthorityFingerprint(manifest)...)
		}
	}
	if len(adoption.Epochs) == 0 {
		return nil
	}
	adoption.KeysDigest = new(ComputeHash("authority-keys", fingerprints))[:]
	return encodeAuthorityChange(collection, adoption)
}

// NewRetirement returns the change with which collection refuses the credentials of company from before epoch.
func NewRetirement(collection CollectionID, company CompanyID, epoch uint32) *wire.Change {
	return encodeAuthorityChange(collection, &wire.AuthorityChange{Epochs: AuthorityEpochs{{Company: uint32(company), Epoch: epoch}}, IsRetirement: true})
}

func encodeAuthorityChange(collection CollectionID, authority *wire.AuthorityChange) *wire.Change {
	change := NewFormatChange(collection, Format5)
	change.ProtoReflect().SetUnknown(wire.Encode(&wire.AuthorityExtension{Authority: authority}))
	return change
}

// IsAuthorityChange reports whether c, which may be nil, is an adoption or a retirement.
func (c *Change) IsAuthorityChange() bool { return c != nil && c.authority != nil }

func (c *Change) parseAuthorityChange() error {
	var extension wire.AuthorityExtension
	if !c.GetFormat().GetRules().RotatesAuthorities {
		return nil
	}
	if err := extension.UnmarshalVT(c.Encoded); err != nil || extension.Authority == nil {
		return err
	}
	c.authority = extension.Authority
	if count := len(c.authority.Epochs); count == 0 || c.authority.IsRetirement && count > 1 {
		return errors.New("an adoption must name a company, and a retirement exactly one")
	}
	return AuthorityEpochs(c.authority.Epochs).checkShape()
}

func (c *Change) isAuthorityPending(parent *Header) bool {
	return slices.ContainsFunc(c.authority.Epochs, func(entry *wire.AuthorityEpoch) bool {
		held := parent.GetAuthorityEpochs().Find(CompanyID(entry.Company))
		return parent.HasMember(CompanyID(entry.Company)) && (entry.Epoch > held.GetEpoch() || c.authority.IsRetirement && entry.Epoch > held.GetFirstTrustedEpoch())
	})
}

func (c *Change) isAuthorityApplicable(parent *Header) bool {
	first := c.authority.Epochs[0]
	isAdopted := parent.GetAuthorityEpochs().Find(CompanyID(first.Company)).GetEpoch() >= first.Epoch
	return parent.GetRules().RotatesAuthorities && c.isAuthorityPending(parent) && (isAdopted || !c.authority.IsRetirement)
}

// deriveAuthorityEpochs returns those of a child of parent that carries change, which may be nil.
func deriveAuthorityEpochs(parent *Header, change *Change) AuthorityEpochs {
	epochs := parent.GetAuthorityEpochs()
	if addition := change.GetAddition(); addition != nil && addition.AuthorityEpoch > 0 {
		added := &wire.AuthorityEpoch{Company: addition.Seat.Company, Epoch: addition.AuthorityEpoch, FirstTrustedEpoch: addition.AuthorityEpoch}
		return append(slices.Clone(epochs), added).sortByCompany()
	}
	if !change.IsAuthorityChange() {
		return epochs
	}
	epochs = slices.Clone(epochs)
	for _, entry := range change.authority.Epochs {
		if !parent.HasMember(CompanyID(entry.Company)) {
			continue
		}
		held := epochs.Find(CompanyID(entry.Company))
		next := &wire.AuthorityEpoch{Company: entry.Company, Epoch: max(entry.Epoch, held.GetEpoch()), FirstTrustedEpoch: held.GetFirstTrustedEpoch()}
		if change.authority.IsRetirement {
			next.FirstTrustedEpoch = max(next.FirstTrustedEpoch, entry.Epoch)
		}
		epochs = append(slices.DeleteFunc(epochs, func(other *wire.AuthorityEpoch) bool { return other == held }), next)
	}
	return epochs.sortByCompany()
}

func (e AuthorityEpochs) sortByCompany() AuthorityEpochs {
	slices.SortFunc(e, func(a, b *wire.AuthorityEpoch) int { return cmp.Compare(a.Company, b.Company) })
	return e
}

// allowsLaterKey reports whether a key that the log has not adopted may approve c. A company erases its earlier key, and needs
// these changes to reach format 5, to continue after a restore, and to leave a member that never approves the adoption.
func (c *Change) allowsLaterKey() bool {
	return c.IsFormatChange() || c.membership != nil || c.isInRestart
}

// AcceptsCurrentKeys reports whether a child of parent may carry change with the signatures of the approvers' last authority keys.
func (d *Directory) AcceptsCurrentKeys(parent *Header, change *Change, approvers []CompanyID) bool {
	epochs := deriveAuthorityEpochs(parent, change)
	return !slices.ContainsFunc(approvers, func(id CompanyID) bool {
		company, epoch := d.FindCompany(id), epochs.Find(id).GetEpoch()
		return company == nil || company.GetAuthorityEpoch() < epoch || company.GetAuthorityEpoch() > epoch && !change.allowsLaterKey()
	})
}
