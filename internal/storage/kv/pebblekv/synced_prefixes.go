package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// Pebble takes an invalid record in its manifest, or in its newest log, for the torn end of an
// unsynced write. It drops everything from there on, and deletes the tables that it no longer knows.
// The file SYNCED-PREFIXES therefore holds the synced length of each manifest and log, and the
// checksum of those bytes. Open verifies them before Pebble reads or deletes anything.
//
// The file is one disk sector, which a power loss does not tear. It is written and synced after every fsync
// of a listed file, before that call returns, and before such a file is removed. With LOG-TAIL, it therefore covers
// every write that a caller knows to be durable, and none that a power loss can tear.
const (
	syncedPrefixesName = "SYNCED-PREFIXES"
	sectorBytes        = 512
	// The sector holds the checksum of its other bytes, the prefixes, padded with zeros, and the ID of LOG-TAIL.
	checksumBytes = 4
	tailIDOffset  = sectorBytes - 4
	// maxPrefixCount is twice what Pebble keeps: two manifests, and up to five live and five recyclable logs.
	maxPrefixCount = 24
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// logID names a manifest or a write-ahead log. Pebble's file numbers start at 1.
type logID struct {
	IsManifest bool
	Number     uint64
}

func parseLogName(name string) (id logID, isLog bool) {
	digits, isManifest := strings.CutPrefix(name, "MANIFEST-")
	digits, isWriteAheadLog := strings.CutSuffix(digits, ".log")
	number, err := strconv.ParseUint(digits, 10, 64)
	return logID{isManifest, number}, err == nil && isManifest != isWriteAheadLog
}

func (id logID) formatName() string {
	if id.IsManifest {
		return fmt.Sprintf("MANIFEST-%06d", id.Number)
	}
	return fmt.Sprintf("%06d.log", id.Number)
}

// logPrefix describes the first Length bytes of a file.
type logPrefix struct {
	ID       logID
	Length   int64
	Checksum uint32
}

// Write extends the prefix by data.
func (p *logPrefix) Write(data []byte) (int, error) {
	p.Length, p.Checksum = p.Length+int64(len(data)), crc32.Update(p.Checksum, castagnoliTable, data)
	return len(data), nil
}

// syncedPrefixes is the content of SYNCED-PREFIXES. It is safe for concurrent use.
type syncedPrefixes struct {
	fileSystem vfs.FS
	directory  string
	file       vfs.File

	mutex sync.Mutex
	// prefixes is in the order of the last update.
	prefixes []logPrefix
	// tailID is zero unless LOG-TAIL may hold synced writes.
	tailID uint32
}

// openSyncedPrefixes returns kv.ErrCorrupt if isVerified is true and a synced byte is lost or changed.
func openSyncedPrefixes(fileSystem vfs.FS, directory string, names []string, isVerified bool) (*syncedPrefixes, error) {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, syncedPrefixesName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &syncedPrefixes{fileSystem: fileSystem, directory: directory, file: file}
	if isVerified {
		err = s.loadAndVerify()
	}
	if err == nil && s.tailID != 0 {
		err = s.recoverLogTail()
	}
	if err == nil {
		err = s.addManifests(names)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *syncedPrefixes) loadAndVerify() error {
	var sector [sectorBytes]byte
	if _, err := s.file.ReadAt(sector[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return convertError(err)
	}
	var stored [maxPrefixCount]logPrefix
	_, err := binary.Decode(sector[checksumBytes:], binary.LittleEndian, &stored)
	if err != nil || binary.LittleEndian.Uint32(sector[:]) != files.ComputeChecksum(sector[checksumBytes:]) {
		return fmt.Errorf("%w: %s is missing or fails its checksum", kv.ErrCorrupt, syncedPrefixesName)
	}
	s.tailID = binary.LittleEndian.Uint32(sector[tailIDOffset:])
	s.prefixes = slices.DeleteFunc(stored[:], func(prefix logPrefix) bool { return prefix.Length == 0 })
	for _, expected := range s.prefixes {
		if err := s.verifyPrefix(expected); err != nil {
			return err
		}
	}
	return nil
}

func (s *syncedPrefixes) verifyPrefix(expected logPrefix) error {
	actual, err := s.readPrefix(expected.ID, expected.Length)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return convertError(err)
	}
	if actual != expected {
		return fmt.Errorf("%w: %s does not begin with the %d bytes that were synced", kv.ErrCorrupt, expected.ID.formatName(), expected.Length)
	}
	return nil
}

// verifyManifests checks the manifests of an open store, which Pebble does not read again.
func (s *syncedPrefixes) verifyManifests() error {
	for _, expected := range s.listPrefixes() {
		if !expected.ID.IsManifest {
			continue
		}
		// Pebble may have removed the manifest since it was listed.
		err := s.verifyPrefix(expected)
		if err != nil && slices.ContainsFunc(s.listPrefixes(), func(listed logPrefix) bool { return listed.ID == expected.ID }) {
			return err
		}
	}
	return nil
}

// addManifests lists all that the manifests hold. Pebble acts on an edit whose sync was not yet
// recorded like on any other, and may keep the manifest for as long as the store is idle.
func (s *syncedPrefixes) addManifests(names []string) error {
	for _, name := range names {
		if id, isLog := parseLogName(name); isLog && id.IsManifest {
			prefix, err := s.readPrefix(id, 1<<62)
			if err == nil {
				err = syncPath(s.fileSystem, s.fileSystem.PathJoin(s.directory, name))
			}
			if err == nil {
				err = s.recordSync(prefix)
			}
			if err != nil {
				return convertError(err)
			}
		}
	}
	return nil
}

func (s *syncedPrefixes) readPrefix(id logID, maxLength int64) (logPrefix, error) {
	prefix := logPrefix{ID: id}
	file, err := s.fileSystem.Open(s.fileSystem.PathJoin(s.directory, id.formatName()))
	if err != nil {
		return prefix, err
	}
	_, err = io.Copy(&prefix, io.LimitReader(file, maxLength))
	return prefix, errors.Join(err, file.Close())
}

func (s *syncedPrefixes) listPrefixes() []logPrefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.prefixes)
}

// recordSync lists a prefix that is durable, as is its file's name.
func (s *syncedPrefixes) recordSync(prefix logPrefix) error {
	if err := s.replacePrefix(prefix); err != nil {
		return err
	}
	return s.file.SyncData()
}

// recordRemoval must return before the file is removed or renamed.
func (s *syncedPrefixes) recordRemoval(id logID) error {
	if err := s.replacePrefix(logPrefix{ID: id}); err != nil {
		return err
	}
	return s.file.SyncData()
}

// recordTailID names a LOG-TAIL that is durable, or none if id is zero.
func (s *syncedPrefixes) recordTailID(id uint32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tailID = id
	return errors.Join(s.writeSector(), s.file.SyncData())
}

func (s *syncedPrefixes) replacePrefix(prefix logPrefix) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefixes = slices.DeleteFunc(s.prefixes, func(listed logPrefix) bool { return listed.ID == prefix.ID })
	if prefix.Length > 0 {
		s.prefixes = append(s.prefixes[max(0, len(s.prefixes)+1-maxPrefixCount):], prefix)
	}
	return s.writeSector()
}

func (s *syncedPrefixes) writeSector() error {
	var sector [sectorBytes]byte
	if _, err := binary.Encode(sector[checksumBytes:], binary.LittleEndian, s.prefixes); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(sector[tailIDOffset:], s.tailID)
	binary.LittleEndian.PutUint32(sector[:], files.ComputeChecksum(sector[checksumBytes:]))
	_, err := s.file.WriteAt(sector[:], 0)
	return err
}

// Close syncs and closes the file.
func (s *syncedPrefixes) Close() error { return errors.Join(s.file.SyncData(), s.file.Close()) }

// syncPath syncs a file or a directory.
func syncPath(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
