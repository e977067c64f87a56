package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/storage/durable"
)

// Reserve is the path of a file without content that keeps disk space allocated for a later use. Its name lacks
// diskSuffix, so no listing or backup includes it. Deleting it loses no data.
type Reserve string

// ReserveSuffix ends the name of each Reserve.
const ReserveSuffix = ".reserve"

// GetReserve returns the directory's reserve with name, which need not exist.
func (d *DiskDirectory) GetReserve(name string) Reserve {
	return Reserve(filepath.Join(d.path, name+ReserveSuffix))
}

// MeasureBytes returns the space that the reserve holds. A copy of the file may have its length and hold nothing.
func (r Reserve) MeasureBytes() uint64 {
	var status syscall.Stat_t
	if syscall.Stat(string(r), &status) != nil || status.Blocks*512 < status.Size {
		return 0
	}
	return uint64(status.Size)
}

// Resize makes the reserve hold byteCount bytes. If those do not fit, it holds as much as before.
func (r Reserve) Resize(byteCount uint64) error {
	heldBytes := r.MeasureBytes()
	if byteCount == heldBytes {
		return nil
	}
	file, err := os.OpenFile(string(r), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = file.Truncate(int64(min(byteCount, heldBytes))); err == nil && byteCount > heldBytes {
		if err = allocateRange(file, int64(heldBytes), int64(byteCount)); err != nil {
			// ext4 keeps the part that did fit.
			err = errors.Join(err, file.Truncate(int64(heldBytes)))
		}
	}
	return errors.Join(err, file.Close())
}

// Release durably deletes the reserve, if it exists.
func (r Reserve) Release() error {
	if err := os.Remove(string(r)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncPath(filepath.Dir(string(r)))
}
