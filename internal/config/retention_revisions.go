package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/storage/durable"
)

// RetentionRevisionsName is the file of an update that has its RetentionRevisions. They are not
// in the file UpdateName, because the nodes of v0.3.0 refuse an unknown field there.
const RetentionRevisionsName = "retention-revisions.json"

// RetentionRevisions has, by collection name, the revision of the first update with the present log retention.
type RetentionRevisions map[string]uint64

// LoadRetentionRevisions returns nil for an update without any, such as one of v0.3.0.
func LoadRetentionRevisions(updateDirectory string) (revisions RetentionRevisions, _ error) {
	err := loadUpdateFile(updateDirectory, RetentionRevisionsName, &revisions)
	return revisions, err
}

// Save adds r to the update in updateDirectory.
func (r RetentionRevisions) Save(updateDirectory string) error {
	return saveUpdateFile(updateDirectory, RetentionRevisionsName, r)
}

// loadUpdateFile leaves value unchanged if the update has no JSON file with name.
func loadUpdateFile(updateDirectory, name string, value any) error {
	path := filepath.Join(updateDirectory, name)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

// saveUpdateFile writes no file for an empty map.
func saveUpdateFile[M ~map[K]V, K comparable, V any](updateDirectory, name string, entries M) error {
	if len(entries) == 0 {
		return nil
	}
	content, err := json.Marshal(entries)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(updateDirectory, name), content, 0o600)
}
