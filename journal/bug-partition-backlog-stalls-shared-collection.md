# After a short partition, a collection on slow links gave no receipt for minutes

**Found by** an independent model-run test of the [first fixes for slow links](bug-one-large-transaction-stalls-shared-collection.md).

**Symptom.** Three members had uplinks of 20 Mbit/s, a quarter of which one used. After a partition of 20 s, no put got a receipt
within 10 s for 260 s, and the links carried 1.9 GiB for 55 MiB of values.

**Cause.** Each voter of the returning member fetched each missed batch from every voter that offered it, and from each leader that
proposed it.

**Fix.** For 90 s after f+1 links to another member have come up, one voter of a cluster at a time fetches an offered body, from one
offerer, and passes it on. The others do not ask the leader for it meanwhile.

**Failed attempts.** Applying that rule at all times would let one faulty offerer delay every large block. Keeping the leader from
sending large bodies itself during those 90 s did not shorten the recovery in two runs.

**Cost.** A faulty offerer can still do so during those 90 s, and thereby cause leader changes. One faulty node cannot start that period.

**Tests.** `TestBacklogOfPartitionCommitsOverSlowLinks` and `TestOneFaultyOffererCannotDelayFetchesByReconnecting`. The script passes.
At 100 Mbit/s, latency was normal again within 10 s, without a leader change, in one run. **At 20 Mbit/s the recovery is still slow:**
receipts resumed within 10 s, but latency was normal only after 50 s in one run and not yet after 90 s in another, with over 30 leader changes.
