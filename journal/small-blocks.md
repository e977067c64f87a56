# Waits inside the firewall

[The trace of the slowest certifications](certification-tail.md) put half of their time in another shard's filters. Rows further in and executors already take each block
from every outer neighbor. Row 0 took the batches from one orderer, its source. In the same traces, the time from a filter's first header to the copy that it could use was 2 to 5 ms at the p90
and 14 to 38 at the p99, and its own work under 5. Taking the first orderer's copy would have passed a block through row 0 earlier by 1 to 2.5 ms at the p90, and by 5 to 16 at the p99.

Every orderer now includes the batches of a block of up to 64 KiB, in the write that already carried the header. Only the source streams, and it is still replaced if it lags.

`BenchmarkFirewall` in `experiments/stalls` simulates one company with four shards, whose nodes stall for 5 or 15% of the time. Cells are p50 / p99 in ms over three seeds.
Its orderers get each block closer together than those of the traces.

| Stalled | Design | Row 1's certification | Median delay of row 1; row 0 | Client |
|---|---|---|---|---|
| 5% | One source | 4.4 / 11.7 | 9.0; 14.6 | 31.3 / 53.9 |
| | **The first copy** | 4.5 / 11.0 | 8.7; 13.9 | 30.6 / 53.9 |
| 15% | One source | 5.6 / 22.4 | 15.0; 24.0 | 43.3 / 77.2 |
| | **The first copy** | 5.5 / 20.1 | 13.9; 22.7 | 42.1 / 75.5 |

On 352 machines at 40,000 tx/s, the limit of 64 KiB raised what an orderer sends from 2.6 to 4.0 MB/s, and the orderers are the busiest nodes there.

## Not built

Both ran for 8 s per seed, in a copy whose verifier declared 0.6 ms per pairing and 0.17 ms per signature.

| Change | Setting | Client, without and with it |
|---|---|---|
| Row 1 does not wait for the third share | 15% stalled | 41.6 / 74.6, 42.1 / 76.1 |
| | An executor and a filter of row 0 killed | 49.6 / 80.9, 49.8 / 82.6 |
| Row 0 waits for a third of the time to the deadline, so that more releases share a pairing | Eight collections, and the only filter of row 0 has 0.3 cores | 64.6 / 115, 69.1 / 116 |
| | It has 0.17 cores | 78.9 / 133, 81.2 / 143 |

- The wait for the third share ends 4 ms before the deadline, so it delays no release, and it saves a pairing.
- A backlog already shares one pairing among all collections, in batches of up to 32. A signature then costs 0.22 to 0.28 ms instead of 0.93, most of it for
  decompressing, hashing and the subgroup check. Waiting only uses up the margin for stalls.

## Sessions of early reads

The nth read of a route reserved at least 96 KiB/n, up to 14 KiB, and every 16 KiB cost each executor a key exchange. The reservation is now divided by one more than the number of small results so far.
The first 200 reads of 20 bytes reserve 58 kB instead of 423, or 4 sessions instead of 26. The price is one retry if a large value follows small ones.

We did not share the sizes among routes. Every member's orderers see a reservation, so a supplier's reservations in one maker's collection would have shown how often it reads in the other's.
