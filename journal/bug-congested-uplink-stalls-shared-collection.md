# After congestion on one uplink, a shared collection gives no timely receipt for minutes

**Found by** an independent model-run test of the [fixes for a partition's backlog](bug-partition-backlog-stalls-shared-collection.md).

**Symptom.** Three members had uplinks of 20 Mbit/s, a quarter of which one used for puts of 256 KiB. Its uplink fell to 1 Mbit/s for 20 s.
Afterwards no put got a receipt within 10 s for as long as the test ran, up to 170 s. In 90 s the orderers received 600 MiB for
27 MiB of values, and changed the leader 42 times. No data was lost.

**Cause.** From reading the code: one voter fetches a body for its cluster only after a reconnection, and congestion builds the same
backlog without one. Each voter then asks each offerer and each leader, while earlier copies are still queued.

**Status.** Open. In `TestKnownBugBacklogOfCongestionStallsSharedCollection`, 37 of 74 puts are unanswered 40 s after the congestion,
and the simulated uplinks have carried 196 MiB where 37 suffice.
