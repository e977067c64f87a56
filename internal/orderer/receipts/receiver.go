package receipts

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// maxBundleFieldCount bounds the memory of decoding a bundle, which precedes its
// verification. A transaction adds at most a submission, its ID and a reply.
const maxBundleFieldCount = 3 * ledger.MaxTransactionsPerBlock

// Waiters is the set of unanswered submissions and blocks.
type Waiters interface {
	HasWaiters() bool
	IsAwaited(id ledger.SubmissionID) bool
	// MarkForwarded returns the connections that accept unverified replies to a submission, and whether those are all that await it.
	MarkForwarded(id ledger.SubmissionID, replyCount int, copyNumber uint64) (clients []ledger.NodeID, isComplete bool)
	// RemoveWaiters returns the connections that await the replies to a submission, except those marked with copyNumber.
	RemoveWaiters(id ledger.SubmissionID, copyNumber uint64) []ledger.NodeID
	// ComputeShare returns the credits that the connection client should have unanswered.
	ComputeShare(client ledger.NodeID) uint64
	// GetAnsweredHeight returns the last block that the executors are known to have passed.
	GetAnsweredHeight() uint64
	// GetFirstAwaitedHeight returns the lowest block whose replies a client may await.
	GetFirstAwaitedHeight() uint64
	// FindUnansweredBlock returns the first delivered block that awaits a release.
	FindUnansweredBlock() (height uint64, found bool)
	// NoteBundle takes a verified bundle, whose first copy arrived at receivedAt.
	NoteBundle(height uint64, receivedAt time.Time)
}

// Checkpoints takes the checkpoints among the releases.
type Checkpoints interface {
	NeedsVote(statement *ledger.Statement) bool
	// AttestCheckpoint takes a checkpoint whose threshold signature is valid.
	AttestCheckpoint(statement *ledger.Statement, signature []byte, keyGeneration uint32)
}

// Receiver takes one collection's releases from the filters of row 0.
type Receiver struct {
	env         node.Env
	collection  ledger.CollectionID
	verifier    *Verifier
	waiters     Waiters
	checkpoints Checkpoints

	stream     *stream.Receiver
	stallWatch *stream.StallWatch
	filters    []filterState
}

type filterState struct {
	// nextSequence is the next release to take, and firstSequence the first that the last probe offered.
	nextSequence, firstSequence uint64
	// unawaited is the filter's last bundle that no client awaits, while that is unverified.
	unawaited *release
}

// NewReceiver returns a receiver at the start of the sequence.
func NewReceiver(
	env node.Env, collection ledger.CollectionID, verifier *Verifier, waiters Waiters, checkpoints Checkpoints,
) *Receiver {
	r := &Receiver{
		env: env, collection: collection, verifier: verifier, waiters: waiters, checkpoints: checkpoints,
		filters: slices.Repeat([]filterState{{nextSequence: 1}}, len(verifier.filters)),
	}
	r.stream = stream.NewReceiver(env, collection, verifier.filters, func(filter ledger.NodeID) *wire.Ack {
		return &wire.Ack{Next: r.filters[filter.Index()].nextSequence, FirstBodyHeight: r.waiters.GetFirstAwaitedHeight()}
	})
	r.stallWatch = stream.NewStallWatch(env, r.stream, func() (uint64, bool) {
		height, found := waiters.FindUnansweredBlock()
		return height, found && height < waiters.GetFirstAwaitedHeight()
	})
	return r
}

// NoteDelivered runs when further blocks may enter the firewall.
func (r *Receiver) NoteDelivered() { r.stallWatch.ScheduleCheck() }

// HandleProbe tells a filter where to resume.
func (r *Receiver) HandleProbe(filter ledger.NodeID, probe *wire.Probe) {
	// A filter that restarts from an older checkpoint holds releases that this
	// orderer has skipped, and whose checkpoints may need its vote.
	state := &r.filters[filter.Index()]
	if probe.First < state.firstSequence || probe.First > state.nextSequence {
		state.nextSequence = probe.First
	}
	state.firstSequence = probe.First
	r.stream.AnswerProbe(filter, nil)
}

// HandleRelease takes a filter's next release, and returns an error if the filter misbehaved.
func (r *Receiver) HandleRelease(filter ledger.NodeID, message *wire.Release) error {
	state := &r.filters[filter.Index()]
	statement, err := ledger.ParseStatement(r.collection, filter.Cluster(), message.Statement)
	if err != nil || statement.Sequence != state.nextSequence || !r.verifier.canAccept(filter) {
		return err
	}
	// A filter with another key repeats the release once either side has learned the later key from a probe.
	key := r.verifier.getKey()
	if message.ShareGeneration != key.Generation {
		return nil
	}
	state.nextSequence++
	r.stream.NoteProgress(len(message.Body))
	if len(message.Signature) > maxSignatureBytes {
		return fmt.Errorf("release has a signature of %d bytes; the limit is %d", len(message.Signature), maxSignatureBytes)
	}
	received := &release{
		statement: statement, key: key, signature: bytes.Clone(message.Signature), byteCount: len(message.Body),
		sender: filter, receivedAt: r.env.Now(), number: r.verifier.takeCopyNumber(),
	}
	if !statement.IsCheckpoint() {
		return r.handleBundle(received, message.Body)
	}
	if r.checkpoints.NeedsVote(statement) {
		r.verifier.verify(received, r.handleVerified)
	}
	return nil
}

func (r *Receiver) handleBundle(received *release, body []byte) error {
	var err error
	pending := r.verifier.findCopy(received)
	if pending != nil && pending.bundle != nil {
		received.bundle = pending.bundle
	} else if received.bundle, err = r.decodeIfAwaited(received.statement, body); err != nil {
		return err
	}
	switch {
	case received.bundle != nil:
		if pending == nil && r.verifier.canForward(received) {
			r.forwardReceipts(received)
		}
		r.verifier.verify(received, r.handleVerified)
	case received.statement.Height > r.waiters.GetAnsweredHeight():
		r.addUnawaited(received)
	}
	return nil
}

// decodeIfAwaited returns nil if no client awaits one of the bundle's replies, or if the filter omitted the body.
func (r *Receiver) decodeIfAwaited(statement *ledger.Statement, body []byte) (*wire.Bundle, error) {
	if !r.waiters.HasWaiters() {
		return nil, nil
	}
	bundle := &wire.Bundle{}
	if wire.ExceedsFieldLimit(bundle, body, maxBundleFieldCount) {
		return nil, fmt.Errorf("bundle %d is malformed, or its field count exceeds %d", statement.Sequence, maxBundleFieldCount)
	}
	if err := bundle.UnmarshalVTUnsafe(body); err != nil {
		return nil, fmt.Errorf("decode bundle %d: %w", statement.Sequence, err)
	}
	if !slices.ContainsFunc(bundle.Submissions, r.isAwaited) {
		return nil, nil
	}
	return bundle, statement.CheckBody(body)
}

func (r *Receiver) isAwaited(submission *wire.SubmissionReplies) bool {
	id := submission.SubmissionId
	return len(id) == len(ledger.SubmissionID{}) && r.waiters.IsAwaited(ledger.SubmissionID(id))
}

// addUnawaited takes a bundle that only shows the executors' progress. Such a bundle
// is verified by the agreement of the row, or else once per progressPeriod.
func (r *Receiver) addUnawaited(received *release) {
	r.filters[received.sender.Index()].unawaited = received
	first := received
	for _, state := range r.filters {
		if state.unawaited == nil || !state.unawaited.isCopyOf(received) {
			r.verifier.progress.addReceiver(r)
			return
		}
		if state.unawaited.receivedAt.Before(first.receivedAt) {
			first = state.unawaited
		}
	}
	r.verifier.progress.removeReceiver(r)
	r.handleVerified(first)
}

// queueUnawaited adds the last unawaited bundle of each filter to the verifier's next batch.
func (r *Receiver) queueUnawaited() {
	for index := range r.filters {
		last := r.filters[index].unawaited
		r.filters[index].unawaited = nil
		if last != nil && last.statement.Height > r.waiters.GetAnsweredHeight() {
			r.verifier.addCopy(last, r.handleVerified)
		}
	}
}

func (r *Receiver) handleVerified(verified *release) {
	if verified.statement.IsCheckpoint() {
		r.checkpoints.AttestCheckpoint(verified.statement, verified.signature, verified.key.Generation)
		return
	}
	if verified.bundle != nil {
		r.sendReceipts(verified)
	}
	r.waiters.NoteBundle(verified.statement.Height, verified.receivedAt)
}
