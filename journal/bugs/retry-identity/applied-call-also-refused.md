# One call had both an applied and a refused receipt

- **Found by** a model-run test of contract upgrades under faults.
- **Symptom:** A paused gateway sent a call of a replaced version whose keys read over 16 MiB. The retry elsewhere had applied, and the gateway returned a final `result_too_large`.
- **Cause:** Executors recorded four kinds of refusal before they checked the versions, on a shard without the other outcome.
- **Fix:** From format 4 they check the versions first. In earlier formats, the SDK compares such a refusal with the installed versions. If it is stale, the SDK fences all other shards, and returns the outcome of the latest version that has one. `GetOutcome` omits the superseded refusal.
- **Failed attempt:** By argument only: a search without the fences misses a later version that has passed its own search, and executes afterwards.
- **Cost:** A call that gets one of these refusals reads the contracts again. A stale one needs all shards.
- **Tests:** `TestDelayedCallOfReplacedVersionGetsAppliedReceipt` in each format, and `TestCallDoesNotApplyAfterRefusalByReplacedVersion`.
