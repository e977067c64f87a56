# Contract steps are declared

**Problem.** Format 2 limits steps at the executors, with a debt for each client key that log time repays. A model-written review found three gaps:
several keys add up, free steps add no debt, and a leader that holds its timestamps back pauses repayment. Orderers also cannot see steps, so
one faulty orderer could order minutes of them.

**Decision.** In format 3 an envelope declares its steps, and an executor grants exactly those. Orderers count a step as three reserved bytes. Admission, the limits
of a batch and a section, the leader's fair selection, the checkpoint window, the voters' delay and the filters' deadline model already count
those bytes, so none of them needed a second dimension. A cross-shard call no longer declares a debt record, which joined the slices of one client's calls.

**Safety.** A transaction's steps depend only on its batch's bytes and its block's format. Format 2 must not count them, since the previous release
computes a batch's summary without them. A declaration therefore counts only in a batch with a prefix, which honest origins add from format 3, and
a header of format 2 omits steps even for such a batch. The block that changes the format has no batches. An origin that omits the prefix only makes calls retry.

An independent model-written review found that a faulty origin could have the previous release certify a batch with the prefix, and offer that certificate
in format 3. The header would then omit the steps, and the batch's shard would reject the committed block forever. Nodes now accept such a block, and executors grant
it no declared steps. The review also found that a batch's limit counted steps in format 2, so that new voters could blame an honest old leader.

**The nominal cost is too low for the slowest steps:** 18 ns against 50, and free steps are not counted. Counting all at 50 ns would throttle
honest small calls to about 1,100 per second during any backlog. Instead, the slowdown doubles while a backlog still grows. In
`TestFaultyOrdererCannotOutrunExecutionWithSteps`, which simulates 150 s of a flood at ten times the capacity, the lag reaches:

| Flood | Fixed slowdown | Growing slowdown |
|---|---|---|
| Calls at the step limit | 13 s | 13 s |
| Calls that use all free steps | 117 s, and growing | 40 s |

**Some work cannot be declared.** A small transaction can load and copy megabytes, within its block's budgets. With blocks of 60 ms that declare almost nothing, a faulty
orderer caused 44 s of lag in 20 s, and the nominal backlog stayed below its threshold. The backlog therefore also counts the age of the oldest unanswered block, and a vote's delay
assumes at least 4 ms of work. The lag then peaked at 15 s. One release adds at most 0.5 s of age, or every outage would slow the partners once it ends.

**Costs.** Orderers learn that a submission has an expensive call. A new client's first call of over 4,000 steps takes one to three retries.
One key can now occupy a core, where it got 0.4 before; any company could issue more keys. In `BenchmarkHeavyNeighbor`, with 66 nodes on four busy cores, 64 and 1,024 pending
endless calls raised a light client's median from about 120 ms to 1.7 and 1.8 s at two bytes per step, and to 0.6 and 1.1 s at three, in one run each. The table above is for two bytes; with three, its last column is 9 and 35 s.

**Rejected on paper.** Buying steps with reserved result bytes needs no new field and hides them, but each 16 KiB cost a real key exchange, which would double
the cost of a call. The two sections below describe the attempts to repair the debt. Each caused a worse bug.

## The rates of several keys add up

A company issues names as freely as keys, so only a debt per company bounds the sum.

- **Attempt:** One debt per company in place of the keys', with three times their rate and burst.
- **Result:** Four keys sent an endless call in each of 20 blocks, 100 ms apart. Of a fifth key's calls of 15,000 steps, 2 of 20 applied
  in either kind of section, against 20 of 20 before. Flooding keys would starve their company's other clients, where they now slow them.
- **Not tried:** Dividing a company's rate among its active keys.

## Free steps add no debt

Any bound on them contradicts the promise that every transaction gets 4,000 steps.

- **Attempt:** Charge all steps, load the debt for every call of a shard section, and stop every call of a client in debt.
- **Result:** Of 3,400 small valid calls of one key at one log time, 2,015 applied in shard sections. All 3,400 applied in cross sections, whose
  calls declare no debt above 64, so the limit bound only honest clients. `TestClientStepsAreBoundedOverTime` failed, since it requires the promise.
- **Not tried:** A second debt that the replying shard charges after each cross section. It needs a charge marker for every call, or an orderer's
  replays would stop all calls of a client.

## One client's calls queued at the executors

**Cause.** One call at the limit fills an orderer's quota, but the SDK then fails over, and every orderer admits one. With two shards, eight calls ran in series before a neighbor's transaction.

**Decision.** After a slow answer, an orderer admits no declared steps of that client for the execution time multiplied by the number of origins, plus its own index so that the orderers drift apart.
The execution time is the lower of two bounds: the block's latency above 60 ms, and the client's declared steps at 50 ns each. Admission is local, so no signed byte changes.
A model-written review noted that the latency includes the release deadline, which would have paused a busy gateway's ordinary calls. Only calls that each declare 200,000 steps now count, so
a flood of shorter ones is as before.

| | Before | After |
|---|---|---|
| `TestEndlessCallsQueueAboutOneCallAtExecutors`, with simulated calls of 100 ms: median and 90th percentile of the queue, ms | 330, 380 | 70, 180 |
| Its calls in 20 s | 160 | 142 |
| One shard on four busy cores, one run: a neighbor's p50 / p99 beside 64 pending calls, ms | 100 / 245 | 59 / 141 |
| The same beside 1,024 | 82 / 172 | 68 / 159 |

With 66 nodes on four busy cores, `BenchmarkHeavyNeighbor` showed no gain: medians of 1.2 and 0.8 s. Twelve executors run each call there, so a step probably takes several times 50 ns.

**Rejected on paper.** A fixed rate of declared steps would throttle honest clients that declare more than they use. Treating large declarations as heavy only under
overload lets all orderers admit together again once the queue is empty. Several clients still add up, as do a faulty orderer's calls.

## The hint collapsed under a backlog

**Cause.** A hint halved after 256 calls, and was dropped below 4,096 steps. Every call that was queued before the next shortage became known then failed, and its retry declared 32,768 steps,
so an orderer held 42 calls. The longer queue delayed the feedback further.

**Decision.** A hint falls only after one call, the probe, has executed with half of it, down to 512 steps. A call that was queued before the hint rose retries with the hint, and not with eight times its declaration.
In `workloads/orders.json` on four cores, one run each, the old hint completed 2,079 of 6,000 offered tx/s, and the new one 14,486 of 20,000.

**Rejected on paper.** Used steps in each reply would give an exact hint, but change signed bytes, so collections of earlier formats would keep the collapse.
Keeping a hint for 30 s repeats the collapse every 30 s.
