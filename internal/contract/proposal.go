package contract

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A proposal is a source that some members have approved under one name. Its installation makes the contract trust
// the records under its prefixes, so an approval covers those records as of its own position. A later write to one of
// them makes the approval outdated. Only the writing shard sees that write, so each shard keeps a write marker per
// proposal, a system record whose position is that of the last such write, and an approval reads all of the markers.
//
// A member's executors can read an approval before it is ordered, and get a write in before it. A client therefore first
// sends a tentative approval, then checks the change feed up to that one's position, and only then approves.

const writeMarkerTag = 'w'

// MarkerKey is the key of a proposal's write marker.
type MarkerKey [1 + len(ledger.Hash{})]byte

// BuildMarkerKey returns the key of the write marker of the source with sourceDigest under the contract's name.
func BuildMarkerKey(name string, sourceDigest []byte) MarkerKey {
	hash := ledger.ComputeHash("contract-proposal", slices.Concat(sourceDigest, []byte(name)))
	return MarkerKey(append([]byte{writeMarkerTag}, hash[:]...))
}

// EarlierWrites describes the writes that precede an approval.
type EarlierWrites struct {
	// MarkerPosition is the highest position of the proposal's write markers before the approval's section.
	MarkerPosition uint64
	// FindInSection, if set, returns the position of the last earlier transaction of the
	// approval's section that may write a key for which isSelected is true, or zero.
	FindInSection func(isSelected func(key []byte) bool) uint64
}

// proposedPrefixes indexes the added prefixes of all pending approvals.
type proposedPrefixes struct {
	proposals map[string][]proposal
	// lengths holds the distinct lengths of the prefixes, ascending.
	lengths []int
}

type proposal struct {
	contract  string
	markerKey MarkerKey
}

func indexProposedPrefixes(manifest *wire.ContractManifest) proposedPrefixes {
	index := proposedPrefixes{proposals: map[string][]proposal{}}
	for _, entry := range manifest.Contracts {
		for _, approval := range entry.Approvals {
			pending := proposal{entry.Name, BuildMarkerKey(entry.Name, approval.SourceDigest)}
			for _, prefix := range approval.AddedPrefixes {
				index.proposals[string(prefix)] = append(index.proposals[string(prefix)], pending)
				index.lengths = append(index.lengths, len(prefix))
			}
		}
	}
	slices.Sort(index.lengths)
	index.lengths = slices.Compact(index.lengths)
	return index
}

// AppendMarkerKeys appends to list the write markers that a write of key must update.
func (r *Registry) AppendMarkerKeys(list []MarkerKey, key []byte) []MarkerKey {
	for _, length := range r.proposed.lengths {
		if length > len(key) {
			break
		}
		for _, pending := range r.proposed.proposals[string(key[:length])] {
			if r.findProtector(key) != pending.contract {
				list = append(list, pending.markerKey)
			}
		}
	}
	return list
}

func (r *Registry) listAddedPrefixes(name string, program *script.Program) (prefixes [][]byte) {
	for _, prefix := range program.ProtectedPrefixes {
		if r.findProtector([]byte(prefix)) != name {
			prefixes = append(prefixes, []byte(prefix))
		}
	}
	return prefixes
}

// findLastWrite returns the position of the last write under the added prefixes of latest, or zero. Writes are
// known only since the earliest approval of the same source in entry, which does not have latest yet.
func (r *Registry) findLastWrite(entry *wire.ContractEntry, latest *wire.PendingApproval, earlier EarlierWrites) uint64 {
	isOfSameSource := func(approval *wire.PendingApproval) bool {
		return bytes.Equal(approval.SourceDigest, latest.SourceDigest)
	}
	if earlier.FindInSection == nil || !slices.ContainsFunc(entry.Approvals, isOfSameSource) {
		return earlier.MarkerPosition
	}
	return max(earlier.MarkerPosition, earlier.FindInSection(func(key []byte) bool {
		isPrefixOfKey := func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) }
		return slices.ContainsFunc(latest.AddedPrefixes, isPrefixOfKey) && r.findProtector(key) != entry.Name
	}))
}

// isReviewCurrent checks wire.Approval.ReviewedPosition against entry, which does not have latest yet.
func isReviewCurrent(entry *wire.ContractEntry, latest *wire.PendingApproval, reviewedPosition, writePosition uint64) bool {
	return writePosition < reviewedPosition && slices.ContainsFunc(entry.Approvals, func(approval *wire.PendingApproval) bool {
		return approval.Company == latest.Company && approval.Position == reviewedPosition &&
			bytes.Equal(approval.SourceDigest, latest.SourceDigest)
	})
}

func buildOutdatedReviewRefusal(reviewedPosition uint64) *wire.Result {
	return buildRefusal(wire.Reason_REASON_CONDITION_FAILED, fmt.Sprintf(
		"the records that the source would protect may have changed after position %d; review them and approve again",
		reviewedPosition))
}

// dropOutdatedApprovals removes from entry the other approvals of latest's source that precede writePosition.
// An approval of format 1, whose position is zero, is always outdated: it has no markers, and is for another dialect.
func dropOutdatedApprovals(entry *wire.ContractEntry, latest *wire.PendingApproval, writePosition uint64) {
	if len(latest.AddedPrefixes) == 0 {
		writePosition = 0
	}
	entry.Approvals = slices.DeleteFunc(entry.Approvals, func(approval *wire.PendingApproval) bool {
		return bytes.Equal(approval.SourceDigest, latest.SourceDigest) && approval.Position <= writePosition
	})
}
