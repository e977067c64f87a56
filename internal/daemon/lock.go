package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GetLockPath returns the file on which a running node holds a POSIX write lock.
// It is outside dataDirectory, which may be replaced.
func GetLockPath(dataDirectory string) string { return filepath.Clean(dataDirectory) + ".lock" }

// commandLockLength is the number of bytes that a command locks while it uses a stopped node's store. A node locks the whole file.
const commandLockLength = 1

// FindLockHolder returns the ID of the process that runs the node with dataDirectory or
// uses its store, or 0 if none does. That process itself must not call it:
// closing any descriptor of a file releases the process's POSIX locks on it.
func FindLockHolder(dataDirectory string) (pid int, err error) {
	lock, err := findLock(dataDirectory)
	return int(lock.Pid), err
}

// findLock returns the zero value if no other process has the lock.
func findLock(dataDirectory string) (unix.Flock_t, error) {
	var none unix.Flock_t
	file, err := os.Open(GetLockPath(dataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	if err != nil {
		return none, err
	}
	defer func() { _ = file.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return none, fmt.Errorf("query lock %s: %w", file.Name(), err)
	}
	if lock.Type == unix.F_UNLCK {
		return none, nil
	}
	if lock.Pid <= 0 {
		return none, fmt.Errorf("lock %s is held by a process on another host or in another PID namespace", file.Name())
	}
	return lock, nil
}

// acquireLock returns the locked file of a node that starts. Closing it releases the lock.
func acquireLock(dataDirectory string) (*os.File, error) { return lockBytes(dataDirectory, 0) }

// acquireCommandLock is acquireLock for a command that uses the store of a stopped node.
func acquireCommandLock(dataDirectory string) (*os.File, error) {
	return lockBytes(dataDirectory, commandLockLength)
}

func lockBytes(dataDirectory string, length int64) (*os.File, error) {
	path := GetLockPath(dataDirectory)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: length}); err == nil {
		return file, nil
	}
	_ = file.Close()
	switch lock, _ := findLock(dataDirectory); {
	case lock.Len == commandLockLength:
		return nil, fmt.Errorf("a command such as \"cordon node backup\" is using the stopped node's store as process %d, which holds %s; repeat this once it has ended",
			lock.Pid, path)
	case lock.Pid != 0:
		return nil, fmt.Errorf("node is already running as process %d, which holds %s", lock.Pid, path)
	}
	return nil, fmt.Errorf("lock %s: %w", path, err)
}
