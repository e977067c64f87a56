package daemon

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// readFileIdentity returns the inode number and the birth time of file. That time is zero if the file system has none.
func readFileIdentity(file *os.File) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", &os.PathError{Op: "statx", Path: file.Name(), Err: err}
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = unix.StatxTimestamp{}
	}
	return fmt.Sprintln(status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
