# The first version

The first version is commit `e310716bf3b3f9d13110e39c2cad0e8186a0949a`. Later versions are measured against it.

With all 352 `pinegate` processes on one machine:

- **5,200 tx/s** passed the check in three full-duration runs, with a local p99 of 1.1, 1.7 and 7.2 s.
- **8,000 tx/s** is the highest measured rate at which every arrival completed with a passing history. Only 7,735 tx/s
  completed within the 30 s peak (6,866 of 7,000 at the next lower rate), so it is not shown to be sustainable.
- **1,800 tx/s** is the highest measured rate with both p99s within 500 ms; 2,400 tx/s exceeds that bound.

## Method

Measured on an otherwise idle 32-core virtual machine (AMD EPYC, 125 GiB, ext4, Linux 6.18, Go 1.26.8), over loopback, with
f=g=h=1 and default settings. The generator is one process on the same machine; it multiplexes the clients and caches
verified bundle signatures. `pinegate` has 20 million records at this scale. Every run uses a fresh deployment:

```sh
go build -o bin/cordon ./cmd/cordon
W="--workload workloads/pinegate.json"
bin/cordon bench prepare $W --dir trial --record-scale 0.01
bin/cordon dev up --dir trial
bin/cordon bench run $W --dir trial --history trial.jsonl --record-scale 0.01 --rate-scale 0.13 --json
bin/cordon bench check $W --history trial.jsonl
bin/cordon dev down --dir trial && rm -r trial trial.jsonl
```

The offered rate is 40,000 tx/s times `--rate-scale`. Runs with a 30 s peak use `--duration-scale 0.5` and were made once
each. All figures describe the phase `peak`, as [docs/internals/benchmark.md](../docs/internals/benchmark.md) defines them. The runs at 8,000 and
12,000 tx/s, run 1 at 5,200 and the `smoke` runs used one instance of the virtual machine, and the others a second one.

## Throughput and latency of `pinegate`

| Offered tx/s | Peak, s | Completed tx/s | Local p50 / p99, ms | Cross-cluster p50 / p99, ms | Send delay p99, ms | Longest commit gap, ms | Check |
|---|---|---|---|---|---|---|---|
| 1,200 | 30 | 1,185 | 80 / 207 | 91 / 215 | 64 | 42 | Passed |
| 1,800 | 30 | 1,787 | 120 / 391 | 132 / 398 | 130 | 74 | Passed |
| 2,400 | 30 | 2,366 | 201 / 572 | 217 / 605 | 267 | 88 | Passed |
| 5,200, run 1 | 60 | 5,157 | 442 / 1,709 | 415 / 1,547 | 655 | 192 | Passed |
| 5,200, run 2 | 60 | 5,055 | 1,449 / 7,205 | 1,157 / 6,121 | 3,211 | 437 | Passed |
| 5,200, run 3 | 60 | 5,153 | 351 / 1,129 | 336 / 1,051 | 439 | 161 | Passed |
| 7,000 | 30 | 6,866 | 600 / 2,111 | 527 / 1,843 | 1,002 | 230 | Passed |
| 8,000 | 30 | 7,735 | 1,049 / 4,230 | 886 / 3,873 | 2,115 | 296 | Passed |
| 12,000 | 30 | 7,526 | 4,677 / inf | 3,098 / inf | 7,603 | 225 | Failed: 77,958 of 359,876 dropped |

During run 2 the virtual CPUs waited 210 s in total for the host's, against at most 13 s in any other run. The history at
12,000 tx/s was not checked with `--allow-dropped`. No rate between 8,000 and 12,000 was measured.

## CPU and memory of `pinegate`

Each cell is CPU microseconds per transaction / resident GiB, summed over the role's processes.

| Offered tx/s | 128 orderers | 128 filters | 96 executors | Generator | Total cores | Total GiB |
|---|---|---|---|---|---|---|
| 1,200 | 9,502 / 8.1 | 7,122 / 6.8 | 5,585 / 6.2 | 1,099 / 0.1 | 27.6 | 21.3 |
| 1,800 | 6,308 / 8.4 | 4,864 / 6.9 | 4,113 / 6.8 | 758 / 0.1 | 28.8 | 22.2 |
| 2,400 | 4,680 / 8.5 | 3,589 / 6.9 | 3,294 / 7.1 | 564 / 0.2 | 28.6 | 22.7 |
| 5,200, run 1 | 2,116 / 10.8 | 1,547 / 8.0 | 1,894 / 10.7 | 272 / 0.3 | 30.2 | 29.7 |
| 5,200, run 2 | 2,038 / 11.2 | 1,333 / 8.1 | 1,760 / 10.7 | 223 / 0.3 | 28.9 | 30.3 |
| 5,200, run 3 | 2,160 / 10.8 | 1,603 / 8.0 | 1,842 / 10.7 | 286 / 0.3 | 30.2 | 29.7 |
| 7,000 | 1,534 / 10.3 | 1,126 / 7.7 | 1,427 / 9.4 | 218 / 0.3 | 30.3 | 27.7 |
| 8,000 | 1,418 / 10.8 | 998 / 7.9 | 1,350 / 9.8 | 184 / 0.4 | 30.4 | 28.8 |
| 12,000 | 1,622 / 11.3 | 1,076 / 8.1 | 1,559 / 10.9 | 192 / 0.5 | 30.7 | 30.8 |

The processes use 28 to 31 of the 32 cores at every rate, so CPU per transaction falls as the rate rises: compare versions at
equal rates. After run 1 the executors' data directories averaged 86 MiB, and the whole deployment took 15 GiB.

## Faults under `smoke`

One run each at full rate and duration (66 nodes, 1,000 tx/s for 15 s). The nodes received SIGKILL 4 to 5 s into the peak
and were restarted 3 s later. Each run passed the check with 25,616 applied transactions and none dropped or unknown.

| Fault | Completed tx/s | Local p50 / p99, ms | Cross-cluster p50 / p99, ms | Longest commit gap, ms | Kill to all ready, s |
|---|---|---|---|---|---|
| None | 989 | 28 / 51 | 34 / 58 | 20 | |
| One orderer, executor and filter of every cluster (18 nodes), then `dev start` | 990 | 25 / 69 | 29 / 69 | 33 | 3.8 |
| All 66 nodes, then `dev up` | 990 | 29 / 3,641 | 32 / 3,742 | 3,544 | 3.9 |

In each cluster the killed orderer was the one that led the most collections, or the first if none led any. That killed the
leaders of 5 of the 6 collections. The commit gap counts receipts of any collection, so it can hide a stall of one; the
maximum latency in that run was 137 ms. The gap of the last run includes the 3 s before the restart.
