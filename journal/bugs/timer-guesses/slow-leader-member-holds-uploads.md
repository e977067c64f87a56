# A slow downlink at the leader's member stalled the other members' large puts

**Found by** an independent model-run test of the [upload queues](congestion-stalls-several-collections.md), which caused it. No release has it.

**Symptom.** Of four members, the leader's had a downlink of 2 Mbit/s. Another put 256 KiB twice a second, and 44 and 48 puts timed
out in two runs of 60 s. No data was lost.

**Cause.** An origin always awaited the copy for the leader's member, so the backlog stayed in its queue, where no voter times the
leader. Queued batches awaited that member even after a leader change. The timeout of any other slow member grew with the backlog,
because the quorum's time included the wait before the upload.

**Fix.** The copy for the leader's member is optional too, if a quorum has the batch without it. The quorum's time counts from the start of the upload.

**Cost.** If that copy takes over 1 s, and 1.5 times as long as the quorum's, the member may fetch the body again and lose the leader's role.

**Test.** `TestSlowDownlinkOfLeadersMemberDoesNotStallUploads` fails without the fix. With it, the highest latency is 1.6 s under four seeds.
