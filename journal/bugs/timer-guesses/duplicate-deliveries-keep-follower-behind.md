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

**Tests.** Without the fix, `TestFollowersCatchUpOverSlowLinkAfterPartition` ends at height 173 of 460.
`TestFollowerLeavesSlowExclusiveSource` fails without the required rate. In the original case, the shard catches up within 20 s of the
partition's end, with values of 18 KiB and of 80 KiB.

## Large blocks

**Found by** a model-written review of that fix, which simulated one block of 180 KiB a second on 10 Mbit/s without any fault. Single
copies need 6 Mbit/s. After a minute a follower had 26 of 60 blocks.

**Cause.** The follower's fixed timeouts were shorter than the transfer of one block. It rotated its further source every second, so all
four voters sent every block. Blocks then arrived over 2 s apart, which discarded each throughput sample.

**Fix.** The follower estimates a block's transfer time, limited to its size at 16 KiB/s and to 8 s. The rotation period, the gap in a
sample and the exclusive source's delay are at least twice that. The exclusive period grows in proportion, still up to 4 minutes.

**Failed attempt.** With only those three timeouts scaled, a block every 3 s on 3 Mbit/s still fell behind: the distrust expired between
two blocks, and most of an exclusive period went to duplicates that were already queued.

**Cost.** After large blocks that arrived far apart, a silent further or exclusive source is left after up to 16 s instead of 1 or 2 s.
A trusted primary source is left as quickly as before.

**Tests.** `TestFollowersKeepUpWithLargeBlocksOverSlowLink` fails without the fix. Run for 180 blocks, that load ended 102 blocks behind,
and now ends at the tip. `TestFollowerLeavesSlowExclusiveSourceOfLargeBlocks` fails without the exclusive source's deadline.

An independent model-run test showed the bug on real processes, with 250 KiB every 2.5 s on 10 Mbit/s: after a partition of 25 s, the lag
grew from 69 to 428 blocks. In one run with the fix, the shard caught up within 60 s.

**Still open.** Each expiry of the exclusive source costs duplicates of the backlog. With single copies at 85% of 2 Mbit/s, a follower
was 189 of 400 blocks behind (`TestKnownBugDuplicatesKeepFollowerBehindOnNearlyFullLink`). It kept up at 85% of 7 Mbit/s, and at 60% of
1, 2, 5 and 10 Mbit/s.
