# Suspicions that no test has decided

Models noted these while they tested or changed the code after v0.3.0. Unless an item says "seen", it rests on reading. [The known issues](../docs/known-issues.md) have the confirmed bugs.

## Results and stored data

- An inconsistent record that a committed query or transaction reads stops the executor, which keeps its store. No trigger is known.
- If v0.3.0 certified a snapshot from an index with an exposed claim, upgraded executors cannot serve or install it, and one that recomputes it stops as diverged.
- A base that v0.3.0 installed has no chunk list, so its recovery needs one executor with intact tables. One that it installed during an addition makes `export-state` refuse.
- The rebuilt index regains expired entries until the next merges, which may fill a small disk.
- After a rollback, v0.3.0 ignores the `salvagedsnapshot` files in its erasure report.
- Seen once: a history check with a rolling upgrade reported violations from one message. They fit the checker's warning of a gap in its feed, which nobody confirmed.
- The unfinished output of a killed `node export-state` has the exported records until the command is repeated.
- Seen once: three members approved a version with a new prefix, which was not installed. A write without a receipt may have used that prefix in the approval's block, as the manual allows.
- `node restore` marks an executor as recovering only in the collections of its configuration, and not in one that only a newer backup has.
- A dependent in format 2 has no timed checkpoint, and may delay its dependency's erasure by about 16 hours per base.

## Clients

- Events that a mirror of v0.3.0 adds after another mirror's upgrade have no event keys, so a purge may miss them once their owner has deleted the history.
- Seen once: a history check reported that a removed member's mirror lacked a later write. That checker has one history for both copies, and a separate run showed the same for a correct mirror of a closed copy.
- The retry of a transfer scans for its message, and so may wait for an unrelated shard of the source.
- The example's trace lacks the recall of a case's lot if the case was commissioned before the packing. Overlapping periods in containers may make its work quadratic.
- Seen: the upgrade of a v0.3.0 mirror blocks new readers until running reports end.

## Members and operations

- `audit --height` may report a block as deleted that only the first orderer has pruned. An unstarted collection may fire `CordonCollectionStalled` for good.
- Seen: after the recovery of a directory from before an addition, executors refuse updates until `change-members --add` is repeated, which no message says. The plain sequence, with one lost update, does not show it.
- A dependent with two omitted members lets an approver erase. If it then adds a third, they may read the erased position until a split commits.
- A member that is added to a dependent after a split may see which members the foreign dependency has omitted.
- Beside a dependent with a split, the backup of a rebuilt executor may not restore with a slightly older one of the orderers.
- Seen once: after a backup by v0.3.0 of a later node, `backup verify` calls its report damaged or outdated.
- Seen once: with a directory and key backups from before `accept`, a plan said that nothing is lost, and a lost executor then refused its update.
- If an idle node cannot create its probe's file on a full disk, it may not probe until it restarts.
- A rebuilt executor needs a checkpoint or a tagged block of each dependent, so a partner's outage may keep it not ready.
- A removed member's orderers may count as witnesses for a standby that is still in the old epoch.
- Seen once: a shared collection stalled after a partner had lost a published replacement and replaced another orderer, while its `apply` reported a working node.
- Seen once: `apply` reported a working executor whose syncs took 3 s. After a start, an executor can be ready for 5 s before it checks its links to its peers.
- Seen: beside orderers of v0.3.0, an orderer without any seat notices no wrong clock. Those orderers also refuse a restore's suspension of clients. They no longer connect, so neither can recur.
- `company recover` may miss a certificate lifetime that only executors had.
- With a dependency that is written only every few seconds, a voter may notice a long lag later than its leader, and complain.
- A slow cluster whose first release takes over 15 s counts as stopped, and requests no slowdown. Frequent requests for slowdowns show more of a cluster's load to partners.
- Seen on saturated cores: emptied orderers needed over 60 s after changes of members, and receipts once resumed 36 s after readiness.

## Decided since

- A newcomer that had joined, and recovered an earlier directory, was still asked to join, and could not rotate its authority key. The recovery now deletes the keys of that addition: `TestRecoveryEndsAnAdditionThatTheNodesHave`.
- Rebuilt executors do [stay not ready](bugs/coupled-progress/unstarted-dependent-delays-transfer.md#with-all-peers-up) beside a collection that a partner has not started.
- `collection upgrade --check` now names the abandoned collections that the approval closes.
- A `chunks` file of 0 bytes passes a backup's verification, as an absent one does. That is no bug: the file only repeats what the store has, and the scrub notices it.

## Changes that no independent test has tried to break

Only read: the refutation of a forged chain, the scan for late copies, the slowdown's step (fe1d378d), and the hard links and revision tags of a company directory (7f7aa5ee).
The tests did not reach, or could not confirm, the triggers of late answers (365d1d4b), reads after a stall (10464919), lost requests for a base (1bdd8fc7), an added member's wait for history,
the flag for stale reads (88a57b81) and superseded seats (5d06550c). Not tried: the fix of overloaded voters under a CPU limit, and the status of a replacement.
Only the finders' cases were repeated for 873bcaa1, b18155ec, f908e4bd, bb554438 and the correction of caccde9f, and 53b8e041 was only read.
