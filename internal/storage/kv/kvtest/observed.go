package kvtest

import (
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// ObservedStore is a kv.Store with hooks. It is not safe for concurrent use.
type ObservedStore struct {
	kv.Store
	// BeforeWrite, if set, is called before every write or sync.
	BeforeWrite func()
	// FileReadCount counts the reads of files.
	FileReadCount int
}

func (s *ObservedStore) observeWrite() {
	if s.BeforeWrite != nil {
		s.BeforeWrite()
	}
}

// Apply implements kv.Store.
func (s *ObservedStore) Apply(batch *kv.Batch) error {
	s.observeWrite()
	return s.Store.Apply(batch)
}

// Sync implements kv.Store.
func (s *ObservedStore) Sync() error {
	s.observeWrite()
	return s.Store.Sync()
}

// GetFiles implements kv.Store.
func (s *ObservedStore) GetFiles() files.Directory { return observedDirectory{s.Store.GetFiles(), s} }

type observedDirectory struct {
	files.Directory
	store *ObservedStore
}

func (d observedDirectory) Create(name string) (files.File, error) {
	d.store.observeWrite()
	file, err := d.Directory.Create(name)
	return observedFile{file, d.store}, err
}

func (d observedDirectory) Open(name string) (files.File, error) {
	file, err := d.Directory.Open(name)
	return observedFile{file, d.store}, err
}

func (d observedDirectory) Remove(name string) error {
	d.store.observeWrite()
	return d.Directory.Remove(name)
}

func (d observedDirectory) Rename(oldName, newName string) error {
	d.store.observeWrite()
	return d.Directory.Rename(oldName, newName)
}

type observedFile struct {
	files.File
	store *ObservedStore
}

func (f observedFile) ReadAt(buffer []byte, offset int64) error {
	f.store.FileReadCount++
	return f.File.ReadAt(buffer, offset)
}

func (f observedFile) Append(data []byte) error {
	f.store.observeWrite()
	return f.File.Append(data)
}

func (f observedFile) Sync() error {
	f.store.observeWrite()
	return f.File.Sync()
}

func (f observedFile) Truncate(size int64) error {
	f.store.observeWrite()
	return f.File.Truncate(size)
}
