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
	path := filepath.Join(updateDirectory, RetentionRevisionsName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &revisions)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	return revisions, nil
}

// Save adds r to the update in updateDirectory.
func (r RetentionRevisions) Save(updateDirectory string) error {
	if len(r) == 0 {
		return nil
	}
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(updateDirectory, RetentionRevisionsName), content, 0o600)
}
