package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

func TestRewriteLeavesNoDeletedEntryInAnyFile(t *testing.T) {
	secret := []byte("diagnosis-of-the-patient")
	deleteAndRewrite := func(store *Store) error {
		var batch kv.Batch
		batch.DeleteRange([]byte("b"), []byte("c"))
		err := store.Apply(&batch)
		for isFinished, hasEnded := store.StartRewrite(), false; err == nil && !hasEnded; time.Sleep(time.Millisecond) {
			hasEnded, err = isFinished()
		}
		return err
	}
	for name, test := range map[string]struct {
		options     Options
		eraseSecret func(*Store) error
	}{
		"excised from a table": {RecordOptions(), func(store *Store) error {
			return errors.Join(store.Excise([]byte("b"), []byte("c")), store.RewriteExcisedTables(t.Context()))
		}},
		"deleted from a blob file": {LogOptions(), deleteAndRewrite},
		"deleted from recycled write-ahead logs": {LogOptions(), func(store *Store) (err error) {
			for range 4 {
				var batch kv.Batch
				batch.Set([]byte("b"), 0, bytes.Repeat(secret, 400))
				err = errors.Join(err, store.Apply(&batch), store.Sync(), store.database.Flush())
			}
			return errors.Join(err, deleteAndRewrite(store))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openTestStore(t, directory, test.options)
			var batch kv.Batch
			batch.Set([]byte("a"), 0, make([]byte, 1000))
			batch.Set([]byte("b"), 0, bytes.Repeat(secret, 40))
			batch.Set([]byte("c"), 0, make([]byte, 1000))
			require.NoError(t, errors.Join(store.Apply(&batch), store.database.Compact(t.Context(), appendPrefix(nil, nil), appendPrefix(nil, []byte("z")), false), store.Close()))
			store = openTestStore(t, directory, test.options)
			require.NoError(t, test.eraseSecret(store))
			for _, entry := range require.Value(os.ReadDir(directory)) {
				// Pebble may still be deleting a log.
				if content, _ := os.ReadFile(filepath.Join(directory, entry.Name())); bytes.Contains(content, secret) {
					t.Errorf("%s has the deleted value", entry.Name())
				}
			}
			var keys string
			require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
				keys += fmt.Sprintf("%s:%d ", entry.Key, len(entry.Value))
				return true
			}))
			if require.NoError(t, store.Close()); keys != "a:1000 c:1000 " {
				t.Errorf("the store has %q, expected only the other two entries", keys)
			}
		})
	}
}
