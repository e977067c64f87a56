# After a short partition, a collection on slow links gave no receipt for minutes

**Found by** an independent model-run test of the [first fixes for slow links](bug-one-large-transaction-stalls-shared-collection.md).

**Symptom.** Three members had uplinks of 20 Mbit/s, a quarter of which one used. After a partition of 20 s, no put got a receipt
within 10 s for 260 s, and the links carried 1.9 GiB for 55 MiB of values.

**Cause.** Each voter of the returning member fetched each missed batch from every voter that offered it, and from each leader that
proposed it.

**Fix.** For 90 s after f+1 links to another member have come up, one voter of a cluster at a time fetches an offered body, from one
offerer, and passes it on. The others do not ask the leader for it meanwhile.

**Failed attempt.** Applying that rule at all times would let one faulty offerer delay every large block. It was never published.

**Cost.** A faulty offerer can still do so during those 90 s, and thereby cause leader changes. One faulty node cannot start that period.

**Tests.** `TestBacklogOfPartitionCommitsOverSlowLinks` and `TestOneFaultyOffererCannotDelayFetchesByReconnecting`. The script passes.
Latency was normal again after about 50 s at 20 Mbit/s, with 33 leader changes, and within 10 s at 100 Mbit/s, with none. Each was one run.
