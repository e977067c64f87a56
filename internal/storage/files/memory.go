package files

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
)

// MemoryDirectory is a deterministic Directory in memory, with simulated crashes and injected errors.
type MemoryDirectory struct {
	// mutex also guards the files.
	mutex                 sync.RWMutex
	files                 map[string]*memoryFile
	writeError, syncError error
}

// memoryFile never modifies a byte of data, so clones share it.
type memoryFile struct {
	directory   *MemoryDirectory
	name        string
	data        []byte
	syncedBytes int
	// No Sync writes the bytes from droppedStart to droppedEnd, which a failed one has marked as clean, as Linux does.
	droppedStart, droppedEnd int
}

// NewMemoryDirectory returns an empty directory.
func NewMemoryDirectory() *MemoryDirectory { return &MemoryDirectory{files: map[string]*memoryFile{}} }

// Create implements Directory.
func (d *MemoryDirectory) Create(name string) (File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := cmp.Or(d.writeError, d.syncError); err != nil {
		return nil, err
	}
	d.files[name] = &memoryFile{directory: d, name: name}
	return d.files[name], nil
}

// Open implements Directory.
func (d *MemoryDirectory) Open(name string) (File, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if file := d.files[name]; file != nil {
		return file, nil
	}
	return nil, newMissingFileError(name)
}

// Remove implements Directory.
func (d *MemoryDirectory) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := cmp.Or(d.writeError, d.syncError); err != nil {
		return err
	}
	delete(d.files, name)
	return nil
}

// Rename implements Directory.
func (d *MemoryDirectory) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := cmp.Or(d.writeError, d.syncError); err != nil {
		return err
	}
	file := d.files[oldName]
	if file == nil {
		return newMissingFileError(oldName)
	}
	delete(d.files, oldName)
	file.name, d.files[newName] = newName, file
	return nil
}

// List implements Directory.
func (d *MemoryDirectory) List(prefix string) ([]string, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	names := slices.Sorted(maps.Keys(d.files))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

// Crash simulates a power loss, and clears the injected errors. In the order of their names, each
// file with unsynced bytes keeps as many of them as selectKeptBytes returns.
func (d *MemoryDirectory) Crash(selectKeptBytes func(unsyncedBytes int) int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		file := d.files[name]
		if end := min(file.droppedEnd, file.syncedBytes); file.droppedStart < end {
			file.data = slices.Clone(file.data)
			clear(file.data[file.droppedStart:end])
		}
		file.droppedStart, file.droppedEnd = 0, 0
		if len(file.data) > file.syncedBytes {
			file.syncedBytes += selectKeptBytes(len(file.data) - file.syncedBytes)
			file.data = slices.Clip(file.data[:file.syncedBytes])
		}
	}
	d.writeError, d.syncError = nil, nil
}

// CountUnsyncedFiles returns the number of files that Crash can shorten.
func (d *MemoryDirectory) CountUnsyncedFiles() (count int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, file := range d.files {
		if len(file.data) > file.syncedBytes {
			count++
		}
	}
	return count
}

// Clone returns an independent directory with the same synced and unsynced bytes, and no injected errors.
func (d *MemoryDirectory) Clone() *MemoryDirectory {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	clone := NewMemoryDirectory()
	for name, file := range d.files {
		clone.files[name] = &memoryFile{clone, name, slices.Clip(file.data), file.syncedBytes, file.droppedStart, file.droppedEnd}
	}
	return clone
}

// SetWriteError makes every modification return err, until Crash or a call with nil.
func (d *MemoryDirectory) SetWriteError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writeError = err
}

// SetSyncError makes every operation that syncs return err, until Crash or a call with nil.
func (d *MemoryDirectory) SetSyncError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncError = err
}

func (f *memoryFile) GetName() string { return f.name }

func (f *memoryFile) GetSize() int64 {
	f.directory.mutex.RLock()
	defer f.directory.mutex.RUnlock()
	return int64(len(f.data))
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) error {
	f.directory.mutex.RLock()
	defer f.directory.mutex.RUnlock()
	if offset < 0 || offset > int64(len(f.data)-len(buffer)) {
		return newShortReadError(f.name, offset, len(buffer))
	}
	copy(buffer, f.data[offset:])
	return nil
}

func (f *memoryFile) Append(data []byte) error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	if f.directory.writeError == nil {
		f.data = append(f.data, data...)
	}
	return f.directory.writeError
}

func (f *memoryFile) AppendZeros(byteCount int64) error { return f.Append(make([]byte, byteCount)) }

func (f *memoryFile) Sync() error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	switch {
	case f.directory.syncError == nil:
		f.syncedBytes = len(f.data)
	case f.droppedStart < f.droppedEnd:
		f.droppedEnd = len(f.data)
	default:
		f.droppedStart, f.droppedEnd = f.syncedBytes, len(f.data)
	}
	return f.directory.syncError
}

func (f *memoryFile) RewriteFrom(offset int64) error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	if f.directory.writeError == nil {
		f.droppedEnd = min(f.droppedEnd, int(offset))
	}
	return f.directory.writeError
}

func (f *memoryFile) Truncate(size int64) error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	if err := cmp.Or(f.directory.writeError, f.directory.syncError); err != nil {
		return err
	}
	f.syncedBytes = min(int(size), len(f.data))
	f.data = slices.Clip(f.data[:f.syncedBytes])
	return nil
}

func (f *memoryFile) Close() error { return nil }
