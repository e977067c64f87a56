package daemon

import (
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// detectMemoryBytes returns the machine's memory, or the container's limit if that is lower.
func detectMemoryBytes() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return defaultMemoryBytes
	}
	memoryBytes := int64(info.Totalram) * int64(info.Unit)
	content, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // Absent, or "max", without a limit.
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
		return min(memoryBytes, limit)
	}
	return memoryBytes
}

const hugePageBytes = 2 << 20

var hugePagesOnce sync.Once

// requestHugePages marks the heap's next byteCount bytes as eligible for transparent huge
// pages, which many kernels grant only on request, and faults them in in the background.
// The runtime keeps the mapping and reuses its lowest free addresses first.
//
// Both are hints that change no content. If the kernel refuses, pages are faulted in on use.
func requestHugePages(byteCount int64) {
	hugePagesOnce.Do(func() {
		region := make([]byte, byteCount) // A large allocation is page-aligned, and not touched.
		start := uintptr(unsafe.Pointer(unsafe.SliceData(region)))
		_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
		// The runtime now counts the region as released, and so will not release it again.
		debug.FreeOSMemory()
		go func() {
			for offset := uintptr(0); offset+hugePageBytes <= uintptr(byteCount); offset += hugePageBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+offset, hugePageBytes, unix.MADV_POPULATE_WRITE)
			}
		}()
	})
}

// requestHugeProgramPages asks the kernel to map the program's code and constants as huge pages. A node runs
// briefly after each wake-up, and much of that time goes to TLB misses. A kernel without that feature refuses.
func requestHugeProgramPages() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	executable, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode != 0 && mapping.Pathname == executable && !mapping.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
