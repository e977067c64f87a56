package daemon

import "golang.org/x/sys/unix"

func detectMemoryBytes() int64 {
	memoryBytes, err := unix.SysctlUint64("hw.memsize")
	if err != nil {
		return defaultMemoryBytes
	}
	return int64(memoryBytes)
}

// requestHugePages does nothing, since macOS has no transparent huge pages.
func requestHugePages(int64) {}

func requestHugeProgramPages() {}
