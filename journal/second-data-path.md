# The second data path on separate machines

These are the intermediate runs of `one-company` on 44 two-core VMs. Each is a single run with a passing history, and the machines
differ between rows. [earlier-runs.md](earlier-runs.md) has the final figures. A pair is the local p50 / p99 in ms.

| Commit | What it added | 20,000 tx/s | 50,000 | 80,000 | 110,000 |
|---|---|---|---|---|---|
| 834a111 | | 62 / 85 | 129 / 260 | 42,000 completed | 59,000 completed |
| 39fcdb1 | Digests, streaming, signatures at the orderers, key shares, the new store | 117 / 316 | 212 / 443 | 383 / 888 | 93,000 completed |
| 05810a6 | Fewer batches and socket writes, preparation before the commit, release deadlines | 72 / 98 | 95 / 123 | 128 / 195 | 237 / 352 |
| 05810a6 | `GOMAXPROCS=4` in every role | 69 / 90 | 98 / 123 | 134 / 188 | 306 / 553 |
| 05810a6 | The same, with release at the next tick | 62 / 94 | 82 / 113 | 121 / 165 | 203 / 319 |

## Wrong guesses

- **Bytes were not the orderers' cost; socket writes were.** The first version sent a batch about every 1.3 ms. An orderer made 2,700 to 4,900
  writes a second instead of 140 to 1,700, and ordering took 77 instead of 27 ms. The simulator charges nothing for a write, so it showed a gain.
- **The leader looked slow because it led.** It has the busiest machine, so pings replaced five leaders in 20 s without a fault.
- **Moving signatures did not make them cheaper.** Four orderers now verify what three executors did, in smaller batches. An orderer's
  CPU time doubled, and signatures are 55 to 70% of its profile at 80,000 tx/s.
- **The shorter path did not shorten the median.** Preparation left the critical path, but the availability vote entered it, and the
  deadlines add 7 to 16 ms.
- Letting a generator's clients share a short-lived signing key would have made batch verification cheaper. It was undone, since it
  changes the workload. None of these runs used it.

## The budget

For a cluster that admits 27,500 tx/s, in cores:

| | Orderer | Filter | Executor |
|---|---|---|---|
| Process, median | 0.9 | 0.3 | 1.1 |
| Whole machine, median and maximum | 1.3, 1.6 | 0.8, 1.0 | 1.4, 1.7 |
| MB/s received and sent, median, at 05810a6 | 25, 34 | 47, 56 | 33, 8 |

A filter has room at 60 MB/s. An executor needs 40 µs per transaction against a budget of 25, and its profile is flat: storing the block
21%, preparation 23%, system calls 14%. The full topology adds about 400 small blocks a second to each of these, which no run has tested yet.

## Overload

These single runs offered a burst of 10 s.

| Shape | Offered tx/s | Result |
|---|---|---|
| 256 KiB values, before 897fd97 | 4,000 | 241 tx/s, then about 100 for over a minute, with 15 leader changes. See `large-value-overload.md` |
| The same at 4af55aa | 4,000 | 509 tx/s, and 464 afterwards. The history passed |
| 256 KiB reads at 4af55aa | 15,000 | One of three generators drained at 180 to 320 tx/s. The run was ended before the backlog had drained |
| 256 keys, shortly before 4af55aa | 20,000 | One of three generators drained at about 650 tx/s. The run was ended before its history was checked |

## Mistakes in the method

- The delay of 40 ms was aimed at the first term's leader, but the lead had already moved when the nodes started. It therefore hit an ordinary
  voter in all three runs. A leader that sends late has been measured only in the simulator.
- In an earlier run on quieter machines, at 45,000 tx/s, a mostly stopped leader took the p99 from 111 to 180 ms, and killed nodes to 146. Their
  return raised it to 990 ms for a second. The final runs are too noisy to show whether the later budgets for serving peers removed that.

## Three runs at f717a6b

One company with four shards runs `one-company-steps`, with 20 million records, on 44 virtual machines with 2 cores and 8 GiB
each. The network cuts the paths between non-adjacent tiers, and a round trip takes 2 to 3 ms. Some machines lose up to half a core
to other tenants. Three 8-core generators run 500 clients, each with its own keys. A generator's clients share its connections, its
encryption sessions and its cache of verified bundle signatures. The check allows 100 ms for the generators' clocks, and dropped arrivals.

The ranges cover three alternating runs of each version. A step lasts 6 s, and the first 10 s, so the rates are not shown to be
sustainable. Latencies are those of local transactions, and cores are the median over a role's processes.

| Offered tx/s | Figure | v0.1.0 (834a111) | f717a6b | Target |
|---|---|---|---|---|
| 20,000 | p50 / p99 | 58-61 / 78-96 | 71-74 / 92-102 | 45 / 80 is **missed** |
| 50,000 | p50 / p99 | 88-128 / 159-246 | 102-106 / 126-149 | |
| | Cores of an orderer, a filter and an executor | 0.29-0.31, 0.17-0.19, 1.00-1.02 | 0.64-0.72, 0.34-0.35, 0.68-0.74 | |
| 80,000 | p50 / p99 | 224-568 / 410-1,759 | 130-152 / 182-221 | |
| 110,000 | p50 / p99 | 678-770 / dropped arrivals | 212-258 / 308-410 | A p99 of 250 is **missed** |
| | Completed tx/s | 80,400-85,500 | 107,300-108,500 | |
| | Cores of an orderer, a filter and an executor | | 0.89-0.91, 0.31-0.33, 1.05-1.14 | |

The executors set the limit. At 110,000 tx/s each uses about 40 µs per transaction of its shard, and the kernel and the network
tunnel add 0.4 cores.

## Faults at f717a6b

The same machines run the same mix at 40,000 tx/s, at commit f717a6b, and meet the faults below in turn. The table gives the local
p99. For a slow node it covers 6 s, from 3 s after the fault began. During the kills, one of the three remaining voters lost 0.7 to 1.1
cores to other tenants, and every quorum needed it.

| Fault | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| None | 142 | 165 | 198 | |
| A voter that does not lead sends 40 ms late | 160 | 165 | 170 | 1.25x is met |
| The leader is stopped for 90 ms of every 100 | 494 | 501 | 616 | 1.25x is **missed** |
| An orderer, a filter and an executor of every cluster are killed, the leader among them | 471 | 1,189 | 609 | 2x is **missed** |
| The longest commit gap of those 15 s | 250 | 358 | 538 | 1,000 is met |
| The 10 s after those nodes return | 429 | 915 | 396 | 2x is **missed** twice |

## Stored bytes at f717a6b

After 1.5 million transactions of `one-company` on 2 million records, an executor at f717a6b keeps 360-361 bytes per transaction
and has written 498-499. One of v0.1.0 keeps 673-674 and has written 1,552-1,555. These are three alternating runs. The first figure is the growth
of the data directory, after a restart, and the second is `write_bytes` of `/proc/PID/io`.
