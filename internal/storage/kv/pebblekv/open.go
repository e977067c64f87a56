package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	formatMarkerPrefix = "CORDON-FORMAT-"
	formatVersion      = "2"
	formatMarker       = formatMarkerPrefix + formatVersion
)

// ErrUnknownFormat is returned by Open for a store in another format version.
var ErrUnknownFormat = errors.New("unknown storage format")

// Open opens the store in directory, creating both if necessary.
func Open(directory string, options Options) (*Store, error) {
	return openStore(directory, options, (*Store).openDirectory)
}

func openStore(directory string, options Options, open func(*Store, string, Options) error) (*Store, error) {
	store := &Store{
		fileSystem:      cmp.Or(options.FileSystem, vfs.Default),
		files:           files.NewDiskDirectory(directory),
		fileMemoryBytes: options.FileMemoryBytes,
	}
	if err := open(store, filepath.Clean(directory), options); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", directory, errors.Join(err, store.Close()))
	}
	return store, nil
}

func (s *Store) openDirectory(directory string, options Options) (err error) {
	if err := s.lockDirectory(directory); err != nil {
		return err
	}
	names, err := s.fileSystem.List(directory)
	if err != nil {
		return err
	}
	marker, err := findFormatMarker(names)
	if err != nil {
		return err
	}
	s.directory = directory
	if options.IsReadOnly && marker != formatMarker {
		return fmt.Errorf("%w: the file %s is missing", ErrUnknownFormat, formatMarker)
	}
	hasLostMarker := marker == "" && !options.isBackup && s.hasWrittenFiles(directory, names)
	if marker != "" || hasLostMarker {
		if err := checkPebbleMarkers(names); err != nil {
			return err
		}
	}
	if s.prefixes, err = openSyncedPrefixes(s.fileSystem, directory, names, marker == formatMarker || hasLostMarker); err != nil {
		return err
	}
	// Pebble writes its options without a checksum, needs nothing from them, and fails if it cannot parse them.
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, s.fileSystem.Remove(s.fileSystem.PathJoin(directory, name)))
		}
	}
	if err != nil {
		return err
	}
	if err := s.openDatabase(directory, options); err != nil || marker == formatMarker {
		return err
	}
	// The marker asserts that SYNCED-PREFIXES exists.
	if err := syncPath(s.fileSystem, directory); err != nil {
		return err
	}
	if marker == format1Marker {
		err = s.upgradeFormat1(directory)
	} else {
		err = s.createMarker(formatMarker)
	}
	return errors.Join(err, syncPath(s.fileSystem, directory))
}

func (s *Store) lockDirectory(directory string) (err error) {
	if err := createDirectory(s.fileSystem, directory); err != nil {
		return err
	}
	if s.lock, err = pebble.LockDirectory(directory, s.fileSystem); errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("another process holds the directory lock: %w", syscall.EAGAIN)
	}
	return err
}

// createDirectory durably creates directory and its missing parents.
func createDirectory(fileSystem vfs.FS, directory string) error {
	parent := filepath.Dir(directory)
	if _, err := fileSystem.Stat(directory); err == nil || parent == directory {
		return err
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	return errors.Join(fileSystem.MkdirAll(directory, 0o700), syncPath(fileSystem, parent))
}

func (s *Store) openDatabase(directory string, options Options) (err error) {
	s.reporter = &reporter{logger: cmp.Or(options.Logger, slog.Default()), onFatal: options.OnFatal}
	fileSystem := failStopFS{FS: s.fileSystem, directory: directory, reporter: s.reporter, prefixes: s.prefixes, tail: &s.tail, rewriter: &s.rewriter}
	pebbleOptions := options.buildPebbleOptions()
	pebbleOptions.FS, pebbleOptions.Lock, pebbleOptions.Logger = fileSystem, s.lock, s.reporter
	pebbleOptions.EventListener = s.reporter.buildEventListener()
	pebbleOptions.EventListener.CompactionBegin = fileSystem.checkCompactionInputs
	pebbleOptions.Experimental.ValueSeparationPolicy = s.rewriter.wrapSeparationPolicy(pebbleOptions.Experimental.ValueSeparationPolicy)
	s.rewriter.closing, s.rewriter.cancel = context.WithCancel(context.Background())
	s.database, err = pebble.Open(directory, pebbleOptions)
	return convertError(err)
}

// findFormatMarker returns the name of the format marker, or "" if there is none.
func findFormatMarker(names []string) (marker string, err error) {
	for _, name := range names {
		if version, isMarker := strings.CutPrefix(name, formatMarkerPrefix); name == formatMarker || name == format1Marker {
			// If a power loss has left both names of the renamed marker, the upgrade runs again.
			if marker != format1Marker {
				marker = name
			}
		} else if isMarker && !isApprovalMarker(name) {
			return "", fmt.Errorf("%w: found version %q, this program reads versions up to \"%d\"", ErrUnknownFormat, version, newestFormat)
		}
	}
	return marker, nil
}

// hasWrittenFiles reports whether there is a table or a nonempty write-ahead log, which an unfinished creation never leaves.
func (s *Store) hasWrittenFiles(directory string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		if id, isLog := parseLogName(name); isLog && !id.IsManifest {
			info, err := s.fileSystem.Stat(s.fileSystem.PathJoin(directory, name))
			return err != nil || info.Size() > 0
		}
		return strings.HasSuffix(name, ".sst")
	})
}

// checkPebbleMarkers returns kv.ErrCorrupt if one of Pebble's markers is missing, without which the store would pass for a new one.
func checkPebbleMarkers(names []string) error {
	for _, prefix := range []string{"marker.manifest.", "marker.format-version."} {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			return fmt.Errorf("%w: the file %s* is missing", kv.ErrCorrupt, prefix)
		}
	}
	return nil
}

func (s *Store) createMarker(name string) error {
	marker, err := s.fileSystem.Create(s.fileSystem.PathJoin(s.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close())
}
