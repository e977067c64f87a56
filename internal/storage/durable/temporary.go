package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

func formatTemporaryPrefix(path string) string { return "." + filepath.Base(path) + ".cordon-" }

// createTemporaryFile returns a hidden file beside path, which is locked until it is closed.
func createTemporaryFile(path string) (*os.File, error) {
	removeAbandonedFiles(path)
	for {
		file, err := os.CreateTemp(filepath.Dir(path), formatTemporaryPrefix(path)+"*")
		if err != nil {
			return nil, err
		}
		// Until the lock is held, removeAbandonedFiles of another process may take the file.
		// Any other error means that the file system has no locks, so that nobody removes it.
		isOwned := false
		if !errors.Is(tryLockFile(file), syscall.EWOULDBLOCK) {
			isOwned, err = isLinkedAtName(file)
		}
		if isOwned {
			return file, nil
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

func tryLockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// removeAbandonedFiles removes the temporary files of path that killed processes left. It ignores errors,
// because an unlistable directory or another user's file must not prevent the write.
func removeAbandonedFiles(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	prefix := formatTemporaryPrefix(path)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		if file, err := os.OpenFile(filepath.Join(filepath.Dir(path), entry.Name()), os.O_RDWR|syscall.O_NOFOLLOW, 0); err == nil {
			if tryLockFile(file) == nil {
				_ = os.Remove(file.Name())
			}
			_ = file.Close()
		}
	}
}
