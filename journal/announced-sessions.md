# Sessions that are derived before a block needs them

## Problem

We followed the critical paths of 25,551 certifications in the traces of all eight companies of [the second trial](second-trial.md), with `experiments/trial/explain_tail.py`.
The three companies that we had read before were the quiet ones. Cells are mean ms.

| Wait | Certifications at 40 to 60% | At 90 to 99% | The slowest 1% |
|---|---|---|---|
| Session keys | 0.7 | 5.6 | **11.5** |
| Deliveries, from the orderers to the executors | 2.2 | 5.0 | 7.0 |
| Executing and signing | 1.9 | 4.9 | 6.5 |
| The message with the share, with the filter's own stalls | 1.6 | 2.8 | 4.8 |
| Messages with values | 1.3 | 2.5 | 3.6 |
| Total | 7.9 | 21.1 | 33.6 |

The first row is an upper bound: it also counts an executor's stall during which any partial value arrived.

A client starts a new session every 16 KiB, and its keys need the values of all three executors, or a timeout of 2 ms and a round trip for a proof. An executor derived a session between the delivery and the
execution of a quarter of the blocks of the private collection and of `all`, and of up to a tenth of the others. Such a block took 2.6 ms at the median instead of 0.6, and a cross section waits for that in any of four shards.
Streaming hides little of it, since most shared batches first reach the executors with their block. With a peer dead, the healthy executor also waited for the starved one, for 10 ms at the median and 322 at the p99.

## Options

| Option | Result |
|---|---|
| Always send a proof, and use the first one | Not built. It removes the wait for the slowest peer, but not the message, and triples the cost of a session |
| Longer sessions | Rejected: 16 KiB bounds what a leaked key opens |
| **A submission announces a later session** | Kept. No block waits, and the executors derive the sessions of 50 ms together |
| The announcement in the envelope | Rejected: the envelope has no room in format 4, and orderers could link a process's sessions. Earlier formats skip a field in the ciphertext |

One announcement per submission at most doubles the sessions that a client can make the executors derive. Only an authentic submission of a committed block counts, so a faulty filter gains nothing.

## Measurements

`experiments/fullsize` ran 3 s of `pinegate`'s peak with two seeds. It charges the messages of sessions, but not their arithmetic. Cells describe the maker's mean executor, and a pair is the median / p99 in ms.

| | Writes/s; to its own cluster | Cores | From a block's arrival to its share | Private transactions |
|---|---|---|---|---|
| Without announcements | 1,686; 330 and 1,698; 339 | 0.81, 0.81 | 4.9 / 26.3 and 5.4 / 35.3 | 96 / 154 and 117 / 206 |
| With them | 1,433; 84 and 1,432; 85 | 0.73, 0.73 | 3.7 / 19.3 and 4.1 / 29.1 | 89 / 147 and 110 / 198 |

On 352 machines, the maker's median executor then took 3.2 / 9.6 ms from a block's arrival to its share, against 4.0 / 14.4 in the second trial, at 424 and 403 blocks a second.
Those are first runs on different machines, and the later build also had [queued blocks](queued-blocks.md).

On a quiet 32-core machine, `one-shard` at 5,000 tx/s took 1.0 to 1.1 ms from a block's arrival to its share, and v0.4.0 1.5 to 1.7, in three alternating runs.

The values of streamed sessions no longer [wait for a shared write](deferred-values.md). With that wait, the executors took 17.7 to 20.9 ms for a block at 120,000 tx/s, and without it 17.9 to 19.5.

## Wrong guesses

- **That the number of announced sessions may shrink once their lead is twice the aim.** A lead shows the queue's length of one lead earlier, so the length oscillated and the lead fell to 180 ms. It now shrinks from four times the aim.
- **That a late value is late.** Executors end their periods by their own clocks, so a healthy peer's value can come 50 ms after the others have used proofs. It now still ends that peer's absence.
