# The SDK's latency and CPU time

**Problem.** At 20,000 tx/s on virtual machines, about 16 ms of a median of 71 lay outside the stages that the nodes record, and
we suspected the SDK. The load generators must also offer 400,000 tx/s from 48 cores, which allows 120 µs per transaction.

## Where a transaction waits

A temporary patch recorded the times of every fourth submission in the generator and the orderers. They ran `one-company` at 20,000 tx/s
on one idle 32-core AMD EPYC virtual machine, with 8 cores for the generator. These are the means of one run each, in milliseconds.

| Step | Before | With an interval of 1/64 |
|---|---|---|
| The generator's timer | 0.66 | 0.48 |
| The SDK's queue | 0.94 | 0.52 |
| Signing, with the rest of the flush | 0.18 | 0.17 |
| To the orderer's batcher | 1.15 | 0.59 |
| **In the batcher** | 3.82 | 3.73 |
| Signature checks, ordering and the firewall | 71.5 | 38.0 |
| From the bundle's first copy to the queued receipts | 1.54 | 1.30 |
| To the SDK | 1.39 | 0.80 |
| The bundle's pairing, with the wait for it | 1.96 | 1.73 |
| Opening the receipt | 0.02 | 0.02 |

**The suspicion was wrong.** The client has 3 ms, and the largest unrecorded wait is the orderer's batcher. The first run was slower
in every step, including those that did not change, so only the queue's row shows the effect of the change.

| Wait | Decision |
|---|---|
| A fixed flush interval of 1 ms | Replaced. The first request of a burst left at once, and the others waited for a timer |
| An interval of 1/64 of the route's latency, at most 3 ms | Measured above. A flush also takes the requests that arrive while it signs |
| An interval of 1/32 of the latency beyond 20 ms, at most 6 ms, for routes and for connections | Chosen after the run on the full topology below |
| The generator's timer, which an idle Go process rounds up to a millisecond | Kept. A precise one would make nearly every transaction a packet of its own at the orderer |
| The pairing | Kept. By the profile, two threads would shorten it by 23% for 11% more CPU time. That was not built |

## CPU time

Before these changes, a generator on an 8-core virtual machine used 1.34, 1.80, 2.41 and 2.98 cores at 6,600, 16,700, 26,700 and
36,700 tx/s. That is 55 µs per transaction, plus one core that does not grow with the rate. The earlier figure of 91 µs included
that core, so multiplying it by a higher rate was wrong.

A profile at 20,000 tx/s on a busy machine, with 110 µs per transaction:

| Part | µs |
|---|---|
| Verifying bundles, at about 1.1 ms each | 24 |
| Ed25519 signatures | 18 |
| Drawing, encoding and queueing | 13 |
| Opening receipts | 11 |
| Sealing, without the signature and the key exchange | 8 |
| Socket reads and decoding | 6 |
| Scheduler | 6 |
| Socket writes | 5 |
| The history | 5 |
| Key exchanges | 4 |

Allocation is 10 µs of those parts. It is spread over about 45 objects, none with more than a tenth of the bytes.

| Change | Share of a profile under overload, before and after |
|---|---|
| A Merkle path reuses the hashes of the previous one | 4.0% and 1.6% |
| The cache of verified bundles compares bytes instead of hashing them, a statement is decoded once per bundle, and sealing reuses its buffers | Each below the noise |
| Pending requests are scanned early only if one can need a retry | Up to 16% before; not profiled after |

### The full topology

Six 8-core generators offered `pinegate` to 352 machines, in one run at 477e074. A cell has a generator's cores and its send delay's p99 in milliseconds.

| Total tx/s | The three generators with the least work | The other three |
|---|---|---|
| 40,000 | 1.3-1.5; 3 | 2.1-2.4; 3 |
| 100,000 | 1.9-2.2; 3-4 | 3.0-3.3; 4-6 |
| 160,000 | 2.4-2.8; 4-5 | 3.8-4.3; 6-61 |
| 220,000 | 2.8-3.4; 5-6 | 4.5-4.8; 24-42 |

From 160,000 to 220,000 tx/s the sum rose from 19.7 to 23.3 cores, or 60 µs per transaction. That extrapolates to 34 cores at 400,000.
**Yet the three busier generators already fell behind.** The probable cause is the network tunnel, whose time these figures omit. Each shared collection has its
own routes, on which nearly every transaction was a packet of its own. A connection now paces its writes over all of its routes. A ping is written
at once, and time in the route's queue counts toward the interval. The effect on the full topology has not been measured.

Signing with one inversion for a whole flush would save 4 µs, but means writing Ed25519 ourselves. It was not built.

### One pairing product for several shards

A generator once used 3 cores at 5,700 tx/s on the full topology, probably because it served every company and so verified the bundles of 32 clusters.
With `--part-companies`, two sampled generators used 1.1 to 1.3 cores at that rate, and verifying bundles was 41% of the seven generators' profiles.

| Keys in a product | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| µs per signature, in one run of `BenchmarkVerifyJointly` on a busy machine | 964 | 555 | 482 | 357 |

Each signature keeps its own subgroup check and random coefficient, so errors cannot cancel between keys. If a product fails, each cluster's batch is verified separately,
and the cluster with the forgery stays out of the products for 10 s.

| When bundles share a product | Decision |
|---|---|
| They wait 3 ms for each other | Not built. By estimate it saves a quarter of a core per company, and every transaction pays the wait |
| A quarter of the workers verify, and the bundles that arrive meanwhile form the next product | Chosen. It needs no timer, and saves more the less processor time the client has |

**Halving the client's cost is missed.** With four shards and 32 processors, where few bundles wait, one pair of runs gave 2.32 and 2.15 cores at 12,000 tx/s. The nodes differed by more.
An independent model-written review read the change.

## One process and one busy shard

Offered 200,000 tx/s of `one-shard`, a 32-core machine completed 72,000 to 95,000 while two thirds of its cores were idle. We suspected the origin's event loop,
the filters' loops, or the launcher's division of cores. **It was the SDK each time.** No orderer used more than 1.4 cores and no filter more than 0.5, so TLS and hashing stay on
their event loops. The steps below lasted 4 s, and each row includes the kept changes above it.

| Change | Runs | Completed of 160,000 tx/s | Kept |
|---|---|---|---|
| None: 16,384 transactions in flight, for about 200 ms each | 1 | 76,800 | |
| Each flush goes to the next orderer | 1 | 89,200 | Only for busy routes |
| A window of 65,536, with or without that, and with or without 16 processors per node | 4 | 1,200 to 41,300 | No |
| Spreading, a window of up to 49,152, bounded scans and packing | 3 | 92,300 to 130,500 | Yes |
| One multiproof for up to 256 replies | 3 | 110,400 to 117,200 | Yes |
| An inbox before the route's mutex, and one lock for a message's answers. The orderers' vote log also became faster | 1 | 156,900 | Yes |

**The larger window collapsed.** Every scan checked the context of each pending call under the route's mutex. With a backlog that was 23% of a profile, and on the large machine the nodes
became idle. A scan now visits about 1,024 calls.

**The mutex then limited the rate,** although the work under it was only a tenth of the profile. We inferred that from the orderers' CPU time: a backlog in the SDK would have filled the
submissions and made them cheap, so the backlog had to be in the goroutines that submit.

**Packing.** At 160,000 tx/s each of the 500 clients submits ten times per block, but a flush started at every 32nd request, so few calls shared a signature. Aligning flushes with the origin's batches
would add no wait in the queue. We did not build it, because all signing and verification of a period would then follow its end. An identity instead collects calls for a sixth of the latency, and only if
it expects another call in that time and many others do too. With a limit of 24 ms, as in all runs of this section, the median wait in the SDK was 16 to 21 ms at 80,000 tx/s. The limit is now 16 ms, half of the longest batch interval. Clients that each submit rarely gain nothing, and still cost three verifications of about 13 µs.

| CPU µs per transaction | Four orderers | Four filters | Generator |
|---|---|---|---|
| 40,000 tx/s, before | 110 to 134 | 28 to 44 | 73 to 95 |
| 40,000 tx/s, with packing | 73 to 80 | 24 to 31 | 52 to 53 |
| 80,000 tx/s, with packing | 33 to 39 | 12 to 14 | 35 to 39 |
| 80,000 tx/s, with the multiproof too | 33 | 12 to 13 | 34 |

**The multiproof saves only 1 to 2 µs at the client,** which already reused the hashes of the previous path. It stays for its bytes: a path in a block of 4,096 replies has 384, which is over twice a small reply.

Above 200,000 tx/s the executors are the limit, at 3.7 cores each.

An independent model-written review of the window, the packing and the multiproof found one fault: the limit of a multiproof counted only replies, so a faulty orderer could send any number of empty answers.

At 160,000 tx/s, two runs on a quiet host had a p50 / p99 of 249 / 305 and 184 / 243 ms. In four later runs the host withheld 4 to 8 cores on average, and that step completed only 60,000 to 112,000.
Three of those gave each executor 11 processors instead of 5. The noise hid any effect, so that change was dropped.
Three runs of commit 3edcea87 on a quiet host then had 226 / 310, 133 / 188 and 136 / 192 ms, and their histories passed.

### More processors for the executors

An executor on a shared machine now gets four times its share of the cores, which is 11 processors instead of 5 for `one-shard`. `experiments/shardcost/run.py` ran both alternately.

| Processors | Steps, s | p50 / p99 at 160,000 tx/s, ms | Completed of 200,000 | Wait for the host, s | History |
|---|---|---|---|---|---|
| 5 | 5 | 173 / 247 | 176,000 | 2 | Passed |
| 11 | 5 | 156 / 230 | 184,000 | 3 | Passed |
| 5 | 5 | 141 / 193 | Not offered | 0.3 | Passed |
| 11 | 8, the workload's own | Not recorded | 115,000, with arrivals that got no receipt | 185 | Failed without `--allow-dropped`; the message was not recorded |

The gain is within the spread of these runs. The target has not been shown with the workload's own durations.
