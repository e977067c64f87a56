# What limits eight shards

**Problem.** Eight shards should complete five times the rate of one. We blamed the cross section, which every shard decrypts whole, and planned that an envelope names its shards.

## What a shard pays for the cross section

`experiments/shardcost/run.py` ran `one-company` at 3,000 tx/s per shard on 32 cores, once for each row. A cell is the percentage of a core that one cluster's nodes use together.

| Shards | Blocks/s | Voting orderers | Other orderers | Filters | Executors |
|---|---|---|---|---|---|
| 1 | 174 | 210 | | 129 | 114 |
| 4 | 144 | 258 | 151 | 117 | 140 |
| 8 | 59 | 169 | 87 | 59 | 84 |
| 8, without cross-shard transactions | 83 | 169 | 85 | 58 | 66 |

Profiles of eight shards at 8,000 tx/s on four cores, with about 125 transactions per block and shard, divide that cost. The cross section added 17% to the executors' time.
Half of that was system calls for the exchange of values, in which an executor writes to up to 21 others. The other half was mostly opening and planning. The filters and
the orderers did not change beyond the noise.

**Naming shards in the envelope was not built.**

- It would save at most three quarters of the second half, or 6% of an executor. The exchange remains, since a busy block has a transaction for nearly every pair of shards.
- A slice is transitive: a shard executes another shard's transaction if that may write a key which its own then reads. A shard that skipped such transactions would need
  one exchange for each link of the chain, so a hot record would cost round trips. Named shards can therefore skip only [whole blocks](empty-blocks.md).
- Orderers and filters would learn the shards of every transaction.

## On separate machines

**Question.** One machine cannot saturate eight shards. With two cores per node, which role limits their rate, and does a longer packing interval raise it?

**Method.** `one-company` with 20 million records, in steps of 6 s, with one node per virtual machine and non-adjacent tiers cut. Filters have one core and other nodes two. Four 8-core
generators served eight shards, and one served one shard. A round trip took at least 3 ms. Other tenants took a median of 0.2 cores from an orderer, and up to 1.2.
Every history passed with `--allow-dropped`. For eight shards, a cell is from two of the generators: twice their summed rate in thousands, and the worse local p50 / p99 in ms.

| Offered, thousands of tx/s | 130 | 170 | 200 | 230 | 260 | 300 |
|---|---|---|---|---|---|---|
| Packing for up to 16 ms | 126; 251 / 455 | 166; 301 / 575 | 198; 307 / 462 | 208; 420 / 4,300 | 175 | 167 |
| For a quarter of the latency, up to 32 ms | 128; 160 / 348 | 167; 194 / 318 | 199; 217 / 419 | 228; 234 / 372 | 229 | 207 |

One shard completed 55,000 to 57,000 of 58,000 tx/s in three runs. Its highest rate with a p99 of 250 was none, 36,000 and 24,000. In the first run other tenants took half of
its orderers' cores, and eight shards were also slower in the step at which nothing is packed. The rows therefore overstate the gain.
**The target is missed:** eight shards met the p99 only at 60,000 tx/s, the step below 130,000, and completed four times the rate of one shard.

- **The slowest executors set the limit,** not the voting cluster as before. Every shard waits for the values of the slowest, while the median executor uses under one core.
- **More shards mean less packing.** An identity's calls are divided among the routes, so at 200,000 tx/s its gap on each is 20 ms. The limit of the packing interval is now 32 ms. It stays at
  most a sixth of the latency, and five gaps, so that one shard at 160,000 tx/s waits no longer than before. These final limits have not been measured.
- **Saturation doubled the block rate,** from 35 to 74 per second. The pacer's model saw fewer transactions, the idle orderers notarized faster, and the firewall latency of 200 ms scaled to about its threshold.
  That probably explains the lower rates beyond the maximum. **It is not fixed.** A floor of a fifth of the unscaled firewall latency was dropped, because it also takes deadlines and network delay for
  queueing (`TestOnlyLastingQueueingLengthensTheInterval`). The model's block cost should instead grow with the shards that exchange values.
