package company

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

var errOtherTerms = errors.New("this company has signed other terms under that name; rename the collection, and propose again")

// isSigned reports whether the company has signed the collection, after which another member may have accepted it. c may be nil.
func (c *collectionState) isSigned() bool { return c != nil && c.Agreement.Descriptor != nil }

// decodeDescriptor returns the descriptor of a signed collection.
func (c *collectionState) decodeDescriptor() (*wire.Descriptor, error) {
	descriptor := &wire.Descriptor{}
	return descriptor, descriptor.UnmarshalVT(c.Agreement.Descriptor.EncodedDescriptor)
}

// getApprovedFormat returns the highest format of the collection's descriptor and approvals.
func (c *collectionState) getApprovedFormat(descriptor *wire.Descriptor) ledger.Format {
	format := ledger.DecodeDescriptorFormat(descriptor)
	for _, approval := range c.Agreement.Approvals {
		if change, err := ledger.ParseChange(approval.Change); err == nil {
			format = max(format, change.GetFormat())
		}
	}
	return format
}

// checkSignedTerms requires that every signed descriptor is valid among the collections of the consortium file.
// Accept verifies that too, but only after the other members have this company's signatures.
func (d *Directory) checkSignedTerms() error {
	for _, collection := range d.state.Spec.Collections {
		c := d.state.Collections[collection.Name]
		if !c.isSigned() {
			continue
		}
		descriptor, err := c.decodeDescriptor()
		if err != nil {
			return err
		}
		var supersets []uint64
		for _, name := range provision.ListDependencies(collection, d.state.Spec.Collections) {
			supersets = append(supersets, uint64(d.company.Parameters.ComputeCollectionID(name)))
		}
		lacksDependency := slices.ContainsFunc(descriptor.Dependencies, func(id uint64) bool { return !slices.Contains(supersets, id) })
		if !c.IsAccepted && (lacksDependency || !collection.IsEquivalent(provision.Collection{Name: collection.Name, Members: c.Offer.Members})) {
			return fmt.Errorf("collection %q: %w", collection.Name, errOtherTerms)
		}
		if len(supersets)-len(descriptor.Dependencies) > ledger.MaxFormat2AddedDependencies && !c.getApprovedFormat(descriptor).GetRules().HasLongVectors {
			return fmt.Errorf("collection %q would have over %d strict supersets that were created after it, which needs format 3",
				collection.Name, ledger.MaxFormat2AddedDependencies)
		}
	}
	return nil
}
