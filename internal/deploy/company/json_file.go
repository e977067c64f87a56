package company

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/storage/durable"
)

// readJSON decodes the file at path into value, whose format version is *version.
func readJSON(path string, value any, version *int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The decoder's error may quote a secret.
	if json.NewDecoder(io.LimitReader(file, maxFileBytes)).Decode(value) != nil {
		return fmt.Errorf("%s is truncated, exceeds %d bytes or is not the expected kind of JSON file", path, maxFileBytes)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s has format_version %d, expected %d", path, *version, formatVersion)
	}
	return nil
}

// writeJSON replaces path atomically and durably.
func writeJSON(path string, value any, mode fs.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if len(content) >= maxFileBytes {
		return fmt.Errorf("%s would have %d bytes, and cannot be read above %d; it is unchanged", path, len(content), maxFileBytes)
	}
	if err := durable.ReplaceFile(path, append(content, '\n'), mode); err != nil {
		return err
	}
	return durable.SyncPath(filepath.Dir(path))
}
