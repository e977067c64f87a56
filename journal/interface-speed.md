# The second data path, timed against the first

The rebuilt data path had been timed only with one private collection under the load generator. These runs add the interfaces and
shared collections. All ran on a 32-core AMD EPYC virtual machine. [earlier-runs.md](earlier-runs.md) has the three-run tables.

## Interfaces

Single runs of `BenchmarkQueries` with its default sizes, in milliseconds. The last column sets every release deadline to zero.

| | 834a111 | Rebuilt | Rebuilt, without deadlines |
|---|---|---|---|
| SDK add | 10.6 | 23.9 | 14.6 |
| SDK scan, 10 keys | 19.6 | 26.7 | 22.1 |
| SDK scan, 1,000,000 keys | 2,610 | 2,290 | 1,959 |
| SDK history, 100,000 versions | 369 | 540 | 442 |
| SDK feed, 100,000 changes | 779 | 901 | 806 |
| `watch --until`, 10 changes | 52 | 82 | 71 |

We had suspected the new store's scans and large reservations for small queries. The largest cost was the release deadline instead,
which rises by 2 ms per miss and falls by only 1 ms per second. The remaining 4 ms of an add were not divided between threshold
decryption and the availability round.

The worst other gap was `watch --until`. A feed ignored its end when it sized a page, so it read a full page of later changes, which
exceeds a new client's reservation. It now limits a page to the positions that remain. The command then took 48-56 ms in three runs,
against 46-55 at 834a111.

### Closing the gaps

The figures in this section are single runs on an idle machine, in milliseconds, without release deadlines unless they say otherwise.
The store and the executors changed between the runs too, so no row is the gain of one change alone.

| Gap | Change | Before | After |
|---|---|---|---|
| A read of 256 KiB through HTTP took two attempts | [Sizes remembered by key](result-reservations.md) | 1.8 times the SDK's time | The same as the SDK's |
| A scan waited for every shard, and merged the rows, before its next round trip | Each shard's next page is requested when the previous one arrives, with keys derived in advance | 624-782 for 300,000 keys | 422-434 |
| A command compiled two large regular expressions, prepared four keys in turn and could collect garbage | All three were removed from its path | 42-52 for a small query | 37-46 |
| An import parsed, hashed and distributed rows on one core | Distribution overlaps parsing | 2,579 for JSON Lines | 1,793-1,964 |

A trace of every message and job of a lone add, on a real disk, gave these median times since the call:

| Event | 834a111 | b0acd9a | 8af1929 | 8af1929 with deadlines |
|---|---|---|---|---|
| The block reaches the first follower | 4.0 | 5.3 | 3.4 | 4.0 |
| The first share reaches row 1 | 6.0 | 7.4 | 5.1 | 5.8 |
| The release reaches row 0 | 7.8 | 11.9 | 7.9 | 9.8 |
| It reaches an orderer | 10.0 | 14.9 | 10.0 | 12.4 |
| The receipt is verified | 12.0 | 19.2 | 12.1 | 15.2 |

We had blamed threshold decryption and the availability round for the rest of the gap. A lone add rarely starts a session, and ordering added
only 1.3 ms. The filters' ticks of 4 ms multiplied that, because a release that missed one waited for the next. Ticks of 2 ms and one fsync for a small
flush closed most of it. The third column is about 0.6 ms too favorable, because that run had no availability round.
Our first trace used a memory file system, which hid most of the gap.

### The unprotected build

| File | Edit |
|---|---|
| `internal/filter/deadline/scheduler.go` | `ScheduleBlock` returns a zero delay. `PlanDeparture` sets `DueAt` and `SendAt` to `RoundUp(certifiedAt, Resolution)` |
| `internal/ledger/submission.go`, `internal/crypto/seal/session_list.go` | `BytesPerEncapsulation` and `SessionBytes` are 4 MiB |
| `internal/submission/reply.go` | `FindReplacement` ignores the reservation |

Each session still needs one exchange of partial values, so every command pays for that. The build does not separate the deadlines' cost from the sessions'.

### What remains

- **Small calls through the SDK and HTTP** take up to 4 ms longer even in the unprotected build. Those runs lost 356 CPU seconds to the host in 226 s, and need repeating.
- **With 64 closed-loop callers** the orderers use 1,400-2,500 µs per transaction instead of 660-950, and the filters 1,300-1,900 instead of 750-840.
- **A query of all shards takes two blocks** in both versions, because the leader proposes the first shard's batch alone. The second block is about 4 ms later.
- **HTTP reaches about 70% of the SDK's rate** with 1,024 callers. The gateway uses about 150 µs per transaction and the HTTP caller 100, against 55 for the SDK, on
  the nodes' cores. In the gateway's profile, `net/http` with its system calls is 30%, the handler 29% and the SDK's workers 15%. We found no large item, and changed nothing.

## Shared collections on one machine

At f2b6be4, 352 processes no longer sustained 6,000 tx/s of `pinegate`. These single runs of 7 s, with 40 to 200 records per
collection and unchecked histories, isolate the cause.

| Variant | Local p50 / p99 ms | Cores of orderers / filters |
|---|---|---|
| 834a111 | 131 / 272 | 8.6 / 4.2 |
| Rebuilt | 891 / 1,550 | 12.7 / 7.9 |
| An ordinary timer for the filters' tick | 1,051 / 1,909 | 13.5 / 8.0 |
| The pacer reacts from a firewall latency of 15 ms, not 60 | 223 / 407 | 11.6 / 7.5 |
| The same, with shared proposals at common clock times | 218 / 352 | 11.7 / 7.4 |

The precise tick was a wrong guess. The pacer did not notice a saturated machine; [pacing.md](pacing.md) has the remedy.
BLS verification takes 35% of a filter's time, and 834a111 skipped part of it on a shared machine. Ed25519 takes 31% of an orderer's
time and system calls 23%. For 1.3 times the blocks, the orderers sent 31,900 attestation messages per second instead of 6,000,
20,800 vote messages instead of 7,700, and 9,200 pings.

## One company at saturation: inconclusive

Three versions took turns with `one-company` at 160,000 tx/s for 9 s, on 2 million records, each with its own generator. Every history passed
the check with `--allow-dropped`. The virtual CPUs waited for the host for 4 to 9 cores on average, and runs that timed out may
have left nodes running, so the rates rank nothing. The byte counts were stable.

| | e310716 | 834a111 | f717a6b |
|---|---|---|---|
| Completed tx/s | 36,127; 55,071; 44,401 | 35,977; 22,089; 46,322 | 32,773; 60,861; 37,746 |
| Cores of the executors | 9.0-11.7 | 7.4-10.7 | 4.5-5.8 |
| Cores of the filters | 1.1-2.2 | 1.4-1.7 | 2.0-2.7 |
| Cores of the orderers | 2.1-3.9 | 2.7-3.4 | 6.0-7.8 |
| Bytes that an executor keeps per transaction | 1,009-1,082, without a restart | 673-674 | 360-361 |

For the two later versions, the summary's CPU time per transaction was 3 to 6 times the cores divided by the completed rate. It is
omitted here, and should not be trusted at such an overload until that difference is explained.

## Contract calls through HTTP

One run of `BenchmarkIdempotencyKeys` with four shards, 1,024 callers and windows of 1 s gave these rates, in transactions per second.

| Idempotency key | SDK add | HTTP add | SDK call | HTTP call |
|---|---|---|---|---|
| Generated | 30,700 | | 28,200 | |
| Chosen | 17,500 | 16,100 | 16,600 | 15,100 |
| Chosen, with the record's tag | 33,700 | 24,600 | 30,200 | 22,900 |

The gateway's profile is flat, and its handler takes under 40% of it, so nothing was changed. An untagged key is slower in both interfaces because of its claim.
