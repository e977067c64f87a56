package pebblekv

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// requestDirectIO makes the writes to file bypass the page cache, if its file system supports that.
func requestDirectIO(file vfs.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
