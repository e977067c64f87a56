# A withheld read keeps the limit that withholds it

**Found** by `TestOutageOfAnyClustersMatchesModel`, once voters kept a waiting batch for five minutes instead of one. Until then, dropping the batch ended the stall just within that test's timeout.

**Symptom.** After a stopped cluster has returned, every read of a dependency waits in several collections, although all clusters have the same height. Too few voters complain to replace the leader.

**Cause.** A read that waits for a [lagging cluster](../coupled-progress/lagging-shard-starves-reads.md) limits the heights of other reads, and raises that limit once it is executable.
A scan evaluates only the oldest waiting read of a class. If a later read's limit withheld that one, the later read was never evaluated, and never raised its limit.

**Fix.** A read behind a withheld one of its class takes over the height that their cluster has reached. The read with the lowest limit is therefore never withheld by its own.

**Cost.** None.

**Test.** `TestOutageOfAnyClustersMatchesModel`, in two of its variants with a cross section.
