# A running client refused valid calls after a restore had lost an upgrade

- **Found by** a model-run test of restores.
- **Symptom:** Every call got a final `contract_not_found`, and `contract_failed` once another upgrade had the lost number.
- **Cause:** The cache assumed that versions only move forward, and identified a version by its number.
- **Fix:** Orderers report the last restart with each key check, and the position of a reply shows it too. One of the two precedes every signature. A call that was bound to older contracts is bound again. The cache identifies a version by its position, which is never used again.
- **Failed attempt:** With only the reports, one of six calls was still refused: while the client reconnects, a key probe replaces them. By argument only: refreshing after the refusal still uses up the first call's key. A digest in the call needs a new field, which executors of v0.3.0 would parse differently.
- **What remains:** Clients of v0.3.0 must be restarted after a restore.
- **Tests:** `TestLongRunningClientAnswersLikeNewOne` and `TestReplyPositionShowsRestart`.
