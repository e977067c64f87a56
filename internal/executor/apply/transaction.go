package apply

import (
	"fmt"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func (r *Run) executeSection(s *sectionRun) error {
	for index := range s.Transactions {
		t := &s.Transactions[index]
		if t.IsOutsideSlice {
			continue
		}
		s.precomputed = r.findPrecomputed(s, index)
		answer, err := r.executeTransaction(s, t)
		if err != nil {
			return err
		}
		if t.Opened.Submission.GetReplyingCluster() == r.state.cluster {
			// Applying the budget now releases the results of calls, which alias no loaded value.
			r.replyBudget.ChargeReply(&answer)
			r.Answers = append(r.Answers, answer)
		}
	}
	s.window, s.precomputed = callWindow{}, nil
	r.storeMarkers(s)
	return nil
}

func (r *Run) executeTransaction(s *sectionRun, t *plan.Transaction) (Answer, error) {
	if !t.IsAdmitted() {
		return buildNotExecuted(t, t.Rejection), nil
	}
	// This precedes the outcome record, whose values a revoked client must not read again.
	if r.state.revocations.isRevoked(t.Opened) {
		return buildNotExecuted(t, wire.Reason_REASON_UNAUTHORIZED), nil
	}
	if r.hasIndexedClients && t.Body.Query.GetOutcome() != nil {
		// A query reads the state before its block, which lacks the client index. Clients repeat it after this reason.
		return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
	}
	if t.Body.Claim != nil {
		return r.executeClaim(s, t)
	}
	if t.Body.StagedValues != nil {
		return r.storeStagedValues(t)
	}
	if t.Body.HasUnboundCall() {
		// The installed versions alone refuse it, so all shards have the same result.
		effect, err := r.executeBody(s, t, 0)
		if err != nil || !contract.IsRecorded(effect.Result, r.environment.Rules) {
			return Answer{t, effect.Result, t.Position}, err
		}
		r.writeFences(s, t, effect.Result)
		r.extendOutcomes(s, t) // Only the replying shard gets past the next check.
	}
	stored, isComplete := r.listRepeatRecords(s, t)
	if !isComplete {
		return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
	}
	stored, hasOwnClaim := removeOwnClaims(t, stored)
	if len(stored) > 0 {
		answer, err := r.answerRepetition(t, stored)
		if t.Body.Staging != nil && answer.Result.GetReason() == wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED {
			// The outcome may be that of the complete transaction, which only that one can show.
			return buildNotExecuted(t, wire.Reason_REASON_VALUES_NOT_STAGED), nil
		}
		if answer.Result.GetReason() == wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED && r.environment.Rules.HasExpiringOutcomes && !r.extendOutcomes(s, t) {
			answer = buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE)
		}
		return answer, err
	}
	if t.Body.FenceShard != nil {
		r.writeFences(s, t, nil)
		return Answer{t, &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}, t.Position}, nil
	}
	if r.lacksClaim(t, hasOwnClaim) {
		return buildNotExecuted(t, wire.Reason_REASON_KEY_NOT_CLAIMED), nil
	}
	if s.lacksStagedValues(t) {
		return buildNotExecuted(t, wire.Reason_REASON_VALUES_NOT_STAGED), nil
	}
	var effect contract.Effect
	if r.environment.Rules.ChecksVersionsFirst && t.Body.HasCall() {
		effect.Result = t.Body.CheckVersions(&r.environment)
	}
	switch loadedBytes, isComplete := r.collectArguments(s, t); {
	case effect.Result != nil:
	case r.Block.Header.IsClosed() && !t.Body.IsReadOnly() && !r.canWriteAfterClosure(t):
		effect.Result = r.refuseBeforeExecution(t, wire.Reason_REASON_COLLECTION_CLOSED, "")
	case t.Body.HasPurge && !r.canPurge(t):
		effect.Result = r.refuseBeforeExecution(t, wire.Reason_REASON_PURGE_NOT_APPROVED, "")
	case t.HasInvalidRead:
		effect.Result = r.refuseBeforeExecution(t, wire.Reason_REASON_NOT_A_DEPENDENCY, "")
	case t.Body.HasSpareKeys() && contract.MaxLoadedBytes < loadedBytes:
		return buildNotExecuted(t, wire.Reason_REASON_KEYS_NOT_DISCOVERED), nil
	case loadedBytes > contract.MaxLoadedBytes && r.environment.Rules.LoadsFairly:
		message := fmt.Sprintf("the values that the transaction reads exceed %d bytes", contract.MaxLoadedBytes)
		effect.Result = r.refuseBeforeExecution(t, wire.Reason_REASON_RESULT_TOO_LARGE, message)
	case !isComplete:
		return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
	default:
		var err error
		if r.environment.Rules.DeclaresSteps {
			effect, err = r.executeBody(s, t, int(t.Steps))
		} else {
			effect, err = r.executeWithinRate(s, t)
		}
		if err != nil {
			return Answer{}, err
		}
	}
	switch {
	case t.RepeatSlot == plan.NoSlot || !contract.IsRecorded(effect.Result, r.environment.Rules):
	case t.Body.IsReadOnly():
		r.setReadMarker(s, t)
	default:
		if replacement := r.checkOtherEncodings(t); replacement != nil {
			return Answer{Transaction: t, Result: replacement}, nil
		}
		encodedOutcome := r.encodeOutcome(t, effect.Result)
		// The charge omits staged values, which only some shards have. The plan bounds those.
		if !r.takeWriteBytes(s, t, countWrittenBytes(s, t, &effect, encodedOutcome)) {
			return buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE), nil
		}
		if len(effect.Writes) > 0 {
			if err := r.fillStagedValues(s, t, effect.Writes); err != nil {
				return Answer{}, err
			}
		}
		r.applyWrites(s, t, &effect, encodedOutcome)
		if err := r.writeOutcomeCopies(s, t, encodedOutcome); err != nil {
			return Answer{}, err
		}
	}
	return Answer{t, effect.Result, t.Position}, nil
}

// refuseBeforeExecution returns the result of t, none of whose operations runs.
func (r *Run) refuseBeforeExecution(t *plan.Transaction, reason wire.Reason, message string) *wire.Result {
	env, refusal := &r.environment, buildRefusal(reason)
	refusal.Message = message
	if !env.Rules.ConfirmsBindings || !t.Body.HasCall() {
		return refusal
	}
	if t.HasInvalidRead {
		// Only a directory could name that collection, and the directories differ during an update.
		refusal.Provisional = true
		return refusal
	}
	env.Steps, env.UsedSteps = min(int(t.Steps), script.MaxSteps), 0
	return t.Body.ConfirmRefusal(env, refusal)
}

// canWriteAfterClosure reports whether t may execute in a closed collection although it writes.
// A closed copy applies a verdict on one signer's attestation, which must therefore be its owner's.
func (r *Run) canWriteAfterClosure(t *plan.Transaction) bool {
	isOwn := ledger.CompanyID(t.Opened.Submission.Envelope.Company) == r.state.cluster.Company
	if t.Body.HasOnlyPurges() {
		return isOwn && r.environment.Rules.RetainsAfterClosure
	}
	return r.environment.RejectsMessages && t.Body.CanSettleMessages(&r.environment) && (isOwn || !r.environment.Rules.SettlesAfterClosure)
}

// collectArguments sets r.arguments to the values of t's keys, and returns the size of the loaded data that t needs.
func (r *Run) collectArguments(s *sectionRun, t *plan.Transaction) (loadedBytes int, isComplete bool) {
	r.arguments, isComplete = r.arguments[:0], true
	for index, slot := range t.Slots {
		value := s.values[slot]
		r.arguments = append(r.arguments, value)
		switch need := plan.ComputeNeed(&t.Body.Keys[index], r.environment.Rules); {
		case need == plan.NeedNothing && r.environment.Rules.LoadsFairly:
		case !isLoaded(value, need):
			isComplete = false
		case need == plan.NeedData:
			loadedBytes += len(value.Data)
		}
	}
	return loadedBytes, isComplete
}

// executeBody runs an admitted transaction on r.arguments with at most maxSteps, and changes no record.
func (r *Run) executeBody(s *sectionRun, t *plan.Transaction, maxSteps int) (effect contract.Effect, err error) {
	env := &r.environment
	setTransaction(env, t, maxSteps)
	if !env.Rules.DeclaresSteps {
		env.Steps = min(maxSteps, s.getBlockSteps(t))
	}
	switch {
	case t.Body.AsksForAttestations():
		effect.Result, err = r.admitAttestations(s, t)
	case t.Body.Query != nil:
		effect.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED} // The page is computed when the block is signed.
	case t.Body.Revocation != nil:
		effect.Result = r.applyRevocation(t)
	case t.Body.Approval != nil:
		var hasMarkers bool
		if effect, hasMarkers = r.executeApproval(s, t); !hasMarkers {
			effect.Result = buildNotExecuted(t, wire.Reason_REASON_RESULT_TOO_LARGE).Result
		}
	case t.Body.Inspection != nil:
		effect.Result, err = t.Body.Inspect(env, r.loader.newSystemLoader(r.Block.Header.FirstPosition-1))
	default:
		var isPrecomputed bool
		if effect, isPrecomputed = s.precomputed.AdoptEffect(env, r.arguments); !isPrecomputed {
			effect = t.Body.ComputeEffect(env, r.arguments)
		}
	}
	s.usedSteps += env.UsedSteps
	return effect, err
}

// setTransaction sets the fields of env that differ between the transactions of a block, except the registry.
func setTransaction(env *contract.Environment, t *plan.Transaction, maxSteps int) {
	env.CallerRoles = t.Opened.GetRoles()
	env.Position, env.Caller, env.Steps, env.UsedSteps = t.Position, t.Opened.GetCredential(), min(maxSteps, script.MaxSteps), 0
}

// getBlockSteps returns the most steps that the block allows t.
func (s *sectionRun) getBlockSteps(t *plan.Transaction) int {
	steps := int(t.Steps)
	if !s.IsCross {
		steps = max(steps, plan.SectionSteps-s.usedSteps)
	}
	return min(steps, script.MaxSteps)
}

func countWrittenBytes(s *sectionRun, t *plan.Transaction, effect *contract.Effect, encodedOutcome []byte) int {
	byteCount := valueChargeBytes + len(s.Keys[t.RepeatSlot].Name) + len(encodedOutcome)
	for _, write := range effect.Writes {
		byteCount += valueChargeBytes + len(t.Body.Keys[write.KeyIndex].Name) + len(write.Value.Data)
	}
	for _, record := range effect.SystemRecords {
		byteCount += valueChargeBytes + len(record.Key) + len(record.Data)
	}
	return byteCount
}

// applyWrites applies effect and the outcome record.
func (r *Run) applyWrites(s *sectionRun, t *plan.Transaction, effect *contract.Effect, encodedOutcome []byte) {
	hasOwnWrite := false
	for _, write := range effect.Writes {
		if slot := t.Slots[write.KeyIndex]; r.setValue(s, slot, write.Value) {
			hasOwnWrite = true
			if s.Keys[slot].Space == plan.SpaceOwn {
				r.updateMarkers(s, s.Keys[slot].Name, t.Position)
			}
		}
	}
	if hasOwnWrite && t.Body.HasPurge {
		r.markPurgedKeys(s, t)
	}
	if effect.Registry != nil {
		r.applyApproval(t, effect)
	}
	isHomeShard := r.setRepeatRecord(s, t, t.RepeatSlot, encodedOutcome)
	// The change feed has the transaction on each shard that it writes, and with events also on its home shard.
	if hasOwnWrite || isHomeShard && len(effect.Result.Events) > 0 {
		r.changes.AddTransaction(
			t.Position,
			t.Opened.Submission.Envelope.Company,
			t.Opened.GetAuthor(r.environment.Rules),
			effect.Result.Events,
		)
	}
}

// setValue reports whether this shard stores the slot's key.
func (r *Run) setValue(s *sectionRun, slot int32, value *wire.Value) (isStored bool) {
	s.values[slot] = value
	return r.writeValue(&s.Keys[slot], value)
}

// writeValue is setValue for a value that no later transaction of the section reads.
func (r *Run) writeValue(key *plan.Key, value *wire.Value) (isStored bool) {
	if int(key.Shard) != r.Block.Shard {
		return false
	}
	if key.Space == plan.SpaceExpiring && plan.IsOutcomeKey(key.Name) {
		expirySeconds, _ := records.CutExpiry(value.Data)
		r.lastOutcomeExpirySeconds = max(r.lastOutcomeExpirySeconds, expirySeconds)
	}
	r.writes.appendWrite(&wire.RecordWrite{
		Namespace: uint32(key.Space.GetNamespace()), Key: key.Name, Position: value.Position, Deleted: !value.Exists, Data: value.Data,
	})
	return true
}

func buildRefusal(reason wire.Reason) *wire.Result {
	return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: reason}
}

func buildNotExecuted(t *plan.Transaction, reason wire.Reason) Answer {
	return Answer{Transaction: t, Result: &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: reason}}
}
