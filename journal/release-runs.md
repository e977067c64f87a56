# The release runs

[The manual](../docs/performance.md) has the ranges. This entry has every run on one machine, in the order in which they ran.

**Machine.** Each comparison had a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Its host had other tenants.
*Wait* is the time for which the virtual cores waited for the host's during a run, summed over the cores. A pair is p50 / p99 in ms.
`experiments/targets/run.py` ran the workloads unless another command is named. Each version used its own load generator.

## One shard, before the last fixes

`one-shard` at its full length. c67f6f7b alternated with 315a6fc (v0.2.0). A cell has the latency, or the completed tx/s if the step was overloaded.

| Version | Wait, s | 25 tx/s | 5,000 | 40,000 | 80,000 | 120,000 | 160,000 | 200,000 |
|---|---|---|---|---|---|---|---|---|
| 315a6fc | 2 | 18 / 23 | 36 / 46 | 132 / 217 | 266 / 415 | 89,600 | 90,394 | 84,897 |
| c67f6f7b | 10 | 14 / 17 | 26 / 31 | 71 / 109 | 109 / 154 | 135 / 192 | 183 / 255 | 131,424 |
| 315a6fc | 6 | 17 / 22 | 32 / 38 | 299 / 935 | 718 / 3,361 | 68,271 | 90,604 | 83,545 |
| c67f6f7b | 6 | 14 / 16 | 25 / 30 | 67 / 103 | 96 / 142 | 117 / 163 | 141 / 192 | 173 / 228 |
| 315a6fc | 8 | 17 / 21 | 28 / 34 | 109 / 152 | 308 / 599 | 102,073 | 104,595 | 94,494 |
| c67f6f7b | 6 | 14 / 17 | 26 / 32 | 68 / 100 | 98 / 150 | 115 / 165 | 139 / 208 | 268 / 398 |

**The lost message.** [An earlier history](client-cost.md#more-processors-for-the-executors) of this workload had failed its check, and the message was not recorded.
The first run of c67f6f7b looked the same: the last step was overloaded, and arrivals got no receipt. Its check failed with `the transaction was dropped (90312 such entries)`, and
passed with `--allow-dropped`. The other five passed without that flag. Dropped arrivals therefore suffice to explain the earlier failure, but that history no longer exists.

## Many collections and wide transactions, before the last fixes

`experiments/manycollections/run.sh` ran `many-collections`, and `pallets` followed it. The first three columns of latencies are of the phase `spread`.

| Version | Wait, s | Private | Two busy shared | Small | Highest p99 of `after` | `new leader` lines | Check |
|---|---|---|---|---|---|---|---|
| 315a6fc | 48 | 21,714 / 27,167 | 20,737 / 27,119 | 923 / 25,546 | 14,130 | 26,652 | Failed for 10 dropped arrivals, and was not repeated with `--allow-dropped` |
| c67f6f7b | 3 | 254 / 424 | 255 / 567 | 222 / 534 | 142 | 4 | Passed |
| 315a6fc | 20 | 9,701 / 16,840 | 9,657 / 16,870 | 403 / 15,715 | 3,108 | 18,098 | Passed |
| c67f6f7b | 11 | 284 / 572 | 299 / 661 | 269 / 661 | 163 | 12 | Passed |
| 315a6fc | 67 | 15,538 / 21,930 | 14,207 / 21,605 | 498 / 19,970 | 8,038 | 19,922 | Passed |
| c67f6f7b | 6 | 300 / 510 | 266 / 574 | 270 / 717 | 178 | 4 | Passed |

With c67f6f7b, no transaction of `after` took over 500 ms. The busy shared collections had a p99 of 464 to 516 in `warmup`, from its first 0.6 s.

| Version | `steady`: tx/s | Local | Cross-cluster | `peak`: tx/s | Local | Cross-cluster | Dropped | `new leader` lines |
|---|---|---|---|---|---|---|---|---|
| 315a6fc | 1,468 | 755 / 10,866 | 2,130 / 37,320 | 2,171 | 2,675 / inf | 24,189 / inf | 10,854 | 224 |
| c67f6f7b | 1,857 | 159 / 1,052 | 194 / 2,817 | 3,466 | 829 / 3,209 | 2,319 / 33,421 | 0 | 60 |
| 315a6fc | 1,394 | 856 / 7,443 | 2,349 / 13,484 | 2,220 | 1,558 / inf | 29,666 / inf | 15,057 | 212 |
| c67f6f7b | 1,908 | 205 / 613 | 249 / 1,403 | 3,055 | 704 / inf | 2,097 / inf | 1,792 | 64 |
| 315a6fc | 1,524 | 671 / 9,686 | 2,053 / 37,688 | 2,332 | 2,138 / inf | 22,994 / inf | 11,166 | 152 |
| c67f6f7b | 1,964 | 176 / 252 | 206 / 532 | 3,186 | 938 / 2,152 | 1,803 / 33,360 | 0 | 56 |

Every history of `pallets` passed, with `--allow-dropped` where arrivals were dropped.

## Overload of three companies

Steps of 4 s with the mix of `workloads/overload/companies.json` sought the maximum. At c67f6f7b, three runs from 20,000 to 120,000 tx/s completed 87,388, 103,538 and 114,741 in
the last step. At b8bc607d, each run offered 60,000, 120,000 and 150,000, and a new deployment then ran
`experiments/overload/run.sh workloads/overload/companies.json maker-a all --rate-scale 1.1`, whose bursts offer 330,000 and 1,100,000 tx/s. A pair is the first / the second burst.

| Wait, s | Best step, tx/s | Completed in the bursts | Drain, s | Then normal after, s | Longest wait of a collection, s | Slowest light read, ms | Largest orderer, filter, executor, MiB |
|---|---|---|---|---|---|---|---|
| 593 | 32,962 | 61,222 / 46,291 | 1.8 / 6.2 | 32 / 2 | 0.4 / 0.8 | 1,376 / 2,396 | 335, 252, 530 |
| 10 | 95,002 | 94,280 / 105,320 | 5.1 / 5.3 | 0 / 0 | 0.3 / 0.7 | 1,466 / 2,319 | 362, 266, 654 |
| 1 | 104,474 | 106,101 / 119,886 | 5.7 / 7.9 | 0 / 1 | 0.4 / 0.4 | 1,097 / 1,407 | 338, 242, 586 |

Every history passed with `--allow-dropped`. In the first run the host withheld 3.9 cores on average, and the 33,000 tx/s between the bursts were about the maximum.
The completed rate rose with every step, because a backlog makes blocks larger. The steps therefore give only a lower bound of the maximum, and the highest rate seen is a burst's.

## A slow orderer and a faulty filter

These are the benchmarks of `test/measure` at b8bc607d, with `-window 5s`. A pair is the p99 with / without the fault. Every history passed.
`SlowOrderer` ran with `-workload workloads/one-company.json -record-scale 0.1 -rate 50000`. That is half of the maximum: in one run of c67f6f7b, steps of
20,000, 60,000, 80,000, 100,000, 120,000 and 140,000 tx/s had a p99 of 56, 100, 155, 248, 269 and 523. `FaultyFilter` ran with `smoke`, for three rounds on one deployment.

| Wait, s | The leader sends 40 ms late | It is stopped for 80 ms of every 100 | Faulty filter | Its three rounds |
|---|---|---|---|---|
| 134 | 237 / 317 | 317 / 278 | `delay-100ms` | 85 / 116, 67 / 108, 62 / 57 |
| 34 | 138 / 126 | 89 / 113 | `forge-releases` | 58 / 55, 60 / 59, 56 / 56 |
| 3 | 100 / 82 | 82 / 80 | `delay-2ms` | 53 / 53, 51 / 51, 51 / 51 |

## Large topologies on one machine

At c67f6f7b, `pinegate` ran as 352 processes with `--record-scale 0.01 --duration-scale 0.25`, at 40,000 tx/s. The nodes used 29 to 30 cores.

| Wait, s | Completed tx/s | Local latency | The nodes' resident GiB | Dropped | Check |
|---|---|---|---|---|---|
| 77 | 5,726 | 44,720 / 80,879 | 39 | 0 | Passed |
| 23 | 8,027 | 31,787 / 58,893 | 40 | 0 | Passed |
| 1 | 9,860 | Of those answered, 12,787 / 24,337 | 35 | 315,094 | Passed with `--allow-dropped` |

`national-network` ran once as 880 processes with `--record-scale 0.01 --rate-scale 0.05 --duration-scale 0.25`. Its history passed. The nodes held 72 GiB, and logged a new leader 943 times.

| Phase | Completed tx/s | Local | Cross-cluster | The nodes' cores |
|---|---|---|---|---|
| `steady` | 606 | 49 / 722 | 54 / 804 | 21.8 |
| `burst` | 1,074 | 95 / 353 | 123 / 377 | 26.4 |
| `after` | 637 | 59 / 362 | 65 / 311 | 22.8 |

## The final commit against v0.2.0 and the first version

5d1173ff alternated with 315a6fc on one machine, and with e310716 on another. Each run had `smoke`, then `smoke --rate-scale 0.01 --duration-scale 0.6`, then `one-shard`.
Every history passed, those of e310716's `one-shard` with `--allow-dropped`. 315a6fc counts no blocks, so its cost per block is from a further run of half the length with the generator of 5d1173ff.

| Version | Wait, s | `smoke`: local | Cross-cluster | Cores | ms per block | 10 tx/s: local | Cross-cluster |
|---|---|---|---|---|---|---|---|
| 315a6fc | 98 | 105 / 160 | 106 / 146 | 17.8 | 18.2 | 17.0 / 21 | 19.3 / 26 |
| 5d1173ff | 18 | 27 / 44 | 39 / 59 | 17.2 | 14.1 | 13.6 / 16 | 16.2 / 26 |
| 315a6fc | 8 | 59 / 88 | 66 / 91 | 17.9 | 16.4 | 16.6 / 22 | 19.6 / 25 |
| 5d1173ff | 12 | 26 / 44 | 39 / 62 | 17.3 | 13.9 | 13.8 / 16 | 15.8 / 21 |
| 315a6fc | 30 | 64 / 106 | 70 / 102 | 17.4 | 17.0 | 16.3 / 23 | 19.2 / 24 |
| 5d1173ff | 15 | 28 / 45 | 41 / 62 | 17.5 | 14.0 | 13.4 / 17 | 15.7 / 21 |
| e310716 | 16 | 30 / 56 | 35 / 63 | 19.9 | | 12.0 / 18 | 14.4 / 19 |
| 5d1173ff | 19 | 35 / 57 | 48 / 74 | 17.7 | 14.7 | 12.8 / 16 | 15.2 / 20 |
| e310716 | 27 | 28 / 55 | 33 / 63 | 18.8 | | 11.6 / 15 | 13.7 / 18 |
| 5d1173ff | 6 | 28 / 45 | 41 / 62 | 17.4 | 14.1 | 13.2 / 19 | 16.0 / 23 |
| e310716 | 12 | 24 / 40 | 27 / 46 | 19.3 | | 11.3 / 15 | 13.5 / 17 |
| 5d1173ff | 18 | 30 / 49 | 43 / 66 | 17.4 | 14.0 | 13.4 / 18 | 16.7 / 46 |

| Version | 25 tx/s | 5,000 | 40,000 | 80,000 | 120,000 | 160,000 | 200,000 | Cores of the nodes + generator at 160,000 |
|---|---|---|---|---|---|---|---|---|
| 315a6fc | 19 / 25 | 32 / 38 | 116 / 157 | 311 / 666 | 101,876 | 105,942 | 94,604 | 8.3 + 3.4 |
| 5d1173ff | 14 / 17 | 27 / 32 | 74 / 107 | 105 / 156 | 124 / 175 | 174 / 318 | 146,006 | 17.7 + 5.3 |
| 315a6fc | 17 / 20 | 29 / 34 | 117 / 159 | 266 / 700 | 94,656 | 101,042 | 91,120 | 8.1 + 3.3 |
| 5d1173ff | 13 / 15 | 25 / 31 | 68 / 105 | 102 / 151 | 119 / 167 | 142 / 196 | 168,701 | 17.1 + 5.1 |
| 315a6fc | 17 / 23 | 31 / 37 | 116 / 167 | 260 / 497 | 96,317 | 99,790 | 90,741 | 7.6 + 3.2 |
| 5d1173ff | 14 / 17 | 27 / 33 | 70 / 107 | 100 / 147 | 119 / 160 | 142 / 188 | 168,873 | 17.1 + 5.1 |
| e310716 | 12 / 20 | 51 / 84 | 5,999 | 1,873 | 1,108 | 1,698 | 1,067 | 1.1 + 2.3 |
| 5d1173ff | 14 / 16 | 27 / 33 | 72 / 105 | 100 / 151 | 121 / 171 | 153 / 210 | 149,494 | 17.4 + 5.2 |
| e310716 | 11 / 20 | 40 / 67 | 8,749 | 4,526 | 2,604 | 1,296 | 732 | 1.2 + 2.4 |
| 5d1173ff | 14 / 17 | 29 / 34 | 74 / 106 | 100 / 147 | 121 / 174 | 139 / 194 | 184,319 | 16.6 + 5.0 |
| e310716 | 12 / 20 | 59 / 95 | 7,920 | 3,375 | 1,266 | 1,295 | 423 | 1.3 + 2.5 |
| 5d1173ff | 15 / 18 | 28 / 34 | 74 / 108 | 104 / 158 | 122 / 169 | 145 / 202 | 156,713 | 17.1 + 5.1 |

The first version has no step between 5,000 and 40,000 tx/s, and collapses under overload, so its true maximum may be higher than 8,749.
In the last step of 5d1173ff, the nodes used 13.4 to 15.0 cores and the generator 7.0 to 8.8.

5d1173ff then ran `many-collections` and `pallets` alone. Every history passed, the second of `pallets` with `--allow-dropped`.

| Wait, s | `spread`: private | Two busy shared | Small | Highest p99 of `warmup`, and of `after` | `new leader` lines |
|---|---|---|---|---|---|
| 139 | 316 / 641 | 362 / 853 | 424 / 1,080 | 643, 268 | 12 |
| 521 | 492 / 1,279 | 490 / 1,240 | 567 / 1,538 | 1,366, 304 | 4 |
| 7 | 367 / 824 | 344 / 862 | 331 / 829 | 571, 259 | 4 |

| `steady`: tx/s | Local | Cross-cluster | `peak`: tx/s | Local | Cross-cluster | Dropped | `new leader` lines |
|---|---|---|---|---|---|---|---|
| 1,871 | 220 / 926 | 256 / 3,276 | 3,176 | 778 / 1,922 | 3,759 / 52,552 | 0 | 84 |
| 1,807 | 336 / 833 | 596 / 79,352 | 2,577 | 1,204 / inf | 6,229 / inf | 5,681 | 136 |
| 1,968 | 178 / 272 | 208 / 571 | 3,142 | 843 / 3,663 | 3,211 / 39,610 | 0 | 84 |

**Open.** c67f6f7b completed the step of 200,000 tx/s in two of three runs, and 5d1173ff in none of six. `many-collections` was also slower, even in the run with little wait.
The two commits ran on different machines and were never alternated, so a slowdown is neither shown nor excluded.
In `pallets`, some cross-cluster transactions wait for over half a minute while the nodes use only 13 to 22 cores. The cause was not examined.

## Memory on an idle machine

`go test ./test/measure -run '^$' -bench Memory/killed -benchtime 1x` ran once at 5d1173ff, for its default 8 minutes, and **passed**. That is the case that
[had failed on a busy machine](bugs/unbounded-work/memory-benchmark-fails.md). The cases `control` and `paused` did not run. The limit of each ratio is 1.1.

| Role | Heap ratio | Resident ratio | Peak ratio | Resident peak in each minute, MiB |
|---|---|---|---|---|
| Orderer | 1.01 | 1.01 | 1.08 | 119, 125, 133, 133, 138, 140, 147, 150 |
| Filter | 1.02 | 1.03 | 1.01 | 131, 76, 78, 78, 77, 77, 77, 77 |
| Executor | 1.02 | 0.88 | | 197, 199, 201, 202, 203, 206, 214, 218 |
