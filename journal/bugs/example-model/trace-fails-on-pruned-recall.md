# A trace failed once the lot's last change had no history

**Found by** a model-run test of the example with a retention and an added member.

**How it showed.** `vaccine trace` printed only `history_pruned`, although the record still said `recalled`.

**Cause.** The example read a current record through its history, and `WaitForRecall` watched from position 0.

**Fix.** Both read the record. They use the history only for a recall's time and reason, and do without those if it is pruned.

**Cost.** A recall without a stored event and without history has the time `unknown`.

**Test.** `TestRecallIsAlwaysShown`, with a retention.
