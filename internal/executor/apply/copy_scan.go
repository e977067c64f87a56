package apply

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// A base erases the blocks before it, but a later block can hold a copy of their values. A reused idempotency key rewrites
// an outcome with its result, and before format 4 a repetition can stage its values again. Either needs an unexpired outcome
// from before the base, so only the blocks until the last such expiry can have a copy.

const (
	// maxOutcomeSeconds is the log time from the block that writes an outcome to its expiry, if the submission lived at most an hour.
	// Version 0.3.0 and faulty orderers admit longer ones, so a scan that gets this far also reads the base's expiries.
	maxOutcomeSeconds = uint64((ledger.OutcomeRetention + ledger.ClaimValidity + time.Hour) / time.Second)
	// copyScanStepBytes bounds the block records, or the base's records, that one step reads.
	copyScanStepBytes = 4 << 20
)

// CopyScan finds the copies of a base's erased values in later blocks. It reads only the store, so
// it also covers blocks that another executor or an earlier release has executed.
type CopyScan struct {
	loader Loader
	base   *wire.Snapshot
	// height is that of the last scanned block. isComplete is set once no later block can have a copy.
	height            uint64
	isComplete        bool
	lastExpirySeconds uint64
	// hasBaseExpiries is set once lastExpirySeconds covers all outcomes of the base. Until then it covers those before nextBaseKey.
	hasBaseExpiries bool
	nextBaseKey     []byte
	// cleanPosition precedes every outcome whose result a scanned block has copied.
	cleanPosition uint64

	// hasPurge is set if this shard has a purge through the base. Staged values are of this shard's keys.
	hasPurge bool
	// stagingStates has the keys of the staged values in the scanned blocks. Each entry stands for a large transaction.
	stagingStates map[string]stagingState
	suspectCount  int
	// recent holds the unexpired ones of those whose transaction has not executed, oldest first.
	recent []stagedWrite
}

type stagingState uint8

const (
	// stagingPending values await their transaction.
	stagingPending stagingState = iota
	// stagingSuspect values have expired, or their transaction has loaded them without executing. They may be a repetition's.
	stagingSuspect
	// stagingExecuted values belong to a transaction that first executed after the base.
	stagingExecuted
)

type stagedWrite struct {
	key                   []byte
	digest                ledger.Hash
	height, expirySeconds uint64
	firstValueHash        ledger.Hash
}

// NewCopyScan returns a scan that has read nothing. base is the installed one.
func NewCopyScan(loader Loader, base *wire.Snapshot) *CopyScan {
	return &CopyScan{loader: loader, base: base, height: base.Height, cleanPosition: base.Position, stagingStates: map[string]stagingState{}}
}

// GetCleanPosition returns the highest position through the base of whose erased values the scan has found no copy.
// Staged values do not name the transaction that they repeat, so suspect ones make it zero.
func (c *CopyScan) GetCleanPosition() uint64 {
	if c.suspectCount > 0 {
		return 0
	}
	return c.cleanPosition
}

// HasDecided reports whether GetCleanPosition covers every write through height. Staged values need the blocks after them for that.
func (c *CopyScan) HasDecided(height uint64) bool {
	return c.HasReached(height) && !slices.ContainsFunc(c.recent, func(staged stagedWrite) bool {
		return staged.height <= height && c.stagingStates[string(staged.key)] == stagingPending
	})
}

// HasReached reports whether the scan covers the blocks through height.
func (c *CopyScan) HasReached(height uint64) bool { return c.isComplete || c.height >= height }

// RunStep does a bounded part of the work for HasReached(height). The store must have those blocks.
func (c *CopyScan) RunStep(height uint64) error {
	for byteCount := 0; byteCount < copyScanStepBytes && !c.HasReached(height); c.height++ {
		encoded, found, err := c.loader.Store.GetBlock(uint64(c.loader.Collection), c.height+1)
		if err != nil {
			return err
		}
		record, header := wire.BlockRecord{}, ledger.Header{}
		if !found || record.UnmarshalVTUnsafe(encoded) != nil || ledger.DecodeHeaderFields(&header.Header, record.Header) != nil {
			return fmt.Errorf("%w: record of block %d", kv.ErrInconsistent, c.height+1)
		}
		if c.height > c.base.Height && header.GetLogSeconds() > c.lastExpirySeconds && !c.hasBaseExpiries {
			return c.scanBaseExpiries()
		}
		if err := c.scanBlock(&header, record.Writes); err != nil {
			return err
		}
		byteCount += len(encoded)
	}
	return nil
}

func (c *CopyScan) scanBaseExpiries() error {
	var nextKey []byte
	byteCount := 0
	err := c.loader.Store.ScanRecords(uint64(c.loader.Collection), records.NamespaceExpiring, c.nextBaseKey, nil, c.base.Position, func(key []byte, value records.Value) bool {
		if expirySeconds, _ := records.CutExpiry(value.Data); plan.IsOutcomeKey(key) {
			c.lastExpirySeconds = max(c.lastExpirySeconds, expirySeconds)
		}
		if byteCount += len(key) + len(value.Data); byteCount >= copyScanStepBytes {
			nextKey = append(bytes.Clone(key), 0)
		}
		return nextKey == nil
	})
	if err == nil {
		c.nextBaseKey, c.hasBaseExpiries = nextKey, nextKey == nil
	}
	return err
}

func (c *CopyScan) scanBlock(header *ledger.Header, writes []*wire.RecordWrite) error {
	nowSeconds := header.GetLogSeconds()
	if header.Height == c.base.Height+1 {
		purgePosition, err := c.loader.LoadLastPurge(c.base.Position)
		if err != nil {
			return err
		}
		c.hasPurge, c.lastExpirySeconds = purgePosition > 0, nowSeconds+maxOutcomeSeconds
	}
	for ; len(c.recent) > 0 && c.recent[0].expirySeconds < nowSeconds; c.recent = c.recent[1:] {
		c.advanceStaging(c.recent[0].key, stagingSuspect)
	}
	mayRepeatStaging := nowSeconds <= c.lastExpirySeconds && !header.GetRules().CopiesNoErasableValues
	for _, write := range writes {
		switch {
		case records.Namespace(write.Namespace) == records.NamespaceExchange: // A load record.
			c.advanceStaging(write.Key, stagingSuspect)
		case records.Namespace(write.Namespace) != records.NamespaceExpiring:
		case plan.IsOutcomeKey(write.Key):
			if err := c.scanOutcome(write); err != nil {
				return err
			}
		case plan.IsStagedKey(write.Key) && c.hasPurge && mayRepeatStaging:
			c.scanStagedValues(write, header.Height)
		}
	}
	c.removeExecutedStagings(writes)
	c.isComplete = nowSeconds > c.lastExpirySeconds+stagedValueSeconds
	return nil
}

// removeExecutedStagings ends a block. The shard with a claim stores no outcome, so the written values show the execution there.
func (c *CopyScan) removeExecutedStagings(writes []*wire.RecordWrite) {
	getWrittenHashes := sync.OnceValue(func() map[ledger.Hash]bool {
		hashes := map[ledger.Hash]bool{}
		for _, write := range writes {
			if records.Namespace(write.Namespace) == records.NamespaceUser {
				hashes[sha256.Sum256(write.Data)] = true
			}
		}
		return hashes
	})
	c.recent = slices.DeleteFunc(c.recent, func(staged stagedWrite) bool {
		if c.stagingStates[string(staged.key)] == stagingSuspect && getWrittenHashes()[staged.firstValueHash] {
			c.advanceStaging(staged.key, stagingExecuted)
		}
		return c.stagingStates[string(staged.key)] == stagingExecuted
	})
}

func (c *CopyScan) scanStagedValues(write *wire.RecordWrite, height uint64) {
	state := c.stagingStates[string(write.Key)]
	if c.stagingStates[string(write.Key)] = state; state != stagingExecuted {
		expirySeconds, values := records.CutExpiry(write.Data)
		digest, _ := contract.ComputeStagedDigest(values) // Execution has checked the values.
		firstValue, _ := protowire.ConsumeBytes(values)
		c.recent = append(c.recent, stagedWrite{bytes.Clone(write.Key), digest, height, expirySeconds, sha256.Sum256(firstValue)})
	}
}

// advanceStaging ignores an unknown key, and a state that precedes the present one.
func (c *CopyScan) advanceStaging(key []byte, next stagingState) {
	state, isKnown := c.stagingStates[string(key)]
	switch {
	case !isKnown || next <= state:
		return
	case next == stagingSuspect:
		c.suspectCount++
	case state == stagingSuspect:
		c.suspectCount--
	}
	c.stagingStates[string(key)] = next
}

func (c *CopyScan) scanOutcome(write *wire.RecordWrite) error {
	outcome, err := decodeRecord(write.Data, write.Position, false)
	switch {
	case err != nil || outcome.IsFence || isClaim(outcome):
	case outcome.Position > c.base.Position:
		for _, staged := range c.recent {
			if plan.IsStagedKeyOf(staged.key, write.Key, staged.digest) {
				c.advanceStaging(staged.key, stagingExecuted)
			}
		}
	default:
		expirySeconds, _ := records.CutExpiry(write.Data)
		c.lastExpirySeconds = max(c.lastExpirySeconds, expirySeconds)
		if (outcome.Result != nil || len(outcome.WrittenValues) > 0) && !records.IsKeptWhole(outcome) {
			c.cleanPosition = min(c.cleanPosition, outcome.Position-1)
		}
	}
	return err
}
