# A node with a thousand collections

**Problem.** Several steps took time in proportion to all of a node's collections. The profile of a hub's start with 1,000 showed the first three.

| Step | Share of the start's CPU time | Change |
|---|---|---|
| An executor listed its whole directory several times for each collection | 33%, and then under 3% | It lists it once |
| A joining voter copied and searched all answers at every event | 21%, and then under 4% | It finds its own incarnation once per answer |
| A link event advanced every log, also those without that peer | 17%, partly the same time | Only that member's logs |
| A filter's tick visited every collection twice | Not measured | Only those that requested it, in the same order |
| Each read of a record searched the list of collections | Not measured | A binary search |

An idle collection also kept up to 8 MiB of cached blocks and every voter's answer at an orderer, and 2,048 digests at each filter and executor. Those are now freed.

**What failed.** With ten partners, the collections had six members on average. Each answer to a joining voter holds every voter's incarnation, so a start costs
the cube of the committee's size, and 121 nodes on four cores were not ready after a minute. With 44 partners, the handshakes of 180 orderers on four cores timed out
again and again for three minutes. On 32 cores, those 495 nodes started in 32 s, and the 880 of `national-network` in 31 s.

The first load then [collapsed the hub](block-budget.md#a-burst-in-a-thousand-idle-collections).

**Restart.** With 19 partners' orderers on the same four cores, a hub's filter was ready after 0.7 s, an executor after 1.7 s and an orderer after 10.7 s (one run). The orderer used 6 s of CPU
time, mostly for the statuses that it exchanges with 15 voters in each collection. A fifth of that copied incarnations that it never read, which it no longer does. An unused collection took about 45 KiB of an
orderer's heap, 20 of an executor's and 11 of a filter's, and the idle nodes at most 4 millicores.

**Many small collections.** In `many-collections`, three runs had a p99 of 785 to 995 ms in the busy collections during `spread`, and 3.8 to 4.1 s in the small ones. A later run had 647 to 716 ms and 3.7 s.
A p99 of 500 ms needs about 420 small blocks per second. At [15 ms for each of about four members](empty-blocks.md), those alone would take 25 cores, so no tuning of the budget reaches that.

**The cost of a small block.** With [one interval per cluster](block-budget.md#one-interval-per-cluster), the hub delivers 306 to 357 blocks per second in `spread`.
`experiments/manycollections/measure_blocks.py` gave these costs per block and cluster, in three runs. A lone transaction causes one block and, by the rules, no empty block or checkpoint below 128 KiB.

| Role | CPU time, ms | Messages | Largest parts of the hub's profile |
|---|---|---|---|
| Orderers | 8.5-10.0 | 17-22 votes, 8 attestations, 8 deliveries, 7-10 statuses | Ed25519 verification 53%, four fifths of it for votes and certificates |
| Filters | 3.4-4.1 | 21-25 streamed batches, 16 acknowledgements, 10 deliveries | Pairings 41%, attestations 20% |
| Executors | 3.1-3.8 | 6 acknowledgements | Signing shares 20%, Ed25519 verification 22% |

The statuses were 27 before the gossip period followed the block interval. A p99 of 500 ms needs blocks that cost about a third less, by estimate. The largest
candidate is that each voter verifies two certificates of 9 to 12 signatures.

**Restart, again.** The 10.7 s above included the partners' work on the same four cores. With 32 cores that other jobs also used, and 1,000 unused collections with up to 16 voters,
an orderer was ready after 3.2 to 3.9 s in six restarts. Half of its 104,000 to 118,000 statuses repeated requests whose answers it had not read yet. With 1 s between
repetitions it sent 57,000 to 61,000, and took 3.0 to 3.1 s in three restarts. Its heap had about 44 KiB per collection.
