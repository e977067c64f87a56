package files

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateRange gives file disk space from start to end, without writing to it.
func allocateRange(file *os.File, start, end int64) error {
	return unix.Fallocate(int(file.Fd()), 0, start, end-start)
}
