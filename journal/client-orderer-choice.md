# How the SDK chooses an orderer

**Problem.** The SDK left its preferred orderer only after a timeout of at least 300 ms. An orderer that sent everything 40 ms late,
or that stalled repeatedly for less than that, kept its clients.

| Option | Result |
|---|---|
| Send some transactions to each orderer, and compare latencies | Not built. Those transactions are the tail, and every orderer would verify every bundle |
| Send one transaction to two orderers | Not built. The copy takes a log position, and a second copy of a read has no data |
| Ping all orderers at once (chosen) | The answer passes through the orderer's event loop and its network, and touches no log |

A ping does not detect an orderer that answers pings and delays submissions on purpose. Only timeouts do.

In `TestSlowOrdererIsAvoidedUntilItRecovers`, in simulated time at 100 tx/s, no transaction takes over 1.25 times the usual
latency from 2 s after the fault. Two versions failed these tests first:

- **A round after every 32 submissions** had nearly the period of an orderer that stopped for 99 of every 110 ms. Several pings in a
  row arrived while it ran, and traffic returned to it. The count now varies from round to round.
- **The age of an unanswered first ping counted as a delay.** With one near and three distant orderers, it made the reference too low.

## Retries

- A retry that needed a new signature went back into the queue, behind a window that was full of lost submissions. It now keeps its
  part of the window (`TestRetryIsNotBlockedByWindowOfLostSubmissions`).
- With few submissions pending, each one's timeout doubled up to 8 s, and the last receipt came 8 s after the cluster had recovered.
  The timeout of a small submission now doubles only up to 1 s.
