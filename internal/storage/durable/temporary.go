package durable

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// temporaryNamePattern matches the names of formatTemporaryPrefix with the number that os.CreateTemp appends.
var temporaryNamePattern = regexp.MustCompile(`^\..+\.cordon-\d+$`)

func formatTemporaryPrefix(path string) string { return "." + filepath.Base(path) + ".cordon-" }

// temporaryFile is the future content of targetPath. Where the file system allows, it has no name while it is incomplete.
type temporaryFile struct {
	*os.File
	// hiddenPath is its temporary name, if it has one. The file is locked for that time.
	hiddenPath, targetPath string
}

func createTemporaryFile(path string) (*temporaryFile, error) {
	removeAbandonedFiles(filepath.Dir(path))
	if file, err := createUnnamedFile(filepath.Dir(path)); err == nil {
		return &temporaryFile{File: file, targetPath: path}, nil
	}
	return createHiddenFile(path)
}

// linkHiddenName gives the complete file the name that a rename needs, since a link replaces nothing.
func (f *temporaryFile) linkHiddenName() error {
	if f.hiddenPath != "" {
		return nil
	}
	_ = tryLockFile(f.File) // Without locks, removeAbandonedFiles removes nothing.
	hiddenPath := filepath.Join(filepath.Dir(f.targetPath), fmt.Sprint(formatTemporaryPrefix(f.targetPath), rand.Uint64()))
	err := linkUnnamedFile(f.File, hiddenPath)
	if err == nil {
		f.hiddenPath = hiddenPath
	}
	return err
}

func (f *temporaryFile) replaceTarget() error {
	if err := f.linkHiddenName(); err != nil {
		return err
	}
	err := os.Rename(f.hiddenPath, f.targetPath)
	if err == nil {
		f.hiddenPath = ""
	}
	return err
}

// createTarget fails with fs.ErrExist if targetPath exists.
func (f *temporaryFile) createTarget() error {
	if f.hiddenPath == "" {
		return linkUnnamedFile(f.File, f.targetPath)
	}
	err := os.Link(f.hiddenPath, f.targetPath)
	if err != nil && IsAbsent(f.targetPath) {
		return f.replaceTarget() // The file system has no hard links.
	}
	return err
}

// removeAndClose removes the temporary name first, because Close releases the lock.
func (f *temporaryFile) removeAndClose() (err error) {
	if f.hiddenPath != "" {
		err = os.Remove(f.hiddenPath)
	}
	return errors.Join(err, f.Close())
}

// createHiddenFile returns a locked file beside path.
func createHiddenFile(path string) (*temporaryFile, error) {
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
			return &temporaryFile{file, file.Name(), path}, nil
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

func tryLockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// removeAbandonedFiles removes the temporary files in directory that killed processes left. It ignores errors,
// because an unlistable directory or another user's file must not prevent the write.
func removeAbandonedFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !temporaryNamePattern.MatchString(entry.Name()) {
			continue
		}
		if file, err := os.OpenFile(filepath.Join(directory, entry.Name()), os.O_RDWR|syscall.O_NOFOLLOW, 0); err == nil {
			if tryLockFile(file) == nil {
				_ = os.Remove(file.Name())
			}
			_ = file.Close()
		}
	}
}
