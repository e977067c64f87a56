package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ReservePath is [CheckCreatable], and also fails every other ReservePath of path until release is called or the
// process ends. It locks a hidden file beside path.
func ReservePath(path string) (release func(), err error) {
	lockPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".reserved")
	for {
		file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
		if err != nil {
			return nil, err
		}
		// Any other error means that the file system has no locks, which must not prevent the creation of path.
		if err := tryLockFile(file); errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, errors.Join(fmt.Errorf("another process is creating %s", path), file.Close())
		}
		// The previous holder may have removed the file between OpenFile and Flock.
		if isLinked, err := isLinkedAtName(file); !isLinked {
			if err := errors.Join(err, file.Close()); err != nil {
				return nil, err
			}
			continue
		}
		// An unlocked file that remains blocks nothing.
		release = func() { _, _ = os.Remove(lockPath), file.Close() }
		if err := CheckCreatable(path); err != nil {
			release()
			return nil, err
		}
		return release, nil
	}
}

// isLinkedAtName reports whether the name with which file was opened still refers to it.
func isLinkedAtName(file *os.File) (bool, error) {
	opened, err := file.Stat()
	if err != nil {
		return false, err
	}
	named, err := os.Lstat(file.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && os.SameFile(opened, named), err
}
