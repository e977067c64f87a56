package apply

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// stagedValueSeconds is the log time for which a shard keeps staged values.
const stagedValueSeconds = 30

// storeStagedValues is idempotent and writes about as many bytes as t has, so it needs no outcome record and no budget.
func (r *Run) storeStagedValues(t *plan.Transaction) (Answer, error) {
	// A provisional result has no proof.
	answer, staged := Answer{t, &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Provisional: true}, t.Position}, t.Body.StagedValues
	if r.environment.Rules.CopiesNoErasableValues {
		if isRepeated, err := r.mayBeRepetition(t); isRepeated || err != nil {
			return answer, err // The values may have been purged since the first execution.
		}
	}
	r.repeatData = append(records.AppendExpiry(r.repeatData[:0], r.Block.Header.GetLogSeconds()+stagedValueSeconds), staged.Encoded...)
	r.writeValue(new(t.BuildStagedKey(r.Block.Shard, staged.Digest)), &wire.Value{Exists: true, Data: r.repeatData, Position: t.Position})
	return answer, nil
}

// mayBeRepetition reports whether this shard has an outcome, a fence, a repeated claim, or a claim from before its last purge,
// under the idempotency key of t. A claim stays in place of the outcome unless this is the home shard, so its
// transaction may have executed. If nothing has executed, the client sends the complete transaction.
func (r *Run) mayBeRepetition(t *plan.Transaction) (bool, error) {
	name := plan.BuildOutcomeKey(t.Opened, t.Body.IdempotencyKey)
	stored, err := r.loadCurrentExpiring(plan.Key{Name: name, Space: plan.SpaceExpiring, Shard: uint8(r.Block.Shard), Need: plan.NeedData})
	if err != nil || !stored.Exists {
		return false, err
	}
	record, err := decodeRecord(stored.Data, stored.Position, false)
	if err != nil || !isClaim(record) || record.Position != stored.Position {
		return err == nil, err
	}
	purgePosition, err := r.loader.includeWrites(r).LoadLastPurge(r.Block.Header.GetParentPosition())
	return purgePosition > record.Position, err
}

// lacksStagedValues depends only on exchanged values, so all shards that execute t agree.
func (s *sectionRun) lacksStagedValues(t *plan.Transaction) bool {
	return slices.ContainsFunc(t.StagedParts, func(part plan.StagedPart) bool {
		return !isLoaded(s.values[part.Slot], s.Keys[part.Slot].Need) || !s.values[part.Slot].Exists
	})
}

// fillStagedValues sets the data of the staged ones of writes, which are those of t. Another
// shard's values stay empty unless the section reads them.
func (r *Run) fillStagedValues(s *sectionRun, t *plan.Transaction, writes []contract.Write) (err error) {
	for _, part := range t.StagedParts {
		record := s.values[part.Slot]
		if record.DataOmitted && part.Shard != r.Block.Shard {
			continue
		}
		if record.DataOmitted {
			if record, err = r.loadCurrentExpiring(s.Keys[part.Slot]); err != nil {
				return fmt.Errorf("load staged values: %w", err)
			}
		}
		_, rest := records.CutExpiry(record.Data)
		for _, keyIndex := range part.KeyIndexes {
			value, length := protowire.ConsumeBytes(rest)
			index, found := slices.BinarySearchFunc(writes, keyIndex, func(write contract.Write, keyIndex int) int { return write.KeyIndex - keyIndex })
			if length < 0 || !found {
				return fmt.Errorf("%w: staged values of position %d", kv.ErrInconsistent, record.Position)
			}
			writes[index].Value.Data, rest = slices.Clip(value), rest[length:]
		}
	}
	return nil
}
