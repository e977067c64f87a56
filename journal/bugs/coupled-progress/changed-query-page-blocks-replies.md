# A page that came out differently blocked a collection's replies

**Found by** a model-written reading of [the journal](../../queries.md#pages-on-disk).

**Symptom.** An executor that computed a stored query again and got other bytes withheld that release, and so all later ones. An upgrade
that changes a page would do that on every executor. One that refuses a stored query made every executor discard its store.

**Cause.** Sending a release again required its pages, even if nobody needed them.

**Fix and cost.** Those of [the stall after old scans](old-scans-stall-after-filter-restart.md). An upgrade restarts the orderers, so no
client waits for an old block, and its stored statement is signed without the body. A refused query no longer counts as corruption.

The same mistake was in the orderer. It took a stored checkpoint that its configuration could not verify for corruption, and now stops instead.

**Tests.** `TestOmittedPagesOfDeclinedBodyAreNotComputedAgain`, `TestStoredQueryThatIsRefusedIsNoCorruption` and
`TestUnverifiableStoredCheckpointIsNoCorruption`. The executor's fixture has no format 1, so the first two rewrite a stored bundle into that form.
