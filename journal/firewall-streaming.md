# Streaming batches through the firewall

**Problem.** Each filter of row 0 received every batch from all four orderers, and executors saw a batch only after its commit.
[docs/internals/firewall.md](../docs/internals/firewall.md#blocks) has the rules that replaced this.

## Options

The rejected ones were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who streams a batch | One source per filter and collection | Its origin, which saves a hop. Most cross-shard batches have their origin in another cluster, so they would need a second rule |
| How a miss is served | The stream rewinds and repeats whole blocks | Requests by digest, which need a buffer of incomplete blocks and an index at the orderer |
| A full quota | Refuse, and expire by time. The sender keeps the same account at half the size, so that it knows what it may omit | Evict the oldest, which would pass a flood on at line rate |
| The first source | A different orderer for each filter, so that one slow orderer delays only one of them | The leader, whose link is the busiest |

## Socket writes

The first version sent each batch at once. On 2-core virtual machines a write costs about 0.25 ms, and writes, not bytes, set a
filter's load. These are single runs of that version, one company with 4 shards, the median and the largest of 16 filters:

| Offered tx/s | Blocks/s | MB/s sent | Writes/s | Cores of the machine |
|---|---|---|---|---|
| 20,000 | 38 | 11 / 12 | 1,989 / 2,461 | 0.77 / 0.88 |
| 80,000 | 15 | 38 / 42 | 807 / 1,359 | 0.74 / 0.92 |

One cluster that was offered 28,000 tx/s, a quarter of 110,000, had its filters at 0.65 / 0.74 cores and 54 MB/s.

Batches now wait up to 8 ms for the next delivery. In the simulator, 50 blocks with 300 batches take at most 51 writes per link
(`TestStreamedBatchesShareWritesWithDeliveries`). The wait does not add up over the rows, because batches that arrive with a
delivery leave with it.
With it, three runs at 110,000 tx/s had the filters' machines at a median of 0.71 to 0.74 cores, and the
busiest at 0.86 to 1.04.

## Sources

We expected misses to be rare, and first gave a source 5 ms and a trial 256 blocks. Virtual machines pause more often than that:
a filter of row 0 got 2.1 copies of each streamed batch at 20,000 tx/s, and 2.9 at 80,000. The limits are now 8 ms and 16 blocks,
and a removed source is told at once. Three runs then had 1.1 copies at 20,000 tx/s, 1.2 to 1.3 at 80,000, and 1.6 to 2.1 at
110,000, estimated from the bytes that row 0 received and sent. Loaded orderers deliver further apart than any fixed timeout that
suits idle ones. The timeout now doubles, up to 64 ms, while sources are added more often than once in 128 blocks. With orderers
up to 18 ms apart, `TestUnevenOrderersCostFewExtraCopies` has under 1.25 copies instead of 2.6. It has not been measured on machines.
