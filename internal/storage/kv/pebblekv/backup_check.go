package pebblekv

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// FileVerifier checks the files of store for which isSelected holds. The store is read-only.
type FileVerifier func(store kv.Store, isSelected func(name string) bool) error

// CheckBackup returns an error unless Pebble can open the files of a directory from WriteBackup, given by name, and those for
// which isSelected holds pass their checksums. verifyFiles checks the files of kv.Store.GetFiles. Nothing is written.
func CheckBackup(contents map[string]*io.SectionReader, isSelected func(diskName string) bool, verifyFiles FileVerifier) error {
	fileSystem, err := newSectionFS(contents)
	if err != nil {
		return err
	}
	selectedFiles := map[string]bool{}
	for _, diskName := range slices.Sorted(maps.Keys(contents)) {
		if name, isFile := files.ParseDiskName(diskName); isFile {
			selectedFiles[name] = isSelected(diskName)
		} else if isSelected(diskName) {
			if err := verifyBlocks(fileSystem, diskName); err != nil {
				return err
			}
		}
	}
	return fileSystem.useStore(func(store kv.Store) error {
		return verifyFiles(store, func(name string) bool { return selectedFiles[name] })
	})
}

// ReadBackup calls use with the read-only store in the files of a directory from WriteBackup, given by name.
func ReadBackup(contents map[string]*io.SectionReader, use func(kv.Store) error) error {
	const marker = formatMarker + backupSuffix
	if contents[marker] == nil {
		return fmt.Errorf("%w: the backup lacks the file %s", ErrUnknownFormat, marker)
	}
	if _, err := findFormatMarker(slices.DeleteFunc(slices.Sorted(maps.Keys(contents)), func(name string) bool { return name == marker })); err != nil {
		return err
	}
	fileSystem, err := newSectionFS(contents)
	if err != nil {
		return err
	}
	return fileSystem.useStore(use)
}

// copiedStore is the read-only kv.Store of a backup.
type copiedStore struct {
	*Store
	directory files.SectionDirectory
}

func (s copiedStore) GetFiles() files.Directory { return s.directory }

func checkDatabaseOpens(fileSystem vfs.FS, directory string) error {
	return useReadOnlyDatabase(fileSystem, directory, func(*pebble.DB) error { return nil })
}

// useReadOnlyDatabase reads the manifest and the logs, compares each table's size with the manifest, and then calls use.
func useReadOnlyDatabase(fileSystem vfs.FS, directory string, use func(*pebble.DB) error) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	if err := checkPebbleMarkers(names); err != nil {
		return err
	}
	options := LogOptions().buildPebbleOptions()
	options.FS, options.ReadOnly, options.DisableTableStats = unlockedFS{fileSystem}, true, true
	options.Logger, options.EventListener = &reporter{logger: slog.Default()}, nil
	database, err := pebble.Open(directory, options)
	if err != nil {
		return convertError(err)
	}
	return errors.Join(use(database), convertError(database.Close()))
}

// unlockedFS creates no lock file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// sectionFS gives contents to the empty files of FS.
type sectionFS struct {
	vfs.FS
	contents map[string]*io.SectionReader
}

func newSectionFS(contents map[string]*io.SectionReader) (sectionFS, error) {
	s := sectionFS{vfs.NewMem(), contents}
	for name := range contents {
		if _, err := s.Create(name, vfs.WriteCategoryUnspecified); err != nil {
			return s, err
		}
	}
	return s, nil
}

func (s sectionFS) useStore(use func(kv.Store) error) error {
	return useReadOnlyDatabase(s, "/", func(database *pebble.DB) error { return use(copiedStore{&Store{database: database}, s.contents}) })
}

func (s sectionFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path)
	if content := s.contents[filepath.Base(path)]; content != nil && err == nil {
		return sectionFile{file, io.NewSectionReader(content, 0, content.Size())}, nil
	}
	return file, err
}

func (s sectionFS) Stat(path string) (vfs.FileInfo, error) {
	file, err := s.Open(path)
	if err != nil {
		return nil, err
	}
	return file.Stat()
}

type sectionFile struct {
	vfs.File
	content *io.SectionReader
}

func (f sectionFile) Read(buffer []byte) (int, error) { return f.content.Read(buffer) }

func (f sectionFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.content.ReadAt(buffer, offset)
}

func (f sectionFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sectionInfo{info, f.content.Size()}, err
}

type sectionInfo struct {
	vfs.FileInfo
	byteCount int64
}

func (i sectionInfo) Size() int64 { return i.byteCount }
