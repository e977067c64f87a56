# A returning executor copies block records

**Problem.** On the full topology, 32 executors that had been down for 15 s started 566 state transfers, about one for each of their collections.
We took that for a fault, and planned to let them execute the missed blocks instead.

**That guess was wrong.** After a short outage, a state transfer copies only the missed block records, which are the blocks' results, and no snapshot.
`TestReturningExecutorCopiesOnlyItsMissedRecords` bounds its traffic to 1.3 times their size. We killed one executor of one shard for 15 s, at 8,000 tx/s of the mix of
`one-company`, with all nodes on four shared cores. Two runs:

| | Run 1 | Run 2 |
|---|---|---|
| CPU time of a peer, which executed the blocks of those 15 s | 4.76 s | 4.69 s |
| CPU time of the returning executor until it was ready, with its start and the new blocks | 1.35 s | 1.40 s |
| Time until it was ready | 1.5 s | 1.7 s |

**Decision.** Copying stays. Executing the blocks would need a signature share for each, every session from the two peers on which all receipts then depend, and every
exchanged value from the other shards. The filters would also have to keep blocks past their checkpoint, since an executor may not request anything through the firewall.

**On the full topology again.** In one run at 40,000 tx/s, the 32 returning executors started 644 such transfers, and fetched no snapshot. Three of the seven generators were examined. They dropped nothing, and their
longest commit gap was 445 ms. Their cross-cluster p99 was 260 to 506 ms per 5 s of the outage, 433 to 701 in the first 5 s of the return, and 189 to 333 in the next.
Orderers and filters returned at the same moment, so the run does not show the transfers' part in that.
