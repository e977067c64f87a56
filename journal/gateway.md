# The HTTP gateway

## Interface

These alternatives were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Idempotency key | Generate one if the header is absent. A caller that loses the response never learns it, and its retry applies twice | The header is required, and the gateway stores nothing |
| A record's key | In the path. Clients and routers normalize `..` and `//`, which names another record | In the query string, which every library encodes |
| `after=all:42` | `Client.ObservePosition`, as the commands do. All callers share one client, so one position that is too high would stall everyone's dependency reads until a restart | A query at that position, whose receipt the client observes. It costs a round trip |
| A feed from now | Send only changes. A caller that disconnects before the first one has no ID, and reconnects with a gap | A `start` event with the position |
| Outcome and problem | One flat object. RFC 9457 needs a numeric `status`, and the outcome's is a word | The problem contains the outcome |

Sharing the decoder of operations showed that `encoding/json` keeps the last of a repeated field, replaces an unpaired
surrogate, and would decode 16 MiB of `{},` into millions of operations. Both the commands and the gateway now reject these.
Of 45 respellings of a transaction's body, 13 were rejected with a cause and none was misread; of 12 of a contract's source,
only the empty file was refused.

## Speed

`go test ./test/measure -run '^$' -bench 'Gateway$'`, with one company of four shards, on a shared, busy 32-core virtual
machine. These figures guided the work and are not results. The HTTP caller counts items and does not decode them.

A small request took about 1 ms more than the SDK's 12 to 15 ms. A short feed takes one more round trip (37 ms against 24 ms),
which buys an error status for a feed that cannot start. The two large gaps were these.

**Large answers.** A page is fetched, encoded and sent in sequence. A stream of JSON lines uses the SDK's iterator, which
fetches while the gateway encodes. Median and range of three alternating runs, in milliseconds:

| | SDK | Pages with `limit=100000` | SDK | Lines |
|---|---|---|---|---|
| Scan of 1,000,000 keys | 1,459 (1,439-1,699) | 3,406 (3,364-3,414) | 1,571 (1,487-1,602) | 1,681 (1,645-2,004) |
| History of 100,000 versions | 360 (342-372) | 746 (650-901) | 361 (325-368) | 377 (358-384) |

Pages remain, since only they can resume. The feed was a stream from the start: 765 ms against 703 ms for 100,000 changes.

**Throughput.** With about 1,024 callers, HTTP reached half of the SDK's rate although the gateway used about two cores. The
guess was that requests arrive singly, so that few share a signature, and that a short delay would batch them. It was wrong:
a delay gained little alone, and lost beside the ballast. Garbage collection took a fifth of the profile, much of it scanning
stacks. Thousands of transactions per second, in three runs that alternate with the SDK; the variants ran one after another:

| Gateway | SDK | HTTP |
|---|---|---|
| Unchanged | 39.8, 34.1, 40.0 | 18.5, 20.0, 23.2 |
| 128 MiB ballast (chosen) | 42.7, 40.4, 39.1 | 25.9, 27.9, 26.3 |
| 1 ms delay | 42.9, 40.3, 39.9 | 21.2, 22.7, 21.5 |
| Ballast and 1 ms | 36.2, 35.3, 38.3 | 18.6, 24.9, 25.4 |
| Ballast and 2 ms | 37.9, 36.8, 38.4 | 21.5, 26.2, 23.6 |
| Ballast and 4 ms | 35.4, 37.2, 42.0 | 20.9, 24.7, 23.6 |

In these runs the benchmark's own process had a ballast too, which changed little. The gateway's lets about 128 MiB more
garbage accumulate. A third of the SDK's rate is still missing, and was not traced.

On an idle machine HTTP reached 66% to 80% of the SDK's rate with 1,024 callers. Each transaction then cost the executors 157 to
176 us against 84 to 87, and the orderers 91 against 55. That suggests smaller submissions and blocks, because requests
arrive singly; their sizes were not counted. The gateway's profile is flat: `net/http` with the handler 55%, bundle verification 17%, signing 8%.

**Pages again.** A page now ends before a round that would not fit, instead of discarding its rest, and the gateway encodes
a page's chunks in parallel. On the idle machine a paged scan then took 1.15 to 1.16 times the SDK's iterator. The earlier 2.3 is from
the busy machine, and neither change was timed alone. `BenchmarkEncodePage -cpu 1,32` showed only 7% to 12% between its
two rows, so the parallel encoding has not proved its worth.

## Idle and slow callers

| Symptom | Cause | Fix |
|---|---|---|
| With 4,096 idle connections, `/healthz` waited for up to 2 minutes | Idle connections counted against the limit | A new connection replaces the one that has been idle longest. It must have been idle for 1 s, or busy callers would lose a race with the closure. Streams leave 256 connections free |
| Python's `http.client` got a reset instead of 413 | It reads only after its upload, and the server closed the connection with unread data | The gateway answers at once, and then discards the body within the limits for any body |
| A reader at the required rate could miss its 30 s | Linux wakes a blocked writer only once a third of the send buffer is free | `TCP_NOTSENT_LOWAT` of one chunk |

A lingering close of every connection was the first idea for the reset. It would have held each evicted idle connection for another 10 s.

The tests validated only the answers that they happened to cause. A check of every document type, code and failure against the description found the message status `settled`, `purgeable_prefixes`, and 422 with `not_sent`. The description also lacked 431, the probes and the metrics.
