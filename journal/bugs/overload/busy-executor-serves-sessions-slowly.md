# Executors hardly progress on a backlog of sessions, at low processor use

**Found** as a lead of [a test with a lying orderer](../unbounded-work/partner-orderer-outruns-executors.md), on an overloaded machine.

**Symptom.** In the simulator, an executor needed 12,840 sessions that its peers had evicted. That took 3.4 s, and 21.9 s when each job waited up to 50 ms for a processor.

**Cause.** Every request of 64 sessions loaded its block again. The serving budget charges a load with its measured time, which includes that wait, and then pauses for four times the charge.

**Fix.** An executor keeps the last loaded block's encapsulations for each peer, so only one request per block is charged a measured time. [The work window](wide-writes-outrun-slower-member.md) also keeps such a backlog smaller.

**Cost.** 32 bytes for each session of one block, per peer.

**Test.** `TestBusyPeersServeStoredBlockAtTheirJobRate`. The original flood was not repeated on real processes, so it may have had further causes.
