package records

import (
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

const (
	// All spill files of a store take about the free disk space divided by spillSpaceDivisor.
	spillSpaceDivisor = 4
	// With less than minSpillBytes of that, the file has that size and is in memory.
	minSpillBytes = 8 << 20
	spillFileName = "spill"
)

// spillFile is a temporary append-only file. It has no name on disk, so neither a crash nor a backup keeps its content.
type spillFile struct {
	file files.File
	// maxBytes bounds the total of the store's spill files, apart from minSpillBytes for each.
	maxBytes uint64
	// The file is synced every writebackBytes, since a large writeback would delay the syncs of checkpoints.
	syncedBytes, writebackBytes int64
}

// spillRange locates bytes in a spillFile.
type spillRange struct{ offset, length int64 }

func (s *Store) createSpillFile() (spill *spillFile, err error) {
	spill = &spillFile{maxBytes: math.MaxInt64, writebackBytes: 2 * s.limits.getWritebackBytes()}
	if disk, isOnDisk := s.backend.GetFiles().(*files.DiskDirectory); isOnDisk {
		freeBytes, err := disk.MeasureFreeBytes()
		if spill.maxBytes = max(freeBytes/spillSpaceDivisor, minSpillBytes); err == nil && spill.maxBytes > minSpillBytes {
			spill.file, err = disk.CreateTemporary(spillFileName)
			return spill, err
		}
	}
	spill.file, err = files.NewMemoryDirectory().Create(spillFileName)
	return spill, err
}

func (f *spillFile) appendBytes(data []byte) (written spillRange, err error) {
	written = spillRange{f.file.GetSize(), int64(len(data))}
	if err = f.file.Append(data); err == nil && written.offset+written.length-f.syncedBytes >= f.writebackBytes {
		f.syncedBytes, err = written.offset+written.length, f.file.Sync()
	}
	return written, err
}

// newFrameBuffer returns buffer with only the space for the header that appendFrame fills in.
func newFrameBuffer(buffer []byte) []byte {
	return append(buffer[:0], make([]byte, files.FrameHeaderBytes)...)
}

// appendFrame takes the result of newFrameBuffer, with the payload appended.
func (f *spillFile) appendFrame(frame []byte) (spillRange, error) {
	files.SealFrame(frame)
	return f.appendBytes(frame)
}

// readBytes replaces the content of buffer with the bytes of stored.
func (f *spillFile) readBytes(buffer *[]byte, stored spillRange) error {
	*buffer = slices.Grow((*buffer)[:0], int(stored.length))[:stored.length]
	return convertSpillError(f.file.ReadAt(*buffer, stored.offset))
}

// readFrame returns the verified payload of a frame, which aliases buffer.
func (f *spillFile) readFrame(buffer *[]byte, stored spillRange) (payload []byte, err error) {
	if err := f.readBytes(buffer, stored); err != nil {
		return nil, err
	}
	payload, err = files.DecodeFrame(f.file, *buffer, stored.offset)
	return payload, convertSpillError(err)
}

// convertSpillError removes kv.ErrCorrupt from err: a damaged temporary file must not cause a repair of the store.
func convertSpillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read the temporary file of a snapshot: %s", err.Error())
}
