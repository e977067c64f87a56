package ledger

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func buildReservingSection(submissionCount int, resultBytes uint32) []*Batch {
	batch, submission := &Batch{}, &Submission{}
	submission.Envelope.ResultBytes = resultBytes
	batch.addSubmission(submission)
	return slices.Repeat([]*Batch{batch}, submissionCount)
}

func TestLargeRepliesShortenTheCheckpointInterval(t *testing.T) {
	p := Parameters{CheckpointBytes: DefaultCheckpointBytes}
	for _, c := range []struct {
		format          Format
		submissionCount int
		expectedHeight  uint64
	}{{Format2, 3, 256}, {Format2, 4, 128}, {Format2, 64, 16}, {Format2, 1 << 14, 16}, {Format1, 64, 256}} {
		sections := []*wire.SectionSummary{SummarizeSection(buildReservingSection(c.submissionCount, MaxValueBytes))}
		header := NewGenesisHeader(&Collection{Format: c.format})
		for header.Height == 0 || !p.IsCheckpoint(header) {
			header = p.NewHeader(header, &wire.Header{Sections: sections})
		}
		if header.Height != c.expectedHeight {
			t.Errorf("the first checkpoint has the height %d, expected %+v", header.Height, c)
		}
	}
}

func TestHeaderCannotUnderstateReservedBytes(t *testing.T) {
	for _, format := range []Format{Format1, Format2} {
		batches, header := buildReservingSection(4, MaxValueBytes), &Header{}
		header.FormatVersion, header.Sections = format.Encode(), []*wire.SectionSummary{SummarizeSection(batches)}
		header.Sections[0].ReservedBytes = 0
		if err := header.CheckSection(0, batches); (err == nil) != (format == Format1) {
			t.Errorf("format %v: a section without its reserved bytes got the error %v", format, err)
		}
	}
}
