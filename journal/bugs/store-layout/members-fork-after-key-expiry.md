# Members forked when an idempotency key was used again after 25 hours

- **Found by:** a model-run test of plain use with advancing clocks.
- **Symptom:** One member refused a put with `idempotency_key_reused`, and the other applied it. No status showed the difference.
- **Cause:** The store assumed that a later version of a key never expires first. An outcome or fence replaces a claim that expires 10 minutes
  later. A merge dropped the expired outcome and so exposed the claim, and members merge at different times. A fetched snapshot or base omits
  the expired outcome too, which exposed a claim in the executor's own index without any merge.
- **Fix:** The newest version decides in every layout. A merge drops a version only if its predecessor is expired as well. An unexpired version
  that the installed snapshot lacks is absent. Each run records that it was written under this rule, and a collection with any other run that
  has dropped entries builds its index again when it opens. v0.3.0 omits that field from the runs that it writes, so a rollback is detected too.
- **Rejected:** Keeping the claim's expiry changes signed block records, and leaves the stored pairs. Dropping the older versions in the same merge misses other runs.
- **Failed attempt:** Treating every key that the snapshot lacks as absent. Only a base covers the genesis, so an added member would have lost
  the outcomes in its export. Such a read now waits for the history.
- **Cost:** One lookup for each dropped entry. The first start reads the whole value log: 2.1 s of CPU time for 505 MiB with 4 million entries, from the page cache.
- **Test:** `TestResultsDoNotDependOnTheLayoutOfTheStore`, `TestIndexThatAnEarlierReleaseMergedIsBuiltAgainOnce`, and
  `TestMembersAgreeAfterUpgradeOfMergedIndex`, which starts from stores that v0.3.0 wrote.
