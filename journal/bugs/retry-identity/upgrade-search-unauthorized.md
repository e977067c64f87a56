# After an upgrade, permitted calls ended `unauthorized`

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** If two versions of a function needed different rights, a scoped or read-only client's permitted calls, and its
repeats of applied ones, ended `unknown (unauthorized)`: 10 of the script's 14 calls.

**Cause.** The SDK searched for an earlier attempt by sending the encodings of replaced versions, and gave up when one was outside
the profile's scope. It skipped the search on the current encoding's shard even if that encoding was never admitted.

**Fix.** The search uses outcome queries, which declare no keys, and sends only the encoding of the position that they find. It also
runs after `unauthorized`. Skipping forbidden encodings was not enough: another profile of the same name may have applied one.

**Cost.** The repeat of a call that applied on another shard under a replaced version takes one more round trip.

**Test.** `TestContracts/upgrade_that_changes_the_required_scope`. The original script passes.
