# Fewer writes between executors

## The problem

At 40,000 tx/s an executor of the maker used about one core, more than half of it for messages. With a peer dead, one that had lost half of its CPU time [built a backlog](flow-lanes-trial.md#what-failed) for its whole company.

## What was tried

Each row is one run of [the model](full-size-model.md), and describes the maker's mean executor in three seconds of the peak. A pair is the median / p99 in ms.

| Change, added to the previous ones | Writes/s to other shards | To its own cluster | Cores | From a block's arrival to its share |
|---|---|---|---|---|
| None | 1,329 | 529 | 0.94 | 5.6 / 35.0 |
| The values of a block that causes no release in the company wait for up to 8 ms | 1,091 | 546 | 0.89 | 5.5 / 32.5 |
| Not adopted: up to 16 ms | 1,051 | 538 | 0.87 | 5.3 / 30.5 |
| The partial values of streamed batches leave at most every 8 ms. [Announced sessions](announced-sessions.md) have replaced that | 1,102 | 425 | 0.86 | 5.5 / 30.8 |

Together they save 15% of the writes and 9% of the CPU time. The p99 of one run is within the noise. We had expected to halve the first column.

The collection's next block, a read of it, and any other message to that shard end the wait. A shard that has not received the next block yet can thus delay another by up to 8 ms.

## Not built: sending a later block's values early

A shard could send the values of block n+1 before it has finished block n, if no unfinished transaction may write them. A stalled shard would then catch up without a round trip per block.
In `pinegate`, the keys have a Zipf distribution. By our estimate, a block of the maker has about 12 keys in its cross section and 180 written balances, so only one block in six would qualify.
Wrong early values from two honest executors would also be accepted, so the check would have to cover every system record that a block can write.
