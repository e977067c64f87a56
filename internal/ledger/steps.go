package ledger

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// With Rules.DeclaresSteps, an envelope declares the contract steps of its transactions. Orderers count those steps as
// reserved bytes, so the limits of a client, a batch, a section and the checkpoint window cover them too.
// See journal/declared-steps.md.
const (
	// FreeSteps is what a transaction may use without a declaration.
	FreeSteps = 4_000
	// MaxDeclaredSteps bounds the extra steps of all transactions of a submission together.
	MaxDeclaredSteps = 2_000_000
	// With reservedBytesPerStep, one call at the limit fills most of a cluster's initial credit window.
	reservedBytesPerStep = 3
)

// stepsPrefix begins a batch whose declarations count. It is field 15 with the varint 1. An origin adds it only from
// format 3, because the summary of a batch of format 2 must be the one that the previous release computes.
const stepsPrefix = "\x78\x01"

// EncodeBatch returns the encoding of fields. The declared steps of its submissions count only if declaresSteps is set.
func EncodeBatch(fields *wire.Batch, declaresSteps bool) []byte {
	if declaresSteps {
		return wire.AppendEncoded([]byte(stepsPrefix), fields)
	}
	return wire.Encode(fields)
}

func hasStepsPrefix(encodedBatch []byte) bool {
	return bytes.HasPrefix(encodedBatch, []byte(stepsPrefix))
}

// prefixGraceSeconds is the log time after the change to format 3 in which an honest origin may not have delivered that change.
const prefixGraceSeconds = 3600

// OmitsStepsPrefix reports whether the batch, in a child of parent, deprives a submission of the steps that it declares.
// No honest origin of any release forms such a batch, and its calls would be answered without running.
func (b *Batch) OmitsStepsPrefix(parent *Header) bool {
	isRequired := parent.GetRules().DeclaresSteps && (parent.FormatStartLogSeconds == 0 || parent.GetLogSeconds() > parent.FormatStartLogSeconds+prefixGraceSeconds)
	return isRequired && !hasStepsPrefix(b.Encoded) && slices.ContainsFunc(b.Submissions, func(s *Submission) bool { return s.decodeExtraSteps() > 0 })
}

// decodeExtraSteps returns the value of s.ExtraSteps, within MaxDeclaredSteps. A malformed extension declares none.
func (s *Submission) decodeExtraSteps() uint32 {
	var extension wire.EnvelopeExtension
	if extension.UnmarshalVTUnsafe(s.Envelope.ProtoReflect().GetUnknown()) != nil {
		return 0
	}
	return min(extension.ExtraSteps, MaxDeclaredSteps/s.Envelope.TransactionCount)
}

func (s *Submission) computeStepBytes() uint32 {
	return s.ExtraSteps * s.Envelope.TransactionCount * reservedBytesPerStep
}

// ComputeReservation returns the reserved bytes of the submission's results and declared steps together.
func (s *Submission) ComputeReservation() int {
	return int(s.Envelope.ResultBytes) + int(s.computeStepBytes())
}

// ComputeReservation returns the reserved bytes of the batch in a block with rules, up to maxCountedReservedBytes.
func (s *BatchSummary) ComputeReservation(rules *Rules) uint32 {
	if !rules.DeclaresSteps {
		return s.ReservedBytes
	}
	return addReservedBytes(s.ReservedBytes, s.StepBytes)
}

// summarizeCommittedSection is summarizeSection, except that the header may count fewer steps. The summary of a remote
// batch lacks them if the previous release has certified it. Voters require the exact count for the batches that they hold.
func (h *Header) summarizeCommittedSection(section int, batches []*Batch) *wire.SectionSummary {
	summary, resultBytes := summarizeSection(batches, h.GetRules()), uint32(0)
	for _, batch := range batches {
		resultBytes = addReservedBytes(resultBytes, batch.ReservedBytes)
	}
	summary.ReservedBytes = min(summary.ReservedBytes, max(resultBytes, h.Sections[section].GetReservedBytes()))
	return summary
}

// CountsSteps reports whether the header's reservation for section covers extraSteps. Executors grant none otherwise.
func (h *Header) CountsSteps(section, extraSteps int) bool {
	return extraSteps*reservedBytesPerStep <= getMaxReservedBytes(h.Sections[section])
}

// HasReservations reports whether the header counts the steps in reservedBytes, which has the total of each section.
func (h *Header) HasReservations(reservedBytes []int) bool {
	return !h.GetRules().DeclaresSteps || slices.EqualFunc(h.Sections, reservedBytes, func(section *wire.SectionSummary, byteCount int) bool {
		return int(section.GetReservedBytes()) == min(byteCount, maxCountedReservedBytes)
	})
}
