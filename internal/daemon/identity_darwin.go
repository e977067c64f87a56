package daemon

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// readFileIdentity returns the inode number and the birth time of file.
func readFileIdentity(file *os.File) (string, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return "", &os.PathError{Op: "fstat", Path: file.Name(), Err: err}
	}
	return fmt.Sprintln(status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}
