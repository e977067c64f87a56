package votelog

import (
	"encoding/binary"
	"errors"
	"io"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// adoptedCountKey has the number of adopted segments, until FinishAdoption.
var adoptedCountKey = []byte{'y'}

// buildGapKey returns the key that has the End of each batchlog.Gap, with its Start as the version. It outlasts FinishAdoption.
func buildGapKey(segment uint32) []byte { return binary.BigEndian.AppendUint32([]byte{'y'}, segment) }

// findGapEnd returns the End of the batchlog.Gap that contains offset, or 0 if none is recorded or the record is unreadable.
func findGapEnd(store kv.Store, segment uint32, offset int64) int64 {
	entry, _, err := store.Get(buildGapKey(segment), uint64(offset))
	end, _ := binary.Uvarint(entry.Value)
	if err != nil || int64(end) <= offset {
		return 0
	}
	return int64(end)
}

// CopySegmentAroundGaps continues a copy of fileName from start, after a read error. It returns false unless that
// file is a segment whose unreadable parts are in gaps or past its length, as in an adopted one with a bad sector.
func CopySegmentAroundGaps(output io.Writer, store kv.Store, fileName string, start int64) (isComplete bool) {
	segment, isSegment := batchlog.ParseSegmentName(fileName)
	entry, found, err := store.Get(segmentLengthKey, uint64(segment))
	if !isSegment || err != nil || !found || entry.Version != uint64(segment) {
		return false
	}
	length, _ := binary.Uvarint(entry.Value)
	end := batchlog.ScanAroundGaps(store.GetFiles(), segment, func(offset int64) int64 { return findGapEnd(store, segment, offset) },
		func(offset int64, body []byte) {
			if frameEnd := offset + int64(files.FrameHeaderBytes+len(body)); err == nil && frameEnd > start {
				padding := make([]byte, max(offset-start, 0))
				_, err = output.Write(files.AppendFrame(padding, body)[max(start-offset, 0):])
				start = frameEnd
			}
		})
	return err == nil && end >= int64(length)
}

// AdoptSegments makes the segments of a corrupt store in source the first ones of store, which has none. No record names
// their bodies. Until FinishAdoption, AppendBody returns the location of an equal one instead of writing a second copy.
func AdoptSegments(store kv.Store, source files.Directory) error {
	lengths, gaps, err := batchlog.AdoptSegments(store.GetFiles(), source)
	if err != nil || len(lengths) == 0 {
		return err
	}
	var batch kv.Batch
	for index, length := range lengths {
		setSegmentLength(&batch, uint32(index+1), length)
	}
	for _, gap := range gaps {
		batch.Set(buildGapKey(gap.Segment), uint64(gap.Start), binary.AppendUvarint(nil, uint64(gap.End)))
	}
	batch.Set(adoptedCountKey, 0, binary.AppendUvarint(nil, uint64(len(lengths))))
	return errors.Join(store.Apply(&batch), store.Sync())
}

func (l *Log) indexAdoptedBodies() error {
	entry, _, err := l.store.Get(adoptedCountKey, 0)
	segmentCount, _ := binary.Uvarint(entry.Value)
	lengths := l.closedSegmentLengths[:min(segmentCount, uint64(len(l.closedSegmentLengths)))]
	l.adoptedBodies = l.bodies.IndexBodies(lengths, func(segment uint32, start int64) int64 { return findGapEnd(l.store, segment, start) })
	return err
}

// HasAdoptedBodies reports whether AppendBody still searches adopted segments.
func (l *Log) HasAdoptedBodies() bool { return len(l.adoptedBodies) > 0 }

// FinishAdoption releases the index of the adopted segments, and keeps later starts from building it. The segments stay.
func (l *Log) FinishAdoption() {
	l.adoptedBodies = nil
	l.DeleteRecord(adoptedCountKey, 0)
}
