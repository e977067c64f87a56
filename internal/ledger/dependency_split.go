package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// A removal or a closure splits the members of a dependent into approvers and omitted members. The omitted ones may be the dependent's
// quorum, and only its own log binds them. A change therefore records the split there. See docs/internals/membership.md, "Dependents".

// maxDependencySplitCount bounds the splits that every header repeats.
const maxDependencySplitCount = 128

// SplitEvidence is a removal or a closure of a dependency, with the unverified signatures of its approvers.
type SplitEvidence struct {
	*MembershipChange
	Dependency CollectionID
	Approvals  []*Approval
}

// NewSplitChange returns the change that records evidence, a removal or a closure of a dependency, in the log of dependent.
func NewSplitChange(dependent CollectionID, evidence *wire.SignedChange) *wire.Change {
	change := NewFormatChange(dependent, Format4)
	known := &wire.SignedChange{Change: evidence.Change, Signatures: evidence.Signatures}
	change.ProtoReflect().SetUnknown(wire.Encode(&wire.SplitExtension{Evidence: known}))
	return change
}

// GetSplitEvidence returns nil unless c, which may be nil, records a split.
func (c *Change) GetSplitEvidence() *SplitEvidence {
	if c == nil {
		return nil
	}
	return c.splitEvidence
}

func (c *Change) parseSplitEvidence() error {
	var extension wire.SplitExtension
	if !c.GetFormat().GetRules().RecordsDependencySplits {
		return nil
	}
	if err := extension.UnmarshalVT(c.Encoded); err != nil || extension.Evidence == nil {
		return err
	}
	signed := extension.Evidence
	// Voters count the offers of equal encodings.
	if !bytes.Equal(c.Encoded, wire.Encode(NewSplitChange(CollectionID(c.Collection), signed))) {
		return errors.New("split of a dependency has further fields")
	}
	change, err := ParseChange(signed.Change)
	if err != nil {
		return fmt.Errorf("evidence of a split: %w", err)
	}
	if change.membership == nil || len(signed.Signatures) != len(change.membership.Approvers) || len(signed.Signatures) < 2 {
		return errors.New("evidence of a split must be a removal or a closure with the signatures of its two or more approvers")
	}
	c.splitEvidence = &SplitEvidence{MembershipChange: change.membership, Dependency: CollectionID(change.Collection)}
	for index, company := range change.membership.Approvers {
		c.splitEvidence.Approvals = append(c.splitEvidence.Approvals, &Approval{change, company, signed.Signatures[index]})
	}
	return nil
}

// buildSplit divides the members of parent.
func (e *SplitEvidence) buildSplit(parent *Header) *wire.DependencySplit {
	split := &wire.DependencySplit{Dependency: uint64(e.Dependency)}
	for _, company := range parent.ListMembers() {
		if e.HasApprover(company) {
			split.Approvers = append(split.Approvers, uint32(company))
		} else {
			split.OmittedMembers = append(split.OmittedMembers, uint32(company))
		}
	}
	return split
}

// isApplicable requires an approver and an omitted member that no split of parent separates yet.
func (e *SplitEvidence) isApplicable(parent *Header) bool {
	if !parent.GetRules().RecordsDependencySplits || parent.IsClosed() || !slices.Contains(parent.Dependencies, e.Dependency) ||
		len(parent.Membership.GetDependencySplits()) >= maxDependencySplitCount {
		return false
	}
	split := e.buildSplit(parent)
	return slices.ContainsFunc(split.Approvers, func(approver uint32) bool {
		return slices.ContainsFunc(split.OmittedMembers, func(omitted uint32) bool {
			return !parent.SeparatesMembers(e.Dependency, CompanyID(approver), CompanyID(omitted))
		})
	})
}

// SeparatesMembers reports whether a block through h has recorded that approver continues dependency without omitted.
// No descendant of h then reads dependency while both order its log.
func (h *Header) SeparatesMembers(dependency CollectionID, approver, omitted CompanyID) bool {
	return slices.ContainsFunc(h.Membership.GetDependencySplits(), func(split *wire.DependencySplit) bool {
		return CollectionID(split.Dependency) == dependency && slices.Contains(split.Approvers, uint32(approver)) && slices.Contains(split.OmittedMembers, uint32(omitted))
	})
}

// IsSplitBy reports whether SeparatesMembers holds for two current members. Each member continues a closed log by itself.
func (h *Header) IsSplitBy(dependency CollectionID) bool {
	isMember := func(company uint32) bool { return h.HasMember(CompanyID(company)) }
	return !h.IsClosed() && slices.ContainsFunc(h.Membership.GetDependencySplits(), func(split *wire.DependencySplit) bool {
		return CollectionID(split.Dependency) == dependency && slices.ContainsFunc(split.Approvers, isMember) && slices.ContainsFunc(split.OmittedMembers, isMember)
	})
}

// computeMaxSplitBytes bounds splitCount encoded splits of a collection that has had memberCount members.
func computeMaxSplitBytes(splitCount, memberCount int) int { return splitCount * (24 + 2*memberCount) }
