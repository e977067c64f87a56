package files

import (
	"syscall"
	"testing"
)

func TestFreeBlocksAreCountedInFragments(t *testing.T) {
	if blockBytes := getCountedBlockBytes(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); blockBytes != 4096 {
		t.Errorf("blockBytes = %d, expected 4096", blockBytes)
	}
}
