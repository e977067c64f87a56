package daemon

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/ledger"
)

// defaultMemoryBytes is assumed if the machine's memory cannot be determined.
const defaultMemoryBytes = 4 << 30

// From oversubscribedNodesPerCore, a node waits for a core longer than for a system call,
// and a second processor only adds wake-ups. See journal/one-machine.md.
const oversubscribedNodesPerCore = 8

const minBallastBytes = 8 << 20

type hardware struct {
	coreCount   int
	memoryBytes int64
	// dataLimitBytes is RLIMIT_DATA, which applies to each process, or 0 if there is none.
	dataLimitBytes int64
}

func detectHardware() hardware {
	// The runtime's default accounts for CPU affinity and cgroup limits.
	return hardware{coreCount: runtime.GOMAXPROCS(0), memoryBytes: detectMemoryBytes(), dataLimitBytes: detectDataLimitBytes()}
}

func detectDataLimitBytes() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &limit) != nil || limit.Cur >= math.MaxInt64 {
		return 0
	}
	return int64(limit.Cur)
}

// budget is one node's share of its machine.
type budget struct {
	processorCount int
	// ballastBytes is how much the heap may grow between collections, in addition
	// to its live size. A node's live heap is small, and would be collected constantly.
	ballastBytes     int64
	memoryLimitBytes int64
	// storeBytes bounds an executor's memtables and caches. They are on the Go heap, and cost twice as much.
	storeBytes int64
	// hugeHeapBytes is the part of the heap that is faulted in at the start, as huge pages. See journal/full-topology.md.
	hugeHeapBytes int64
}

func computeBudget(role ledger.Role, machine hardware, nodeCount int) budget {
	nodeCount = max(nodeCount, 1)
	memoryShare := machine.memoryBytes / int64(nodeCount)
	if limit := machine.dataLimitBytes; limit > 0 {
		machine.memoryBytes, memoryShare = min(machine.memoryBytes, limit), min(memoryShare, limit)
	}
	isOversubscribed := nodeCount >= oversubscribedNodesPerCore*machine.coreCount
	// Load is uneven, so a node may use twice its share of the cores. With a store
	// it needs a second processor, or each blocking system call would stall its event loop.
	minProcessorCount := 2
	if role == ledger.RoleFilter || isOversubscribed {
		minProcessorCount = 1
	}
	shareCount, roundingCount := 2, 0
	if role == ledger.RoleExecutor {
		// A block's work arrives at once and is mostly parallel, so more processors shorten it. See journal/client-cost.md.
		shareCount, roundingCount = 4, nodeCount/2
	}
	ballastBytes := min(max(memoryShare/12, minBallastBytes), 128<<20)
	if isOversubscribed {
		ballastBytes = minBallastBytes
	}
	b := budget{
		processorCount: max(min((shareCount*machine.coreCount+roundingCount)/nodeCount, machine.coreCount), minProcessorCount),
		ballastBytes:   ballastBytes,
		// A limit near the share would make a busy node on a shared machine collect constantly.
		memoryLimitBytes: machine.memoryBytes / 4 * 3,
		storeBytes:       max(memoryShare/6, 16<<20),
	}
	if nodeCount == 1 {
		b.hugeHeapBytes = min(machine.memoryBytes/16, 256<<20)
	}
	if nodeCount == 1 && role == ledger.RoleOrderer {
		// The syncs of the records and of the bodies each hold a processor until the runtime's monitor thread notices.
		b.processorCount = machine.coreCount + 2
	}
	if nodeCount == 1 && role == ledger.RoleExecutor {
		// Jobs keep every core busy, and with them the event loop would wait for the runtime's monitor thread.
		b.processorCount, b.hugeHeapBytes = 2*machine.coreCount, min(machine.memoryBytes/8, 1<<30)
		// That memory is resident anyway, and a block is late whenever two executors of a cluster collect at once.
		b.ballastBytes = max(b.ballastBytes, b.hugeHeapBytes*5/8)
	}
	return b
}

// configureRuntime applies the budget, except where the runtime's environment
// variables are set. The ballast lasts until release is called.
func (b budget) configureRuntime() (release func()) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(b.processorCount)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.memoryLimitBytes)
	}
	var ballast []byte
	if os.Getenv("GOGC") == "" {
		// The collector counts it as live, but its pages are never touched.
		ballast = make([]byte, b.ballastBytes)
	}
	if b.hugeHeapBytes > 0 {
		requestHugePages(b.hugeHeapBytes)
	}
	go requestHugeProgramPages()
	return func() { runtime.KeepAlive(ballast) }
}
