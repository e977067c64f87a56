# Writes during a member's outage were resent without end

**Found by** an independent model-run test on links of limited bandwidth, on v0.1.0.

**Symptom.** With no client running, the orderers exchanged about 100 MB/s, which stalled a collection without the
absent member.

**Cause.** Origins and voters repeated whole batches at every timeout, and never dropped one. Format 2 repeated large
batches by digest, so the script passed, but it still repeated those of up to 2 KiB whole and for ever.

**Fix.** Later repetitions name every batch by digest, and a voter's back off to 2 s. A batch is dropped 30 s after all
of its submissions have expired, and their clients get a rejection. Batches of remote sections are kept, since they
occupy their origin's quota until they are ordered.

**Cost.** A small batch that was lost repeatedly needs one more round trip.

**Test.** `TestBatchesAreRepeatedByDigestDuringOutageAndThenExpire` counted 172,871 repetitions with bodies before the
fix, and none with it. The script passes.
