package files

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"pinegate.example/cordon/internal/storage/durable"
)

// diskSuffix ends the name of every file on disk, so that the directory can hold other files too.
const diskSuffix = ".cordon"

// DiskDirectory is a Directory of the operating system.
type DiskDirectory struct {
	path string
	// namesLock is held for reading by a creation or a removal, and for writing by LinkAll.
	namesLock sync.RWMutex
}

// NewDiskDirectory returns the Directory at path, which must exist.
func NewDiskDirectory(path string) *DiskDirectory { return &DiskDirectory{path: path} }

func (d *DiskDirectory) getPath(name string) string { return filepath.Join(d.path, name+diskSuffix) }

// ParseDiskName returns the name in a DiskDirectory of the operating system's file diskName, if that belongs to one.
func ParseDiskName(diskName string) (name string, found bool) {
	return strings.CutSuffix(diskName, diskSuffix)
}

// MeasureFreeBytes returns the space that the process may still use in the directory's file system.
func (d *DiskDirectory) MeasureFreeBytes() (uint64, error) {
	var fileSystem syscall.Statfs_t
	err := syscall.Statfs(d.path, &fileSystem)
	return fileSystem.Bavail * getCountedBlockBytes(&fileSystem), err
}

// IsDiskDamage reports whether err is the operating system's report of an unreadable sector, a failed
// checksum of the file system, or inconsistent metadata.
func IsDiskDamage(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errnoCorruptMetadata)
}

// Create implements Directory.
func (d *DiskDirectory) Create(name string) (File, error) {
	// Truncating an existing file would also change its other hard links.
	if err := d.unlinkFile(name); err != nil {
		return nil, err
	}
	d.namesLock.RLock()
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	d.namesLock.RUnlock()
	if err != nil {
		return nil, err
	}
	if err := durable.SyncPath(d.path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &diskFile{name: name, file: file}, nil
}

// CreateTemporary returns an empty File on the volume of directoryPath. It has no name on disk, so a killed process
// leaves none of its content. GetName returns name.
func CreateTemporary(directoryPath, name string) (File, error) {
	file, err := os.CreateTemp(directoryPath, ".cordon-temporary-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &diskFile{name: name, file: file}, nil
}

// CreateTemporary is the function of that name, on the volume of d.
func (d *DiskDirectory) CreateTemporary(name string) (File, error) {
	return CreateTemporary(d.path, name)
}

// Open implements Directory. A file that the process may not write is opened for reading.
func (d *DiskDirectory) Open(name string) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		file, err = os.Open(d.getPath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingFileError(name)
	}
	if IsDiskDamage(err) {
		return nil, &CorruptionError{name, err}
	}
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &diskFile{name: name, file: file}
	opened.size.Store(info.Size())
	return opened, nil
}

// Remove implements Directory.
func (d *DiskDirectory) Remove(name string) error {
	if err := d.unlinkFile(name); err != nil {
		return err
	}
	return durable.SyncPath(d.path)
}

// Rename implements Directory.
func (d *DiskDirectory) Rename(oldName, newName string) error {
	d.namesLock.RLock()
	err := os.Rename(d.getPath(oldName), d.getPath(newName))
	d.namesLock.RUnlock()
	if err != nil {
		return err
	}
	return durable.SyncPath(d.path)
}

func (d *DiskDirectory) unlinkFile(name string) error {
	if _, err := os.Lstat(d.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	d.namesLock.RLock()
	defer d.namesLock.RUnlock()
	return os.Remove(d.getPath(name))
}

func (d *DiskDirectory) linkFile(name, sourcePath string) error {
	if err := d.unlinkFile(name); err != nil {
		return err
	}
	if err := os.Link(sourcePath, d.getPath(name)); err != nil {
		return err
	}
	return errors.Join(durable.SyncPath(d.getPath(name)), durable.SyncPath(d.path))
}

// RemoveSubdirectory durably deletes the directory name with its content, if it exists.
func (d *DiskDirectory) RemoveSubdirectory(name string) error {
	path := filepath.Join(d.path, name)
	if durable.IsAbsent(path) {
		return nil
	}
	return errors.Join(os.RemoveAll(path), durable.SyncPath(d.path))
}

// List implements Directory.
func (d *DiskDirectory) List(prefix string) (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if name, found := ParseDiskName(entry.Name()); found && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// LinkAll calls prepare and then hard-links every file into the directory destinationPath. No file
// is created or removed meanwhile, so the links are those of the files that existed during prepare. They also
// receive the later appends to those files.
func (d *DiskDirectory) LinkAll(destinationPath string, prepare func() error) error {
	d.namesLock.Lock()
	defer d.namesLock.Unlock()
	if err := prepare(); err != nil {
		return err
	}
	names, err := d.List("")
	for index := 0; err == nil && index < len(names); index++ {
		err = os.Link(d.getPath(names[index]), filepath.Join(destinationPath, names[index]+diskSuffix))
	}
	return err
}

type diskFile struct {
	name string
	file *os.File
	size atomic.Int64
	// syncError is permanent, because a repeated fsync can succeed although the kernel has dropped the data.
	syncMutex sync.Mutex
	syncError error
	// lacksNonblockingReads is true once the file system has refused one, as tmpfs does.
	lacksNonblockingReads atomic.Bool //nolint:unused // Only Linux has such reads.
}

func (f *diskFile) GetName() string { return f.name }

func (f *diskFile) GetSize() int64 { return f.size.Load() }

func (f *diskFile) ReadAt(buffer []byte, offset int64) error {
	return readExactly(f.file, f.name, buffer, offset)
}

// readExactly is File.ReadAt for the content of the file with name.
func readExactly(content io.ReaderAt, name string, buffer []byte, offset int64) error {
	_, err := content.ReadAt(buffer, offset)
	switch {
	case err == nil:
	case offset < 0 || errors.Is(err, io.EOF):
		return newShortReadError(name, offset, len(buffer))
	case IsDiskDamage(err):
		return &CorruptionError{name, err}
	}
	return err
}

func (f *diskFile) Append(data []byte) error {
	_, err := f.file.WriteAt(data, f.size.Load())
	if err == nil {
		f.size.Add(int64(len(data)))
	}
	return err
}

func (f *diskFile) AppendZeros(byteCount int64) error {
	err := f.file.Truncate(f.size.Load() + byteCount)
	if err == nil {
		f.size.Add(byteCount)
	}
	return err
}

func (f *diskFile) Sync() error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if f.syncError == nil {
		f.syncError = f.file.Sync()
	}
	return f.syncError
}

func (f *diskFile) RewriteFrom(offset int64) error {
	size := f.size.Load()
	buffer := make([]byte, min(max(size-offset, 0), copyBufferBytes))
	for ; offset < size; offset += copyBufferBytes {
		buffer = buffer[:min(size-offset, copyBufferBytes)]
		if err := f.ReadAt(buffer, offset); err != nil {
			return err
		}
		if _, err := f.file.WriteAt(buffer, offset); err != nil {
			return err
		}
	}
	return nil
}

func (f *diskFile) Truncate(size int64) error {
	size = min(size, f.size.Load())
	if err := f.file.Truncate(size); err != nil {
		return err
	}
	f.size.Store(size)
	return f.Sync()
}

func (f *diskFile) Close() error { return f.file.Close() }
