# A rebuild that is slower than the bases never ends

**Open.** Found by the simulator's seed 5001565, once seeds with a retention had to become quiescent.

**Symptom.** Two emptied executors abandoned a base every 15 s for two minutes, and started again with the next one. Their companies still gave receipts.

**Cause.** The peers delete a base when they install the next, four times per retention. A transfer keeps no chunk of an abandoned base.
The seed had a retention of seconds, chunks of a few hundred bytes and round trips of up to 40 ms. With real sizes, a state that takes 10 minutes to copy needs a retention of well over 40 minutes.

**No fix was tried.** The peers could keep a base for a bounded time while a transfer reads it, which delays their erasure.

**Workaround.** Lengthen the retention.

**Test.** `TestKnownBugRebuildThatIsSlowerThanTheBasesNeverEnds`. Random runs with a retention now end with delays of at most 5 ms, so that they do not meet this bug.
