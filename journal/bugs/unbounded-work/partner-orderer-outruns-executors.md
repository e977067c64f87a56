# A faulty orderer orders minutes of work for a partner's executors

**Found by** an independent model-run test with one lying orderer. Fixed in format 3.

**Symptom.** For 20 s, an orderer of b offered about 3 MB/s of self-signed submissions to a+b. Each had 10 KiB and reserved 5 MiB, and
its 321 sessions cost every executor about 30 ms. A put to a+b by a got no receipt in the 45 s after that orderer was killed.
Puts to a's private collection timed out too.

**Cause.** Only the origin's admission reacts to the executors' lag, and a faulty origin skips it. Voters bound reservations per
block, but not by unexecuted work. The private collection suffered because `sessionkeys` started all jobs of the prepared
blocks at once, which can be thousands.

**Partial fix.** A collection starts no further job while 512 of its sessions are in running jobs. In two side-by-side runs with 15
private puts after the flood, on an overloaded machine with `GOMAXPROCS=2`:

| | Medians | Puts that reached their timeout of 15 s |
|---|---|---|
| Without a flood | 0.06 to 0.1 s | 0 |
| Before | 3.2 and 15 s | 12 of 30 |
| After | 0.35 and 0.71 s | 0 of 30 |

The slowest took 3.3 s, and one in a third run 5.1 s. The put to a+b still fails.

**Cost.** One collection derives sessions on about 8 cores at most if its jobs are full. The backlog drained at about the same rate, within
large variations. Throughput on an idle machine was not measured.

**Designs that were rejected without an implementation.**

- Deriving a reservation's sessions only in the replying cluster. Nothing authenticates a batch's origin, so the faulty orderer
  can name the victim's cluster.
- Deriving them only after the request has decrypted under a valid certification. The exchange would depend on plaintext and take
  a second round, and the reply `unauthorized` needs those sessions. Small submissions with one new session each would still outrun executors.
- Pacing each sender at voters whose executors lag. Voters would disagree about which batches are overdue, and replace honest
  leaders. A faulty leader bypasses the pool, and refusing its blocks would let one slow member stop the collection.
- A fixed rate of reservations. A rate that small executors sustain would throttle honest reads on large ones.

**Fix.** Voters delay each vote in proportion to the block's declared work while a cluster reports a backlog; `docs/internals/protocol.md` has the rules.
That answers the last two objections. All voters learn of the backlog and extend their timeouts, no block is refused, and nothing is throttled
without a backlog. It was tested against a model of the executors, and the flood above was not repeated on real processes.

- A hard window of work was rejected on paper: a member's stopped executors would halt its partners.
- A backlog measured in seconds of waiting was rejected on paper: a leader can order minutes of work in the first second.
- The first version kept the request while executors were stopped. An independent model-written review found that this slowed every partner for a whole outage.
- Sessions are not declared. A submission with a new session costs about three times its nominal work, which the slowdown of 4 covers.

**Lead.** With and without the change, one cluster's executors sometimes made almost no progress on the backlog for 30 s or more, at
low processor use. [The budget for serving a peer's requests](../overload/busy-executor-serves-sessions-slowly.md) could cause that.

**Tests.** `TestBacklogOfSessionsLeavesProcessorsToOtherCollections`, and `TestFaultyOrdererCannotOutrunExecution`.
