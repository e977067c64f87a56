package daemon_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/storage/durable"
)

func TestStartDeletesTheStoreOfAKilledRestore(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	paths := []string{n.getPath("data.partial"), n.getPath("data/successor.partial")}
	for _, path := range paths {
		requireNoError(t, errors.Join(os.MkdirAll(path, 0o700), os.WriteFile(filepath.Join(path, "values"), []byte("record"), 0o600)))
	}
	n.stopProcess(n.startProcess(noFault))
	for _, path := range paths {
		if !durable.IsAbsent(path) {
			t.Errorf("%s remains after a start", path)
		}
	}
}
