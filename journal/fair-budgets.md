# Sharing a block's budgets among clients

## Problem

The load, write and reply budgets were spent in log order. One client that read 64 large records therefore made every later
transaction of the section fail, and in the cross section it could do so after its revocation. A transaction that alone needed
more than 16 MiB was retried until the SDK gave up. `internal/executor/fairness_test.go` reproduces each case.

## Options

| Option | Result |
|---|---|
| Send every key's size, and let each slice decide | Not built. Learning a size reads the value, and a block can declare about 800,000 keys |
| Assign each key to the lightest client that declares it | Not built. An attacker with few large keys becomes the owner of its victim's key |
| A pool in log order, then an equal share of a reserve | Built first. It protects small transactions, but a large one behind a greedy client never ran |
| Equal shares first, then the pool from a client that the height selects | Chosen. Each of k heavy clients gets the whole pool in one of k blocks |

A section that fits in the pool takes the old path, so the division costs nothing under normal load.

## Wrong guesses

Model-written reviews and load tests found these after the first version had passed its own tests.

- The two halves of the fault were tested apart. Together they still starved the victim, which led to the rotation.
- A key's need was merged over the section. One reader of the same keys thus turned another's 110 existence checks into 27 MiB
  of loads. A value can now be loaded without its data, and each transaction is judged by its own need.
- With many heavy readers no share held one value, so only 9 of the 16 MiB of replies were used. Results that exceeded their
  reservation were charged although they are never sent. Unused shares now return to the pool.

## Revoked clients

A block is planned before its parent has executed, so the plan cannot know the revocations. Execution plans the block again if
it finds a revoked signer. A lagging executor may already have requested values for the first plan, so exchanged values say
which plan they belong to.

## What remains

Shares are per client key, so a company that issues many keys gets many shares. The rotation follows the height, which the
leader knows: a faulty leader can order a victim's retries only into blocks in which another client has priority.
