package executor

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func (w *debtWorld) newDeclaredCall(client *submission.Identity, loopCount, extraSteps int) *request {
	undeclared := w.newCall(client, loopCount, true)
	undeclared.draft.ExtraSteps = extraSteps
	r := w.private.sealDraftAs(client, undeclared.draft)
	w.secondKeys[r] = w.secondKeys[undeclared]
	return r
}

// Steps that the header does not count are available to no key, so more keys gain nothing.
func TestSeveralKeysGetOnlyDeclaredSteps(t *testing.T) {
	runInBothSections(t, getFixture(), func(_ *testing.T, w *debtWorld) {
		for range 3 {
			client := w.issueClient()
			uncounted := w.newDeclaredCall(client, mediumLoopCount, ledger.MaxDeclaredSteps)
			uncounted.omitsStepsPrefix = true
			w.requireReasons(w.commitCalls(
				w.newDeclaredCall(client, cheapLoopCount, 0), w.newDeclaredCall(client, mediumLoopCount, 0),
				w.newDeclaredCall(client, mediumLoopCount, 4096), w.newDeclaredCall(client, mediumLoopCount, 16384), uncounted,
			), reasonApplied, reasonExhausted, reasonExhausted, reasonApplied, reasonExhausted)
		}
	})
}

// The leader advances the timestamp by 1 ns for each block.
func TestFaultyLeaderCannotWithholdDeclaredSteps(t *testing.T) {
	runInBothSections(t, getFixture(), func(_ *testing.T, w *debtWorld) {
		client := w.issueClient()
		for range burstCallCount {
			w.requireReasons(w.commitCalls(w.newDeclaredCall(client, endlessLoopCount, ledger.MaxDeclaredSteps)), reasonFailed)
		}
		w.requireReasons(w.commitCalls(w.newDeclaredCall(client, largeLoopCount, ledger.MaxDeclaredSteps)), reasonApplied)
	})
}

// A faulty origin can keep a certificate in which the previous release has omitted the steps of a batch.
func TestBlockThatOmitsDeclaredStepsExecutesWithoutThem(t *testing.T) {
	runInBothSections(t, getFixture(), func(_ *testing.T, w *debtWorld) {
		call := w.newDeclaredCall(w.issueClient(), mediumLoopCount, ledger.MaxDeclaredSteps)
		w.private.editHeader = func(fields *wire.Header) {
			fields.Sections[w.private.getSection(call)].ReservedBytes = uint32(call.draft.ResultBytes[0])
		}
		w.requireReasons(w.commitCalls(call), reasonExhausted)
	})
}
