# The scan for copies ended before a long-lived outcome had expired

**Found by** a model-written review of [the scan](reused-key-delays-erasure.md), and reproduced in a test of it.

**How it showed.** A base had an outcome whose submission had lived for a day. A reused key copied its values 40 hours after the base, and the scan still counted them as erased.
That needs a retention of over 26 hours, and a client whose clock was ahead while the orderers ran v0.3.0, or a faulty orderer.

**Cause.** The scan assumed that every outcome expires within 26 hours and 10 minutes of its block. Only the admission of this version bounds a submission's lifetime.

**Fix.** A scan that reaches that time reads the expiries of the base's outcomes, in bounded steps, and continues until the last.

**Cost.** With such a retention, one pass over the base's outcomes for each base and start. It was not measured.

**Test.** `TestScanFindsLateCopyOfLongLivedOutcome`.
