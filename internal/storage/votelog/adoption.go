package votelog

import (
	"encoding/binary"
	"errors"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// adoptedCountKey has the number of adopted segments, until FinishAdoption.
var adoptedCountKey = []byte{'y'}

// buildGapKey returns the key that has the End of a batchlog.Gap. It outlasts FinishAdoption, for the scrub.
func buildGapKey(segment, start uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{'y'}, segment), start)
}

// findGapEnd returns the End of the batchlog.Gap at start, or 0 if none is recorded or the record is unreadable.
func findGapEnd(store kv.Store, segment uint32, start int64) int64 {
	entry, _, err := store.Get(buildGapKey(segment, uint32(start)), 0)
	if err != nil {
		return 0
	}
	end, _ := binary.Uvarint(entry.Value)
	return int64(end)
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
		batch.Set(buildGapKey(gap.Segment, gap.Start), 0, binary.AppendUvarint(nil, uint64(gap.End)))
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
