# Copies of delayed values kept the link between two shards saturated

**Found by** an independent model-run test of the data paths.

**Symptom.** Cross-shard copies took 31 of a link's 100 Mbit/s. After 10 s of partition or congestion the link stayed full, and the
receiving shard gave no receipt in the 80 to 120 s that it was watched.

**Cause.** An executor requested late values again after each timeout, starting at 250 ms for every block, and got a whole copy each
time. The next block's push waited behind those copies, so it was late too.

**Fix.** A timeout sends only a small probe. Its answer follows every earlier push and answer on the link, so values that are still
missing then were lost, and only those are requested.

**Cost.** One more round trip for values that were lost, unless their sender has already stated a later height.

**Test.** `TestValuesCrossASlowLinkOnce`: 6 blocks took 12 copies of values without the fix, and take 6 with it.
