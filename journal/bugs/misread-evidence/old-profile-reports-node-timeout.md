# A call that needed a newer profile was reported as a timeout

- **Found by** a model-run test of the gateway.
- **Symptom:** After an upgrade that read a newer collection, a running gateway reported `no_reply` at once, and called a true dependency none.
- **Cause:** The client did not keep the reason of a provisional refusal, and gave one message for unknown and for unreadable collections.
- **Fix:** The reason is `contract_upgraded`, the status is 500, and the message says to reissue the profile.
- **Failed attempt:** Keeping every provisional reason made a timeout report `idempotency_key_reused`, which a model-run check of the clients' record found.
  For that reason the commands also advised a new key although the outcome was unknown, and no longer do.
- **Tests:** `TestOnlyUpgradeBecomesReasonOfLaterFailure` and `TestUnknownOutcomeGetsNoAdviceToChooseNewKey`. `TestUnknownOutcomeNeverHasStatusOfUnsentTransaction` covers the status.
