# Process tuning on separate machines

## Appends and the page cache

Appending batch bodies took 8% of an orderer's profile. A Python loop appended 128 KiB and synced it, 600 times, on each of three two-core VMs.

| Variant | CPU per append, µs | Median latency, ms |
|---|---|---|
| Buffered | 885-1,325 | 1.3-1.9 |
| Buffered, and evicting the file's pages after each MiB | 424-532 | 0.8-1.0 |
| `O_DIRECT` | 279-381 | 0.5-0.8 |
| `O_DIRECT` into a preallocated file | 228-375 | 0.5-0.7 |

The probable cause is that the host must back each page that the guest touches for the first time. The batch log now evicts all but the
last 32 MiB of a segment. `O_DIRECT` would gain more, but needs aligned frames. The gain was not isolated in a whole cluster.

## Go processors

The event loop waits in the runtime's poller, so jobs on every processor could delay it by 10 ms. Four processors instead of two in orderers
and filters changed nothing beyond the noise of one run each; `second-data-path.md` has both. They keep two.

## The older settings, and thread priorities

`one-company` ran at 100,000 tx/s for 7 s on 44 two-core VMs, at commit 8af1929. Each pair is the local p50 / p99 in ms at one of three
generators, in one run with an unchecked history.

| Variant | Latency | Ordering p50, ms | Decision |
|---|---|---|---|
| Default | 166 / 271, 164 / 306 | 42, 44 | |
| No huge pages, and no faulting-in at the start | 323 / 1,554 | 40 | The huge pages stay |
| The portable poller instead of the raw one | 230 / 348 | 77 | The raw poller stays |
| Two processors in executors instead of four | 174 / 295 | 48 | One run cannot tell them apart. Four stay until a longer comparison |
| Signature checks, merges and transfers in two queues, with two more processors | 183 / 283, 174 / 269 | 41, 41 | Rejected |
| The same on threads with a nice value of 10 | 176 / 367, 178 / 287 | 51, 43 | Rejected |
| The same with `SCHED_IDLE` | 176 / 305, 198 / 301 | 47, 57 | Rejected |

Lower priorities were a wrong guess. Traces had shown the event loop and the log's sync waiting for a processor behind signature checks,
but those checks are on the critical path too. The run without the heap ballast was void, because two executors started before their
predecessors had exited.
