package apply

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// A transaction that may write leaves an outcome record on each shard that it may write, from which its retries are answered.
// A read-only one leaves a read marker, so that whoever replays its submission gets no further data. Both expire, as
// expiry.go describes, except for the outcome records of format 1.

// ErrOutsideScope means that a stored outcome comes from a transaction that read what the asking credential may not.
var ErrOutsideScope = errors.New("the outcome depends on a collection outside the credential's scope")

// encodeOutcome omits the position, which is the record's version until extendOutcomes rewrites it.
// The result is valid until the next transaction.
func (r *Run) encodeOutcome(t *plan.Transaction, result *wire.Result) []byte {
	outcome := &r.outcome
	r.setDigests(outcome, t)
	if outcome.Result = result; r.environment.Rules.RecordsClientKey {
		outcome.ClientKey = t.Opened.ClientKey
	}
	if !r.environment.Rules.HasExpiringOutcomes {
		return wire.Encode(outcome)
	}
	outcome.ReadCollections, outcome.WrittenValues = outcome.ReadCollections[:0], outcome.WrittenValues[:0]
	for index := range t.Slots {
		if id := uint64(t.Body.Keys[index].Collection); id != 0 && !slices.Contains(outcome.ReadCollections, id) {
			outcome.ReadCollections = append(outcome.ReadCollections, id)
		}
	}
	if r.environment.Rules.KeepsPrunedStatus {
		outcome.StatusBits = encodeStatus(t, result, len(outcome.ReadCollections) > 0)
	}
	if hasOnlyWrittenValues(result, t.Position) {
		outcome.Result = nil
		for _, value := range result.Values {
			outcome.WrittenValues = append(outcome.WrittenValues, value.Data)
		}
	}
	return r.encodeExpiringOutcome(t, outcome)
}

// setDigests identifies t in its outcome or fence.
func (r *Run) setDigests(record *wire.Outcome, t *plan.Transaction) {
	record.TransactionDigest, record.UnboundDigest = t.Body.Digest[:], t.Body.UnboundDigest
	if r.environment.Rules.ComparesCanonicalCalls {
		record.TransactionDigest, record.UnboundDigest = t.Body.Canonical.Digest[:], t.Body.Canonical.UnboundDigest
	}
}

// hasSameEncoding reports whether record is that of t. One of an earlier format has the digests of the exact bytes.
func (r *Run) hasSameEncoding(record *wire.Outcome, t *plan.Transaction) bool {
	return bytes.Equal(record.TransactionDigest, t.Body.Digest[:]) ||
		r.environment.Rules.ComparesCanonicalCalls && bytes.Equal(record.TransactionDigest, t.Body.Canonical.Digest[:]) ||
		r.environment.Rules.StagesValues && bytes.Equal(record.UnboundDigest, t.Body.Digest[:]) &&
			t.Body.HasStagedDigest(record.TransactionDigest, r.Block.ShardCount, r.Block.ShardCount)
}

// hasSameCalls reports whether t has calls, and record is that of t under any contract versions.
func (r *Run) hasSameCalls(record *wire.Outcome, t *plan.Transaction) bool {
	return t.Body.UnboundDigest != nil && (bytes.Equal(record.UnboundDigest, t.Body.UnboundDigest) ||
		r.environment.Rules.ComparesCanonicalCalls && bytes.Equal(record.UnboundDigest, t.Body.Canonical.UnboundDigest))
}

// encodeExpiringOutcome returns the data of a record of format 2. It is valid until the next one is encoded.
func (r *Run) encodeExpiringOutcome(t *plan.Transaction, outcome *wire.Outcome) []byte {
	r.repeatData = wire.AppendEncoded(records.AppendExpiry(r.repeatData[:0], r.computeOutcomeExpiry(t)), outcome)
	return r.repeatData
}

func (r *Run) computeOutcomeExpiry(t *plan.Transaction) (logSeconds uint64) {
	return r.convertExpiry(t) + uint64(ledger.OutcomeRetention/time.Second)
}

// appliedResultBytes is the encoded size of a result that has only its verdict.
var appliedResultBytes = (&wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}).SizeVT()

// hasOnlyWrittenValues reports whether wire.Outcome.WrittenValues can stand for the result of the transaction at position.
func hasOnlyWrittenValues(result *wire.Result, position uint64) bool {
	// Comparing sizes rules out every other field, also one that is added later.
	expectedBytes := appliedResultBytes
	for _, value := range result.Values {
		if !value.GetExists() || value.Position != position || value.DataOmitted {
			return false
		}
		expectedBytes += 1 + protowire.SizeBytes(value.SizeVT())
	}
	return result.Verdict == wire.Verdict_VERDICT_APPLIED && result.SizeVT() == expectedBytes
}

// convertExpiry returns a log time, in seconds, after which no block executes the submission of t.
func (r *Run) convertExpiry(t *plan.Transaction) uint64 {
	return uint64(r.Block.Header.ConvertToLogTime(t.Opened.Submission.Envelope.Expiry))
}

func (r *Run) setReadMarker(s *sectionRun, t *plan.Transaction) {
	r.repeatData = records.AppendExpiry(r.repeatData[:0], r.convertExpiry(t))
	r.setRepeatRecord(s, t, t.RepeatSlot, r.repeatData)
}

// setRepeatRecord writes a copy of data as the outcome record or the read marker of t, and reports whether this shard stores it.
func (r *Run) setRepeatRecord(s *sectionRun, t *plan.Transaction, slot int32, data []byte) (isStored bool) {
	key := &s.Keys[slot]
	if key.IsShared {
		s.values[slot] = &wire.Value{Exists: true, Data: bytes.Clone(data), Position: t.Position}
	}
	return r.writeValue(key, &wire.Value{Exists: true, Data: data, Position: t.Position})
}

// writeOutcomeCopies stores the outcome record of t on its other shards, unless another transaction's is there.
func (r *Run) writeOutcomeCopies(s *sectionRun, t *plan.Transaction, data []byte) error {
	for _, slot := range t.OutcomeCopySlots {
		switch stored, key := s.values[slot], &s.Keys[slot]; {
		case stored != nil && !stored.Exists:
			r.setRepeatRecord(s, t, slot, data)
		case stored == nil && int(key.Shard) == r.Block.Shard:
			// The load budget excluded the record. Its slot stays nil, as on the other shards. This read is outside
			// the budget, but an idempotency key causes at most one for each other shard.
			current, err := r.loadCurrentExpiring(*key)
			if err != nil {
				return fmt.Errorf("load outcome record: %w", err)
			}
			if !current.Exists {
				r.writeValue(key, &wire.Value{Exists: true, Data: data, Position: t.Position})
			}
		}
	}
	return nil
}

// repeatRecord is an existing outcome record or read marker, with the format of the block that wrote it.
type repeatRecord struct {
	*wire.Value
	isFormat1 bool
	// isUnderOwnKey is set for a record of format 1 under the signer's own client ID.
	isUnderOwnKey bool
}

// listRepeatRecords returns the records under the idempotency key or the copy ID of t.
// isComplete is false if the load budget excluded one.
func (r *Run) listRepeatRecords(s *sectionRun, t *plan.Transaction) (stored []repeatRecord, isComplete bool) {
	isComplete = true
	addRecord := func(slot int32, isFormat1 bool) {
		if value := s.values[slot]; value == nil {
			isComplete = false
		} else if value.Exists {
			stored = append(stored, repeatRecord{Value: value, isFormat1: isFormat1})
		}
	}
	ownCount := 0 // The records of the signer's own key stay first, so that its retry repeats its receipt.
	for index, slot := range t.Format1OutcomeSlots {
		if addRecord(slot, true); index < t.CountOwnFormat1Outcomes() {
			ownCount = len(stored)
		}
	}
	for index := range ownCount {
		stored[index].isUnderOwnKey = true
	}
	slices.SortStableFunc(stored[ownCount:], compareFormat1Outcomes)
	if t.RepeatSlot != plan.NoSlot {
		addRecord(t.RepeatSlot, !r.environment.Rules.HasExpiringOutcomes)
	}
	for _, slot := range t.CheckedCopySlots {
		addRecord(slot, false)
	}
	return stored, isComplete
}

// decodeRecord takes the data and the position of an outcome record, a fence or a claim, and the format of the block that wrote it.
func decodeRecord(data []byte, position uint64, isFormat1 bool) (*wire.Outcome, error) {
	if !isFormat1 {
		_, data = records.CutExpiry(data)
	}
	outcome := &wire.Outcome{Position: position}
	if outcome.UnmarshalVTUnsafe(data) != nil || len(outcome.TransactionDigest) == 0 {
		return nil, fmt.Errorf("%w: outcome record of position %d", kv.ErrInconsistent, position)
	}
	return outcome, nil
}

// decodeOutcome is decodeRecord, and expands WrittenValues to a result.
func decodeOutcome(data []byte, position uint64, isFormat1 bool) (*wire.Outcome, error) {
	outcome, err := decodeRecord(data, position, isFormat1)
	if err != nil {
		return nil, err
	}
	if outcome.Result == nil && !outcome.IsFence && !isClaim(outcome) {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
		for _, data := range outcome.WrittenValues {
			outcome.Result.Values = append(outcome.Result.Values, &wire.Value{Exists: true, Data: data, Position: outcome.Position})
		}
	}
	return outcome, nil
}

// answerRepetition returns a stored result only to the same transaction, whose keys admission has checked against the
// scope of the present credential.
func (r *Run) answerRepetition(t *plan.Transaction, stored []repeatRecord) (Answer, error) {
	if t.Body.IsReadOnly() {
		return buildNotExecuted(t, wire.Reason_REASON_REPLAYED), nil
	}
	refusal := buildRefusal(wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
	var fences []*wire.Outcome
	for _, record := range stored {
		outcome, err := decodeOutcome(record.Data, record.Position, record.isFormat1)
		if err != nil {
			return Answer{}, err
		}
		if outcome.IsFence {
			fences = append(fences, outcome)
			continue
		}
		if isClaim(outcome) {
			continue
		}
		if r.hasSameEncoding(outcome, t) {
			if r.environment.Rules.RecordsClientKey && !record.isUnderOwnKey {
				outcome.Result.ClientKey = findExecutingKey(outcome, t)
			}
			return r.buildRepeatedAnswer(t, outcome), nil
		}
		// Another encoding does not get the result, since a proof must name the versions that ran.
		hasSameCalls := r.hasSameCalls(outcome, t)
		// A record of format 1 has no unbound digest.
		mayHaveSameCalls := record.isFormat1 && t.Body.UnboundDigest != nil &&
			!t.Body.HasVersionsOf(r.environment.Registry, record.Position)
		refusal.Provisional = refusal.Provisional || hasSameCalls || mayHaveSameCalls
	}
	// No outcome of format 1 is that of a fence, so the refusal of one is true.
	mayHaveApplied := t.Body.FenceShard == nil && t.Body.Staging == nil &&
		slices.ContainsFunc(stored, func(record repeatRecord) bool { return record.isFormat1 })
	if r.environment.Rules.ReportsFormat1Mismatch && mayHaveApplied {
		return buildNotExecuted(t, wire.Reason_REASON_KEY_USED_BEFORE_UPGRADE), nil
	}
	if len(fences) == len(stored) && t.Body.HasCall() {
		return r.answerFencedCall(t, fences), nil
	}
	return Answer{t, refusal, t.Position}, nil
}

// findExecutingKey returns wire.Result.ClientKey for the retry t. That is nil if its own client's copy executed.
func findExecutingKey(outcome *wire.Outcome, t *plan.Transaction) []byte {
	switch {
	case bytes.Equal(outcome.ClientKey, t.Opened.ClientKey):
		return nil
	case len(outcome.ClientKey) == 0:
		return submission.UnrecordedClientKey[:]
	default:
		return outcome.ClientKey
	}
}

// LoadOutcome returns the outcome that the signer of opened has under idempotencyKey at position, or nil.
// header is that of the asking block, and earliestPosition that of the horizon before it. The error may be ErrOutsideScope.
func (l Loader) LoadOutcome(
	header *ledger.Header,
	opened *submission.Opened,
	idempotencyKey []byte,
	position, earliestPosition uint64,
) (*wire.Outcome, error) {
	var listed records.Value
	for index, id := range opened.ListFormat1ClientIDs() {
		stored, err := l.loadSystemRecord(plan.BuildFormat1OutcomeKey(id, idempotencyKey), position)
		if err != nil {
			return nil, err
		}
		if stored.Exists && (index == 0 || !header.GetRules().HasExpiringOutcomes) {
			return decodeFormat1OutcomeInScope(stored, header, opened, index > 0)
		}
		listed = selectFormat1Outcome(listed, stored)
	}
	if !header.GetRules().HasExpiringOutcomes {
		return nil, nil
	}
	stored, err := l.loadSiblingOutcome(plan.NewSiblingLookup(opened, idempotencyKey), header.FirstPosition-1, position)
	if err != nil {
		return nil, err
	}
	if stored = selectFormat1Outcome(listed, stored); stored.Exists {
		return decodeFormat1OutcomeInScope(stored, header, opened, true)
	}
	key := plan.BuildOutcomeKey(opened, idempotencyKey)
	if stored, err = l.loadUnexpiredRecord(key, position, header.GetLogSeconds()); err != nil || !stored.Exists {
		return nil, err
	}
	// The answer must not depend on whether this executor has installed the base.
	if stored.Position <= earliestPosition {
		stored.Data, _ = records.PruneExpiring(key, stored.Data)
	}
	return decodeOutcomeInScope(stored, opened)
}

func decodeFormat1OutcomeInScope(stored records.Value, header *ledger.Header, opened *submission.Opened, isOfAnotherKey bool) (*wire.Outcome, error) {
	// A record of format 1 does not say what its transaction read, so one of another key needs every dependency.
	isUnreadable := func(id ledger.CollectionID) bool { return !opened.CanReadDependency(id) }
	if isOfAnotherKey && slices.ContainsFunc(header.Dependencies, isUnreadable) {
		return nil, ErrOutsideScope
	}
	return decodeOutcome(stored.Data, stored.Position, true)
}

func decodeOutcomeInScope(stored records.Value, opened *submission.Opened) (*wire.Outcome, error) {
	outcome, err := decodeOutcome(stored.Data, stored.Position, false)
	if err != nil || isClaim(outcome) {
		return nil, err
	}
	for _, id := range outcome.ReadCollections {
		if !opened.CanReadDependency(ledger.CollectionID(id)) {
			return nil, ErrOutsideScope
		}
	}
	return outcome, nil
}
