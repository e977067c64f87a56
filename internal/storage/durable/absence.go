package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// CheckAbsent returns nil only if path is known not to exist, so that writing it replaces nothing.
func CheckAbsent(path string) error {
	_, err := os.Lstat(path)
	switch {
	case err == nil:
		return fmt.Errorf("%s already exists; choose a new path", path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// IsAbsent reports whether path is known not to exist.
func IsAbsent(path string) bool { return CheckAbsent(path) == nil }
