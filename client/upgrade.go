package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A transaction with calls has one encoding per set of contract versions, and the
// encodings may reply from different shards, each with its own outcome records. At most
// one applies, because the client sends an encoding only after every earlier one that it,
// or another process with the same idempotency key, may have sent is known not to have
// applied: either that one was refused as upgraded, which is final, or it shares this
// one's outcome record.

const (
	// replacedVersionAge is how long after an upgrade, in log time, a retry can stem from the replaced version.
	replacedVersionAge = RetryWindow + (contract.VersionRetention-RetryWindow)/2
	// snapshotRefreshAge is the age at which a snapshot with a recent upgrade is fetched again, to learn the log time.
	snapshotRefreshAge = time.Hour
)

// latestPosition selects the installed versions.
const latestPosition = math.MaxUint64

var errProgramNotCached = errors.New("the contract's code is not cached")

func listCalls(body *wire.Transaction) func(yield func(*wire.Call) bool) {
	return func(yield func(*wire.Call) bool) {
		for _, operation := range body.Operations {
			if call := operation.GetCall(); call != nil && !yield(call) {
				return
			}
		}
	}
}

// bindCalls gives each call of body the version and the keys that it had at position, and encodes it.
func (c *collectionState) bindCalls(body *wire.Transaction, snapshot *contractSnapshot, position uint64) (*contract.Transaction, error) {
	for call := range listCalls(body) {
		version := snapshot.findVersion(call.Contract, position)
		if version == nil {
			return nil, fmt.Errorf("%w %q: it is not installed in collection %q", ErrUnknownContract, call.Contract, c.Name)
		}
		program := version.program.Load()
		if program == nil {
			return nil, errProgramNotCached
		}
		call.Version = version.Number
		if err := contract.DeclareCallKeys(call, program, c.Name, c.resolveSource); err != nil {
			return nil, err
		}
	}
	return encodeBody(body)
}

// unbindCalls removes what bindCalls adds.
func unbindCalls(body *wire.Transaction) {
	for call := range listCalls(body) {
		call.Version, call.Keys, call.Written, call.Collections = 0, nil, nil, nil
	}
}

// listEarlierPositions returns a position before each recent upgrade of a contract that body calls, ascending.
func (s *contractSnapshot) listEarlierPositions(body *wire.Transaction) (positions []uint64) {
	for call := range listCalls(body) {
		for index, version := range s.versions[call.Contract] {
			// Outcomes expire by log time, which an error of this machine's or the orderers' clocks barely moves.
			age := time.Duration(s.manifest.LogTimeNs - version.TimestampNs - version.LogTimeOffsetNs)
			if index > 0 && age < replacedVersionAge {
				positions = append(positions, version.Position-1)
			}
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// setCalls sets c.transaction to the encoding of body under the cached versions, if that
// is the only one to send. Otherwise c.start leaves the encoding to followUpgrades.
func (c *call) setCalls(body *wire.Transaction) (err error) {
	c.followsUpgrades = true
	if snapshot := c.target.contracts.snapshot.Load(); snapshot != nil && (c.isFirstAttempt || len(snapshot.listEarlierPositions(body)) == 0) {
		if c.transaction, err = c.target.bindCalls(body, snapshot, latestPosition); err == nil {
			return nil
		}
		unbindCalls(body)
	}
	c.isUnbound = true
	c.transaction, err = encodeBody(body)
	return err
}

// mayConcernUpgrade reports whether another encoding of the transaction may have, or get, a different receipt.
func mayConcernUpgrade(receipt *Receipt) bool {
	return receipt.Reason == ReasonContractUpgraded || receipt.Reason == ReasonIdempotencyKeyReused
}

// followerSet counts the goroutines of followUpgrades. Unlike a WaitGroup, it may grow during a wait.
type followerSet struct {
	mutex   sync.Mutex
	count   int64
	onEmpty chan struct{}
}

func (s *followerSet) addFollowers(delta int64) (count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count += delta; s.count == 0 && s.onEmpty != nil {
		close(s.onEmpty)
		s.onEmpty = nil
	}
	return s.count
}

func (s *followerSet) waitUntilEmpty() {
	onEmpty := make(chan struct{})
	s.mutex.Lock()
	s.onEmpty = onEmpty
	s.mutex.Unlock()
	s.addFollowers(0)
	<-onEmpty
}

// startFollower ends c, which no route holds, on a goroutine. first is the receipt of c.transaction, or nil.
func (c *call) startFollower(first *Receipt, sentAt time.Time) {
	f := &follower{call: c, sentAt: sentAt, receipts: make(map[ledger.Hash]*Receipt), unrecordedThrough: make(map[int]uint64)}
	followers := &c.owner.engine.followers
	// A transaction with a receipt was admitted to a queue before.
	if followers.addFollowers(1) > c.owner.engine.queueLimit && first == nil {
		followers.addFollowers(-1)
		c.done(Result{Err: f.convertError(ErrQueueFull), SentAt: sentAt})
		return
	}
	go func() {
		defer followers.addFollowers(-1)
		if first != nil {
			f.noteReceipt(c.transaction, first)
		}
		receipt, err := f.followUpgrades()
		c.done(Result{Receipt: receipt, Err: err, SentAt: f.sentAt})
	}()
}

// follower finds the one final receipt of a transaction with calls.
type follower struct {
	call   *call
	sentAt time.Time
	// receipts holds, by the digest of an encoding, its receipt for which mayConcernUpgrade holds.
	receipts map[ledger.Hash]*Receipt
	// lastReceipt is the latest of them, and answeredAt when it arrived.
	lastReceipt *Receipt
	answeredAt  time.Time
	// isKeyTaken is set once an outcome record is known to hold another encoding or transaction.
	isKeyTaken bool
	// unrecordedThrough holds, by shard, a position at which it had no outcome record for the key.
	unrecordedThrough map[int]uint64
}

func (f *follower) noteReceipt(encoding *contract.Transaction, receipt *Receipt) {
	f.receipts[encoding.Digest], f.lastReceipt, f.answeredAt = receipt, receipt, time.Now()
	f.isKeyTaken = f.isKeyTaken || receipt.Reason == ReasonIdempotencyKeyReused
	if receipt.Reason == ReasonContractUpgraded && !encoding.IsReadOnly() {
		f.unrecordedThrough[f.locateOutcomeRecord(encoding)] = receipt.ID.Position
	}
}

// followUpgrades repeats only after a new receipt, or once to replace a cached snapshot.
func (f *follower) followUpgrades() (*Receipt, error) {
	c, body := f.call, &wire.Transaction{}
	if err := body.UnmarshalVTUnsafe(c.transaction.Encoded); err != nil {
		return nil, f.convertError(err)
	}
	startedAt := time.Now()
	for notBefore := f.answeredAt; ; {
		snapshot, err := c.owner.loadContracts(c.ctx, c.target, notBefore)
		if err != nil {
			return nil, f.convertError(err)
		}
		if err := f.loadPrograms(body, snapshot, latestPosition); err != nil {
			return nil, err
		}
		current, invalid := c.target.bindCalls(body, snapshot, latestPosition)
		mayHaveAged := startedAt.Sub(snapshot.requestedAt) > snapshotRefreshAge && len(snapshot.listEarlierPositions(body)) > 0
		if (invalid != nil || mayHaveAged) && notBefore.IsZero() && snapshot.requestedAt.Before(startedAt) {
			notBefore = startedAt
			continue
		}
		if receipt, err := f.findEarlierReceipt(body, snapshot, current); receipt != nil || err != nil {
			return receipt, err
		}
		switch {
		case invalid != nil && f.answeredAt.After(snapshot.requestedAt):
			// Before that receipt, another process may have applied the transaction under a version that snapshot lacks.
			notBefore = f.answeredAt
			continue
		case invalid != nil && f.lastReceipt != nil:
			return f.lastReceipt, nil
		case invalid != nil:
			return nil, f.convertError(fmt.Errorf("%w: %w", ErrInvalid, invalid))
		case f.receipts[current.Digest] != nil:
			return f.receipts[current.Digest], nil
		}
		if receipt, err := f.submitEncoding(current); receipt != nil || err != nil {
			return receipt, err
		}
		notBefore = f.answeredAt
	}
}

func (f *follower) loadPrograms(body *wire.Transaction, snapshot *contractSnapshot, position uint64) error {
	for call := range listCalls(body) {
		if version := snapshot.findVersion(call.Contract, position); version != nil {
			if err := f.call.owner.loadProgram(f.call.ctx, f.call.target, call.Contract, version); err != nil {
				return f.convertError(err)
			}
		}
	}
	return nil
}

// findEarlierReceipt sends the encodings under replaced versions, none of which can apply
// now, and returns the receipt of one that did. current is nil if there is no such encoding.
func (f *follower) findEarlierReceipt(body *wire.Transaction, snapshot *contractSnapshot, current *contract.Transaction) (*Receipt, error) {
	if f.call.isFirstAttempt {
		return nil, nil
	}
	positions := snapshot.listEarlierPositions(body)
	for _, position := range positions {
		if err := f.loadPrograms(body, snapshot, position); err != nil {
			return nil, err
		}
		earlier, invalid := f.call.target.bindCalls(body, snapshot, position)
		if invalid != nil || earlier.IsReadOnly() || f.receipts[earlier.Digest] != nil || !f.isKeyTaken && f.shareOutcomeRecord(earlier, current) {
			continue
		}
		// A shard without a record after the last upgrade has answered for all replaced versions.
		if lastUpgradePosition := positions[len(positions)-1] + 1; f.unrecordedThrough[f.locateOutcomeRecord(earlier)] > lastUpgradePosition {
			continue
		}
		if receipt, err := f.submitEncoding(earlier); receipt != nil || err != nil {
			return receipt, err
		}
	}
	return nil, nil
}

func (f *follower) shareOutcomeRecord(earlier, current *contract.Transaction) bool {
	return current != nil && !current.IsReadOnly() && f.locateOutcomeRecord(earlier) == f.locateOutcomeRecord(current)
}

func (f *follower) locateOutcomeRecord(encoding *contract.Transaction) (shard int) {
	shard, _ = encoding.Locate(len(f.call.target.routes))
	return shard
}

// submitEncoding returns neither a receipt nor an error if it calls noteReceipt.
func (f *follower) submitEncoding(encoding *contract.Transaction) (*Receipt, error) {
	c := f.call
	inner := &call{ctx: c.ctx, owner: c.owner, target: c.target, transaction: encoding, sentAt: f.sentAt, reason: ReasonNoReply}
	receipt, err := inner.waitForResult()
	if f.sentAt = inner.sentAt; err != nil || !mayConcernUpgrade(receipt) {
		return receipt, err
	}
	f.noteReceipt(encoding, receipt)
	return nil, nil
}

func (f *follower) convertError(cause error) error {
	if f.sentAt.IsZero() {
		return &NotSentError{Cause: cause}
	}
	return f.call.buildUnknownError(ReasonNoReply, cause, f.sentAt)
}
