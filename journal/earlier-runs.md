# Runs of earlier commits

This was the manual's performance page until [the release runs](release-runs.md) replaced it. No figure here describes the released program.

Cordon is measured by the transactions that it completes per second while the slowest 1% stay within a latency bound.
A *local* transaction uses one shard of a private collection, and every other one is *cross-cluster*. Latency runs from
the scheduled arrival to the verified receipt, and is given in milliseconds.

Every run uses default settings with f=g=h=1, so TLS, encryption, signatures, filters and fsync are on. Every history
passed `cordon bench check`, unless stated otherwise. [benchmark.md](../docs/internals/benchmark.md) has the commands and the workloads. Each section names the
commit that it measured: the next section concerns development commits after v0.2.0. The other
commits after v0.1.0 are development builds, which are not in this history and predate the [sync of each commit](bugs/lost-votes/unsynced-commit.md).

## Development commits against v0.2.0

These figures are from development commits after v0.2.0. Each link has the commit, the method and every run. One machine has 32 cores.

| Setting | Figure | v0.2.0 | Development commit | Target |
|---|---|---|---|---|
| [`smoke`, one machine](block-cost.md), three runs | Local p50 at 1,000 tx/s | 59-81 | 26-36 | 0.4x is **missed** |
| | Cores | 17.3-18.7 | 16.3-17.0 | Half is **missed** |
| | CPU time per block and cluster | 16.6-19.2 | 12.9-13.9 | A third is **missed** |
| | [Local p50](waits.md) at 10 tx/s | 16-18 | 13 | 0.6x is **missed** |
| [`one-shard`, one machine](client-cost.md), three runs of 4 s per rate | p99 at 160,000 tx/s | Not reached | 310, 188, 192 | 250 is **missed** once |
| [`pinegate`, 352 machines](separate-machines-latency.md#the-full-topology-repeated), one run | Local p50 / p99 at 40,000 tx/s | 106 / 195 | 69-107 / 123-237 | 100 is **missed** |
| | Cross-cluster p50 / p99 at 40,000 tx/s | 110 / 235 | 73-114 / 166-288 | 100 is **missed** |
| | Longest commit gap after a node of each tier is killed in every cluster | | 592 | 1,000 |

The `pinegate` ranges cover seven generators. That run's history was not checked, and v0.2.0 ran on other machines of the same kind.
The `one-shard` figure needs clients that submit often enough to share signatures. On a contended host, four runs completed only 60,000 to 112,000 tx/s.

## One company

One company with four shards runs `one-company-steps`, with 20 million records, on 44 virtual machines with 2 cores and 8 GiB
each. The network cuts the paths between non-adjacent tiers, and a round trip takes 2 to 3 ms. Some machines lose up to half a core
to other tenants. Four 8-core generators run 500 clients, each with its own keys. A generator's clients share its connections, its
encryption sessions and its cache of verified bundle signatures. The check allows 100 ms for the generators' clocks, and dropped arrivals.

The ranges cover three alternating runs of each column. A step lasts 6 s, and the first 10 s. Latencies are those of local transactions.
The build without deadlines sends each certified reply outward at once. It shows what [the limit on the timing channel](../docs/internals/firewall.md) costs, and is not a setting.

| Offered tx/s | Figure | v0.1.0 (834a111) | 75dd50b | 75dd50b without deadlines | Target |
|---|---|---|---|---|---|
| 20,000 | p50 / p99 | 63-76 / 113-131 | 62-68 / 83-99 | 51-58 / 77-88 | 45 / 80 is **missed** |
| 50,000 | p50 / p99 | 108-175 / 210-293 | 84-94 / 117-123 | 68-77 / 100-136 | |
| | Median cores of an orderer, a filter and an executor | 0.28-0.31, 0.16-0.18, 0.99-1.04 | 0.58-0.63, 0.24-0.27, 0.63-0.64 | | |
| 80,000 | p50 / p99 | 354-3,624 / 1,954 to dropped arrivals | 115-130 / 174-185 | 100-117 / 153-182 | |
| 110,000 | p50 / p99 | 629-3,541 / dropped arrivals | 198-270 / 262-992 | 150-171 / 232-353 | A p99 of 250 is **missed** |
| | Completed tx/s | 55,600-81,200 | 107,300-108,300 | 109,100-109,600 | |
| | Cores of the busiest orderer, filter and executor | | 1.04-1.09, 0.31-0.36, 1.09-1.11 | | 1.5 is met |

The executors set the limit. The kernel and the network tunnel add about 0.4 cores to each figure at 110,000 tx/s. That rate leaves no
room for snapshots: in two runs of 40 and 45 s with two snapshots each, no window of 5 s had a p99 below 263, and both runs had
delays of seconds. [The journal](critical-path.md) divides the latency among the hops.

## Faults in one company

The same machines and commit run the same mix at 50,000 tx/s, and meet the faults below in turn. The table gives the local p99. For a slow
node it covers 6 s, from 3 s after the fault began. In run 1 the late orderers were one of another cluster and then a voter. In run 2
both were the leader, and in run 3 they were a voter and then the leader.

| Fault | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| None, in the first 8 s | 144 | 138 | 155 | |
| One orderer and then another sends 40 ms late | 139, 132 | 139, 143 | 165, 176 | 1.25x is met |
| The leader is stopped for 90 ms of every 100 | 156 | 184 | 172 | 1.25x is **missed** once |
| An orderer, a filter and an executor of every cluster are killed, the leader among them: the worst 5 s | 201 | 168 | 214 | 2x is met |
| The longest commit gap of those 15 s | 22 | 15 | 54 | 1,000 is met |
| Those nodes return: the worst 5 s | 272 | 222 | 220 | 2x is met |
| One cluster's orderers are cut off for 5,000 ms: the commit gap | 5,075 | 5,095 | 5,143 | 6,000 is met |

Cutting or restoring the links takes up to 400 ms. The generators dropped 110,000 to 134,000 arrivals around each partition.

## 352 machines

These figures are from v0.1.0, at commit d5b4515. [The journal](critical-path.md#the-first-run-of-this-data-path-on-352-machines) has
one short run of a later commit. Eight companies with four shards run one node per virtual machine, and
the network cuts the paths between non-adjacent tiers. The 60 collections hold 2 billion balances of 28 bytes, which is
4 GiB on each executor of the largest company. A machine has 2 cores and 8 GiB, except that the filters of seven companies
have half of that. Six 8-core generators run 2,000 clients, each with its own key. A generator's clients share its
connections and its cache of verified bundle signatures.

A round trip takes about 3 ms, and 28 to 55 of the machines lost at least a fifth of a core to other tenants. The rate is
40,000 tx/s unless a row says otherwise. A pair of latencies is local / cross-cluster.

| Workload and target | Figure | Run 1 | Run 2 | Run 3 | Result |
|---|---|---|---|---|---|
| `pinegate` for 60 s, in run 3 for 600 s: p99 <= 100 | p50 | 65 / 63 | 69 / 71 | 72 / 71 | |
| | p99 | 160 / 132 | 200 / 186 | 260 / 214 | **Missed** |
| `pinegate` in steps of 5 or 7 s: 200,000 tx/s at p99 <= 250 | Completed tx/s, with dropped arrivals | 140,000 | 137,000 | 134,000 | **Missed**: no rate above 40,000 met the bound |
| `hot-records` for 15 s each: cross-cluster p99 <= 100, and <= 1.25x that with uniform keys | Uniform keys, p99 | 104 / 139 | 170 / 277 | 219 / 201 | The bound is **missed** |
| | Zipf 0.99, p99 | 102 / 136 | 105 / 125 | 202 / 180 | The ratio is met |
| | 90% on 16 keys, p99 | 95 / 125 | 118 / 170 | 145 / 143 | The ratio is met |
| `dependency-reads` for 20 s: staleness p99 <= 25 | Staleness p99 | 55 | 61 | 118 | **Missed** |
| Three sites 60 ms apart, for 15 s: p99 <= 300 | Cross-company p99 | 275 | 313 | 336 | **Missed** twice |
| The same: p99 <= 100 | Private p99 | 257 | 227 | 414 | **Missed** |
| An orderer, a filter and an executor of every cluster are killed: commit gap <= 1,000 | Longest gap | 1,070 | 1,614 | 922 | **Missed** twice |
| The same: then p99 <= 2x fault-free | p99 of the next 15 s | 757 / 423 | 328 / 323 | 402 / 339 | **Missed** once |
| A filter of every cluster is faulty, for 12 s: p99 <= 1.1x fault-free | It delays by 100 ms | 0.98x | 1.04x | 0.99x | Met, but the noise exceeds 10% |
| | It forges releases | 0.58x | 0.91x | 1.07x | Met, with the same noise |

![Latency against throughput](plots/latency-throughput.svg)

## Shards

The same mix and commit run with one and with eight shards on such machines. Each rate is offered for 3 s, and then measured for 5 s. The steps are
6,000 tx/s with one shard and 20,000 with eight. The four runs with one shard used different machines, and one generator each.

| Shards | Highest rate with a p99 of at most 250, tx/s | Above that |
|---|---|---|
| 1 | 22,000, 28,000, 22,000 and 28,000 | The executors saturate |
| 8 | 130,000, 130,000 and 110,000 | The voting cluster saturates. Offered 150,000 tx/s, two runs completed them all, and one only 69,000 |

The target is a ratio of 5. These runs give 3.9 to 5.9, so it is **not met in every run**. Two of the runs with eight shards also exceeded
the bound at a lower rate.

![Throughput against shards](plots/shard-scaling.svg)

## Overload

Each workload of `workloads/overload` runs on one shard of such machines, at commit 75dd50b, with one generator. Bursts of 10 s offer 3 and then
10 times a nominal maximum, which one earlier run in steps estimated. The generator keeps at most 2 s of that rate open, and drops the other arrivals.
A light client with its own certificate reads ten times a second. Latency is normal again once the p99 stays within twice its value before the bursts. The ranges
cover three runs.

| Transactions | Nominal tx/s | Completed at 3x | At 10x | Slowest light read, ms | Seconds until the backlog has drained | Further seconds until latency is normal |
|---|---|---|---|---|---|---|
| Small | 44,000 | 57,600-63,500 | 39,900-47,200 | 401 | 1.3-2.0 | 0-1 |
| 256 keys | 855 | 803-877 | 739-828 | 2,069 | 2.2-3.0 | 5-6, and once not in the 9 s before the next burst |
| Values of 256 KiB | 124 | 126-141 | 126-139 | 2,392 | 1.6-2.5 | 0-1 |
| Reads of 256 KiB | 210 | 167-186 | 198-211 | 653 | 2.4-3.4 | 1-5 |

At the end of a burst, no orderer held over 293 MiB, no filter over 405 and no executor over 1,283. The target is 80% of the maximum, and normal latency
within 10 s. Large reads **miss** the first once, by one transaction per second. Small transactions turned out to have a higher maximum than the nominal
one, and the larger burst completed only 68 to 82% of it. In a single run with eight shards, a burst of 390,000 small transactions per second completed
110,000, and the slowest light read took 3,251 ms.

## Large state

`large-state` runs at 4,000 tx/s on one cluster of such machines, at commit 2fd95ed, with 14 GiB per executor. One executor then loses its disk.
The three runs used different machines.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| p50 / p99 of the 30 s before the loss | 49 / 66 | 60 / 78 | 56 / 72 | A p99 of 100 is met |
| Seconds until the executor is ready | 177 | 167 | 162 | 300 is met |
| p50 / p99 of the 170 s from the loss | 85 / 201 | 70 / 92 | 78 / 231 | 1.5x is **missed** twice |

## One machine

All nodes and the generator share a 32-core AMD EPYC virtual machine. `pinegate` runs as 352 processes at 6,000 tx/s for 12 s
(`--record-scale 0.001 --rate-scale 0.15 --duration-scale 0.2`). `one-company` runs as 44 processes at 40,000 tx/s for 9 s
(`--record-scale 0.1 --duration-scale 0.3`). The ranges cover three alternating runs.

The target of 40,000 tx/s at p99 <= 500 for `pinegate` is **missed**, and **187b7ed is slower than v0.1.0 on a crowded machine.**
Filters and orderers check more signatures there, and replies wait for their deadlines.

| Workload and earlier version | Figure | Earlier version | 187b7ed |
|---|---|---|---|
| `pinegate`, v0.1.0 (834a111) | Completed tx/s | 5,922-5,932 | 5,077-5,829 |
| | Local p50 / p99 | 132-172 / 282-382 | 369-1,742 / 756-2,390 |
| | Cross-cluster p50 / p99 | 174-208 / 377-466 | 399-1,762 / 779-2,390 |
| | Cores of the orderers, filters and executors | 8.8-9.3, 4.0-4.2, 7.7-8.1 | 12.3-12.7, 6.7-7.0, 7.8-8.2 |
| `one-company`, the first version (e310716) | Completed tx/s | 37,105-38,533 | 39,647-39,753 |
| | Local p50 / p99 | 412-420 / 660-804 | 82-97 / 122-191 |

An executor keeps 0.45 times as many bytes per transaction of `one-company` as one of v0.1.0, which meets the target of 0.5.
[The journal](outcome-expiry.md) has the sizes and the method.

## Other cross-cluster protocols

A coordinator-based and a flattened protocol ran on the nodes of v0.1.0, at commit 3eafe3f, in the favorable form that
[their README](../experiments/baseline/README.md) describes. The three protocols took turns as 352 processes on one 32-core
virtual machine, with `experiments/compare --workload workloads/hot-records.json --record-scale 0.001 --duration-scale 0.5`.
Each row is one run of the phase `hotspot`, and a triple is Cordon / coordinator / flattened.

Cordon had about the same throughput as the flattened protocol, which **misses** the goal of twice the better baseline.
[The journal](v0.1.0-runs.md#other-cross-cluster-protocols) has single runs of other mixes.

| Offered tx/s | Completed tx/s | Cross-cluster p50 ms | Cross-cluster p99 ms | CPU µs per transaction |
|---|---|---|---|---|
| 40,000 (overload) | 22,036 / 21,455 / 22,479 | 4,322 / 4,927 / 4,223 | 8,455 / 9,125 / 7,413 | 1,351 / 1,369 / 1,319 |
| | 26,891 / 25,064 / 26,364 | 2,816 / 3,742 / 3,157 | 4,868 / 6,319 / 5,515 | 1,128 / 1,197 / 1,143 |
| | 27,173 / 24,645 / 27,154 | 2,578 / 3,873 / 2,899 | 4,413 / 6,224 / 4,892 | 1,116 / 1,223 / 1,114 |
| 10,000 | 9,877 / 9,894 / 9,838 | 330 / 319 / 302 | 1,019 / 554 / 541 | 2,564 / 2,326 / 2,250 |
| | 9,924 / 9,895 / 9,871 | 255 / 319 / 293 | 475 / 607 / 471 | 2,031 / 2,326 / 2,199 |
| | 9,903 / 9,857 / 9,905 | 255 / 319 / 284 | 458 / 634 / 503 | 2,027 / 2,351 / 2,184 |

## Width

These figures are from v0.1.0, at commit 6fe5c19, on an otherwise idle 32-core AMD EPYC virtual machine, as are those of
"Operations". `workloads/width/run.sh CASE` offers each shape at a fixed rate for 4 s to two companies with four shards.
The ranges cover two runs, in which every arrival completed.

| Case | Offered tx/s | Local p50 / p99 ms | Cross-cluster p50 / p99 ms |
|---|---|---|---|
| `plain` | 5,000 | 26 / 39 | 30-31 / 45-46 |
| `many-clients`: 12,000 | 5,000 | 28 / 44-46 | 33-34 / 51-54 |
| `large-values`: 32 KiB | 500 | 20-21 / 51-52 | 25 / 60-68 |
| `many-keys`: 32 over all shards | 1,000 | | 21-22 / 35-37 |
| `hot-key` | 5,000 | | 22-27 / 32-46 |
| `cross-shard` | 5,000 | | 29-30 / 49-56 |
| `two-faults`: f=g=h=2 | 5,000 | 40-41 / 64-73 | 54-55 / 90-106 |

## Contracts

A transfer that is written as a contract should reach 0.8 of the built-in transfer's throughput. The benchmark keeps 4,096 transfers
pending on two shards, so latency limits its rates. It ran on 16 cores of a 32-core AMD EPYC virtual machine, while another version used the others:

```sh
go test ./test/measure -run '^$' -bench ContractTransfer -benchtime 1x -transfer-window 800ms
```

A cell lists three runs, each with the median of three windows. Rates are thousands of transactions per second.
[The next section](#the-sdk-the-commands-and-http) describes the unprotected build.

| Clients | Figure | v0.1.0 (834a111) | 6282ff8 | 6282ff8, unprotected |
|---|---|---|---|---|
| 4,096 | Built-in | 15.7, 27.5, 28.0 | 22.0, 19.7, 19.3 | 15.7, 33.0, 38.2 |
| | Contract | 15.8, 20.6, 23.5 | 20.2, 19.7, 18.6 | 16.7, 29.0, 27.8 |
| | Ratio | 0.93, 0.79, 0.84 | 0.92, 1.00, 0.94 | 0.74, 0.87, 0.74 |
| 1, whose transactions share signatures | Built-in | 47.7, 55.9, 59.9 | 37.8, 37.1, 30.9 | 54.6, 61.2, 61.3 |
| | Contract | 33.8, 46.4, 45.4 | 35.6, 40.9, 34.6 | 43.0, 48.6, 51.7 |
| | Ratio | 0.72, 0.77, 0.75 | 0.96, 0.96, 0.99 | 0.80, 0.80, 0.84 |

The ratio is met, but only because the protections slow the built-in transfer more than the contract. The unprotected build **misses** it twice.

## Idempotency keys

A [chosen key](../docs/retries.md#choose-a-key) without a tag usually takes two round trips, and any other key one. One company ran on a 32-core AMD EPYC
virtual machine, and each of 1,024 callers added to one record at a time for 2 s:

```sh
go test ./test/measure -run '^$' -bench IdempotencyKeys -benchtime 1x -key-shards 2,4,8 -throughput-window 2s
```

A cell has the median and the range of three alternating runs in thousands of transactions per second, and then the median latency.
Format 2 is the program of 315a6fc, which asks every other shard for each chosen key.

| Interface and key | Format | 2 shards | 4 shards | 8 shards |
|---|---|---|---|---|
| SDK, generated | 2 | 26.4 (19.0-27.1), 38 ms | 24.1 (23.5-27.1), 41 ms | 18.7 (18.0-20.1), 53 ms |
| | 3 | 26.0 (26.0-27.0), 38 ms | 25.4 (22.6-26.5), 39 ms | 19.5 (17.6-19.8), 51 ms |
| SDK, chosen | 2 | 12.4 (10.9-13.0), 80 ms | 9.3 (8.4-10.0), 104 ms | 5.6 (5.2-6.1), 164 ms |
| | 3 | 16.8 (16.3-17.3), 62 ms | 13.9 (12.4-14.3), 78 ms | 9.7 (9.0-9.8), 106 ms |
| SDK, tagged | 2 | 12.2 (10.9-12.9), 81 ms | 9.6 (7.9-10.4), 102 ms | 5.8 (4.7-6.1), 170 ms |
| | 3 | 26.9 (26.6-27.2), 37 ms | 24.4 (22.4-25.9), 41 ms | 18.0 (16.7-18.7), 55 ms |
| HTTP, chosen | 2 | 12.4 (11.0-13.1), 80 ms | 9.2 (7.1-10.2), 106 ms | 6.1 (4.4-6.5), 157 ms |
| | 3 | 17.0 (15.6-17.1), 62 ms | 12.4 (11.4-12.5), 88 ms | 8.6 (8.0-9.0), 119 ms |
| HTTP, tagged | 2 | 12.5 (10.9-13.1), 79 ms | 9.7 (7.8-10.4), 102 ms | 5.8 (4.9-6.0), 171 ms |
| | 3 | 25.1 (23.4-25.4), 39 ms | 19.9 (19.0-20.3), 49 ms | 15.1 (14.9-15.4), 65 ms |

## The SDK, the commands and HTTP

The goal is at most 10% more time than v0.1.0, apart from [release deadlines](../docs/internals/firewall.md#timing) and [threshold decryption](../docs/internals/keys.md).
To isolate their cost, an *unprotected* build releases each reply at the first tick after its certification. It also lets a session protect
4 MiB, and enforces no reservation. [The journal](interface-speed.md#the-unprotected-build) lists those edits.

**The goal is missed.** In the unprotected build, 11 of the 39 medians below are 11% to 35% above those of v0.1.0, and three of the four rates are 23% to 25% lower.
With the protections, a small call through the SDK or HTTP takes 1.3 to 2.7 times as long as in v0.1.0. The deadlines adapt slowly, and
these calls follow bursts of writes and large pages. The host withheld 1.6 cores on average, so many ranges are wider than the goal.

One company with four shards ran on a 32-core AMD EPYC virtual machine. `Queries` and `Gateway$` ran at the same time, each on 16 cores:

```sh
go test ./test/measure -run '^$' -bench Queries -benchtime 1x -large-runs 1 -query-window 10ms \
  -query-keys 300000 -query-versions 10000 -throughput-window 500ms
```

A cell has the median and the range of three alternating runs, in milliseconds. A run takes the median of 11 calls with a small input, and
times a large input once. A command's time includes starting the process. The HTTP caller counts items without decoding them.
The HTTP figures of writes exclude the cost of [checking the idempotency key](#idempotency-keys).

| Feature | Interface | v0.1.0 (834a111) | 2fd95ed | 2fd95ed, unprotected |
|---|---|---|---|---|
| Add | SDK | 12 (12-12) | 22 (20-27) | 16 (14-20) |
| | HTTP | 12 (12-13) | 22 (21-26) | 15 (15-21) |
| | Command | 49 (38-53) | 50 (37-60) | 37 (34-54) |
| Contract call | SDK | 12 (12-12) | 25 (22-34) | 15 (12-18) |
| | HTTP | 12 (12-13) | 27 (24-29) | 14 (13-21) |
| | Command, with fetching the contract | 76 (70-91) | 106 (92-116) | 70 (64-137) |
| Put 256 KiB | SDK | 31 (28-61) | 38 (32-38) | 24 (19-38) |
| | HTTP | 29 (29-55) | 36 (34-41) | 24 (21-33) |
| Get 256 KiB | SDK | 26 (24-39) | 32 (26-32) | 25 (22-31) |
| | HTTP | 25 (23-37) | 32 (27-33) | 26 (22-36) |
| Get at a position | SDK | 12 (12-12) | 32 (22-42) | 14 (13-16) |
| | HTTP | 13 (12-13) | 32 (22-43) | 14 (13-17) |
| | Command | 37 (34-44) | 52 (33-67) | 35 (32-36) |
| Outcome | SDK | 17 (16-20) | 36 (24-44) | 20 (20-20) |
| | HTTP | 19 (17-20) | 36 (25-44) | 19 (19-20) |
| | Command | 48 (45-58) | 49 (37-62) | 41 (37-42) |
| Scan, 10 keys | SDK | 19 (18-20) | 38 (24-41) | 18 (18-19) |
| | HTTP | 20 (19-21) | 39 (26-42) | 20 (19-20) |
| | Command | 49 (43-51) | 48 (37-52) | 39 (38-42) |
| History, 10 versions | SDK | 12 (11-12) | 17 (17-19) | 14 (13-15) |
| | HTTP | 13 (12-13) | 18 (17-19) | 15 (13-16) |
| | Command | 38 (37-46) | 36 (34-47) | 33 (31-33) |
| Feed, 10 changes | SDK | 25 (23-38) | 33 (24-34) | 20 (18-21) |
| | HTTP | 37 (34-50) | 49 (41-55) | 35 (31-36) |
| | Command | 53 (46-79) | 42 (38-51) | 42 (37-50) |
| Scan, 300,000 keys | SDK | 542 (481-855) | 496 (408-578) | 415 (368-445) |
| | HTTP lines | 635 (487-1,032) | 568 (536-698) | 504 (465-597) |
| | HTTP pages | 671 (571-1,041) | 732 (681-936) | 603 (541-608) |
| | Command | 577 (504-972) | 627 (461-869) | 436 (372-614) |
| | `export` | 596 (568-1,069) | 617 (507-708) | 519 (435-793) |
| History, 10,000 versions | SDK | 36 (33-49) | 71 (68-96) | 40 (32-41) |
| | HTTP lines | 67 (46-82) | 85 (78-118) | 53 (46-56) |
| | HTTP pages | 56 (55-83) | 66 (65-83) | 74 (72-80) |
| | Command | 65 (64-103) | 123 (83-133) | 73 (61-74) |
| Feed, 10,000 changes | SDK | 91 (67-108) | 124 (122-170) | 75 (69-84) |
| | HTTP | 114 (90-124) | 163 (148-197) | 97 (89-106) |
| | Command | 116 (109-173) | 177 (129-208) | 119 (111-145) |
| `receipt verify` | Command | 24 (22-32) | 21 (17-22) | 20 (18-37) |
| `audit`, one block | Command | 52 (47-53) | 50 (45-50) | 43 (42-59) |

The client that gets 256 KiB has written that value. A client that does not know the size needs [a second round trip](../docs/internals/encryption.md#reservations).

The same runs measure callers that share one client and each add in a loop, in thousands of transactions per second:

| Callers | Interface | v0.1.0 (834a111) | 2fd95ed | 2fd95ed, unprotected |
|---|---|---|---|---|
| 64 | SDK | 3.3 (3.1-3.5) | 1.7 (1.6-2.2) | 2.6 (1.5-2.8) |
| | HTTP | 3.0 (2.9-3.2) | 1.5 (1.3-1.9) | 2.3 (1.4-2.5) |
| 1,024 | SDK | 31.6 (27.1-33.0) | 17.9 (14.6-23.5) | 24.5 (16.5-29.3) |
| | HTTP | 14.8 (13.8-17.0) | 12.9 (10.5-18.4) | 13.5 (11.0-20.7) |

Imports and restarts meet the goal. `Import`, with `-import-rows 2000000`, and `Restart` ran in the same way on a quieter host:

| Command | v0.1.0 (834a111) | 8af1929 |
|---|---|---|
| `import`, 2,000,000 short rows of CSV | 1,937 (1,817-2,505) | 1,332 (1,259-1,501) |
| The same as JSON Lines | 2,594 (2,078-2,871) | 1,942 (1,793-1,964) |
| `dev up` after a stop of every node | 609 (553-622) | 392 (390-521) |
| The same, until a scan has answered | 826 (773-869) | 808 (796-862) |
| `dev up` after a kill of every node | 819 (804-891) | 523 (411-577) |
| The same, until a scan has answered | 866 (841-953) | 842 (453-880) |

## Operations

The slowest transaction during an operation under load bounds the operation's commit gap. The target of 1 s is met in all three
runs of `go test ./test/operations -v -max-delay 1s -parallel 1 -run TestOperations -skip 'Observe|Expired'` on v0.1.0, at commit 6fe5c19.

| Operation | Slowest transaction, ms |
|---|---|
| Create a collection | 57-102 |
| Admit a company | 81-134 |
| Issue and revoke clients | 42-72 |
| Replace an executor, with resharing | 54-79 |
| Replace an orderer and a filter | 261-528 |
| Move a seat | 222-262 |
| Rotate certificates | 76-165 |
| Rotate collection keys | 71-109 |
| Import and export | 57-240 |
| Back up and restore | 46-54 |

A [rolling upgrade](../docs/upgrade.md) from v0.2.0 to format 3 also meets that target. Three companies with two shards run as 66 processes on one
machine with 32 cores (AMD EPYC), at 2,000 transactions a second. The command is `go test ./test/operations -run '^$' -bench RollingUpgrade -benchtime 1x`.

| Run | Longest gap between two receipts of a collection, ms | Slowest transaction, ms | Duration, s |
|---|---|---|---|
| 1 | 609 | 2,130 | 35 |
| 2 | 382 | 1,281 | 28 |
| 3 | 601 | 1,049 | 28 |

## Cost of the benchmark tools

These are single runs of the `pinegate` mix. The generators were a development build (477e074). The other tools ran on a shared 32-core
AMD EPYC virtual machine before v0.1.0, and commits 76b60f4 and 42a048b recorded their figures.

| Tool | Input | Result |
|---|---|---|
| Six generators, each on its own 8-core virtual machine | 40,000 and 220,000 tx/s | 10.8 and 23.3 cores in all, without the network tunnel. Each reply bundle costs about 1 ms, which dominates at low rates |
| `merge`, `report` and `check`, with 8 processors | 30 million synthetic entries | 29, 40 and 42 s; 0.4, 4.8 and 7.2 GiB |
| `prepare --inventory`, under a load average above 100 | 2 billion records, 352 machines | 206 s, 471 s of CPU, a directory of 36 MB |
| `preload` of the largest executor, on one core | 155 million of those records | 161 s, 370 MiB, 4.0 GiB stored |
| A `.zst` history | 30 million synthetic entries | 47 bytes per entry |
