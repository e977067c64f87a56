package files

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// TryReadAt implements AsyncFile. It must not overlap Close.
func (f *diskFile) TryReadAt(buffer []byte, offset int64) (isRead bool) {
	if !f.lacksNonblockingReads.Load() {
		byteCount, err := unix.Preadv2(int(f.file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		runtime.KeepAlive(f)
		if !errors.Is(err, errors.ErrUnsupported) {
			return err == nil && byteCount == len(buffer)
		}
		f.lacksNonblockingReads.Store(true)
	}
	return f.ReadAt(buffer, offset) == nil
}

// StartRead implements AsyncFile.
func (f *diskFile) StartRead(offset, byteCount int64) {
	_ = unix.Fadvise(int(f.file.Fd()), offset, byteCount, unix.FADV_WILLNEED) // It is only a hint.
	runtime.KeepAlive(f)
}
