# One block of read-only calls stopped a shared collection

**Found by** an independent model-run test of the size limits, on v0.1.0.

**Symptom.** A shard rejected its sibling's request for 262,144 keys, closed the link, and got the same request on every
new one.

**Cause.** Each key took four fields, and a frame may have 1,048,576. Only receivers checked that.

**Fix.** The executor of format 2 encodes the keys as one field, for blocks of both formats. That fixed this before it
was examined.

**Cost.** None was measured.

**Test.** `TestLargestHonestMessageOfEveryTypeArrives` delivers a request with 1.4 million keys. It was written after
that change. The original script passes, with no rejected frame.
