package config

import (
	"fmt"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// LoadRevocations reads a file of signed revocations.
func LoadRevocations(path string) (*wire.RevocationFile, error) {
	file := &wire.RevocationFile{}
	if err := readFile(path, file); err != nil {
		return nil, fmt.Errorf("load revocations %s: %w", path, err)
	}
	return file, nil
}

// SaveRevocations sets the format version of file and writes it to path.
func SaveRevocations(path string, file *wire.RevocationFile) error {
	return SaveRevocationsAfter(path, file, func() error { return nil })
}

// SaveRevocationsAfter is SaveRevocations that calls beforeRename when only the rename of the synced file to path remains.
func SaveRevocationsAfter(path string, file *wire.RevocationFile, beforeRename func() error) error {
	file.FormatVersion = FormatVersion
	content, err := encodeMessage(file)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = durable.ReplaceFileAfter(path, content, 0o600, beforeRename)
	}
	if err != nil {
		return fmt.Errorf("save revocations %s: %w", path, err)
	}
	return nil
}
