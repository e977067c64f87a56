# One shard owns each idempotency key

## Problem

A key that was reused for records on other shards [executed twice](bugs/retry-identity/reused-key-executes-on-other-shard.md) if the two
uses were concurrent, or if the first shard was silent. The SDK's search of all shards cost a round trip and a query for each
shard, and still guaranteed nothing. Detection of every reuse, independence of shards and shard-local writes cannot all hold.
Format 3 gives up the second, and only for keys that the caller chooses without a tag.

## Design

The *owner* of a key is the shard to which it hashes. The first record under the key on that shard decides which transaction has it.

1. A transaction that checks the owner anyway writes that record itself, as its outcome. The SDK redraws a generated key until that holds.
2. For any other transaction, the client first submits a *claim* to the owner: the key, a digest that no contract version changes,
   and the replying shard. The claim takes the outcome's slot.
3. The request then states that it holds a claim. Without that statement, executors answer `key_not_claimed`.
4. If the claim is refused, the client copies the holder's claim to the replying shard, and sends the transaction there for its refusal.

## Safety argument

Among clients that follow the protocol, at most one transaction executes under a name and a key, and only once.

- **Two transactions.** Each executes only after the owner's record has its digest: it either checks the record itself, or
  holds a claim. No write changes the digest of an unexpired record.
- **One encoding twice.** It finds its outcome on its replying shard, as in format 2.
- **Two encodings of a call.** Only installed versions execute, so the earlier encoding executed before the upgrade. It had
  then written its outcome on the owner, or added its replying shard to the claim. The sender of the later encoding knew of the
  upgrade before it claimed, so its claim returns that shard, and its query finds the outcome. If the later encoding checks the owner
  and is sent without a claim, it meets the record and does not execute.
- **Expiry.** A client signs copies for at most 10 minutes after it started a claim, and the claim lasts 10 minutes longer than an outcome.
  Every later claim, granted or refused, extends the owner's record.
- **The format change.** Outcomes of format 2 have no record on the owner. While one may be unexpired, the client sends a
  transaction only after all shards have answered a search that it started in the knowledge of format 3. A copy that was sent under format 2
  and ordered after the change states no claim, so it executes only if it checks the owner. Such a copy can still execute beside a
  concurrent use that executed under format 2; both then began under the rules that allow this.
- **A false statement** in step 3 lets a client execute twice under its own name, which it could also do with two keys. The
  result of a claim has no proof, and each refusal comes from the replying shard. That was wrongly taken to exclude [a forged refusal](bugs/unverified-peer/forged-refusal.md).
- **Replay of format 2.** A claim is a separate message, which is decoded only from bytes that are no valid transaction, and
  format 2 answers it with `malformed` as before. The statement is a prefix that format 2 skips as an unknown field.

## Options and wrong guesses

These were compared by argument, except where a test is named.

| Option | Why not |
|---|---|
| Make every write check the owner | [Tried earlier](bugs/retry-identity/reordered-retry-applies-twice.md). Most writes become cross-shard, and a stopped shard stalls the executors of all others |
| Return the refused claim as the receipt, which saves two round trips of a refusal | A client that skips the claim would have proofs that one transaction both applied and was refused |
| Fence the replying shard after a refused claim, as the search does | The holder may not have executed yet. Two concurrent uses on one shard would then both be refused. `TestRefusalOfReuseDoesNotStopTheKeysHolder` has that schedule |
| Let a rejected call fence all shards without a claim | The first version did, and stopped the holder in the same way. Modelling refusals for the promise checker showed it |
| Trust clients to claim, with no statement in the request | A copy that outlasts format 2, or an older SDK, would execute without a claim |
| New fields in `Transaction` and `CertifiedRequest` | Format 2 skips an unknown field of any wire type, and a declared field rejects the wrong one. A client could make old and new executors disagree |
| Let the claim pin one shard that every encoding of a call checks | It would replace the fences of a rejected call, but format 2 still needs those, and the pin would have to be part of the signed transaction |

The same lookup now serves retries across contract upgrades. The SDK no longer runs the replaced versions' key functions for
each call in the 36 hours after an upgrade, but only after it has found an outcome.

## Cost

[The earlier runs](earlier-runs.md#idempotency-keys) have the comparison with the search. A chosen key still takes two round trips, unless it has a tag or
happens to hash to a checked shard. One round trip would need the first option above.

The worst gap of the first version was in the 25 hours after the format change, where it searched, claimed and sent in sequence. In simulated
time, with three shards, a write with a chosen key took 45 ms, against 30 ms under format 2 and 15 ms with a generated key. The claim now runs beside
the search, and a tagged key skips it, which gives 33 ms for both. A call still claims afterwards: if it held the claim of a used key, no fence
could refuse its later version on the key's shard.

## Review

An independent model-written review found no counterexample, by reading and with 200 keys under concurrent uses, timeouts and upgrades.
A shorter form of that test is `TestRandomUsesOfKeyDuringUpgradesExecuteOnce`. It found that `Resolve` of a generated key searched all
shards, and that the manual omitted the reservation by a write that is not sent. Both are fixed.

## The client in a proof

The commitment of a reply named the key that signed the answered copy. A later profile with the same name and a lesser role
could therefore repeat an approver's payment, and get a valid proof that named its own key. An outcome now stores the executing
client's key, and the reply to a retry commits to that. An outcome of format 2 has none, so the proof of its retry names no client.
A block of format 2 keeps its signed bytes, and so the fault.

The key adds 34 bytes to each outcome record. An 8-byte fingerprint would detect another profile too, but could only withhold
the proof. A company that has replaced a lost profile needs exactly that proof, so the record has the whole key.

## A fence named the retrying client

Only outcome records got the executing client's key at first, but the fence of a call that an upgrade refused holds a result too. The promise check
found two proofs of one such refusal with different keys, once in 54,380 calls. The fence now records the key (`TestRetryOfFencedCallNamesTheRefusedClient`).
