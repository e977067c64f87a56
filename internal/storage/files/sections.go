package files

import (
	"errors"
	"io"
	"slices"
	"strings"
)

var errReadOnly = errors.New("the directory is read-only")

// SectionDirectory is a read-only Directory of the contents of a DiskDirectory's files, by their names on disk.
type SectionDirectory map[string]*io.SectionReader

// Open implements Directory. Only the methods that read may be called on the result.
func (d SectionDirectory) Open(name string) (File, error) {
	if content := d[name+diskSuffix]; content != nil {
		return sectionFile{name: name, content: content}, nil
	}
	return nil, newMissingFileError(name)
}

// List implements Directory.
func (d SectionDirectory) List(prefix string) (names []string, _ error) {
	for diskName := range d {
		if name, found := ParseDiskName(diskName); found && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// Create implements Directory.
func (SectionDirectory) Create(string) (File, error) { return nil, errReadOnly }

// Remove implements Directory.
func (SectionDirectory) Remove(string) error { return errReadOnly }

// Rename implements Directory.
func (SectionDirectory) Rename(_, _ string) error { return errReadOnly }

type sectionFile struct {
	File
	name    string
	content *io.SectionReader
}

func (f sectionFile) GetName() string { return f.name }

func (f sectionFile) GetSize() int64 { return f.content.Size() }

func (f sectionFile) ReadAt(buffer []byte, offset int64) error {
	return readExactly(f.content, f.name, buffer, offset)
}

func (sectionFile) Close() error { return nil }
