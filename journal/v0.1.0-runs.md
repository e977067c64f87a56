# Every run of v0.1.0

These are the complete tables of the first release, with the void and the unchecked runs. The manual keeps only the current figures.

The measure is completed transactions per second while the slowest 1% of local transactions, and of cross-cluster ones,
stay within a bound. Latency runs from the scheduled arrival to the verified receipt. f=g=h=1, and TLS, encryption,
signatures, filters and fsync are on, with default settings. [benchmark.md](../docs/internals/benchmark.md) has the commands.

## 352 machines

8 companies x 4 shards, one node per virtual machine, at commit d5b4515, with the paths between non-adjacent tiers cut by the
network. 60 collections hold 2 billion balances of 28 bytes, 4 GiB on each of the largest company's executors; puts write
200 or 400 bytes. Machines have 2 cores and 8 GiB, except the filters of seven companies, which have 1 and 4. Six 8-core
generators multiplex 2,000 clients, each with its own key, over shared connections, and verify each bundle's signature once.

The machines are noisy. A round trip takes about 3 ms, through tunnels that use their cores. In each sample, 28 to 55 of them
lost at least a fifth of a core to other tenants, and the worst a whole core.

Each run starts from the preloaded state, with its own seed, and chains several shortened phases. Every history passed the check,
with an allowance of 100 ms for the generators' clocks. Arrivals were dropped only in the steps from 100,000 tx/s and in the
void pause. The rate is 40,000 tx/s, and it was completed. Latencies are in ms; a pair is local / cross-cluster.

| Workload and target | Figure | Run 1 | Run 2 | Run 3 | Result |
|---|---|---|---|---|---|
| `pinegate`, 60 s (run 3: 600 s): p99 <= 100 | p50 | 65 / 63 | 69 / 71 | 72 / 71 | |
| | p99 | 160 / 132 | 200 / 186 | 260 / 214 | **Missed** |
| `hot-records`, 15 s each: cross-cluster p99 <= 100 and <= 1.25x uniform | Uniform, p99 | 104 / 139 | 170 / 277 | 219 / 201 | Bound **missed** |
| | Zipf 0.99 | 102 / 136 | 105 / 125 | 202 / 180 | Ratio met: at most 0.98 |
| | 90% on 16 keys | 95 / 125 | 118 / 170 | 145 / 143 | Ratio met: at most 0.90 |
| `dependency-reads`, 20 s: staleness p99 <= 25, p99 <= 100 | Staleness | 55 | 61 | 118 | **Missed** |
| | p99 | 156 / 499 | 147 / 335 | 236 / 2,213 | **Missed** |
| Three sites 60 ms apart, 15 s: p99 <= 300 and <= 100 | Cross-company p99 | 275 | 313 | 336 | **Missed** twice |
| | Private p99 | 257 | 227 | 414 | **Missed** |
| An orderer (a leader where there is one), a filter and an executor of every cluster killed: gap <= 1 s, then p99 <= 2x | Longest gap of a collection | 1,070 | 1,614 | 922 | **Missed** twice |
| | p99 of the next 15 s | 757 / 423 | 328 / 323 | 402 / 339 | **Missed** once against the same run's fault-free p99 |
| The same nodes paused for 6 s | Longest gap | Void: two orderers of one cluster were paused | 1,856 | 1,723 | |
| A faulty filter in every cluster, 12 s each: p99 <= 1.1x | Fault-free, two windows | 342, 291 | 226, 397 | 294, 255 | Bound of 100 **missed** |
| | Delays by 100 ms | 0.98x | 1.04x | 0.99x | Ratio met, but the noise exceeds 10% |
| | Forges releases | 0.58x | 0.91x | 1.07x | Likewise |

Over the 10 minutes of run 3, the local p99 of each minute stayed between 203 and 289 ms, with no trend. The largest company's
resident memory stayed at 294 MiB in orderers, 289 MiB in filters and 1,053 MiB in executors.

The target of 200,000 tx/s at p99 <= 250 ms is **missed by a factor of 5**: no rate above 40,000 met the bound. These are the ranges
of three runs of the `pinegate` mix in steps of 5 or 7 s. The first steps also pay for cold caches.

| Offered tx/s | 20,000 | 40,000 | 60,000 | 80,000 | 120,000 | 200,000 |
|---|---|---|---|---|---|---|
| Completed, thousands | 19.9 | 39.5-39.7 | 59.2-59.5 | 78.7-79.3 | 108-109 | 134-140 |
| Local p50 | 57-59 | 74-82 | 94-112 | 128-148 | 200-222 | 1,098-1,882 |
| Local p99 | 156-393 | 257-851 | 330-507 | 406-752 | 7,657 or dropped | Dropped |
| Cross-cluster p99 | 156-262 | 232-648 | 311-402 | 358-649 | 3,199 or dropped | Dropped |

![Latency against throughput](plots/latency-throughput.svg)

### Roofline

The costs per block and per transaction are a least-squares fit to the largest company's process CPU time in seven phases from
10,000 to 80,000 tx/s. The other rows are for one of its nodes at 40,000 tx/s, when it handles 390 blocks and 4,000 transactions per second.

| | Orderer | Filter | Executor |
|---|---|---|---|
| CPU per block, µs | 1,200 | 840 | 1,300 |
| CPU per transaction, µs | 11 | 8 | 88 |
| Cores: process + kernel and tunnel | 0.51 + 0.47 | 0.33 + 0.30 | 0.77 + 0.36 |
| Sent per second: messages, socket writes, MB | 3,500; 2,000; 7.5 | 1,800; 1,100; 6.2 | 1,800; 1,600; 1.2 |
| Disk per second | 180 syncs of 1.2 ms, 8 MB | None | 970 reads, 4 MB |
| Profile | System calls 30%, signatures 25% | Pairings 50%, system calls 14%, attestations 13% | Record reads 33%, signatures 20%, event loop 13%, block record 12%, decryption 9% |
| Stages, p50 / p99 ms | Ordering 38 / 86, firewall 24 / 73 | | Preparation 7 / 45, queue 7 / 87, shard section 1 / 18, exchange 3 / 27, cross section 0.5 / 7 |

| Limit | Roofline | Measured | Bottleneck, and what would remove it |
|---|---|---|---|
| Median | About 32 ms: 17 hops of 1.5 ms, two syncs and the filters' tick | 47-57 at 10,000 tx/s, 65-72 at 40,000 | The wait for a block, and run queues at every hop. A faster network, or fewer hops in ordering |
| p99 | | 2.5 to 3.6 times the median | It follows machines and not load: in one window the second busiest company had 81 ms and one of the least busy 326. Probably slow leaders and seats, which are kept while they beat a 300 ms timeout. Dedicated cores, or replacing leaders by measured speed |
| Throughput | About 155,000 tx/s fills both cores of the largest company's executors | They queue from 80,000, at 1.3 cores | A collection's blocks pass the exchange one at a time, and wait for the slowest shard and for cold reads. Overlapping exchanges would approach the roofline. 200,000 also needs a fifth less CPU per transaction, or more shards |
| `dependency-reads` | | The leader of `all` sends 114 MB/s | It sends each block to 31 voters itself. Relaying the data through one orderer per cluster would divide that by three |

## One company

The same kind of machines, with 1-core filters, at commit 808667b. Every history below passed the check.

**Scaling** is **missed**: the target is 5 times the throughput at 8 shards, and the best run gave 4. `one-company` has 20 million
records. The figure is the highest step of 5 s with p99 <= 250 ms.

| Shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Thousands of tx/s, three runs | 14, 16, 16 | 32, 24, 28 | 48, 56, 40 | 56, none, none |

![Throughput against shards](plots/shard-scaling.svg)

At 8 shards the seat's four orderers receive all data and send it to seven other clusters, while executors use a third of their
cores. **Past that limit, throughput falls to 31,000-39,000 tx/s**, because overdue batches and blocks are sent again and leaders
change. In the two runs without a figure, one of those orderers lost about a third of a core to other tenants, and no step met the bound.
They repeat two void runs, whose nodes were reset too early; `journal/full-topology.md` has those.
Origins should send each shard's data to that shard directly, and stop admitting while their batches are overdue.

**Overload**, on 2 shards: 96,000 tx/s for 10 s, between phases of 16,000. **Large state**: `large-state` at 4,000 tx/s on one cluster,
with 62.5 million balances and as many 200-byte documents, 15 GiB on each executor. One executor's disk is emptied after 90 s.

| Target | Run 1 | Run 2 | Run 3 | Result |
|---|---|---|---|---|
| Overload completes >= 80% of the maximum of 32,000 tx/s | 53,600 | 52,500 | 52,400 | Met; waiting transactions share signatures |
| Memory stays bounded: executor's MiB before, after | 539, 978 | 537, 957 | 539, 950 | Met |
| Normal latency within 10 s | 5 s | 16 s | 3 s | **Missed** once |
| Large state: p99 <= 100 ms | 69 | 287 | 80 | **Missed** once, when an orderer lost a core to other tenants |
| The executor rejoins within 300 s | 159 s | 144 s | 186 s | Met |
| p99 of the 330 s from the loss | 258 | 735 | 213 | **Missed**: the peers read and send the state while they execute |

## One machine

All 352 processes and the generator on a 32-core AMD EPYC virtual machine that ran nothing else, as root, with `pinegate` at
records x0.01, at commit c660ea4. The target of 40,000 tx/s at p99 <= 500 ms is **missed by a factor of 5**: 8,000 tx/s is the
highest measured rate that met the bound, in one short run. Other tenants of the host took CPU time, and the results follow it;
*steal* is the time that the virtual CPUs waited for the host during the whole run.

| Offered tx/s | Peak | Steal, s | Completed tx/s | Local p50 / p99 ms | Cross-cluster p50 / p99 ms | History |
|---|---|---|---|---|---|---|
| 8,000 | 15 s | 7 | 7,899 | 139 / 307 | 186 / 393 | Not checked |
| 10,000 | 15 s | 67 | 9,844 | 287 / 891 | 328 / 830 | Not checked |
| 10,800 | 15 s | 5 | 10,717 | 174 / 439 | 230 / 514 | Not checked |
| 10,000 | 60 s | 459 | 9,387 | 3,245 / 4,163 | 3,279 / 4,192 | Passed |
| 10,000 | 60 s | 1,086 | 7,324 | 12,152 / 23,236 | 12,147 / 23,259 | Passed |
| 10,000 | 60 s | 1,125 | 7,722 | 10,123 / 20,543 | 10,146 / 20,513 | Passed |
| 40,000 | 60 s | 12 | 20,671 | 28,162 / 47,951 | 28,124 / 47,982 | Passed |
| 40,000 | 60 s | 16 | 16,622 | 40,446 / 67,865 | 40,406 / 67,877 | Passed |
| 40,000 | 60 s | 43 | 18,517 | 34,577 / 61,426 | 34,531 / 61,400 | Passed |

The three 60 s runs at 10,000 tx/s alternated with the first version (e310716), at 957 to 1,278 s of steal. That version had
not finished at the 125 s limit in any run, so there is no ratio.

| Cores / resident GiB | Executors | Orderers | Filters | Generator | Total |
|---|---|---|---|---|---|
| 8,000 tx/s | 8.5 / 6.9 | 8.3 / 8.0 | 4.0 / 6.0 | 2.0 / 0.4 | 22.8 / 21 |
| 40,000 offered, best run | 12.3 / 18.6 | 9.5 / 13.6 | 4.8 / 8.9 | 2.8 / 0.7 | 29.4 / 42 |

About 18 cores are fixed costs of blocks, most of them in the 52 shared collections, and a transaction adds about 500 µs. So
40,000 tx/s would need about 40 cores. Under overload nearly all latency is spent in the generator before the first send.
`journal/one-machine.md` has the profile and what would close the gap.

On the idle consortium (18 tx/s, three runs of 211 transactions, target 25 ms), a local transaction takes 13 to 14 ms at the
median and at most 22 ms. A cross-cluster one takes 19 to 23 ms at the median and at most 27 to 34 ms, which **misses** the target.

## Faults

`smoke.json` at 1,000 tx/s, 66 processes on an otherwise idle 32-core virtual machine, at commit d11fd58. Three windows of 10 s
with the fault alternate with three without: `go test ./test/measure -v -timeout 30m -bench 'CommitGap|FaultyFilter|CompanyIsolation'`.
The fault-free p99 is about 56 ms. A stopped node frees cores here, which flatters the last row.

| Fault | Target | Measured |
|---|---|---|
| A leader, a filter and an executor of every cluster killed | commit gap <= 1 s | 181, 221 and 250 ms |
| The same nodes paused | commit gap <= 1 s | 579, 581 and 881 ms |
| A filter of every cluster delays by 2 or 100 ms, forges releases or deliveries, or corrupts | p99 <= 1.1x | 0.98x to 1.03x |
| A company killed or paused: the collections without it, and their reads of those with it | p99 <= 1.5x | 0.79x to 0.94x; reads 0.78x to 1.10x |

## Other cross-cluster protocols

A coordinator-based and a flattened protocol run on Cordon's own nodes, with one log per shard, in the favorable form that
[their README](../experiments/baseline/README.md) describes: batched, pipelined, without locks and without recovery.
**Cordon has the lower cross-cluster latency in most runs, but about the same throughput as the flattened protocol. The expectation of twice
the better baseline on `hot-records` is missed.** All figures are from one 32-core AMD EPYC virtual machine that ran nothing
else, at commit 3eafe3f, with the protocols in turn. Every history passed its check. Triples are Cordon / coordinator / flattened.

`go run ./experiments/compare --workload workloads/hot-records.json --record-scale 0.001 --duration-scale 0.5 --phases warmup,hotspot`
runs 352 processes. The second half of the table adds `--rate-scale 0.25`. Each row is one run of the last phase:

| Offered tx/s | Completed tx/s | Cross-cluster p50 ms | Cross-cluster p99 ms | CPU µs per transaction |
|---|---|---|---|---|
| 40,000 (overload) | 22,036 / 21,455 / 22,479 | 4,322 / 4,927 / 4,223 | 8,455 / 9,125 / 7,413 | 1,351 / 1,369 / 1,319 |
| | 26,891 / 25,064 / 26,364 | 2,816 / 3,742 / 3,157 | 4,868 / 6,319 / 5,515 | 1,128 / 1,197 / 1,143 |
| | 27,173 / 24,645 / 27,154 | 2,578 / 3,873 / 2,899 | 4,413 / 6,224 / 4,892 | 1,116 / 1,223 / 1,114 |
| 10,000 | 9,877 / 9,894 / 9,838 | 330 / 319 / 302 | 1,019 / 554 / 541 | 2,564 / 2,326 / 2,250 |
| | 9,924 / 9,895 / 9,871 | 255 / 319 / 293 | 475 / 607 / 471 | 2,031 / 2,326 / 2,199 |
| | 9,903 / 9,857 / 9,905 | 255 / 319 / 284 | 458 / 634 / 503 | 2,027 / 2,351 / 2,184 |

`go run ./experiments/compare --workload experiments/compare/matrix.json --search` runs two-key transfers on 2 companies x 4
shards, 88 processes. A mix is named for its cross-cluster percentage (two shards of the shared collection; the rest is local)
and its keys (`hot` is 90% on 16). `private-cross` has 15% on two shards of the private collections, and `shared-single` only
single-shard transfers in the shared one. `--round-trip 60ms --cross-bound 1s` delays messages between the companies.

The search offers steps of 2 s, 10% apart, and reports the highest completed rate with both p99s within 500 ms (cross-cluster
1 s at 60 ms). Steps this short overstate a sustained rate. Each row is **one run**, and repeats differ by up to 27%.
Latencies are cross-cluster (local in the `0` mixes), at 10,000 tx/s. The ratio is Cordon's rate over the better baseline's.
Without cross-shard load the baselines run the same code. [results.csv](../experiments/compare/results.csv) has all columns.

| Mix | Round trip ms | Highest rate, 1,000 tx/s | Ratio | CPU µs per transaction at that rate | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| `0-uniform` | 0 | 66.5 / 69.0 / 75.0 | **0.89** | 395 / 382 / 351 | 20 / 24 / 24 | 34 / 35 / 35 |
| `0-zipf` | 0 | 84.2 / - / 77.8 | 1.08 | 319 / - / 341 | 20 / - / 22 | 36 / - / 33 |
| `0-hot` | 0 | 90.1 / - / 82.7 | 1.09 | 300 / - / 321 | 19 / - / 22 | 31 / - / 34 |
| `15-uniform` | 0 | 57.1 / 42.2 / 52.2 | 1.10 | 511 / 617 / 522 | 40 / 96 / 57 | 67 / 128 / 81 |
| `15-zipf` | 0 | 57.8 / 53.4 / 51.6 | 1.08 | 490 / 530 / 530 | 36 / 91 / 56 | 62 / 117 / 79 |
| `15-hot` | 0 | 62.3 / 52.1 / 57.7 | 1.08 | 462 / 531 / 507 | 35 / 91 / 53 | 55 / 116 / 73 |
| `50-uniform` | 0 | 33.7 / 30.2 / 31.9 | 1.06 | 844 / 930 / 888 | 50 / 118 / 73 | 77 / 239 / 206 |
| `50-zipf` | 0 | 36.6 / 27.5 / 30.0 | 1.22 | 809 / 1029 / 935 | 52 / 108 / 73 | 82 / 210 / 158 |
| `50-hot` | 0 | 37.2 / 32.4 / 30.7 | 1.15 | 802 / 893 / 936 | 52 / 110 / 74 | 85 / 180 / 128 |
| `100-uniform` | 0 | 31.8 / 22.4 / 21.4 | 1.42 | 911 / 1148 / 1269 | 50 / 68 / 55 | 133 / 214 / 186 |
| `100-zipf` | 0 | 23.4 / 21.3 / 21.6 | 1.08 | 1204 / 1288 / 1321 | 52 / 68 / 57 | 114 / 217 / 164 |
| `100-hot` | 0 | 25.0 / 18.2 / 25.3 | **0.99** | 1193 / 1465 / 1154 | 53 / 75 / 61 | 106 / 204 / 265 |
| `100-hot` | 0 | 20.0 / 17.3 / 19.8 | 1.01 | 1299 / 1426 / 1308 | 55 / 95 / 66 | 119 / 266 / 213 |
| `100-hot` | 0 | 23.5 / 20.6 / 23.9 | **0.98** | 1173 / 1276 / 1137 | 42 / 79 / 66 | 176 / 257 / 213 |
| `private-cross` | 0 | 76.7 / 67.6 / 66.5 | 1.13 | 359 / 386 / 407 | 20 / 51 / 38 | 35 / 70 / 56 |
| `shared-single` | 0 | 55.2 / 64.2 / 59.9 | **0.86** | 501 / 438 / 474 | 25 / 25 / 25 | 51 / 36 / 35 |
| `shared-single` | 0 | 51.0 / 60.8 / 60.3 | **0.84** | 547 / 450 / 471 | 25 / 26 / 26 | 54 / 39 / 37 |
| `shared-single` | 0 | 49.8 / - / - | - | 567 / - / - | 25 / - / - | 53 / - / - |
| `15-uniform` | 60 | 36.6 / 45.7 / 46.3 | **0.79** | 705 / 574 / 555 | 194 / 388 / 188 | 276 / 466 / 258 |
| `15-zipf` | 60 | 52.6 / 45.5 / 51.6 | 1.02 | 485 / 536 / 486 | 163 / 403 / 214 | 234 / 497 / 284 |
| `15-hot` | 60 | 47.9 / 44.1 / 52.4 | **0.91** | 536 / 563 / 483 | 161 / 388 / 192 | 228 / 470 / 269 |
| `50-uniform` | 60 | 40.0 / 32.3 / 41.1 | **0.97** | 720 / 863 / 703 | 176 / 421 / 206 | 251 / 588 / 385 |
| `50-zipf` | 60 | 39.3 / 30.8 / 32.5 | 1.21 | 756 / 888 / 877 | 174 / 411 / 207 | 242 / 494 / 299 |
| `50-hot` | 60 | 37.5 / 33.0 / 38.4 | **0.98** | 783 / 857 / 751 | 177 / 406 / 215 | 243 / 483 / 290 |
| `100-uniform` | 60 | 25.3 / 22.7 / 26.7 | **0.95** | 1076 / 1151 / 1064 | 177 / 391 / 189 | 271 / 501 / 310 |
| `100-zipf` | 60 | 25.5 / 22.0 / 25.4 | 1.01 | 1096 / 1201 / 1056 | 182 / 387 / 214 | 286 / 477 / 348 |
| `100-hot` | 60 | 20.9 / 19.7 / 24.9 | **0.84** | 1371 / 1384 / 1043 | 186 / 408 / 208 | 272 / 531 / 366 |

Zipf 0.99 is the only distribution in which Cordon has the highest rate throughout.

![Highest rate of the three protocols with uniform keys](plots/protocols-rate-uniform.svg)
![Highest rate of the three protocols at Zipf 0.99](plots/protocols-rate.svg)
![Cross-cluster latency of the three protocols](plots/protocols-latency.svg)

**Waits and aborts.** No protocol aborts. At 10,000 tx/s, a batch of cross-shard transactions is undecided, and holds back its
shards' later blocks, for a median of 20 to 64 ms under the coordinator and 11 to 27 ms in the flattened protocol; at a round trip
of 60 ms, for 281 to 305 and 84 to 113 ms. Cordon has no step beyond ordering the block. Executors wait up to 3 ms for each
other's values in Cordon, and up to 5 ms in the baselines.

| Where Cordon loses | By | What would change it |
|---|---|---|
| `shared-single`, in both complete runs | 14 to 16% of the rate; p99 of 51 to 54 ms against 35 to 39 | A log per shard, which gives up the collection's single order |
| Six of nine mixes at 60 ms, to the flattened protocol | 2 to 21% of the rate; in `15-uniform`, on a busy host, also in latency | Unknown: single runs, within the spread of repeats |
| `0-uniform`; the p99 of `0-zipf` and `0-hot` is within 3 ms either way | 11% of the rate | Unknown: Cordon's rate is 8 and 9% higher with the other two distributions |
| `100-hot`, in two of three runs | 1 to 2% of the rate | A tie |
| `hot-records`, in the first run at each rate, and the p99 of the second at 10,000 tx/s | 2% of the rate; p99 of 1,019 ms against 541 | Unknown: the other runs tie or lead |

## Width and overload

This section and the next two are from an otherwise idle 32-core AMD EPYC virtual machine, at commit 6fe5c19. Ranges are of three runs unless stated.

`workloads/width/run.sh CASE` offers each shape for 4 s to 2 companies x 4 shards. In **two runs** every arrival completed and every
history passed. These are fixed rates, not maxima.

| Case | Offered tx/s | Local p50 / p99 ms | Cross-cluster p50 / p99 ms |
|---|---|---|---|
| `plain` | 5,000 | 26 / 39 | 30-31 / 45-46 |
| `many-clients`: 12,000 | 5,000 | 28 / 44-46 | 33-34 / 51-54 |
| `large-values`: 32 KiB | 500 | 20-21 / 51-52 | 25 / 60-68 |
| `many-keys`: 32 over all shards | 1,000 | | 21-22 / 35-37 |
| `hot-key` | 5,000 | | 22-27 / 32-46 |
| `cross-shard` | 5,000 | | 29-30 / 49-56 |
| `two-faults`: f=g=h=2 | 5,000 | 40-41 / 64-73 | 54-55 / 90-106 |

Past saturation, large values cause repeated leader changes and commit gaps of seconds (`journal/width.md`). The cases
`overload`, `idle-8x4` and `idle-16x8` have no result from an idle machine; [One company](#one-company) has overload on separate machines.

## Shards, overload and large state

These figures are from v0.1.0, at commit 808667b, for one company on two-core VMs, with 1-core filters.

| Workload and target | Figure | Run 1 | Run 2 | Run 3 | Result |
|---|---|---|---|---|---|
| `one-company` in steps of 5 s: 8 shards reach 5x the rate of 1 at p99 <= 250 | Thousands of tx/s at 1, 2, 4 and 8 shards | 14, 32, 48, 56 | 16, 24, 56, none | 16, 28, 40, none | **Missed** |
| Two shards are offered 96,000 tx/s for 10 s: 25,600 tx/s complete | Completed tx/s | 53,600 | 52,500 | 52,400 | Met |
| The same: latency is normal again within 10 s | Seconds | 5 | 16 | 3 | **Missed** once |
| `large-state` at 4,000 tx/s, with 15 GiB per executor: p99 <= 100 | p99 | 69 | 287 | 80 | **Missed** once |
| The same: an emptied executor rejoins within 300 s | Seconds | 159 | 144 | 186 | Met |
| | p99 of the 330 s from the loss | 258 | 735 | 213 | **Missed** |
