package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// StagedDirectory is a complete and durable directory that does not have its final name yet.
type StagedDirectory struct {
	// StagingPath is the directory's location until Commit.
	StagingPath string
	finalPath   string
}

// GetStagingPath returns the directory in which StageDirectory prepares path.
func GetStagingPath(path string) string { return filepath.Clean(path) + ".partial" }

// StageDirectory creates GetStagingPath(path), which must not exist, lets write fill it, and syncs it.
// If that fails, it removes the directory again.
func StageDirectory(path string, write func(stagingPath string) error) (*StagedDirectory, error) {
	stagingPath := GetStagingPath(path)
	if err := errors.Join(os.MkdirAll(filepath.Dir(stagingPath), 0o700), os.Mkdir(stagingPath, 0o700)); err != nil {
		return nil, err
	}
	err := write(stagingPath)
	if err == nil {
		err = SyncTree(stagingPath)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(stagingPath))
	}
	return &StagedDirectory{StagingPath: stagingPath, finalPath: filepath.Clean(path)}, nil
}

// Commit durably gives the directory its final name.
func (d *StagedDirectory) Commit() error {
	if err := os.Rename(d.StagingPath, d.finalPath); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(d.finalPath))
}

// ReplaceDirectory replaces path, which may be absent, with the directory that write fills. It discards the remains
// of an interrupted call. If write fails, path is unchanged. A crash never leaves a part of the new content at path.
func ReplaceDirectory(path string, write func(stagingPath string) error) error {
	if err := os.RemoveAll(GetStagingPath(path)); err != nil {
		return err
	}
	staged, err := StageDirectory(path, write)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return staged.Commit()
}
