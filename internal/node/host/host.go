package host

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// maxFlushDelay bounds how long a loop that keeps finding events holds back its output.
const maxFlushDelay = 500 * time.Microsecond

// host is the node.Env of one machine. Its fields belong to the event loop.
type host struct {
	self          ledger.NodeID
	revision      uint64
	loadedAt      time.Time
	dataDirectory string
	directory     *ledger.Directory
	logger        *slog.Logger
	network       *transport.Network
	machine       node.Machine

	timers, preciseTimers timerQueue

	adminHandlers, operatorHandlers map[string]http.Handler
	missingReserveBytes             *atomic.Uint64
	backupMarkerPath                string
	correctStatus                   func(*node.Status)

	inline      inlineJobs
	idleWorkers []*worker
	workerGroup sync.WaitGroup
	// stopped is closed when the loop ends.
	stopped chan struct{}

	misbehavior map[ledger.NodeID]*misbehaviorLog
	latencies   map[node.Stage]*stageRecord
	// trace is nil unless an operator awaits one.
	trace *blockTrace

	isStopping bool
	failure    error
}

// Option is an optional input of Run.
type Option func(*host)

// WithAdminHandlers adds handlers, by http.ServeMux pattern, to the administration socket.
func WithAdminHandlers(handlers map[string]http.Handler) Option {
	return func(h *host) { h.adminHandlers = handlers }
}

// WithOperatorHandlers adds handlers to both the administration socket and the operator listener.
func WithOperatorHandlers(handlers map[string]http.Handler) Option {
	return func(h *host) { h.operatorHandlers = handlers }
}

// WithMissingReserveBytes exports byteCount as the disk space that the node could not reserve for a repair.
func WithMissingReserveBytes(byteCount *atomic.Uint64) Option {
	return func(h *host) { h.missingReserveBytes = byteCount }
}

// WithBackupMarker exports the modification time of the file at path, unless that is empty, as the time of the last backup.
func WithBackupMarker(path string) Option { return func(h *host) { h.backupMarkerPath = path } }

// WithStatusCorrection passes each status of the machine to correctStatus, which knows what lies outside the machine.
func WithStatusCorrection(correctStatus func(*node.Status)) Option {
	return func(h *host) { h.correctStatus = correctStatus }
}

// Run runs the machine that newMachine returns until ctx is done, and then
// returns nil, or until the machine calls Env.Fail, and then returns the cause.
// It waits for the jobs of Env.RunAsync, so the caller can then close their store.
func Run(ctx context.Context, config *wire.NodeConfig, directory *ledger.Directory, logger *slog.Logger, newMachine func(node.Env) (node.Machine, error), options ...Option) error {
	h := &host{
		self:          ledger.NodeID(config.GetNode()),
		revision:      config.GetRevision(),
		dataDirectory: config.GetDataDirectory(),
		loadedAt:      time.Now(),
		directory:     directory,
		logger:        logger,
		timers:        timerQueue{epoch: time.Now()},
		stopped:       make(chan struct{}),
		misbehavior:   map[ledger.NodeID]*misbehaviorLog{},
		latencies:     map[node.Stage]*stageRecord{},
	}
	h.preciseTimers.epoch = h.timers.epoch
	for _, applyOption := range options {
		applyOption(h)
	}
	var err error
	if h.network, err = transport.Listen(config, directory, logger, h); err != nil {
		return err
	}
	h.network.DialRequiredLinks()
	err = h.runMachine(ctx, config, newMachine)
	h.isStopping = true
	close(h.stopped)
	err = errors.Join(err, h.network.Close())
	h.workerGroup.Wait()
	return errors.Join(err, h.inline.closeAlarm())
}

func (h *host) runMachine(ctx context.Context, config *wire.NodeConfig, newMachine func(node.Env) (node.Machine, error)) error {
	stopServers, err := h.startServers(config)
	if err != nil {
		return err
	}
	defer stopServers()
	if h.machine, err = newMachine(h); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { h.network.Post(func() { h.isStopping = true }) })()
	if !h.isStopping {
		h.machine.Start()
	}
	if !h.usesInlineJobs() {
		h.runLoop()
	} else if err := h.runLoopWithStandby(); err != nil {
		return err
	}
	return h.failure
}

// runLoop runs the event loop until the machine stops, or another goroutine takes it over.
func (h *host) runLoop() (hasStopped bool) {
	for h.flushOutput(); !h.isStopping; h.flushOutput() {
		switch {
		case h.inline.queued == nil:
			h.network.Wait(h.getWakeUpTime())
		case h.runInlineJob():
			h.network.Poll()
		default:
			return false
		}
		h.fireTimers()
	}
	return true
}

// flushOutput writes to the sockets. It first handles the
// events that became ready meanwhile, whose output then shares the writes.
func (h *host) flushOutput() {
	if !h.network.HasUnflushedOutput() {
		return
	}
	deadline := h.timers.getElapsed() + maxFlushDelay
	for !h.isStopping && h.network.Poll() && h.timers.getElapsed() < deadline {
		h.fireTimers()
	}
	if h.failure == nil {
		h.network.Flush()
	}
}

// HandleMessage implements transport.Handler.
func (h *host) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if h.trace != nil {
		h.trace.addMessage("receive", message, from)
	}
	if !h.isStopping {
		h.machine.HandleMessage(from, message)
	}
}

// HandleLinkUp implements transport.Handler.
func (h *host) HandleLinkUp(peer ledger.NodeID) {
	if !h.isStopping {
		h.machine.HandleLinkUp(peer)
	}
}

// HandleLinkDown implements transport.Handler.
func (h *host) HandleLinkDown(peer ledger.NodeID) {
	if !h.isStopping {
		h.machine.HandleLinkDown(peer)
	}
}
