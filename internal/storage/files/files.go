package files

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrCorrupt marks stored data that is missing, fails a checksum or cannot be decoded.
var ErrCorrupt = errors.New("stored data is corrupt")

// Directory is a flat set of files. It is safe for concurrent use.
type Directory interface {
	// Create returns a new, empty file, which replaces any other of that name.
	Create(name string) (File, error)
	// Open returns an existing file. The error for a missing one matches ErrCorrupt and fs.ErrNotExist.
	Open(name string) (File, error)
	// Remove deletes a file if it exists. An open File remains readable.
	Remove(name string) error
	// Rename atomically and durably replaces newName with the synced and closed file oldName.
	Rename(oldName, newName string) error
	// List returns the names that start with prefix, in ascending order.
	List(prefix string) ([]string, error)
}

// File is an append-only file. It is safe for concurrent use, except that calls of Append and
// Truncate must not overlap. The garbage collector closes a File that becomes unreachable.
type File interface {
	// GetName returns the name in the directory.
	GetName() string
	// GetSize returns the length in bytes, without I/O.
	GetSize() int64
	// ReadAt fills buffer from offset.
	ReadAt(buffer []byte, offset int64) error
	// Append writes data at the end. After an error the caller must not write again.
	Append(data []byte) error
	// AppendZeros is Append for byteCount zero bytes, which take no space if the file system has sparse files.
	AppendZeros(byteCount int64) error
	// Sync makes every earlier Append durable. After an error the caller must not write again.
	Sync() error
	// RewriteFrom writes the bytes from offset on again, unchanged, so that the next Sync covers them. After a failed
	// Sync, also in an earlier process, the kernel may serve bytes from its cache that it will never write by itself.
	RewriteFrom(offset int64) error
	// Truncate shortens the file to size bytes, and syncs it.
	Truncate(size int64) error
	// Close releases the file, without a Sync.
	Close() error
}

// CorruptionError is ErrCorrupt in one file.
type CorruptionError struct {
	FileName string
	Cause    error
}

// NewCorruptionError formats the cause as fmt.Errorf does.
func NewCorruptionError(fileName, format string, arguments ...any) error {
	return &CorruptionError{fileName, fmt.Errorf(format, arguments...)}
}

// Error implements error.
func (e *CorruptionError) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrCorrupt, e.FileName, e.Cause)
}

// Unwrap returns ErrCorrupt and the cause.
func (e *CorruptionError) Unwrap() []error { return []error{ErrCorrupt, e.Cause} }

func newMissingFileError(name string) error { return &CorruptionError{name, fs.ErrNotExist} }

func newShortReadError(name string, offset int64, length int) error {
	return NewCorruptionError(name, "%d bytes at offset %d are missing", length, offset)
}

// CopyAll copies every file of source to destination, and syncs the copies.
func CopyAll(destination, source Directory) error {
	names, err := source.List("")
	for index := 0; err == nil && index < len(names); index++ {
		err = copyFile(destination, names[index], source, names[index])
	}
	return err
}

// Import durably adds an immutable file of source to destination, as a hard link where that is possible.
func Import(destination Directory, name string, source Directory, sourceName string) error {
	destinationDisk, isDestinationOnDisk := destination.(*DiskDirectory)
	sourceDisk, isSourceOnDisk := source.(*DiskDirectory)
	if isDestinationOnDisk && isSourceOnDisk && destinationDisk.linkFile(name, sourceDisk.getPath(sourceName)) == nil {
		return nil
	}
	return copyFile(destination, name, source, sourceName)
}

const copyBufferBytes = 1 << 20

func copyFile(destination Directory, name string, source Directory, sourceName string) (err error) {
	input, err := source.Open(sourceName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	output, err := destination.Create(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	size := input.GetSize()
	buffer := make([]byte, min(size, copyBufferBytes))
	for offset := int64(0); offset < size; offset += copyBufferBytes {
		buffer = buffer[:min(size-offset, copyBufferBytes)]
		if err := input.ReadAt(buffer, offset); err != nil {
			return err
		}
		if err := output.Append(buffer); err != nil {
			return err
		}
	}
	return output.Sync()
}
