# Keys that depend on records

**Problem.** A key function sees only the arguments, so `ship(pallet)` could not find its own units. The application read the tree and passed every key, and each rule had to check that list.

**Decision.** A contract permits prefixes, the client lists keys under them, and a call that uses an unlisted one does not execute. Planning still sees a plain list of keys.

The hard part is at most once. The SDK's handling of retries, claims, fences and upgrades assumes one encoding for each set of versions. So the list is no part of a transaction's identity:
the canonical digest, the home shard and the outcome shards come from the encoding without it. Every attempt then meets one outcome record, and that handling did not change. Discovery is a loop around its one send.

- A repetition returns the stored result after admission has checked only the repetition's own keys. A narrower credential of the same name could have listed none. Each prefix therefore counts as a static read of the key with that name,
  which the existing checks of prefixes, scope and dependencies cover. The cost is that the prefix's shard takes part in the call; a prefix with a `{tag}` avoids that.
- Lookups have a fixed charge, and the protection is checked before the list, so no result depends on spare keys.
- The reply's Merkle leaf keeps the digest of the whole encoding. With the static digest, a crafted transaction that is malformed in format 4 would have replayed to other bytes.

`TestSixteenClientsAllocateWithFewAttempts`, in simulated time with 16 clients and 64 orders from one stock, 20 runs:

| The scan of the discovery function | Attempts for each order |
|---|---|
| 1 lot, doubled after each miss | 2.9 to 3.1 |
| 32 lots | 1.00 |

**Rejected on paper.**

- Executors could name the missing key in the reply. That reply records nothing, so a replayed submission would keep revealing data. The SDK instead runs the call itself after a miss.
- Discovery only by running the call took a round trip for each key, 2,000 for a pallet, until [speculative runs](sorted-sets.md) prefetched them.
- Putting the keys into the call's own list, and matching retries on the unbound digest, would make every attempt another encoding with its own outcome shards.

## Review (model-written)

The argument for at most once held on reading: the list changes neither the outcome record, nor the shards that check it, nor a claim's digest, and a generated key never moves after its first attempt.
A list that makes a refusal final withholds the request from a proof. In format 4 a list is malformed before planning, as in v0.4.0. Each listed key and each prefix passes the checks of a user's rights.
Random simulator runs that start in format 5 now discover the destination of each contract call, with a spare key: 500 seeds made 1,272 such calls across upgrades and faults, and passed.
`test/promises` has no such call, and none has been tested beside a `send`.
