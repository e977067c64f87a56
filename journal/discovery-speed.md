# Discovery under contention

**Problem.** Sixteen clients on one sorted set completed 26 to 90 calls a second. Calls on an invoice counter exhausted their 32 attempts. A call with over 2,048 keys, or with a key from its position, ended as `unknown` on every retry.

## Where the time went

An allocation took 15 to 19 queries, in about eight rounds, and repeated the call about 100 times, each of which decoded the same pages. Every reply costs the client a pairing, and the nodes a block.

The limit is two round trips, one read and one write, so half the rate of the same clients with fixed keys.

`BenchmarkContention`, SDK, with 44 nodes and the clients on three cores of a busy machine. The first two columns are three alternating runs of 128 calls, and the last is one run of 256.

| Calls a second | Before | With changes 1 to 5 | And 6 |
|---|---|---|---|
| Fixed keys | 298-360 | 288-332 | 296 |
| A counter | Some calls fail | 99-101 | 95 |
| Allocate | 16-18 | 54-57 | 60 |
| Receive | 37-40 | 58-66 | 65 |
| Both | 23-26 | 36-40 | 43 |

1. The runs of one discovery share their decoded pages.
2. The first attempt reads a record only if the call uses its value, so a blind write costs no read.
3. The client remembers the names that a function last used with a set, and reads them with the root. Changes 1 to 3 together took allocations to 39-43 a second, at 6.9 positions of the log each, and the client's CPU time from 42 to 15 ms.
4. It assumes that a kind of record which the function has never found is absent. That removes the queries for recalls.
5. It reads each shard at its own position. Under contention, half of the gets had needed a second round to agree on one. Changes 4 and 5 together left 3.6 to 3.9 positions.
6. It reads the farther members' records only if most of the nearest 16 runs lack theirs. That left 3.3 positions, of a possible 3 on two shards.

The changes were timed only in those groups. On 16 cores of a quiet machine, in three alternating runs, allocations rose from 37-44 a second to 131-152 with the SDK and from 37-43 to 111-140 through the gateway. Commands stayed at 26-31.
The new version's runs shared that machine with another deployment, and its SDK calls with fixed keys reached only 363-380 a second there, against 764-928.
That was no regression: alone on those cores, in four alternating runs of 1,600 calls, `BenchmarkContention/SDK/count` reached 536-771 (median 600) at 4721513c, and 591-691 (median 636) at 3a71b64c.

**What stands in the way.** An allocation is still 2.5 times from the limit on those cores. It needs a query on each shard and a write on both, while the client spends about 12 ms, of which the runs take 3.
A receipt needs a second round for its leaf. A command starts without hints. A new lot that precedes the others makes every concurrent order miss, which no spare key can prevent:
with expiries spread evenly over a stock of 300 lots, 12 simulated runs took 1.05 to 1.20 attempts, and one of them was just above 1.2.

**Wrong guess.** The interpreter looked like the cost, since it was half of the client's time. After change 1 the pairings were, so the number of queries mattered more.

**A bug on the way.** Three repeated runs without a missing record counted as proof that substituted records give the right keys. Once blind writes were not read, a key inside a member's record passed that test, and such calls took 1.09 attempts. The test now compares the keys, and they take 1.00.

**Rejected on paper.** Keeping the records themselves would save the read, but would hold purged values, and one user's, in a gateway's memory.

## Counters

Repeating the call on all of its own writes finds nothing, because a guard such as "this order has an invoice" refuses the repetition. So the client carries over one changed record at a time, and calls it a counter if the run then uses a new key.
That also finds a field of a larger record. Sixteen clients take 1.00 attempts. A counter that calls advance by different amounts, with a key only for the start of each range, still needs a discovery function.

## Keys that cannot be discovered

The client says in its list of keys that no attempt can succeed, and executors then record the miss as a refusal. It meets the same outcome record as every other attempt, so an earlier execution still wins.

- Ending the call in the client would say nothing about an earlier attempt, and a gateway could give no final answer.
- Executors could count the used keys themselves, but cannot tell that a key depends on the position.

Discovery had also run every call at position 0, so a key that changes at a deadline in positions was never found.

A model that had not written this found no way to a refusal beside an applied attempt. It tried retries from another client, delayed attempts, an upgrade that moves the home shard, and a pruned refusal.
It did find [refusals of calls that fit](bugs/misread-evidence/discovery-refuses-valid-call.md), and [a retry that stayed unknown](bugs/retry-identity/retry-discovers-denied-key.md).
Prefetches had also stopped at 4 MiB, so a call on 1,000 records of 8 KiB took 489 queries. Their limit now grows by twice the bytes that the calls have used, and that call takes 50.

## Uploads

With 11 nodes and the client on three cores, a file took 18 MB/s (`BenchmarkFileUpload`, one run). The client used 15 ms for each MB, under a tenth of those cores: 45% for one encapsulation for each 16 KiB, which is a rule of the format, and 19% for SHA-256. It was left as it is.
