# Full checkpoint windows drain the timing budget

**Open, and new in v0.5.0,** whose filters have a hard timing budget. Found by the simulator's seed 5006220, one of about 4,000 fresh seeds.

**Symptom.** A company with two shards and checkpoints of 1 KiB had a load above one window per round trip, in two collections, with one node of each tier stopped.
Its filters' buckets emptied within 100 s, and their delays reached seconds. 200 transactions took 4, 8, 24 and then over 60 s.

**Cause.** A shard's next blocks wait for its checkpoint's release, and its cross sections wait for the other shard's blocks. The shard with the shorter delay therefore misses in each window,
pays for polls, and raises its delay above the other's. With an empty bucket, a collection advances by one window per delay.
Default windows are 16,384 times as large, so they should need a backlog of gigabytes for that. That was not measured.

Cells are the receipts in successive periods of 20 s, from one simulated run each.

| Program | Links of up to 15 ms | Links of up to 20 ms, jobs of up to 10 ms, a stopped filter |
|---|---|---|
| v0.4.0 | 1,313, 763, 564, 675, 614, 652 | 660, 612, 702, 589, 536, 416 |
| A lagging collection's ceiling rises as the bucket drains | 1,703, 316, 186, 104, 38, 93 | |
| **That ceiling stays at 256 ms** | 1,861, 894, 698, 486, 430, 390 | 1,323, 705, 631, 449, 225, 192 |

The fixed ceiling makes the shards' delays equal, so that they synchronize. Ceilings of 32 to 128 ms drained the bucket, and those of 360 or 512 ms ended at 50 to 240 receipts.
It does not suffice for the seed: two lagging collections spend about 15 bit/s even at equal delays. Neither a lasting state of lagging nor polls every 256 or 512 ms changed that.

**Workaround.** Lower the load until the backlog has ended, and keep the default `checkpoint_bytes`.

**Test.** `TestKnownBugFullWindowsLowerTheThroughput`. `TestFullWindowsDoNotDrainTheTimingBudget` asserts the first column's gain.
