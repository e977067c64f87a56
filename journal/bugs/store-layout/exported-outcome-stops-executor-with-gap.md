# An added member's executor with a history gap could stop on an exported outcome

**Found by** a model's reading, and reproduced in a unit test of the loader. No run on real processes has shown it.

**Symptom.** The read fails with `ErrHistoryMissing` inside a cross section, which stops the executor.

**Cause.** While a fetched snapshot has a gap before it, the store cannot tell whether a missing block has replaced an outcome of the export. Loads wait for the history in that case.
If the load budget excludes an outcome's copy, the cross section reads it later, and that step cannot be repeated.

**Fix.** With a gap, the repeatable load also looks up the excluded outcomes, without their data. No result changes.

**Cost.** None without a gap, or in a collection that has gained no member.

**Test.** `TestCrossSectionWaitsForHistoryBeforeItReadsAnExportedOutcome`.
