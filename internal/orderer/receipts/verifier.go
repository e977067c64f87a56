package receipts

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// The releases of one filter that await verification end at either limit.
	maxUnverifiedReleases = 256
	maxUnverifiedBytes    = 64 << 20
	maxSignatureBytes     = 256
	// suspensionPeriod is how long a filter is ignored after an invalid signature.
	suspensionPeriod = 10 * time.Second
	// maxForwardedBytes bounds a bundle whose replies reach clients unverified. A larger one takes longer than its pairing.
	maxForwardedBytes = 1 << 20
	// forwardedGracePeriod is the wait for the other copies of a bundle that all of its clients already have.
	forwardedGracePeriod = 12 * time.Millisecond
)

// release is one filter's copy of a release.
type release struct {
	statement  *ledger.Statement
	key        *ledger.ReleaseKey
	signature  []byte
	byteCount  int
	sender     ledger.NodeID
	receivedAt time.Time
	// bundle matches the statement. It is set only if a client awaits one of its replies.
	bundle *wire.Bundle
	// number is positive, and unique in this process.
	number uint64
	// isForwarded means that every client that awaited a reply has been sent this copy.
	isForwarded bool
}

func (r *release) isCopyOf(other *release) bool {
	return r.key == other.key && bytes.Equal(r.signature, other.signature) && bytes.Equal(r.statement.Encoded, other.statement.Encoded)
}

type unverifiedRelease struct {
	*release
	// senders has a bit for each filter that sent a copy.
	senders uint32
	onValid func(*release)
}

// Verifier checks the threshold signatures of the releases of all collections.
//
// A signature that all h+1 filters of row 0 sent needs no pairing, since one of
// them is honest. The verifier waits a grace period for those copies if no client waits with it.
type Verifier struct {
	env     node.Env
	getKey  func() *ledger.ReleaseKey
	filters []ledger.NodeID

	pending   []*unverifiedRelease
	isRunning bool
	timer     node.Timer
	progress  progressScheduler
	// suspendedAt holds, by filter, the time of its last invalid signature, or the zero time.
	suspendedAt    []time.Time
	lastCopyNumber uint64
}

// NewVerifier returns a verifier of the releases that filters, the nodes of row 0, send under the current key.
func NewVerifier(env node.Env, getKey func() *ledger.ReleaseKey, filters []ledger.NodeID) *Verifier {
	v := &Verifier{env: env, getKey: getKey, filters: filters, suspendedAt: make([]time.Time, len(filters))}
	v.timer = env.NewTimer(v.verifyOverdue)
	v.progress = progressScheduler{env: env, timer: env.NewTimer(v.verifyProgress)}
	return v
}

func (v *Verifier) canAccept(filter ledger.NodeID) bool {
	var releaseCount, byteCount int
	for _, pending := range v.pending {
		if pending.sender == filter {
			releaseCount, byteCount = releaseCount+1, byteCount+pending.byteCount
		}
	}
	return releaseCount < maxUnverifiedReleases && byteCount < maxUnverifiedBytes &&
		timing.GetRemaining(suspensionPeriod, v.suspendedAt[filter.Index()], v.env.Now()) == 0
}

func (v *Verifier) takeCopyNumber() uint64 {
	v.lastCopyNumber++
	return v.lastCopyNumber
}

// canForward reports whether clients may get received before its verification. The copy of a single filter needs none.
func (v *Verifier) canForward(received *release) bool {
	return len(v.filters) > 1 && received.byteCount <= maxForwardedBytes && v.suspendedAt[received.sender.Index()].IsZero()
}

// findCopy returns the pending copy of received, or nil.
func (v *Verifier) findCopy(received *release) *unverifiedRelease {
	for _, pending := range v.pending {
		if pending.isCopyOf(received) {
			return pending
		}
	}
	return nil
}

// verify calls onValid if received has the cluster's signature. Copies that are pending
// together cause one call, with the first of them and the bundle of any.
func (v *Verifier) verify(received *release, onValid func(*release)) {
	v.addCopy(received, onValid)
	v.verifyOverdue()
}

func (v *Verifier) addCopy(received *release, onValid func(*release)) {
	pending := v.findCopy(received)
	if pending == nil {
		pending = &unverifiedRelease{release: received, onValid: onValid}
		v.pending = append(v.pending, pending)
	}
	pending.bundle = cmp.Or(pending.bundle, received.bundle)
	pending.senders |= 1 << received.sender.Index()
	if bits.OnesCount32(pending.senders) == len(v.filters) {
		v.applyVerdict(pending, true)
	}
}

// getWaitingTime returns the time until the first grace period of a pending release ends.
func (v *Verifier) getWaitingTime() time.Duration {
	waitingTime := forwardedGracePeriod
	for _, pending := range v.pending {
		if !pending.isForwarded {
			return 0
		}
		waitingTime = min(waitingTime, timing.GetRemaining(forwardedGracePeriod, pending.receivedAt, v.env.Now()))
	}
	return waitingTime
}

// verifyOverdue verifies, in one batch, the releases whose other copies are late.
func (v *Verifier) verifyOverdue() {
	if v.isRunning || len(v.pending) == 0 {
		return
	}
	if remaining := v.getWaitingTime(); remaining > 0 {
		v.timer.Reset(remaining)
		return
	}
	v.isRunning = true
	key := v.pending[0].key
	batch := slices.DeleteFunc(slices.Clone(v.pending), func(pending *unverifiedRelease) bool { return pending.key != key })
	messages, signatures := make([][]byte, len(batch)), make([][]byte, len(batch))
	for index, pending := range batch {
		messages[index], signatures[index] = ledger.FrameStatement(pending.statement.Encoded), pending.signature
	}
	var verdicts []bool
	v.env.RunAsync(func() { verdicts = key.VerifyBatch(messages, signatures) }, func() {
		for index, pending := range batch {
			v.applyVerdict(pending, verdicts[index])
		}
		v.isRunning = false
		v.verifyOverdue()
	})
}

func (v *Verifier) applyVerdict(pending *unverifiedRelease, isValid bool) {
	index := slices.Index(v.pending, pending)
	if index < 0 {
		return
	}
	v.pending = slices.Delete(v.pending, index, index+1)
	if isValid {
		pending.onValid(pending.release)
		return
	}
	v.suspendedAt[pending.sender.Index()] = v.env.Now()
	v.env.ReportMisbehavior(pending.sender, errors.New("release has an invalid threshold signature"))
}
