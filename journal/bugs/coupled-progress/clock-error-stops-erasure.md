# After a corrected clock error, a member never erased again

**Found by** a model-run test of erasure with wrong clocks.

**Symptom.** A base was scheduled while the clocks were 100 days ahead. After their correction, a member with a dependent that could not read the collection installed no further base.

**Cause.** Such a dependent passes a base by its timestamp. The executor kept that base as its target, so that readers which lag can pass one at all.

**Fix.** A later base with an earlier timestamp replaces a target that still waits for its readers.

**Rejected.** Comparing with the collection's last timestamp instead. A clock that errs backwards at any time during the wait could then release a base too early.

**Cost.** None.

**Test.** `TestErasureResumesAfterCorrectedClockError`.
