# A transaction with over 3 MiB of writes and events stopped the feed

**Found by** an independent model-run test of format 2, before its release.

**Symptom.** `cordon watch` failed with `reservation_exceeded` at that position on every attempt.

**Cause.** A page holds a whole transaction, up to about 4.5 MiB with the rows before it. A submission could reserve only 3
MiB.

**Fix.** The limit, and the part of a block's reply budget that goes to one retry, are 5 MiB.

**Cost.** The part of that budget that is used in order falls from 9 to 7 MiB. A submission can have 448 encapsulations
instead of 320.

**Test.** `TestSDK/largest_change`. The original script passes.
