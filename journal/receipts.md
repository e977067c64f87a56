# Receipts and the SDK

Only one design of each part was built. The alternatives below were rejected by reasoning, not by measurement.

## What a reply must be bound to

`Receipts.submission_id` is outside the Merkle tree, so an orderer can present any reply as the answer to any submission.

| Binding | Counterexample |
|---|---|
| The session key alone | The orderer swaps the replies to two submissions of one session. |
| Also the transaction digest (the first plan) | Every member's executors can derive the session key. A member submits the same bytes in the client's session under its own credential. That is another idempotency record, so it can be refused while the client's copy applied, and the digest matches. |
| The whole signed request (chosen) | None found. |

The salts derive from a hash of the signed message and the signature. The signature travels only encrypted and covers the
encapsulation, so it serves as the secret: no nonce is added to the request, and no salt to the reply. The client knows
the transaction digest, so it left the reply's plaintext too (34 bytes); the commitment still covers it.

Anyone with a collection's public key can obtain a "not executed" reply, so that reply carries no dependency vector.

## Cost of the commitment

A private collection has about 20 dependencies. Salting and hashing each entry per reply takes about 60 hashes. Instead
the entries form one Merkle tree per vector, and a reply commits to its root under its own salt: one SHA-512 for four
salts, and five SHA-256. The tree's seed is a MAC of the vector, not of the block height, so a retry that returns an old
vector gets the same tree. The price is 18 bytes per reply, and that opening one entry shows the number of entries.

The client first cached the last root per session. With thousands of identities each session sees a new vector almost
every time, so the cache is now per collection. The gain was not measured.

## Retries on silence

A timeout per submission resends everything pending when a cluster stalls, and each copy takes a log position once it
resumes. The SDK borrows TCP's RACK rule instead: an overdue submission is resent only if one sent later was answered.
Without that evidence one probe goes out per quarter timeout. `TestStalledClusterCausesFewRetries` requires at most 20
retries for 100 submissions in a stall of 2 s.

Staying with the orderer that a failover chose was rejected: a rolling restart would leave every client on one orderer.
Penalties expire instead, and traffic returns to the preferred one.

Wrong guess: `result_too_large` was taken to be a property of the submission, so a lone transaction was not retried. It is
a budget of the block, so the SDK now also waits for a later block.

## Sessions

Each identity has its own HPKE session per collection, for 10 minutes. One session per process would save every executor
a key agreement per identity, but a load generator would then cost the ledger less than the clients it stands for.
Format 2 reversed this, since a session now ends after 16 KiB; see [submission-format.md](submission-format.md).

## Measurements

`go test -run xx -bench . -benchmem ./internal/contract ./internal/submission ./client`, three runs each, on 32 virtual
cores that other jobs oversubscribed (load average 85 to 300). All times are therefore upper bounds.

| Step | Time | Allocations |
|---|---|---|
| Parse and execute a two-key transfer | 1.1 to 1.2 us | 15 |
| Executor: open a submission of one transaction, caches warm | 2.6 to 2.8 us | 16 |
| Executor: seal a reply | 2.0 us | 8 |
| Client: sign and encrypt | 19 to 21 us | 16 |
| Client: open a receipt, without the threshold signature | 2.6 to 2.9 us | 10 |

`BenchmarkIdentities` (2,000 identities, one signature per transaction, no TLS, a mock executor in the same process) gave
77,000 to 86,000 tx/s at a load average of 85 to 165, 42,000 to 50,000 at 210 to 285, and 19,000 to 30,000 while it rose
to 307. It uses about 130 us of CPU per transaction; the SDK's workers and the mock executor each take 35% of the
profile, and the garbage collector 18%. The target of 100,000 tx/s per process has not been measured on an idle machine.
