package batchlog

import (
	"iter"

	"pinegate.example/cordon/internal/storage/files"
)

// maxWriteBytes is the size from which buffered frames are written.
const maxWriteBytes = 1 << 20

// Flush is a group of appended bodies on their way to the disk. The zero value writes nothing.
type Flush struct {
	writer *segmentWriter
	bodies []appendedBody
}

// ListSegmentLengths yields each segment that Write extends, with its new length.
func (f *Flush) ListSegmentLengths() iter.Seq2[uint32, uint32] {
	return func(yield func(segment, length uint32) bool) {
		for index, each := range f.bodies {
			if f.endsSegment(index) && !yield(each.Segment, each.GetEnd()) {
				return
			}
		}
	}
}

// endsSegment reports whether the body at index is this Flush's last one in its segment.
func (f *Flush) endsSegment(index int) bool {
	return index+1 == len(f.bodies) || f.bodies[index+1].Segment != f.bodies[index].Segment
}

// Write writes and syncs the bodies. It may run beside the methods of the Log. After an error the Log is unusable.
func (f *Flush) Write() error {
	w := f.writer
	for index, each := range f.bodies {
		if each.Offset == 0 {
			if err := w.createSegment(each.Segment); err != nil {
				return err
			}
		}
		w.buffer = files.AppendFrame(w.buffer, each.body)
		if f.endsSegment(index) || len(w.buffer) >= maxWriteBytes {
			if err := w.file.Append(w.buffer); err != nil {
				return err
			}
			w.buffer = w.buffer[:0]
		}
		if f.endsSegment(index) {
			if err := w.file.Sync(); err != nil {
				return err
			}
			files.EvictPages(w.file, cachedBytes)
		}
	}
	return nil
}

// cachedBytes is the end of a segment that stays in the page cache, for peers that are slightly behind.
const cachedBytes = 32 << 20

// segmentWriter is the state that successive flushes share.
type segmentWriter struct {
	directory files.Directory
	file      files.File
	buffer    []byte
}

func (w *segmentWriter) createSegment(segment uint32) (err error) {
	if w.file != nil {
		if err := w.file.Close(); err != nil {
			return err
		}
	}
	w.file, err = w.directory.Create(formatSegmentName(segment))
	return err
}
