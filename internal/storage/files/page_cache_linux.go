package files

import "golang.org/x/sys/unix"

// EvictPages asks the kernel to drop the synced pages of file, except for the last keptBytes. Later appends then reuse
// that memory, which on a virtual machine costs much less than touching new memory. See journal/process-tuning.md.
func EvictPages(file File, keptBytes int64) {
	if onDisk, isOnDisk := file.(*diskFile); isOnDisk && file.GetSize() > keptBytes {
		_ = unix.Fadvise(int(onDisk.file.Fd()), 0, file.GetSize()-keptBytes, unix.FADV_DONTNEED) // It is only a hint.
	}
}
