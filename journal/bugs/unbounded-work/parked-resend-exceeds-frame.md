# Submissions that waited for a position made orderers exit

**Found by** an independent model-run test of the size limits, on v0.1.0.

**Symptom.** Two to four orderers exited on a message of 82 MB, after 16 clients' puts had waited 2 s for a dependency.

**Cause.** An origin offered its whole outbox to a new leader in one message, and an oversized send was fatal.

**Fix.** The orderer of format 2 offers batches of over 2 KiB by digest, which fixed this before it was examined. An
oversized send also no longer stops a node.

**Cost.** A new leader needs one round trip to fetch the bodies that it lacks.

**Test.** `TestOutboxLargerThanAFrameIsOfferedToNewLeaderByDigest`, which was written after that change and has not been
seen to fail. Both original scripts pass.
