package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"pinegate.example/cordon/internal/wire"
)

// A stream is a length-delimited manifest, followed by the content of each file that has no chunk hashes in it.

// modificationGranularity exceeds that of the modification times of every supported file system.
const modificationGranularity = 2 * time.Second

// Source is a consistent copy of a store. Its files may still grow.
type Source struct {
	Path   string
	Report *wire.StoreReport
	// CheckFiles, unless nil, precedes any output. It gets the files' contents by name, and must check those that isChanged selects.
	CheckFiles func(contents map[string]*io.SectionReader, isChanged func(name string) bool) error
	// CopyFile writes exactly the first byteCount bytes of the named file.
	CopyFile func(output io.Writer, name string, byteCount int64) error
}

// StreamOpener sends request to WriteStream, and returns its output.
type StreamOpener func(request io.Reader) (io.ReadCloser, error)

// readStream requests the files that known lacks, and passes the stream's manifest and their contents to read.
func readStream(openStream StreamOpener, known *wire.BackupManifest, read func(manifest *wire.BackupManifest, input io.Reader) error) error {
	var request bytes.Buffer
	if _, err := protodelim.MarshalTo(&request, known); err != nil {
		return err
	}
	stream, err := openStream(&request)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	input := bufio.NewReader(stream)
	manifest, err := readDelimitedManifest(input)
	if err != nil {
		return err
	}
	return read(manifest, input)
}

// WriteStream answers a request of Directory.Update.
func WriteStream(output io.Writer, request io.Reader, source Source) error {
	known, err := readDelimitedManifest(bufio.NewReader(request))
	if err != nil {
		return fmt.Errorf("read the list of known files: %w", err)
	}
	manifest := &wire.BackupManifest{FormatVersion: formatVersion, Report: source.Report}
	if manifest.Files, err = listFiles(source.Path); err != nil {
		return err
	}
	knownByName := map[string]*wire.BackupFile{}
	for _, file := range known.Files {
		if file.ModifiedNs != 0 && known.Report.GetNode() == source.Report.Node {
			knownByName[file.Name] = file
		}
	}
	for _, file := range manifest.Files {
		if earlier := knownByName[file.Name]; earlier != nil && earlier.ByteCount == file.ByteCount && earlier.ModifiedNs == file.ModifiedNs {
			file.ChunkHashes = earlier.ChunkHashes
		}
	}
	if err := source.checkChangedFiles(manifest.Files); err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(output, manifest); err != nil {
		return err
	}
	for _, file := range manifest.Files {
		if len(file.ChunkHashes) == 0 {
			if err := source.CopyFile(output, file.Name, file.ByteCount); err != nil {
				return fmt.Errorf("copy %s: %w", file.Name, err)
			}
		}
	}
	return nil
}

func (s Source) checkChangedFiles(files []*wire.BackupFile) error {
	if s.CheckFiles == nil {
		return nil
	}
	contents, isChanged := map[string]*io.SectionReader{}, map[string]bool{}
	for _, file := range files {
		contents[file.Name] = io.NewSectionReader(pathReader(filepath.Join(s.Path, file.Name)), 0, file.ByteCount)
		isChanged[file.Name] = len(file.ChunkHashes) == 0
	}
	return s.CheckFiles(contents, func(name string) bool { return isChanged[name] })
}

// pathReader reads the file at a path, and holds no file descriptor between reads.
type pathReader string

func (r pathReader) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(r))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	return file.ReadAt(buffer, offset)
}

func listFiles(directory string) (files []*wire.BackupFile, _ error) {
	now := time.Now()
	entries, err := os.ReadDir(directory)
	for index := 0; err == nil && index < len(entries); index++ {
		var info fs.FileInfo
		if info, err = entries[index].Info(); err == nil {
			files = append(files, &wire.BackupFile{Name: info.Name(), ByteCount: info.Size()})
			if now.Sub(info.ModTime()) > modificationGranularity {
				files[index].ModifiedNs = info.ModTime().UnixNano()
			}
		}
	}
	return files, err
}

func readDelimitedManifest(input *bufio.Reader) (*wire.BackupManifest, error) {
	manifest := &wire.BackupManifest{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxManifestBytes}).UnmarshalFrom(input, manifest); err != nil || manifest.FormatVersion != formatVersion {
		return nil, cmp.Or(err, errors.New("the node and this command are different versions of the program"))
	}
	return manifest, nil
}
