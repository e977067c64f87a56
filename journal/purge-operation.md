# The purge operation

A purge is a delete that hides the key's earlier versions at once. The retention of versions deletes their bytes later.

| Wire form | Verdict |
|---|---|
| A new kind of operation, or a flag of `Delete` | Formats 1 and 2 skipped those fields, so a committed block could replay differently |
| **A `Delete` without a key, with the key in a new field** (chosen) | It was always malformed |

## Safety argument

1. **Authorization.** Admission requires the role `purger` in an issued credential, never a user's, and the right to write the key. Execution requires the company in the block header's policy, which all members approved.
   Every shard has both inputs, and so reaches the same verdict.
2. **Determinism.** The key's shard writes two system records: one under the key's hash, and one for its last purge. A query reads both as of its horizon,
   which for a dependency is the recorded position. No transaction reads them, and no stored version or digest changes.
3. **Cost.** A query looks up a key's marker only for a version older than the shard's last purge, so a live feed pays one lookup per page.

## Two bugs that the promise check found

| Bug | Cause | Fix | Tests |
|---|---|---|---|
| After `purge K, put K V` in one transaction, a mirror kept K's earlier values and events for good | A feed has only a key's last value in a transaction, so it showed a plain write | A transaction in which an operation may write a key after its purge is malformed, and so not sent. Every applied purge therefore leaves its key absent, and is in the feed | `TestNoOperationWritesKeyAfterItsPurge`, `TestMirror` |
| A purge's receipt always withheld its request, so nobody could prove an erasure | The check for the normal encoding discarded unknown fields, which hold the purged key | The check rebuilds each purge from its key alone, so any further byte still withholds the request | `TestOnlyMinimalEncodingOfPurgeIsNormal`, `TestMirror` |

A flag on a write that has a value would also fix the first, but every consumer of a feed would have to handle it. The new rule changes no released format,
since a purge was malformed there in any position. It depends only on the transaction's bytes, so all shards agree.

## What stays visible until the erasure

A stored outcome does not say from which keys its values come, so the client that got it can get it again. A shard without the purged key still returns a transaction's events.
The SDK drops them if it sees the purged write, which a feed of another prefix does not.

## The mirror

A purge arrives as a flagged delete. In the same SQL transaction the mirror sets the key's older values to NULL, and deletes their transactions' events. SQLite overwrites freed space, and the mirror then truncates its log.
