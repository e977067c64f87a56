package prepare

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
)

// A block is divided so that it uses several cores, waits for several disk reads at
// once, and lets other jobs run between its parts. See journal/executor-pipeline.md.
const (
	// maxBlockJobs bounds the running jobs of a collection's committed blocks.
	maxBlockJobs = 4
	// MaxPartSubmissions bounds the submissions that one job opens.
	MaxPartSubmissions = 256
	// maxInlineTransactions is the size up to which a job for opening costs more time than it saves.
	maxInlineTransactions = 128
	// maxInlineParsedBytes is the size of unstreamed batches up to which the event loop verifies a block
	// itself. That takes about as long as the handoffs of a job.
	maxInlineParsedBytes = 16 << 10
)

// OpenFunc decrypts a submission. It returns nil if the submission does not decrypt, and is safe for concurrent use.
type OpenFunc = func(*ledger.Submission) *submission.Opened

// Lease is a request for sessions.
type Lease interface {
	// SetCommitted states that the committed block at height needs the sessions. Until then the lease may never complete.
	SetCommitted(height uint64)
	// Cancel ends the lease. It does nothing once the lease has completed.
	Cancel()
}

// Keys provides the keys of the key epoch and the format of a header.
type Keys interface {
	// GetOpener is safe for concurrent use.
	GetOpener(header *ledger.Header) *submission.Opener
	// ResolveSessions passes done the function that opens the submissions with encapsulations. It runs on the event
	// loop, as done does. If it has called done before it returns, it may return nil.
	ResolveSessions(header *ledger.Header, encapsulations []seal.Encapsulation, done func(OpenFunc)) Lease
}

// Config is the immutable context of a Stage.
type Config struct {
	Directory  *ledger.Directory
	Collection *ledger.Collection
	Cluster    ledger.ClusterID
	Store      *records.Store
	Keys       Keys
}

// Stage prepares the blocks of one collection.
type Stage struct {
	Config
	env        node.Env
	onProgress func()

	// blocks holds the blocks that are not ready, in order of height.
	blocks        []*Block
	blockJobCount int
	// lastHeader is the last one that was verified. Streamed batches are prepared for its key epoch and dependencies.
	lastHeader *ledger.Header
	streamed   *streamedSet
	// hasInvalidCopy ends verification on the event loop, which a faulty filter could otherwise occupy.
	hasInvalidCopy bool
	// startTimer delays the job for new streamed batches until the other messages of their read are handled.
	// Those often hold more batches, or the delivery that makes the job unnecessary.
	startTimer node.Timer
	// isResolving is true during Keys.ResolveSessions.
	isResolving bool
}

// NewStage returns an idle stage. It calls onProgress, never from within one of its own methods, when a block may have
// become ready, invalid or verified.
func NewStage(env node.Env, config Config, onProgress func()) *Stage {
	s := &Stage{Config: config, env: env, onProgress: onProgress, streamed: newStreamedSet(env)}
	s.startTimer = env.NewTimer(s.handleProgress)
	return s
}

// startJobs starts the jobs of the lowest heights first, and removes the blocks that need no further one.
func (s *Stage) startJobs() {
	s.blocks = slices.DeleteFunc(s.blocks, func(b *Block) bool {
		if !b.isCanceled && b.invalid == nil {
			s.advanceBlock(b)
		}
		return b.isCanceled || b.invalid != nil || b.isReady
	})
	if s.blockJobCount == 0 && !s.startTimer.IsRunning() {
		s.startStreamedJob()
	}
}

func (s *Stage) advanceBlock(b *Block) {
	if !b.isVerified {
		if !b.isVerifying && s.blockJobCount < maxBlockJobs {
			s.startVerification(b)
		}
		return
	}
	if b.canOpenInline() {
		b.inlineParts, b.isReady = takeParts(b.groups, maxInlineTransactions), true
		return
	}
	for s.blockJobCount < maxBlockJobs {
		parts := takeParts(b.groups, MaxPartSubmissions)
		if len(parts) == 0 {
			return
		}
		s.runJob(&s.blockJobCount, func() error { return s.prepareParts(parts) }, func() { finishParts(parts) })
	}
}

// runJob counts a job in jobCount while it runs, and stops the node if work fails.
func (s *Stage) runJob(jobCount *int, work func() error, done func()) {
	*jobCount++
	var err error
	s.env.RunAsync(func() { err = work() }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("prefetch records of %q: %w", s.Collection.Name, err))
			return
		}
		*jobCount--
		done()
		s.handleProgress()
	})
}

func (s *Stage) handleProgress() {
	hadBlocks := len(s.blocks) > 0
	s.startJobs()
	if hadBlocks {
		s.onProgress()
	}
}
