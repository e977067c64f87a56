# Suspicions that no test has decided

Models noted these while they tested or changed the code after v0.3.0. Unless an item says "seen", it rests on reading. [The known issues](../docs/known-issues.md) have the confirmed bugs.

## Results and stored data

- An inconsistent record that a committed query or transaction reads stops the executor, which keeps its store. No trigger is known.
- If v0.3.0 certified a snapshot from an index with an exposed claim, upgraded executors cannot serve or install it, and one that recomputes it stops as diverged.
- A base that v0.3.0 installed has no chunk list, so its recovery needs one executor with intact tables. One that it installed during an addition makes `export-state` refuse.
- The rebuilt index regains expired entries until the next merges, which may fill a small disk.
- After a rollback, v0.3.0 ignores the `salvagedsnapshot` files in its erasure report.
- The scan for copies assumes that a submission lives at most an hour. The orderers of v0.3.0 admitted longer ones from a modified client.
- `checkCells` may import a CSV row with an unquoted separator and an empty last cell with shifted columns.
- A restore's `mayReadBelowBase` compares raw timestamps, so a clock that was behind may let a plan accept too early a checkpoint.
- Reads do not wait for a hold of versions, so the hold must commit within one retention.
- An orderer whose pending restore plan is replaced by one without a restart may keep its abandoned blocks.
- `LOG-TAIL` is not rewritten. An erasure relies on later syncs to overwrite its copies of small batches.
- A standby takes one partner orderer's word for the latest block, and a partner that has pruned the requested blocks answers as if it had none.
- A closed source that returns goods under different IDs, and is then restored and approved again, may double them.
- Seen once: a history check with a rolling upgrade reported violations from one message. They fit the checker's warning of a gap in its feed, which nobody confirmed.
- Seen once: with a retention of 20 s and a closed dependency, backups in the right order did not restore.

## Clients

- `watchAccess` compares only the user, so a request in progress continues under a profile that a narrower one has replaced.
- Behind nginx, a broken stream may look complete to a client that speaks HTTP/1.0.
- A relay of v0.3.0 asks for attestations without checking the destination, so it may keep messages from being refunded. With two signers, one that closes alone may too.
- The first start of a PostgreSQL mirror alters its tables, which may deadlock with readers.
- A trace of the example follows nested containers one at a time, so a partner's long chain of them may delay it by minutes.
- Seen: a named pipe as a token file blocks the gateway's reloads. The retry of a refused call gets 403 once an upgrade has moved its keys outside the user's prefixes.
- Seen in the simulator: a retry's `history_pruned` reaches the client with the earliest position 0.

## Members and operations

- `TestRandomMembershipSequences` has no log retention, and its relay submits no departure.
- Members that have omitted each other may wait for each other's blocks for good, if their last finalizations differ and they still share a large dependent.
- An origin forms a further batch for the retry of a submission that it already holds.
- With a dependency that is written only every few seconds, a voter may notice a long lag later than its leader, and complain.
- A slow cluster whose first release takes over 15 s counts as stopped, and requests no slowdown. Frequent requests for slowdowns show more of a cluster's load to partners.
- Seen: while its only peer lags, an honest executor repeats its releases, and is reported as `abnormal`. In the simulator, a very slow executor stayed ready at block 0.
- Seen: with a seat down, a partner's `move-seat` makes that company's dependency reads wait.
- Seen: an orderer without a quorum counts as backed up. States from before a rollback pass `collection upgrade`. A rebuilt record of a client omits its prefixes.
- Seen once in 453 audits: one that ran during pruning accused an honest, rebuilt orderer of a former seat. `ReadCertifiedHeaders` reads without a snapshot.
- Seen on saturated cores: emptied orderers needed over 60 s after changes of members, and receipts once resumed 36 s after readiness.
- `keepKnownKeys` keeps a partner's earlier keys for good if that partner published a replacement and then lost it with its directory.
- `node apply` at a running node of v0.3.0 checks no link.

## Changes that no independent test has tried to break

The staging rule of format 4 for a shard that holds only a key's claim; the repairs that followed the tests of transfers (fe9c67c2), isolated reads, backups and retries (3631017b);
the narrower work window (e2b94466); the refutation of a forged chain; an added member's wait for history; and the skipped revision of a lost update.
Only read: the fixes of the gateway's JWTs, the contract test runner, the example and `--encoding`, and the erasure report beside a backup or a damaged store.
The 30-day hold after a closure, and a closed copy's approvals and forwarded verdicts, have had no second reader.
