package updater

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/storage/durable"
)

// spool is the directory with the last update that the updater has accepted, under its ID. update.Apply works in that
// subdirectory, and what it leaves there shows the update's phase after a restart.
type spool struct {
	configPath string
	// receivedID is the update whose records may follow, with remainingBytes in up to remainingFileCount files.
	receivedID         string
	remainingBytes     int64
	remainingFileCount int
}

func (s *spool) getPath(id string) string { return filepath.Join(s.configPath+".updates", id) }

// createDirectory refuses an existing path that another user controls, since the node can create files beside its configuration.
func (s *spool) createDirectory() error {
	if err := os.Mkdir(s.getPath(""), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(s.getPath(""))
	if err == nil && (!info.IsDir() || info.Mode().Perm() != 0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s is not a directory of user %d with mode 0700; delete it", s.getPath(""), os.Geteuid())
	}
	return err
}

// readPhase never returns PhaseApplying.
func (s *spool) readPhase(id string) (Phase, error) {
	revision, err := parseRevision(id)
	if err != nil || durable.IsAbsent(s.getPath(id)) {
		return PhaseNotApplied, err
	}
	if !update.IsUnfinished(s.getPath(id)) {
		return PhaseApplied, nil
	}
	current, err := config.ReadNodeConfig(s.configPath)
	if err != nil || current.Revision != revision {
		return PhaseNotApplied, err
	}
	return PhaseInterrupted, nil
}

// storeEnvelope verifies the content of an envelope.FileName, and replaces the spool's update with it.
func (s *spool) storeEnvelope(id string, encoded []byte) error {
	sealed, err := envelope.Decode(encoded)
	if err != nil {
		return err
	}
	if formatID(sealed) != id {
		return errors.New("the update does not match its ID")
	}
	current, err := config.ReadNodeConfig(s.configPath)
	if err != nil {
		return err
	}
	content, err := update.OpenEnvelope(sealed, current)
	if err != nil {
		return err
	}
	if phase, err := s.readPhase(id); err != nil || phase != PhaseNotApplied {
		return errors.Join(errors.New("the node already has this update"), err)
	}
	if sealed.Revision <= current.Revision && !content.IsAfterTheft {
		return update.NewRevisionError(sealed.Revision, current)
	}
	if err := s.removeUpdates(); err != nil {
		return err
	}
	if content.RecordsBytes > 0 {
		// The encrypted and the decrypted records exist together.
		if err := update.CheckFreeSpace(s.getPath(""), 2*uint64(content.RecordsBytes)); err != nil {
			return err
		}
	}
	if err := durable.ReplaceDirectory(s.getPath(id), sealed.WriteFile); err != nil {
		return err
	}
	s.receivedID, s.remainingBytes, s.remainingFileCount = id, content.RecordsBytes, maxRecordsFileCount
	return nil
}

// storeRecords adds a file of imported records to the update of storeEnvelope. update.Apply verifies and syncs its own copy.
func (s *spool) storeRecords(id, relativePath string, byteCount int64, content io.Reader) error {
	switch {
	case id != s.receivedID:
		return errNotReceived
	case !recordsPathPattern.MatchString(relativePath):
		return fmt.Errorf("the name of a file of imported records does not match %s", recordsPathPattern)
	case byteCount < 0 || byteCount > s.remainingBytes || s.remainingFileCount == 0:
		return fmt.Errorf("the imported records exceed their signed size, or %d files", maxRecordsFileCount)
	}
	s.remainingBytes, s.remainingFileCount = s.remainingBytes-byteCount, s.remainingFileCount-1
	path := filepath.Join(s.getPath(id), relativePath)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, content, byteCount)
	return errors.Join(err, file.Close())
}

func (s *spool) removeUpdates() error {
	s.receivedID = ""
	entries, err := os.ReadDir(s.getPath(""))
	for _, entry := range entries {
		// The rename keeps a partly deleted update from looking applied.
		deletedPath := s.getPath("deleted")
		if entry.Name() != filepath.Base(deletedPath) {
			err = errors.Join(err, os.RemoveAll(deletedPath), os.Rename(s.getPath(entry.Name()), deletedPath))
		}
		err = errors.Join(err, os.RemoveAll(deletedPath))
	}
	return err
}
