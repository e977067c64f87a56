# One full block of small transactions stopped every executor

**Found by** an independent model-run test of the size limits, on v0.1.0.

**Symptom.** In a collection with many dependencies, all executors exited on a bundle of 38 MB, and again after a
restart.

**Cause.** Each reply has the whole dependency vector, which no budget charges. A frame had at most 32 MiB, and an
oversized send was fatal.

**Fix.** The limit of a release now follows from its collection's longest vector, so it also covers the bundles that
format 1 stored. The limit of a transferred block record grew likewise. A node logs and drops any other oversized
message. Two more messages had no bound: an anchor with many epochs is now replaced by the empty one, and a response
with blocks counts their certificates.

**Cost.** A faulty inner neighbor can make a filter or an orderer buffer 73 MiB instead of 32, and 180 KiB more for each
dependency in the descriptor.

**Tests.** `TestLargestReleaseCrossesEveryTier`, `TestBundleOfFullBlockWithLongestVectorFitsARelease`,
`TestOversizedMessageIsDroppedWithoutStoppingTheNode`, and `TestLargestHonestMessageOfEveryTypeArrives`, which fails if
a message type is missing from its list. The script with 2,047 dependencies failed before the fix and passes with it.
The one with 127 added dependencies already passed with format 2. No store that v0.1.0 left with such a block was tried.
