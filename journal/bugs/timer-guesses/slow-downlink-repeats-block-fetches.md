# A member behind a slow downlink fetched the same blocks many times

**Found by** a model-written simulator test of [another fix](slow-leader-member-holds-uploads.md). It also shows without that fix, and
at a member that never led. An independent model-run test then showed it on real processes.

**Symptom.** A member with 2 Mbit/s fell 20 MiB behind. In the next 16 minutes without load it got about a quarter of those blocks, and its
downlink had carried 238 MiB by then. In another run the link got 100 Mbit/s after 11 minutes, and the member caught up within 80 s and
750 MiB more. The other three members kept ordering. No data was lost.

On real processes, a load of 12 Mbit/s on a downlink of 50 and a partition of 10 s were enough: none of the member's 60 puts in the next
minute got a receipt. In the simulator, the lag then grows from 50 to 152 blocks in 30 s, but shrinks with 500 Mbit/s.

**Cause.** Each voter fetched for itself, and a response from another member had up to 4 MiB. A request expired after at most 16 s, and
the voter then asked the next peer, while the earlier responses still shared the link.

**Fix.** A request has a `byte_limit` that follows the measured rate. Once the link limits a fetch, the voters of a cluster
[request in turns](../../../docs/internals/liveness.md) and forward the blocks. Each forwarded response starts the next turn, so no clocks are compared.

| Simulated partition of 10 s, then the time to catch up | Before | After |
|---|---|---|
| 50 Mbit/s, five puts of 256 KiB a second | The lag grows | 8 s |
| The same, and one voter never gets a block | The lag grows | 9 to 14 s |
| 2 Mbit/s, 12.5 MiB behind, no load | No block in 600 s | 90 s |
| 200 Mbit/s, five puts a second | 5 s | 2 s |
| 1 Gbit/s, 20 puts a second, a round trip of 80 ms | 4 s | 4 s |

On real processes with a load of a quarter of the link, the lag was 121 blocks a minute after the partition on 50 Mbit/s, and 252 on 20 Mbit/s.
With the final code, in one run each, the member caught up in 21 s on 50 Mbit/s, and in 16 s on 20 Mbit/s with one of its orderers paused. All of its puts got receipts.
The load average was about 400 on 32 cores. At about 500, earlier versions of the fix took 45 s on 50 Mbit/s, or 38 s with a later lag of 20 blocks, and one
run ended 19 blocks behind. In four runs with the fix and one without, at 600 and more, the other members did not sustain the load either.

**Failed attempts.** With a maximum timeout of 128 s, the member had 23 of 81 blocks after 16 minutes, instead of 19. With responses of
512 KiB, it had 39 after 11 minutes, instead of 10.

**Cost.** Two new message fields. The first responses of a fetch are smaller. During turns, a silent voter costs about two responses' time in each
round, and after many timeouts a voter asks another member only every 43 s.

**Tests.** `TestMemberWithSlowDownlinkCatchesUp`, `TestMemberCatchesUpUnderLoadAfterPartition` and `TestMemberCatchesUpUnderLoadDespiteFaultyVoter`
fail without the fix. The first ends with 100 Mbit/s again, instead of 1,000.

**Still open.** A lagging member gets each new batch twice: from its origin, and in a fetched block. It gains slowly at a load of 42% of the link, and falls
behind at 63% (`TestKnownBugMemberStaysBehindWhileLoadTakesHalfOfDownlink`). A response has at least one block, and a voter cannot see that it
is arriving. Eight blocks of 1.5 MiB took 502 s and 119 MiB on 2 Mbit/s, and none of 1.75 MiB arrived within 20 minutes on 0.5 Mbit/s
(`TestKnownBugMemberFetchesLargeBlockRepeatedlyOverSlowDownlink`).
