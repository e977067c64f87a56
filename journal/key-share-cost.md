# The cost of key shares

Executors hold shares of the collection keys instead of whole keys. These measurements show what that costs.

The figures are from an otherwise idle AMD EPYC virtual machine with 32 cores, at g=1. Each cell has the range of three runs
of a development build before b8a1445, whose commit was not recorded.

One executor's processor time per new session, in µs, from `go test ./internal/executor/sessionkeys -run '^$' -bench .`:

| New sessions per batch | All executors up | One down | One silent |
|---|---|---|---|
| 1 | 84 to 117 | 266 to 274 | 262 to 281 |
| 4 | 78 to 89 | 181 to 189 | 183 to 200 |
| 16 | 78 to 81 | 146 to 152 | 146 to 154 |

With the whole key, a session would cost 60 to 71 µs. A command that sends one transaction pays for a whole session. A
long-running client pays per 16 KiB, whether or not it shares a process with others, unless it stays idle while 16,384
other sessions displace its own from the executors' cache.

The next table compares one cluster of 11 processes with a variant whose executors hold whole keys and exchange nothing
(`experiments/wholekeys`, which has the commands). The two ran alternately, with 4 s of warm-up and 6 s of measurement. The time
per transaction is all processor time of one executor, including TLS and the kernel.

| Load | Figure | Shares | Whole keys |
|---|---|---|---|
| The single-shard mix of `one-company.json` at 25,000 tx/s | µs per transaction | 24.2 to 24.9 | 23.3 to 27.6 |
| | p99 in ms | 67 to 77 | 77 to 120 |
| The same with one executor down | µs per transaction | 25.9 to 27.2 | 23.3 to 26.1 |
| | p99 in ms | 68 to 75 | 74 to 78 |
| 5,000 puts per second from 250 clients that share no session or connection | µs per transaction | 64 to 70 | 62 to 73 |
| | p99 in ms | 55 to 58 | 57 to 71 |
| A lone `cordon put`, 150 times | µs per transaction | 1,700 to 2,000 | 1,300 to 1,630 |
| | Median in ms | 71 to 72 | 32 to 72 |

By the medians, shares add 1.1 µs per transaction at full load, 2.5 with an executor down, and 1.8 with separate clients. The
budgets are 3 and 9 µs. No run shows a higher p99, although the runs vary by more than its budget of 5 ms. Both variants also
pay about 2.6 µs per transaction for sessions that end after 16 KiB.
