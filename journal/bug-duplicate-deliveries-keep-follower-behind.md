# Duplicate deliveries kept a follower behind

**Found by** an independent model-run test of the core, with 50 Mbit/s between two shards and 20 Mbit/s of blocks.

**Symptom.** After a partition of 10 s the link stayed full, and the following shard's lag grew. 1 of 140 puts on that shard got a
receipt in 70 s.

**Cause.** A follower that lags takes every block from f+1 voters. On a shared link the duplicates made each block late, which renewed
the distrust of the primary source.

**Fix.** If a follower still lags after 500 ms of duplicates, it pauses all sources but the fastest. That source must sustain 75% of the
rate that they achieved together, and is left once it is 2 s behind that rate, or after 30 s. That period doubles up to 4 minutes until
the primary source is trusted again. f other voters must confirm the lag, so a faulty source cannot select itself.

**Failed attempt.** The first version could select a source that a rotation had just paused. Resuming it repeated its whole window,
so it missed its rate, and the simulated followers did not catch up.

**Cost.** During that period, a source that goes silent is left after up to 2 s instead of 50 ms, and a faulty one can hold its
follower to 75% of the sampled rate even if the link has become faster.

**Not changed.** A follower that keeps up can still get every block twice: the case used 29 to 43 Mbit/s then. Paused sources still
transmit the windows that they have queued.

**Still open.** From the code, no source is selected if blocks arrive more than 2 s apart. A model-written review then simulated one
block of 180 KiB a second on 10 Mbit/s, of which single copies need 6, without any fault. After a minute a follower had 26 of 60 blocks,
and the four voters had sent it 27 MiB (`TestKnownBugDuplicatesOfLargeBlocksKeepFollowerBehind`). This was not run on real processes.

**Tests.** Without the fix, `TestFollowersCatchUpOverSlowLinkAfterPartition` ends at height 173 of 460.
`TestFollowerLeavesSlowExclusiveSource` fails without the required rate. In the original case, the shard catches up within 20 s of the
partition's end, with values of 18 KiB and of 80 KiB.
