//go:build !linux

package promises

import "testing"

func mountFileSystem(t *testing.T, _ string) (discardUnsyncedWrites func()) {
	t.Fatal("-discard-unsynced needs Linux")
	return nil
}
