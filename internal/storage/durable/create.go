package durable

import (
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
	return file.removeAndClose()
}

// CreateFileWith durably creates path with mode 0600 and the output of write. The file has that name only once it is
// complete. If path exists, it is unchanged and the error is fs.ErrExist.
func CreateFileWith(path string, write func(*os.File) error) error {
	if err := CheckCreatable(path); err != nil {
		return err
	}
	if err := installFile(path, write, (*temporaryFile).createTarget); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}
