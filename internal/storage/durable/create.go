package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CheckCreatable returns an error if path exists, or if no file can be created in its directory.
func CheckCreatable(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	}
	file, err := createTemporaryFile(path)
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(file.Name()), file.Close())
}

// CreateFileWith durably creates path with mode 0600 and the output of write. The file has that name only once it is
// complete. If path exists, it is unchanged and the error is fs.ErrExist.
func CreateFileWith(path string, write func(*os.File) error) error {
	if err := CheckCreatable(path); err != nil {
		return err
	}
	if err := installFile(path, write, renameExclusively); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

func renameExclusively(oldPath, newPath string) error {
	switch err := os.Link(oldPath, newPath); {
	case err == nil:
		return os.Remove(oldPath)
	case IsAbsent(newPath):
		// The file system has no hard links.
		return os.Rename(oldPath, newPath)
	default:
		return err
	}
}
