package durable

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamedFile returns a file in directory that vanishes with its process unless linkUnnamedFile names it.
func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(formatDescriptorPath(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// linkUnnamedFile fails with fs.ErrExist if path exists. It goes through /proc, because AT_EMPTY_PATH needs a capability.
func linkUnnamedFile(file *os.File, path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, formatDescriptorPath(file), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.PathError{Op: "create", Path: path, Err: err}
	}
	// The earlier sync stored a link count of zero, and that of the directory need not include the inode.
	return file.Sync()
}

func formatDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }
