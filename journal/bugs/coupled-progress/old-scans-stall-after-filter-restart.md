# Earlier scans stopped a collection's receipts after a restart

**Found by** an independent model-run test of queries.

**Symptom.** After 240 scans of a dependency, a million new records in it and a restart, the collection gave no receipt for over 200 s.

**Cause.** Restarted filters ask for every release after the stable checkpoint. Executors did not store large pages, and ran those scans
again, each past all keys that had been created since.

**Fix.** Format 2 deletes a bundle after a checkpoint anyway, so it now stores the pages. A record of format 1 cannot change. Its pages are
computed again only if a filter needs the body, which it does only while a client waits for that block or an earlier one.

**Cost.** Each executor writes each page once, and keeps it for two stable checkpoints.

**Tests.** `TestStoredPagesAreNotComputedAgain` and `TestOmittedPagesOfDeclinedBodyAreNotComputedAgain`. The case passes.
