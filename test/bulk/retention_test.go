package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// testRepetitionsAfterRetention shortens the retention for good.
func (d *deployment) testRepetitionsAfterRetention(t *testing.T) {
	content, deletion := drawContent(chunkBytes+10), attachment.Options{Collection: collection, Key: "deleted", IdempotencyKey: "deletion"}
	infos := map[string]*attachment.Info{}
	for _, key := range []string{"current", "replaced", "deleted"} {
		infos[key] = require.Value(d.putFile(t, key, "first", bytes.NewReader(content)))
	}
	require.Value(d.putFile(t, "replaced", "", bytes.NewReader(content)))
	deletedPosition := require.Value(attachment.Delete(newContext(t), d.client, deletion))

	directory, updates := d.GetCompanyDirectory(collection), filepath.Join(t.TempDir(), "updates")
	harness.RunCommand(t, "collection", "retain", "--collection", collection, "--versions=1s", "--dir", directory)
	harness.RunCommand(t, "company", "update", "--dir", directory, "--output", updates)
	harness.RunCommand(t, "dev", "apply", "--dir", d.Directory, updates)
	harness.WaitUntil(t, func() error {
		require.NoError(t, d.client.AdvanceRetention(newContext(t), collection))
		if _, err := d.client.GetAt(newContext(t), client.Query{Collection: collection, At: &deletedPosition}); !errors.Is(err, client.ErrHistoryPruned) {
			return fmt.Errorf("a read at position %d has the error %w, expected ErrHistoryPruned", deletedPosition, err)
		}
		return nil
	})

	if position, err := attachment.Delete(newContext(t), d.client, deletion); err != nil || position != deletedPosition {
		t.Errorf("the repeated deletion returned position %d and %v, expected %d", position, err, deletedPosition)
	}
	if info, err := d.putFile(t, "current", "first", bytes.NewReader(content)); err != nil || *info != *infos["current"] {
		t.Errorf("the repeated put returned %+v and %v, expected %+v", info, err, infos["current"])
	}
	if _, err := d.putFile(t, "current", "first", bytes.NewReader([]byte("other"))); !errors.As(err, new(*client.RefusedError)) {
		t.Errorf("other content under the same idempotency key returned %v, expected a refusal", err)
	}
	for _, key := range []string{"replaced", "deleted"} {
		_, err := d.putFile(t, key, "first", bytes.NewReader(content))
		if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Execution == nil || unknown.Execution.ID.Position != infos[key].Position {
			t.Errorf("the repeated put of %s returned %v, expected the execution at position %d", key, err, infos[key].Position)
		}
	}
}
