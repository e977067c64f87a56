package apply

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// With Rules.OwnsIdempotencyKeys, the first record under an idempotency key on that key's shard decides which
// transaction has the key. A transaction that checks this shard writes the record itself. Any other one executes only if
// its client states that it holds a claim, which is a record in the outcome's slot. A false statement harms only the
// client's own name, so no shard waits for another to verify it.

// executeClaim grants the claim t unless its slot has the record of another transaction. Either way it extends the record.
func (r *Run) executeClaim(s *sectionRun, t *plan.Transaction) (Answer, error) {
	stored, digest := s.values[t.RepeatSlot], t.Body.Claim.Digest
	if stored == nil {
		return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
	}
	// A provisional result has no proof, which a third party could take for one of the claimed transaction.
	result := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Provisional: true}
	record := &wire.Outcome{TransactionDigest: digest}
	if stored.Exists {
		var err error
		if record, err = decodeRecord(stored.Data, stored.Position, false); err != nil {
			return Answer{}, err
		}
		result.KeyHolder = &wire.KeyHolder{Shards: r.listAttemptedShards(record)}
		if holderDigest := getClaimDigest(record); !bytes.Equal(holderDigest, digest) {
			result.Verdict, result.Reason = wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED
			result.KeyHolder = &wire.KeyHolder{Digest: holderDigest}
		}
	}
	if result.Verdict == wire.Verdict_VERDICT_APPLIED && (!stored.Exists || isClaim(record)) {
		record.ClaimedShards |= 1 << t.Body.GetClaimedShard(r.Block.ShardCount)
	}
	storedSeconds, _ := records.CutExpiry(stored.Data)
	expirySeconds := max(storedSeconds, r.computeOutcomeExpiry(t)+uint64(ledger.ClaimValidity/time.Second))
	r.repeatData = r.encodeExtendedOutcome(expirySeconds, record)
	if !bytes.Equal(r.repeatData, stored.Data) {
		if !r.takeWriteBytes(s, t, valueChargeBytes+len(s.Keys[t.RepeatSlot].Name)+len(r.repeatData)) {
			return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
		}
		r.setRepeatRecord(s, t, t.RepeatSlot, r.repeatData)
	}
	return Answer{t, result, t.Position}, nil
}

// listAttemptedShards returns the shards on which the transaction of this shard's record may have its outcome.
func (r *Run) listAttemptedShards(record *wire.Outcome) uint64 {
	switch {
	case isClaim(record):
		return record.ClaimedShards
	case record.IsFence: // It may have replaced a claim.
		return 1<<r.Block.ShardCount - 1
	default:
		return 1 << r.Block.Shard
	}
}

func isClaim(record *wire.Outcome) bool { return record.ClaimedShards != 0 }

// getClaimDigest is contract.Transaction.GetClaimDigest for the transaction of record.
func getClaimDigest(record *wire.Outcome) []byte {
	if len(record.UnboundDigest) > 0 {
		return record.UnboundDigest
	}
	return record.TransactionDigest
}

// isOwnClaim reports whether an expiring record is a claim for t, which then counts as absent.
func isOwnClaim(t *plan.Transaction, stored *wire.Value) bool {
	if !stored.Exists || t.Body.IsReadOnly() {
		return false
	}
	record, err := decodeRecord(stored.Data, stored.Position, false) // answerRepetition reports a corrupt record.
	return err == nil && isClaim(record) && bytes.Equal(record.TransactionDigest, t.Body.GetClaimDigest())
}

// removeOwnClaims returns stored without the claims for t.
func removeOwnClaims(t *plan.Transaction, stored []repeatRecord) (others []repeatRecord, hasOwnClaim bool) {
	others = slices.DeleteFunc(stored, func(record repeatRecord) bool { return !record.isFormat1 && isOwnClaim(t, record.Value) })
	return others, len(others) < len(stored)
}

// lacksClaim reports whether t, which has found no outcome, may execute only after a claim. If an earlier attempt has
// claimed the key, another encoding may have executed on another shard, which the client learns from its own claim.
func (r *Run) lacksClaim(t *plan.Transaction, hasOwnClaim bool) bool {
	return r.environment.Rules.OwnsIdempotencyKeys && !t.Opened.IsKeyClaimed && !t.Body.IsReadOnly() &&
		(hasOwnClaim || !t.ChecksKeyShard(r.Block.ShardCount))
}
