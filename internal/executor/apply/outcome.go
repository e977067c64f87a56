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

// A transaction that may write leaves an outcome record on its home shard, from which its retries are answered.
// A read-only one leaves a read marker, so that whoever replays its submission gets no further data. Both expire, as
// expiry.go describes, except for the outcome records of format 1.

// ErrOutsideScope means that a stored outcome comes from a transaction that read what the asking credential may not.
var ErrOutsideScope = errors.New("the outcome depends on a collection outside the credential's scope")

// encodeOutcome omits the position, which is the record's version and determines the dependency vector.
// The result is valid until the next transaction.
func (r *Run) encodeOutcome(t *plan.Transaction, result *wire.Result) []byte {
	outcome := &r.outcome
	outcome.TransactionDigest, outcome.Result = t.Body.Digest[:], result
	if r.environment.IsFormat1 {
		return wire.Encode(outcome)
	}
	outcome.ReadCollections, outcome.WrittenValues = outcome.ReadCollections[:0], outcome.WrittenValues[:0]
	for index := range t.Slots {
		if id := uint64(t.Body.Keys[index].Collection); id != 0 && !slices.Contains(outcome.ReadCollections, id) {
			outcome.ReadCollections = append(outcome.ReadCollections, id)
		}
	}
	if hasOnlyWrittenValues(result, t.Position) {
		outcome.Result = nil
		for _, value := range result.Values {
			outcome.WrittenValues = append(outcome.WrittenValues, value.Data)
		}
	}
	expirySeconds := r.convertExpiry(t) + uint64(ledger.OutcomeRetention/time.Second)
	r.repeatData = wire.AppendEncoded(records.AppendExpiry(r.repeatData[:0], expirySeconds), outcome)
	return r.repeatData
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
	r.setRepeatRecord(s, t, r.repeatData)
}

// setRepeatRecord writes a copy of data as the outcome record or the read marker of t, and reports whether this shard stores it.
func (r *Run) setRepeatRecord(s *sectionRun, t *plan.Transaction, data []byte) (isStored bool) {
	key := &s.Keys[t.RepeatSlot]
	if key.IsShared {
		s.values[t.RepeatSlot] = &wire.Value{Exists: true, Data: bytes.Clone(data), Position: t.Position}
	}
	return r.writeValue(key, &wire.Value{Exists: true, Data: data, Position: t.Position})
}

// findRepeatRecord returns the record of an earlier copy of t, an absent value if
// there is none, or nil if that is unknown because of the load budget.
func (s *sectionRun) findRepeatRecord(t *plan.Transaction) *wire.Value {
	for _, slot := range t.Format1OutcomeSlots {
		if record := s.values[slot]; record == nil || record.Exists {
			return record
		}
	}
	if t.RepeatSlot == plan.NoSlot {
		return unwrittenValue
	}
	return s.values[t.RepeatSlot]
}

// hasFormat1Outcome reports whether findRepeatRecord returns a record that a block of format 1 wrote.
func (r *Run) hasFormat1Outcome(s *sectionRun, t *plan.Transaction) bool {
	isExisting := func(slot int32) bool { return s.values[slot].GetExists() }
	return r.environment.IsFormat1 || slices.ContainsFunc(t.Format1OutcomeSlots, isExisting)
}

// decodeOutcome takes the data and the position of an outcome record, and the format of the block that wrote it.
func decodeOutcome(data []byte, position uint64, isFormat1 bool) (*wire.Outcome, error) {
	if !isFormat1 {
		_, data = records.CutExpiry(data)
	}
	outcome := &wire.Outcome{Position: position}
	if outcome.UnmarshalVTUnsafe(data) != nil || len(outcome.TransactionDigest) == 0 {
		return nil, fmt.Errorf("%w: outcome record of position %d", kv.ErrCorrupt, position)
	}
	if outcome.Result == nil {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
		for _, data := range outcome.WrittenValues {
			outcome.Result.Values = append(outcome.Result.Values, &wire.Value{Exists: true, Data: data, Position: position})
		}
	}
	return outcome, nil
}

// answerRepetition returns a stored result only to the same transaction, whose keys admission has checked against the
// scope of the present credential.
func answerRepetition(t *plan.Transaction, stored *wire.Value, isFormat1Record bool) (Answer, error) {
	if t.Body.IsReadOnly() {
		return buildNotExecuted(t, wire.Reason_REASON_REPLAYED), nil
	}
	outcome, err := decodeOutcome(stored.Data, stored.Position, isFormat1Record)
	if err != nil {
		return Answer{}, err
	}
	if !bytes.Equal(outcome.TransactionDigest, t.Body.Digest[:]) {
		return Answer{t, buildRefusal(wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED), t.Position}, nil
	}
	return Answer{t, outcome.Result, outcome.Position}, nil
}

// LoadOutcome returns the outcome that the signer of opened has under idempotencyKey at position, or nil.
// header is that of the asking block. The error may be ErrOutsideScope.
func (l Loader) LoadOutcome(
	header *ledger.Header,
	opened *submission.Opened,
	idempotencyKey []byte,
	position uint64,
) (*wire.Outcome, error) {
	for index, id := range opened.ListFormat1ClientIDs() {
		stored, err := l.loadSystemRecord(plan.BuildFormat1OutcomeKey(id, idempotencyKey), position)
		if err != nil {
			return nil, err
		}
		if !stored.Exists {
			continue
		}
		// A record of format 1 does not say what its transaction read, so one of another key needs every dependency.
		isOfAnotherKey := index > 0
		isUnreadable := func(id ledger.CollectionID) bool { return !opened.CanReadDependency(id) }
		if isOfAnotherKey && slices.ContainsFunc(header.Dependencies, isUnreadable) {
			return nil, ErrOutsideScope
		}
		return decodeOutcome(stored.Data, stored.Position, true)
	}
	if header.GetFormat() == ledger.Format1 {
		return nil, nil
	}
	stored, err := l.loadUnexpiredRecord(plan.BuildOutcomeKey(opened, idempotencyKey), position, header.GetLogSeconds())
	if err != nil || !stored.Exists {
		return nil, err
	}
	return decodeOutcomeInScope(stored, opened)
}

func decodeOutcomeInScope(stored records.Value, opened *submission.Opened) (*wire.Outcome, error) {
	outcome, err := decodeOutcome(stored.Data, stored.Position, false)
	if err != nil {
		return nil, err
	}
	for _, id := range outcome.ReadCollections {
		if !opened.CanReadDependency(ledger.CollectionID(id)) {
			return nil, ErrOutsideScope
		}
	}
	return outcome, nil
}
