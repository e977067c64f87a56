# Suspicions that no test has decided

Models noted these while they tested or changed the code after v0.3.0. Unless an item says "seen", it rests on reading. [The known issues](../docs/known-issues.md) have the confirmed bugs.

## Results and stored data

- `hasCommonParent` fails without the parent's block record, and a base drops the records through its own height. No test attests a message in the block after a base.
- Under a retention below 25 hours, an export from an executor that fetched its base may have reduced outcomes, so an added member may charge other sizes to its budgets.
- An added member's executor with a gap in its history stops if a section over its load budget reads an outcome from the export.
- An inconsistent record that a committed query or transaction reads stops the executor, which keeps its store. No trigger is known.
- If v0.3.0 certified a snapshot from an index with an exposed claim, upgraded executors cannot serve or install it, and one that recomputes it stops as diverged.
- A base that v0.3.0 installed has no chunk list, so its recovery needs one executor with intact tables. One that it installed during an addition makes `export-state` refuse.
- The rebuilt index regains expired entries until the next merges, which may fill a small disk.
- After a rollback, v0.3.0 ignores the `salvagedsnapshot` files in its erasure report.
- The scan for copies assumes that a submission lives at most an hour. The orderers of v0.3.0 admitted longer ones from a modified client.
- A surviving executor's backup between `node apply` and its start has a new restart position and abandoned blocks, so `backup export` may mix two histories.
- A running executor's backup reports neither its dependents' limits on bases nor its purges. Both are checked only at its start, when other nodes may have discarded data.
- `checkCells` may import a CSV row with an unquoted separator and an empty last cell with shifted columns.

## Clients

- `watchAccess` compares only the user, so a request in progress continues under a profile that a narrower one has replaced.
- `findEndInVersions` fails at an added member on another contract's replaced source, so a settled message may be reported as pending.
- In format 3, the SDK reports `not_sent` for the retry of an applied purge if a contract has since protected the key.
- Reads that wait for a lag may fill their client's window, and delay its other transactions on that shard.
- Behind nginx, a broken stream may look complete to a client that speaks HTTP/1.0.
- The contract test runner keeps the records under an earlier name if a test changes `collection=` between calls.
- Seen: a retry with `--receipt` after its dependency's closure prints `applied`, and exits with 1.

## Members and operations

- `startedMembers` is lost with an orderer's disk and on a moved seat, so a partner's outage may start a hold of versions. A hold that is active at a closure may last until the late member is removed.
- Executors that stay over 5 s behind in a dependency make the origins reject every read of it meanwhile.
- A run of `TestRandomMembershipSequences` with 70 seeds did not end within 150 s on four busy cores. Nobody has told load from a hang. That test has no transfers.
- An old company directory still reverts the certificate lifetime, the wiring and partners' addresses.
- `keepKnownKeys` keeps a partner's earlier keys for good if that partner published a replacement and then lost it with its directory.
- A backup that is killed between its manifest and `report.json` fails `verify`, although it restores.
- One collection without its genesis makes `node backup` and `node report` refuse all collections.
- `node apply` at a running node of v0.3.0 checks no link.
- Seen: a history check with a rolling upgrade and outages beyond the retention lost part of its feed, and reported violations from then on, which nobody examined.
- Seen in the simulator: a hub that needs 1 ms per event left a write without a receipt 20 s after its load had ended.

## Changes that no independent test has tried to break

The staging rule of format 4 for a shard that holds only a key's claim; the orderers' and restores' copies in the erasure report; partners' manifests; the alert rules;
the contract test runner; the vaccine example; and mirrors that are killed during a purge.
These arguments have had no second reader: that an intact voter may continue at an anchor with its votes, that a recovering voter may talk to omitted members, and the thresholds of a hold of versions.
