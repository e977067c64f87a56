# A call that reused a key of v0.1.0 from another shard stayed unknown

- **Found by** an independent model-run test of an earlier fix, before its release.
- **Symptom:** Every retry ended as unknown with `idempotency_key_reused`, although the contract had one version.
- **Cause:** A fence gave a call only a provisional refusal, and so did the outcome of format 1 for the unbound encoding that followed.
- **Fix:** The fence of a reused key refuses a call finally if its versions are the first, or were installed over 48 hours ago.
- **Remaining limit:** Within 48 hours of log time after an upgrade the call is still unknown, since the outcome may be its own under the replaced version.
  `TestCallThatReusesKeyOfFormat1IsRefused/known_bug_after_an_upgrade` shows it.
- **Cost:** None measured.
- **Test:** `TestCallThatReusesKeyOfFormat1IsRefused/counters_on_every_shard` fails without the fix.
  The original script passes.
