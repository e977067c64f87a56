# Transport and event loop

## Problem

On one 32-core machine, 352 processes exchange several hundred thousand small messages per second over about 10,000
connections. Most messages find their receiver asleep, so the cost that matters is that of a *lone* message: wake-up,
read, decrypt, handle, encrypt, write, sleep. At 50 us, 300,000 of them take 15 cores.

## Method

Four processes pass one 128-byte message around a ring, and each resets a 100 ms timer. The figure is their CPU time
per message, including process start (about 1 us). "1 core" pins one ring to one core. "4 cores" runs four rings on
four cores, so that wake-ups cross cores. Three runs each, alternating. The machine, an AMD EPYC virtual machine,
was shared with other work (load average 5 to 100), so only differences of more than about 5 us mean anything.

```
taskset -c 31 go test -run '^$' -bench Lone -benchtime 10000x ./internal/node/host ./experiments/lonemessage
```

## Options

P is GOMAXPROCS. Sleeps are voluntary context switches per message, on 1 core at P=1 and P=2.

| Design | 1 core, P=1 (us) | 1 core, P=2 | 4 cores, P=1 | 4 cores, P=2 | Sleeps |
|---|---|---|---|---|---|
| Floor: raw blocking read and write, no TLS | 12, 12, 13 | | 19, 20, 21 | 19, 21, 21 | 1.0 |
| Reader goroutine, loop, writer goroutine | 27, 32, 37 | 33, 40, 44 | 50, 53, 55 | 50, 65, 67 | 2.0, 2.7 |
| Reader goroutine; the loop writes | 26, 35, 36 | 33, 34, 45 | 50, 52, 53 | 54, 60, 61 | 2.0, 2.7 |
| The loop does all I/O; `poll(2)` and ordinary system calls | 31, 36, 42 | 26, 27, 29 | | | 2.0, 1.2 |
| **The loop does all I/O; nested epoll and raw system calls** | 21, 23, 25 | 22, 24, 28 | 35, 42, 48 | 36, 40, 48 | 1.0, 1.0 |

The last two rows are the whole host, with protobuf and queues; the others only move bytes. The `poll(2)` variant
remains as the poller for systems other than Linux. Unpinned on mostly idle cores, the chosen design took 52 to 60 us.
In a profile on one core, 75% of its time was in the kernel.

- **Removing the writer goroutine gains nothing measurable by itself.** The handoff stays on one thread.
- **Raw system calls remove one sleep per message.** An ordinary call in an idle process wakes the runtime's monitor
  thread. The floor itself took 23 to 27 us and 1.8 sleeps with ordinary calls, and 12 us with raw ones.
- **Removing the reader goroutine removes most of another at P=2**, where making the loop runnable wakes a second thread.
- **The loop must not block in a system call.** With `poll(2)` and a wake-up pipe, an empty job raised the cost to 73 to 95 us.
  So the epoll instance is registered with the runtime's poller, and the loop parks like any goroutine. The read
  deadline of that file is the only runtime timer, and other goroutines wake the loop by moving it into the past.
  A [timerfd](block-cost.md) has since taken over the loop's timers.
- **Delayed acknowledgements** (`TCP_QUICKACK` cleared before each read) looked promising, since the read takes 16% of the
  profile. It measured 19, 20 and 24 us against 18, 21 and 23. Rejected.

The single loop also needs no inbound queues: it reads at most 128 KiB and delivers at most 128 messages per link per
poll, and the rest waits in TCP. A connection has no goroutine and no buffer besides those of `crypto/tls`; both ends
together took 19 KB of heap. With 500 messages of 120 bytes per write, a message cost 1.4 us, both ends included, and one of
1 MiB cost 2.8 ms (single runs, at load average 100).

The price: encryption and system calls run on the loop, so one node's network throughput is that of one core. And since
the monitor thread sleeps, nothing preempts a loop that never parks, so the poller yields after 2 ms without parking.

## Jobs and GOMAXPROCS

One empty `RunAsync` job per message:

| | 1 core (us) | 4 cores | Sleeps |
|---|---|---|---|
| P=1 | 24, 26, 27 | 37, 38, 55 | 1.0 |
| P=2 | 42, 48, 50 | 63, 66, 78 | 2.7 |

At P=2 a lone job costs as much as a lone message, because starting and finishing it each wake the idle processor. Work
of less than about 25 us is cheaper on the loop. Filters get P=1 on an oversubscribed machine. Orderers and executors
keep P=2, because at P=1 an fsync stalls the loop until the monitor retakes the processor. That choice, like the heap
ballast and cache sizes in `internal/daemon/budget.go`, is reasoned and not measured on the whole system
(see [one-machine.md](one-machine.md) for the later exception from 8 nodes per core). The
environment variables `GOMAXPROCS`, `GOGC` and `GOMEMLIMIT` override all but the cache size.

## Simultaneous dials

Keeping both connections until one is idle would need a second protocol to close one. Instead, no frame is sent until the
acceptor has answered the dialer's greeting, so refusing a connection loses nothing. The lower ID's dial wins. That
alone can flap: the loser's handshake may finish after the winner's connection is up, and look like a restart. A greeting
therefore carries a random incarnation and a counter, and an older one of the same incarnation is refused. The lower
ID wins only once per attempt, since its dial may be waiting on a dead route.

## Failure detection

Superseded in part by [heartbeats](silent-connections-and-logs.md).

Application heartbeats would wake every idle process, so the kernel does it: keepalives after 2 s and a
`TCP_USER_TIMEOUT` of 5 s. With the interface taken down, the link was reported down after 5.6 s when idle and 5.3 s with
data in flight, and up 20 ms after the interface returned. A peer whose loop was stalled for 13 s stayed connected. One
that read nothing from a full socket was disconnected after 5.3 s.

## Limits of the design

- Frames are not fragmented, so a vote can wait for one frame of each other collection on its link.
- Clients are limited per connection and in total (4,096 connections, 256 MiB of buffers), but not per certificate.
- There is no certificate revocation. Filters and executors ignore validity periods.

## Healing after a partition

In v0.1.0, the slowest transactions took 13 s when one cluster was cut off for 10 s. Three delays add up after the network
heals: the redial backoff of up to 3 s, TCP's backoff for the connection request, and, after a partition shorter than the 5 s
timeout, TCP's backoff for the data.

| Option | Decision |
|---|---|
| A `TCP_USER_TIMEOUT` of 1.5 s | Rejected on paper. With keepalives it ends an idle connection after one lost probe, and it disconnects a peer that is only paused |
| `TCP_RTO_MAX_MS` | Rejected on paper. Its minimum is 1 s, and it needs Linux 6.15 |
| Closing a connection at its second retransmission | Rejected on paper. A machine that loses its CPU for 0.6 s would lose its queued messages too |
| A new connection request every 200 ms, and replacing a stalled connection only once a probe has succeeded | Built |

On 44 two-core VMs, one cluster was cut off for 7 s at 2,000 tx/s. The longest time without a receipt was 7,019 ms, and the
backlog had drained 1.3 s after the network healed. A node cannot dial outward, so data that only an inner node has outstanding still waits for
TCP, unless the outer node's own traffic stalls too.
