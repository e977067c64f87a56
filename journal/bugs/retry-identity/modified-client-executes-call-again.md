# A modified client can execute its own call again after an upgrade

**Found by** a model-written review of [forged refusals](../unverified-peer/forged-refusal.md). **It is still open.** A fix exists, at the costs below, and is not built.

**Symptom.** A call executes under version 1 on shard A. Version 2 has its keys on shard B. The client sends the call again under the same idempotency key, and version 2 applies or refuses it.

**Cause.** A client states that it holds [a claim](../../key-ownership.md) from the key's shard, and has found no earlier outcome. Executors trust that statement.

## What a fix must give up

No fix keeps all of these three properties. The third is a choice of format 4, and not a promise.

1. **Independence.** A transaction on one shard executes while another shard's executors are stopped. Blocks execute in order, so a shard that waited would also answer nothing else in the collection.
2. **Partitioning.** A shard does not receive the keys of other shards' single-shard transactions. In a private collection, its cluster has only the digests of their batches.
3. **Compatibility.** Clients of v0.3.0 work in format 4. Their request has one bit for the claim, and no evidence of it.

Let the key K hash to shard B. The modified client takes two steps, and each looks like a step of an unmodified one to the shard that executes it.

| Step of the modified client | A run with unmodified clients and the same input at that shard | So |
|---|---|---|
| It sends the call with K to A, under version 1, and falsely states a claim | A client of v0.3.0 obtains the claim from B, whose executors then stop. It sends the same bytes to A | By 2 and 3, A cannot know whether B has the claim. By 1, it executes the call |
| After the upgrade, it sends the call with K to B, under version 2. B owns K, so no claim is needed | The transaction at A had another key. A's executors stop after the upgrade. A client generates K, and sends the same bytes to B | By 2, B cannot know which key A has seen. By 1, it executes the call |

Execution is a deterministic function of a shard's input, so both steps execute. `TestCallAppliesWhileTheOtherShardIsPaused` has the two runs of the middle column.

| Design | Gives up |
|---|---|
| Every write checks the key's shard | 1. [Measured earlier](reordered-retry-applies-twice.md): with one of two clusters down, 10 of 16 writes to the other failed |
| For 25 hours after an upgrade, a call also checks the shard of each replaced version's keys | 1, and 3, since the client must declare that shard. An added member also lacks the replaced sources, so its executors would disagree |
| The upgrade sends each shard the others' outcome keys | 2. That is 16 bytes for each call of 25 hours in one block, or 58 GB at 40,000 calls per second |
| Every shard continually receives all outcome keys, and an upgrade waits for that | 2. Each shard's storage and work grow with the traffic of all shards |
| A request carries threshold signatures of its claim, and of a fence on each shard that the claim lists | 3, for every untagged key, since a modified client can pose as one of v0.3.0. Each member then verifies a signature for each such write, which a delivery is charged 30,000 steps for. Executors would also need their partners' release keys |

The last design is the one to build. An independent model-written review confirmed the two steps and the next section. It refuted the first version's conclusion that no fix exists, which had counted compatibility as a promise.

## What the client gains

- **No state that an unmodified client cannot reach.** No contract or condition can read an idempotency key. Replacing K in the second step by a new key gives the same records, events and messages.
- **No effect on another client name.** Outcomes are stored by name.
- **No proof that an unmodified client cannot get.** It can prove that version 2 refused a call with K, although version 1 had applied it. An unmodified client gets the same two proofs by waiting until
  the outcome has expired, under every design above. A proof of a refusal therefore holds only for the version that its request names.

## Boundary

Whatever it declares, a client executes a call at most once for each version, and only if no shard of that version's written keys has the outcome. `GetOutcome` lists each execution.
From format 4 on, [false keys](format1-call-with-false-keys-is-refused.md) cause no final refusal.

**Tests.** `TestModifiedClientExecutesCallOncePerVersion` for the boundary, and `TestKnownBugModifiedClientExecutesCallAgainAfterUpgrade`.
