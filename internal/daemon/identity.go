package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
)

// An orderer's data directory has an identity file, which holds that file's own inode number and birth time. A copy of
// the file has others. The orderer replaces the file whenever it starts or stops, so that the content of an earlier one
// does not match either. A snapshot of the volume or the file system preserves both numbers, and is not detected.
// The device number is omitted, since it can change at each boot.

// IdentityFileName is the name of the identity file.
const IdentityFileName = "IDENTITY"

// CopiedStoreWarning is the log message of an orderer that does not trust the voting records in its store.
const CopiedStoreWarning = "the data directory is a copy, was changed after a crash, or comes from v0.2.0 or earlier; recovering its voting records from the peers"

// createMissingIdentity runs before anything writes a voting record. A store that has run without an identity file, as under v0.2.0, may be a copy.
func (d *daemon) createMissingIdentity(store kv.Store) error {
	if !durable.IsAbsent(filepath.Join(d.config.DataDirectory, IdentityFileName)) {
		return nil
	}
	hasUsedRecords, err := orderer.HasUsedVotingRecords(store)
	switch {
	case err != nil:
		return err
	case hasUsedRecords:
		return invalidateStoreIdentity(d.config.DataDirectory)
	default:
		d.renewStoreIdentity()
		return nil
	}
}

// checkStoreIdentity durably marks the voting records in store as copied if the identity file does not match.
func (d *daemon) checkStoreIdentity(store kv.Store) error {
	isCopy, err := isCopiedDirectory(d.config.DataDirectory)
	if isCopy {
		d.logger.Warn(CopiedStoreWarning)
		err = orderer.MarkVotesCopied(store)
	}
	if err == nil {
		d.renewStoreIdentity()
	}
	return err
}

// renewStoreIdentity only logs a failure, as on a full disk. The previous file then stays.
func (d *daemon) renewStoreIdentity() {
	if err := WriteIdentityFile(d.config.DataDirectory); err != nil {
		d.logger.Warn("keeping the data directory's identity file", "cause", err)
	}
}

// WriteIdentityFile makes directory count as the original.
func WriteIdentityFile(directory string) error { return writeIdentityFile(directory, readFileIdentity) }

// IsOriginalDirectory reports whether directory has an identity file, and is no copy.
func IsOriginalDirectory(directory string) (bool, error) {
	isCopy, err := isCopiedDirectory(directory)
	return !isCopy && !durable.IsAbsent(filepath.Join(directory, IdentityFileName)), err
}

// isCopiedDirectory returns false for a directory without an identity file, such as a new one.
func isCopiedDirectory(directory string) (bool, error) {
	file, err := os.Open(filepath.Join(directory, IdentityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	actual, err := readFileIdentity(file)
	if err != nil {
		return false, err
	}
	recorded, _ := os.ReadFile(file.Name()) // Unreadable content counts as a mismatch, which is safe.
	if string(recorded) != actual {
		return true, nil
	}
	return isOverwrittenDirectory(directory)
}

// invalidateStoreIdentity makes directory count as a copy.
func invalidateStoreIdentity(directory string) error {
	return writeIdentityFile(directory, func(*os.File) (string, error) { return "", nil })
}

func writeIdentityFile(directory string, getIdentity func(*os.File) (string, error)) error {
	err := durable.ReplaceOpenFile(filepath.Join(directory, IdentityFileName), func(file *os.File) error {
		identity, err := getIdentity(file)
		if err == nil {
			_, err = file.WriteString(identity)
		}
		return err
	})
	if err != nil {
		return err
	}
	return durable.SyncPath(directory)
}
