# Suspicions that no test has decided

Models noted these while they tested or changed the code after v0.3.0. Unless an item says "seen", it rests on reading. [The known issues](../docs/known-issues.md) have the confirmed bugs.

## Results and stored data

- An inconsistent record that a committed query or transaction reads stops the executor, which keeps its store. No trigger is known.
- If v0.3.0 certified a snapshot from an index with an exposed claim, upgraded executors cannot serve or install it, and one that recomputes it stops as diverged.
- A base that v0.3.0 installed has no chunk list, so its recovery needs one executor with intact tables. One that it installed during an addition makes `export-state` refuse.
- The rebuilt index regains expired entries until the next merges, which may fill a small disk.
- After a rollback, v0.3.0 ignores the `salvagedsnapshot` files in its erasure report.
- Seen once: a history check with a rolling upgrade reported violations from one message. They fit the checker's warning of a gap in its feed, which nobody confirmed.
- Seen once: with a retention of 20 s and a closed dependency, backups in the right order did not restore.
- A restore trusts a report's position, so one faulty report near 2^53 may use up a collection's positions.
- A copy of a company directory of v0.3.0 has no `IDENTITY`, so its first update makes it count as the original.
- A manifest that is shortened exactly before the record of a flush may give a backup that opens and lacks that table.
- Seen: a backup of a stopped executor accepts a changed bit in an old `bundles` segment or a `chunks` file, and takes one near the end of the value log for a torn write.
- A killed `node export-state` leaves `OUTPUT-store`, with plaintext that no erasure report counts.
- `loadRecordPage` continues below a peer's installed base with salvaged records, so a transfer may choose a base that no peer has, and fall back to the latest.
- A dependent in format 2 has no timed checkpoint, and may delay its dependency's erasure by about 16 hours per base.
- A voter verifies a change's signatures, but not that its company still approves it, so a faulty leader may commit a superseded seat.

## Clients

- A relay of v0.3.0 asks for attestations without checking the destination, so it may keep messages from being refunded. With two signers, one that closes alone may too.
- A handler that puts `verdict["id"]` in a message that it sends again gives new variants each time, so its rejections may never end.
- `export-verdicts` and `import-verdicts` run under one `--timeout`, and a repetition starts at the first verdict. `close --check` may count too few open messages after an error.
- Seen: a feed or a mirror ends with `expired` if the clocks step forward by 580 s during its query.
- Seen: a change of the users file during the provider's outage gives JWTs 503 at once.
- Seen: at a lag of 38 s, a small dependency read took 39 to 129 s.

## Members and operations

- With a dependency that is written only every few seconds, a voter may notice a long lag later than its leader, and complain.
- A slow cluster whose first release takes over 15 s counts as stopped, and requests no slowdown. Frequent requests for slowdowns show more of a cluster's load to partners.
- In the simulator, a very slow executor stayed ready at block 0. Its timers wait behind its messages there, which those of a real node do not.
- One filter that acknowledges nothing may hide an executor's hung disk. Seen once: a voter whose clock stepped within 2 s of a correction stayed ready.
- Sixteen retentions that a partner never matches may keep a seat's replacement from being offered.
- A standby whose partners are over about 500 ms away may order no read.
- Beside orderers of v0.3.0, a modified client's flag for stale reads may leave its batch without a certificate until it expires.
- Seen: a backup of a stopped node holds its lock, so that node's start fails with "already running".
- Seen: with a seat down, a partner's `move-seat` makes that company's dependency reads wait.
- Seen on saturated cores: emptied orderers needed over 60 s after changes of members, and receipts once resumed 36 s after readiness.

## Changes that no independent test has tried to break

Only read: the narrower work window (e2b94466), the refutation of a forged chain, `apply` at a node of v0.3.0, a partner's repeated manifest, the trace's bound on lookups, the scan for late copies,
the PostgreSQL mirror's locks, and the company directory's identity. Not tried: an added member's wait for history, the skipped revision of a lost update, the fix of overloaded voters under a CPU limit,
the audit during pruning, and the repairs that followed the last tests of transfers (07440afc), readiness (3ef4f7e3), abandoned collections (d3c8f11c), late answers (365d1d4b), standbys, shared tokens, slow disks (3431d8c8), and lost requests for a base with the stored heights of its readers (1bdd8fc7).
