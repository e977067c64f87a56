package files

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateRange gives file disk space from start to end, without writing to it.
func allocateRange(file *os.File, start, end int64) error {
	request := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: end - start}
	if err := unix.FcntlFstore(file.Fd(), unix.F_PREALLOCATE, &request); err != nil {
		return err
	}
	return file.Truncate(end)
}
