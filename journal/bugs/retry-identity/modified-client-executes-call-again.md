# A modified client executed its own call again after an upgrade

**Found by** a model-written review of [forged refusals](../unverified-peer/forged-refusal.md).

**Symptom.** A call executed under version 1 on shard A. Version 2 had its keys on shard B. The client sent the call again under the same idempotency key, and version 2 applied or refused it.

**Cause.** A client states that it holds [a claim](../../key-ownership.md) from the key's shard, and has found no earlier outcome. Executors trusted that statement.

**Fix.** From format 4 on, executors record a call's result only if the transaction has checked the home shard of every encoding that may have an outcome. For 25 hours after an upgrade, they rebuild
the transaction's keys under the replaced versions. If its earlier home shard is unchecked, they answer `client_too_old` with that shard, and the SDK repeats the call as a cross-shard transaction whose request names it.
The shard is outside the transaction's digest, so a retry keeps its identity. Where executors cannot compute the shard, they require all.

**Why that suffices.** A recorded result has confirmed keys, or has checked every shard. Its outcome is on its home shard, which is a function of the operations and the installed versions.
Every later encoding computes that shard from the log, and reads it in the log's order. The home shard is required, and not any written one, since a client's own claim can keep the copy of an outcome from another shard.

## What a fix must give up

No fix keeps all of these three properties. This one gives up the first and the third, but only for the calls whose keys have moved, and only for 25 hours.

1. **Independence.** A transaction on one shard executes while another shard's executors are stopped.
2. **Partitioning.** A shard does not receive the keys of other shards' single-shard transactions.
3. **Compatibility.** Clients of v0.3.0 work in format 4. Their request has one bit for the claim, and no evidence of it.

Let the key K hash to shard B. The modified client takes two steps, and each looks like a step of an unmodified one to the shard that executes it.

| Step of the modified client | A run with unmodified clients and the same input at that shard | So |
|---|---|---|
| It sends the call with K to A, under version 1, and falsely states a claim | A client of v0.3.0 obtains the claim from B, whose executors then stop. It sends the same bytes to A | By 2 and 3, A cannot know whether B has the claim. By 1, it executes the call |
| After the upgrade, it sends the call with K to B, under version 2. B owns K, so no claim is needed | The transaction at A had another key. A's executors stop after the upgrade. A client generates K, and sends the same bytes to B | By 2, B cannot know which key A has seen. By 1, it executes the call |

| Other design | Why not |
|---|---|
| Every write checks the key's shard | [Measured earlier](reordered-retry-applies-twice.md): with one of two clusters down, 10 of 16 writes to the other failed |
| Every call checks all shards for 25 hours after an upgrade | Stops clients of v0.3.0 after every upgrade, and makes each shard execute all calls |
| The upgrade sends each shard the others' outcome keys | That is 16 bytes for each call of 25 hours in one block, or 58 GB at 40,000 calls per second |
| Every shard continually receives all outcome keys | Each shard's storage and work grow with the traffic of all shards |
| A request carries threshold signatures of its claim, and of a fence on each shard that the claim lists | Stops clients of v0.3.0 for every untagged key, at all times. Each member verifies a signature for each such write, and executors need their partners' release keys |
| The client computes the earlier shard before it sends | Saves a round trip, but every client would load and run the replaced versions after every upgrade |
| An added member gets the replaced sources | The manual promises that it does not |

The first version of this note concluded that no fix exists, because it counted compatibility as a promise. An independent model-written review refuted that.

## Cost

For 25 hours after an upgrade, each call that writes runs one more key function for each replaced version. With one, a call that writes two records took 623 steps instead of 394,
and 10.6 to 14.9 µs instead of 6.4 to 8.4 µs, in three alternating runs of package `contract` at a load average of 80. No deployment was timed. A call whose home shard has moved takes two more round trips, is cross-shard, and waits while the earlier shard is down.
One of those is a query of that shard. The first version lacked it, and a model-run test showed that one call then stopped its healthy shard. The second also queried shards that had just answered the same call, which `TestContracts` caught. The 25 hours are log time, as for outcomes, and so last longer in a quiet collection.
A client of v0.3.0 cannot send such a call. After a join, or the ninth upgrade in that time, this applies to every call of the contract that writes. Executors keep up to 8 replaced programs of each contract in memory.

## What remains

- Format 3 is frozen, and only executors can stop a modified client. There, it executes a call at most once for each version.
- A false claim still lets a client use one key for two different transactions on two shards, as it could use two keys. The second shard can then answer the first transaction with `idempotency_key_reused`, whose proof shows no request.

**Tests.** `TestModifiedClientExecutesCallOnceFromFormat4`, `TestOldClientIsToldToUpgradeOnlyIfTheKeysOfItsCallHaveMoved`, `TestCallAppliesWhileTheOtherShardIsPaused`, `TestMembersAgreeOnCallsOfAContractThatWasUpgradedBeforeAJoin`,
`TestCallRequiresTheHomeShardsOfRecentlyReplacedVersions`, `TestCallRequiresAllShardsIfAReplacedHomeShardIsUnknown`.
