# A filter's heap under a data limit

Filters ran out of memory under `prlimit --data` of 768 MiB with concurrent large reads; see
[redesign-review.md](redesign-review.md). The suspects were send queues, unmatched shares and the heap's headroom.

`BenchmarkLargeReplies` ran with 120 sequential reads instead of 400, and with only the filters under that limit and
`GODEBUG=gctrace=1`. The machine had 125 GiB, 32 cores and a load average above 100.

| Budget | Runs | With 32 concurrent readers | Largest live heap in the first run |
|---|---|---|---|
| From the machine's memory | 2 | Three of four filters ran out of memory in each run | 266 MiB, of which 128 are ballast |
| From `RLIMIT_DATA` | 1 | Every read succeeded, at a peak of 462 MiB resident | 231 MiB, of which 64 are ballast |

The first two suspects were wrong: the live data was at most 167 MiB. The collector doubles the ballast too, the limit counts
untouched mappings, and the runtime's memory limit was three quarters of the machine. The budget now follows `RLIMIT_DATA`.
Smaller pools were not tried. Their sum exceeds 768 MiB, so faulty neighbors may still exhaust such a limit;
[the manual](../docs/internals/firewall.md#memory) gives that sum.
