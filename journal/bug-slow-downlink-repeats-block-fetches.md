# A member behind a slow downlink fetches the same blocks many times (open)

**Found by** a model-written simulator test of [another fix](bug-slow-leader-member-holds-uploads.md). It also shows without that fix, and
at a member that never led. An independent model-run test then showed it on real processes.

**Symptom.** A member with 2 Mbit/s fell 20 MiB behind. In the next 16 minutes without load it got about a quarter of those blocks, and its
downlink had carried 238 MiB by then. In another run the link got 100 Mbit/s after 11 minutes, and the member caught up within 80 s and
750 MiB more. The other three members kept ordering. No data was lost.

On real processes, a load of 12 Mbit/s on a downlink of 50 and a partition of 10 s were enough: none of the member's 60 puts in the next
minute got a receipt. In the simulator, the lag then grows from 50 to 152 blocks in 30 s, but shrinks with 500 Mbit/s.

**Cause.** Each voter fetches for itself, and a response from another member has up to 4 MiB. A request expires after at most 16 s, and
the voter then asks the next peer, while the earlier responses still share the link.

**Failed attempts.** With a maximum timeout of 128 s, the member had 23 of 81 blocks after 16 minutes, instead of 19. With responses of
512 KiB, it had 39 after 11 minutes, instead of 10. Neither was kept. Not tried: one fetcher per cluster, and no new request while bytes arrive.

**Tests.** `TestKnownBugMemberWithSlowDownlinkFetchesBlocksRepeatedly` and `TestKnownBugPartitionKeepsMemberBehindUnderLoad`, as expected failures.
