# Silent connections and unread logs

Both made a process depend on something outside the fault model, and both were found by a model-run test on real processes.

## Connections

[The first design](transport.md#failure-detection) left failure detection to the kernel. That was a wrong guess for any path with a proxy,
which acknowledges data whether or not it forwards it. A gateway behind one answered 503 for 300 s, while a new process worked.

| Link | Detection | Why |
|---|---|---|
| Client to orderer | 10 s without a message or a transfer notice after a ping | The client already pings when an answer is late, so an idle client still sends nothing |
| Within the orderers' or the executors' tier | Heartbeats on idle connections; 20 s without a byte | One-way heartbeats need no answer that could wait behind a backlog. Bytes count, not messages, so a slow link stays up |
| Between tiers | The kernel, as before | The two nodes share a segment. A filter's heartbeat would show the orderers the delay of its event loop, which an executor can influence |
| To v0.2.0 | The kernel, as before | It sends no heartbeat |

The check runs every 5 s, and also replaces a connection after 2^38 bytes in one direction, since crypto/tls starts no key update.

## Logs

A node wrote its log on the event loop. With a full pipe it stopped at its next line, which a peer's failure causes, and a broken pipe
ended it with SIGPIPE. `O_NONBLOCK` was rejected on paper: it changes the pipe for every process that shares it, tears lines, and does
nothing for a file on a hung disk. A bounded queue with one writer serves nodes and gateways. The cost is that SIGKILL or a panic
can lose the lines that are still queued.

## Renewed profiles and a silent database

A relay opened its profile once and retried every error, so goods stayed in transit after the expiry. It now loads a replaced file, and so does a mirror. Exiting at the expiry was the alternative, but it needs a supervisor, and misses a profile that gains a collection.

A mirror waited for ever for a PostgreSQL server that had stopped. A timeout for each statement was rejected: a lock or the migration of a large table can take minutes, and the mirror would never get past it. A second connection pings the server instead.
It does not notice one stopped server process beside a responsive one.
