package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/logqueue"
	"pinegate.example/cordon/internal/separation"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// Options are the inputs of Run.
type Options struct {
	ConfigPath string
	// LogLevel is the lowest level that is written to standard error.
	LogLevel slog.Level
	// LogsJSON selects one JSON object per log line instead of key=value pairs.
	LogsJSON bool
	// NewMachine of nil means the package's NewMachine. Tests pass faulty variants.
	NewMachine MachineFactory
}

type daemon struct {
	configuration
	configPath string
	// reloads receives SIGHUP.
	reloads    chan os.Signal
	log        *logqueue.Writer
	logger     *slog.Logger
	newMachine MachineFactory
	lockFile   *os.File
	budget     budget
	// repairedAt is when this process last discarded a part of its store.
	repairedAt time.Time
	// repairedGenesisTables are those that this process has discarded.
	repairedGenesisTables []records.DamagedFile
	// repairedSegments are the segments of bodies that this process has rewritten.
	repairedSegments []uint32
	// records is the store of the last executor that buildMachine has returned.
	records atomic.Pointer[records.Store]
	// missingReserveBytes is what the repair reserve lacked after its last update.
	missingReserveBytes atomic.Uint64
	erasureLimit        erasureLimit
}

// Run runs a node until ctx is done, and then returns nil, or until the node
// fails. SIGHUP makes it load its configuration again. It configures the Go runtime, and after a fatal storage error it ends
// or replaces the process, so a process runs one node.
func Run(ctx context.Context, options Options) error {
	nodeConfig, err := config.LoadNodeConfig(options.ConfigPath)
	if err != nil {
		return err
	}
	if nodeConfig.DataDirectory == "" {
		return fmt.Errorf("node configuration %s has no data_directory", options.ConfigPath)
	}
	d := &daemon{configuration: configuration{config: nodeConfig}, configPath: options.ConfigPath, reloads: make(chan os.Signal, 1), newMachine: options.NewMachine}
	// Whoever finds the lock held may send the signal.
	signal.Notify(d.reloads, syscall.SIGHUP)
	defer signal.Stop(d.reloads)
	if d.newMachine == nil {
		d.newMachine = NewMachine
	}
	if d.lockFile, err = acquireLock(nodeConfig.DataDirectory); err != nil {
		return err
	}
	defer func() { _ = d.lockFile.Close() }()

	id := ledger.NodeID(nodeConfig.Node)
	d.budget = computeBudget(id.Role(), detectHardware(), int(nodeConfig.NodesOnMachine))
	if nodeConfig.DevelopmentMode {
		d.budget.hugeHeapBytes = 0 // Nothing ensures that the machine is the node's own.
	}
	defer d.budget.configureRuntime()()
	if d.directory, err = ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite()); err != nil {
		return fmt.Errorf("node configuration %s: %w", options.ConfigPath, err)
	}
	name := d.directory.FormatNodeName(id)
	logqueue.IgnoreBrokenPipes()
	d.log = logqueue.NewWriter(os.Stderr, func(lineCount uint64) { d.logger.Warn("the log was not read", "dropped_lines", lineCount) })
	defer d.log.Close()
	d.logger = slog.New(newLogHandler(d.log, options)).With("node", name)
	if !nodeConfig.DevelopmentMode {
		claim, err := separation.Enforce(ctx, nodeConfig, d.directory, d.logger)
		if ctx.Err() != nil && err != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s refuses to start: %w", name, err)
		}
		defer func() { _ = claim.Close() }()
	}
	d.logger.Info("starting", "pid", os.Getpid(), "listen_addresses", nodeConfig.ListenAddresses)
	if id.Role() == ledger.RoleFilter {
		err = d.runHost(ctx, nil, nil)
	} else {
		err = d.runWithRecovery(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	d.logger.Info("stopped")
	return nil
}

func newLogHandler(log io.Writer, options Options) slog.Handler {
	handlerOptions := &slog.HandlerOptions{Level: options.LogLevel}
	if options.LogsJSON {
		return slog.NewJSONHandler(log, handlerOptions)
	}
	return slog.NewTextHandler(log, handlerOptions)
}

// runWithRecovery runs the node, and starts it again whenever its store turns out to be corrupt or superseded.
func (d *daemon) runWithRecovery(ctx context.Context) error {
	// On a full disk, the store needs this space to open. The executor reserves it again.
	d.releaseReserves(records.HistoryReserveName)
	if err := d.finishRestart(); err != nil {
		return err
	}
	for {
		d.shrinkKeptStores()
		err := d.runWithStore(ctx)
		if !errors.Is(err, kv.ErrCorrupt) && !errors.Is(err, kv.ErrSuperseded) {
			return err
		}
		if err := d.repairStore(err); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

func (d *daemon) runWithStore(ctx context.Context) error {
	if err := freeSpaceForStart(d.config.DataDirectory, d.directory.CheckpointBytes); err != nil {
		d.logger.Warn("cannot release reserved disk space", "cause", err)
	}
	if err := d.checkFormat1Owner(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	hostContext, stopHost := context.WithCancelCause(ctx)
	defer stopHost(nil)
	backups := &backupServer{configPath: d.configPath, records: &d.records, erasure: &d.erasureLimit, reportDamage: stopHost}
	err := os.RemoveAll(getStoreCopyPath(d.config.DataDirectory))
	if err == nil && ledger.NodeID(d.config.Node).Role() == ledger.RoleExecutor {
		if err = d.convertRecords(ctx); ctx.Err() != nil {
			return nil
		}
	}
	if err == nil {
		backups.store, err = d.openStore()
	}
	if err != nil {
		return err
	}
	// The conversion of format 1 leaves its records in the files of such tables, where no retention would erase them.
	if err := backups.store.RewriteExcisedTables(ctx); err != nil && ctx.Err() == nil {
		return errors.Join(err, backups.store.Close())
	}
	if err := backups.store.VerifyFiles(startVerificationBytes); err != nil {
		return errors.Join(err, backups.store.Close())
	}
	err = d.runHost(hostContext, backups.store, map[string]http.Handler{"POST " + backupPath: backups})
	if damage := context.Cause(hostContext); errors.Is(damage, kv.ErrCorrupt) {
		err = errors.Join(damage, err)
	}
	return errors.Join(err, backups.store.Close())
}
