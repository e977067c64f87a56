package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const (
	// ReportName is the file in a backup directory that repeats the manifest's report, for an operator who has only that file at hand.
	ReportName   = "report.json"
	manifestName = "manifest"
	chunksName   = "chunks"
	lockName     = "backup.lock"

	formatVersion = 1
	// maxManifestBytes suffices for a store of 30 TB.
	maxManifestBytes = 1 << 29
)

// Directory is a backup directory, locked until Close.
type Directory struct {
	path     string
	lockFile *os.File
	// manifest is nil until the first update has finished.
	manifest *wire.BackupManifest
}

// Open opens a complete backup for reading. Any number of readers exclude an update.
func Open(path string) (*Directory, error) {
	if durable.IsAbsent(filepath.Join(path, manifestName)) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no file %q", path, manifestName)
	}
	return openLocked(path, os.O_RDONLY, syscall.LOCK_SH)
}

// OpenForUpdate opens the backup directory at path, which may also be empty or absent.
func OpenForUpdate(path string) (*Directory, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	if len(entries) > 0 && durable.IsAbsent(filepath.Join(path, lockName)) {
		return nil, fmt.Errorf("%s is neither empty nor a backup directory", path)
	}
	return openLocked(path, os.O_RDWR, syscall.LOCK_EX)
}

func openLocked(path string, openFlag, lockMode int) (*Directory, error) {
	lockFile, err := os.OpenFile(filepath.Join(path, lockName), openFlag|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	d := &Directory{path: path, lockFile: lockFile}
	if err = syscall.Flock(int(lockFile.Fd()), lockMode|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("another command is using it: %w", err)
	} else if !durable.IsAbsent(filepath.Join(path, manifestName)) {
		d.manifest, err = readManifest(filepath.Join(path, manifestName))
	}
	if err != nil {
		d.Close()
		return nil, fmt.Errorf("backup %s: %w", path, err)
	}
	return d, nil
}

// LoadReport reads the report of the backup directory at path from its manifest, or else the report in the file at path.
func LoadReport(path string) (*wire.StoreReport, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return config.LoadStoreReport(path)
	}
	if manifestPath := filepath.Join(path, manifestName); !durable.IsAbsent(manifestPath) {
		manifest, err := readManifest(manifestPath)
		return manifest.GetReport(), err
	}
	return config.LoadStoreReport(filepath.Join(path, ReportName))
}

// Close releases the lock.
func (d *Directory) Close() {
	// Closing alone leaves the lock to a child process that has not called exec yet.
	_ = syscall.Flock(int(d.lockFile.Fd()), syscall.LOCK_UN)
	_ = d.lockFile.Close()
}

// GetReport returns the report of the last update, or nil.
func (d *Directory) GetReport() *wire.StoreReport { return d.manifest.GetReport() }

// CountBytes returns the size of the store's files.
func (d *Directory) CountBytes() (byteCount int64) {
	for _, file := range d.manifest.GetFiles() {
		byteCount += file.ByteCount
	}
	return byteCount
}

// readManifest reads a file that holds the SHA-256 of an encoded manifest, and then that manifest.
func readManifest(path string) (*wire.BackupManifest, error) {
	content, err := boundedfile.Read(path, maxManifestBytes)
	if err != nil {
		return nil, err
	}
	encoded, manifest := content[min(len(content), sha256.Size):], &wire.BackupManifest{}
	if hash := sha256.Sum256(encoded); !bytes.HasPrefix(content, hash[:]) || manifest.UnmarshalVT(encoded) != nil {
		return nil, errors.New("the manifest fails its checksum")
	}
	if manifest.FormatVersion != formatVersion {
		return nil, fmt.Errorf("the manifest has format version %d, and this program reads version %d", manifest.FormatVersion, formatVersion)
	}
	for _, file := range manifest.Files {
		if !filepath.IsLocal(file.Name) || int64(len(file.ChunkHashes)) != countChunks(file.ByteCount)*sha256.Size {
			return nil, fmt.Errorf("the manifest's file %.80q has an invalid name or number of chunks", file.Name)
		}
	}
	return manifest, nil
}

// commitManifest removes the previous report first, so that the file ReportName is the manifest's or absent.
func (d *Directory) commitManifest(manifest *wire.BackupManifest) error {
	if err := errors.Join(os.RemoveAll(filepath.Join(d.path, ReportName)), durable.SyncPath(d.path)); err != nil {
		return err
	}
	encoded := wire.Encode(manifest)
	hash := sha256.Sum256(encoded)
	if err := durable.ReplaceFile(filepath.Join(d.path, manifestName), append(hash[:], encoded...), 0o600); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncPath(d.path), durable.SyncPath(filepath.Join(d.path, ".."))); err != nil {
		return err
	}
	d.manifest = manifest
	return d.saveReport()
}

func (d *Directory) saveReport() error {
	return config.SaveStoreReport(filepath.Join(d.path, ReportName), d.GetReport())
}
