# A standby with distant partners ordered no read

**Found by** a model's reading of the code, and reproduced in the simulator.

**Cause.** A standby asked f+1 orderers of a partner one after the other. It is fresh as of the first answer, for 500 ms, and the f further round trips took longer.

**Fix.** After a synchronization of 250 ms or more, it asks all orderers of that partner at once. It skips the blocks that an earlier answer has brought.

One simulated run of each, with five reads after a first one, and five writes of the dependency per second:

| f | Round trip | Before | After |
|---|---|---|---|
| 1 | 400 ms | 0.6 to 1 s | 0.2 to 0.6 s |
| 1 | 600 ms | No receipt in 20 s | 0.2 to 2.8 s |
| 2 | 400 ms | No receipt in 20 s | 0.8 to 3 s |
| 2 | 600 ms | No receipt in 20 s | 0.2 to 5.4 s |
| 1 | 1.2 s | No receipt in 20 s | Two of five got a receipt |

**Cost.** Such a standby fetches the latest blocks up to 3f+1 times. A round trip above the freshness bound of 1 s still stalls reads.

**Test.** `TestStandbyReadsFromDistantPartners`. `TestKnownBugStandbyReadsStallAtRoundTripAboveFreshnessBound` shows the stall at a round trip of 2 s.
