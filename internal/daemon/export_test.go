package daemon

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"pinegate.example/cordon/internal/logqueue"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/wire"
)

// LateFileName is a file that the store creates while ReportFatalStorageError logs, like a rotated write-ahead log.
const LateFileName = "late-file"

type fileCreatingLog struct{ dataDirectory string }

func (l fileCreatingLog) Write(line []byte) (int, error) {
	if err := os.WriteFile(filepath.Join(l.dataDirectory, LateFileName), nil, 0o600); err != nil {
		return 0, err
	}
	return os.Stderr.Write(line)
}

// ReportFatalStorageError does what the store of the node with config does when a background operation fails.
func ReportFatalStorageError(config *wire.NodeConfig, cause error) {
	// POSIX locks belong to the process, so this takes the lock that Run holds.
	lockFile, _ := acquireLock(config.DataDirectory)
	logger := slog.New(slog.NewTextHandler(fileCreatingLog{config.DataDirectory}, nil))
	(&daemon{configuration: configuration{config: config}, log: logqueue.NewWriter(io.Discard, nil), logger: logger, lockFile: lockFile}).handleFatalStorageError(cause)
}

// ScrubImmediately shortens the pauses of every later scrub.
func ScrubImmediately() { defaultScrubSchedule = scrubSchedule{time.Millisecond, time.Millisecond} }

// SkipBlocksAtStart makes this process leave all blocks of its database to the scrub, like those of older files in a large database.
func SkipBlocksAtStart() { startVerificationBytes = 0 }

// AssumeMountPoints makes this process treat every data directory as a mount point.
func AssumeMountPoints() { isMountPoint = func(string) bool { return true } }

// FailDiskProbes makes each disk probe of this process fail with cause.
func FailDiskProbes(cause error) { syncProbeFile = func(*os.File) error { return cause } }

// AssumeFullDisk makes this process find no room for a second copy of a store.
func AssumeFullDisk() { measureFreeBytes = func(string) (uint64, error) { return 0, nil } }

// ShortenBackupTimeout makes this process end a backup that makes no progress for two seconds.
func ShortenBackupTimeout() { backupIdleTimeout = 2 * time.Second }

// UseStoppedStore calls use while it holds the store of the node at configPath, as a backup does.
func UseStoppedStore(configPath string, use func()) error {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return err
	}
	return c.useStoppedStore(func(*pebblekv.Store) error {
		use()
		return nil
	})
}
