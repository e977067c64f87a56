package daemon

import (
	"log/slog"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// ReportFatalStorageError does what the store of the node with config does when a background operation fails.
func ReportFatalStorageError(config *wire.NodeConfig, cause error) {
	// POSIX locks belong to the process, so this takes the lock that Run holds.
	lockFile, _ := acquireLock(config.DataDirectory)
	(&daemon{configuration: configuration{config: config}, logger: slog.Default(), lockFile: lockFile}).handleFatalStorageError(cause)
}

// ScrubImmediately shortens the pauses of every later scrub.
func ScrubImmediately() { defaultScrubSchedule = scrubSchedule{time.Millisecond, time.Millisecond} }
