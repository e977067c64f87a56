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
