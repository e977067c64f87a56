# A call that reused a key of v0.1.0 from another shard stayed unknown

- **Found by** an independent model-run test of an earlier fix, before its release.
- **Symptom:** Every retry ended as unknown with `idempotency_key_reused`, although the contract had one version.
- **Cause:** A fence gave a call only a provisional refusal, and so did the outcome of format 1 for the unbound encoding that followed.
- **Fix:** The fence of a reused key refuses a call finally if its versions are the first, or were installed over 48 hours ago.
- **After a contract's upgrade:** For 48 hours the call stayed unknown, since the outcome may be its own under the replaced version. The SDK now
  sends the encoding under the outcome's versions, which would get that receipt. It then sends those versions with a key `outcome-check/N` on each shard,
  which the executors refuse finally (`TestCallThatReusesKeyOfFormat1IsRefused/counters_on_every_shard_after_an_upgrade`).
  That takes up to three more round trips. The call stays unknown if those versions have expired, or the profile may not query the outcome.
- **Open, found by reading for this fix:** Executors do not verify that the first of those two steps happened. A modified client can thus get that
  refusal for its own applied call of format 1 (`TestKnownBugCallOfFormat1WithOtherKeysGetsFinalRefusal`). This predates the fix, which relies on it.
  Two attempts were discarded:
  1. *Refuse every call provisionally against an outcome of format 1.* The unmodified SDK then ends a reused key as unknown,
     and 7 of 7 subtests of `TestCallThatReusesKeyOfFormat1IsRefused` failed.
  2. *Run the key function, rebuild the SDK's encoding, and refuse provisionally if the outcome has that digest.* In a Go test, this worked
     for the installed version. The refusal stayed final for a replaced version, whose program executors do not keep loaded, and for an applied
     call with reordered fields. It also runs contract code for each repetition outside the step budgets.

  No complete fix can keep the final refusal. The outcome has only a hash of the applied bytes, and one call has too many encodings to
  try, so executors cannot distinguish the same call from another one.
- **Cost:** None measured.
- **Test:** `TestCallThatReusesKeyOfFormat1IsRefused/counters_on_every_shard` fails without the fix.
  The original script passes.

**Superseded** by [a reason of its own](../../format1-outcome-mismatch.md), which closes the open cases.
