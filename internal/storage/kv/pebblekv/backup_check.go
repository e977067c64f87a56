package pebblekv

import (
	"io"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckBackup returns an error unless Pebble can open the files of a directory from WriteBackup, given by name.
// It reads the manifest and the logs, compares each table's size with the manifest, and writes nothing.
func CheckBackup(contents map[string]*io.SectionReader) error {
	names := vfs.NewMem()
	for name := range contents {
		if _, err := names.Create(name, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	return checkDatabaseOpens(sectionFS{names, contents}, "/")
}

func checkDatabaseOpens(fileSystem vfs.FS, directory string) error {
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
	if err == nil {
		err = database.Close()
	}
	return convertError(err)
}

// unlockedFS creates no lock file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// sectionFS gives contents to the empty files of FS.
type sectionFS struct {
	vfs.FS
	contents map[string]*io.SectionReader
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
