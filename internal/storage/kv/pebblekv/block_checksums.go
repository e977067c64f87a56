package pebblekv

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
)

// After a checksum mismatch, Pebble v2.1 looks for a flipped bit by computing the block's checksum up to 327,680 times.
// That takes over 10 s for 512 KiB, and no option disables it. The file system therefore rejects a damaged block first.
// Apart from a footer, each of Pebble's ReadAt calls on a local table or blob file is one block with its trailer.
const (
	// minVerifiedBytes exceeds every footer. Pebble's search of a smaller block takes a few milliseconds.
	minVerifiedBytes = 4 << 10
	// A block ends with its CRC-32C, rotated and offset as in LevelDB.
	blockChecksumBytes, checksumRotation, checksumOffset = 4, -15, 0xa282ead8
)

func (f failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if extension := filepath.Ext(name); err == nil && (extension == ".sst" || extension == ".blob") {
		return blockFile{file, filepath.Base(name)}, nil
	}
	return file, err
}

// blockFile is a table or a blob file that is open for reading.
type blockFile struct {
	vfs.File
	name string
}

func (f blockFile) ReadAt(block []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(block, offset)
	if files.IsDiskDamage(err) {
		// The conversion of format 1 distinguishes damaged blocks by their errors.
		return 0, files.NewCorruptionError(f.name, "%w in the block at offset %d", syscall.EIO, offset)
	}
	if err != nil || len(block) < minVerifiedBytes {
		return byteCount, err
	}
	end := len(block) - blockChecksumBytes
	checksum := bits.RotateLeft32(crc32.Checksum(block[:end], castagnoliTable), checksumRotation) + checksumOffset
	if checksum != binary.LittleEndian.Uint32(block[end:]) {
		return 0, files.NewCorruptionError(f.name, "%w: checksum mismatch in the block at offset %d", pebble.ErrCorruption, offset)
	}
	return byteCount, nil
}
