# The promise check

An independent, model-written check: its author wrote none of the product. The promises come from the requirements and
the manual, and are listed in `docs/internals/guarantees.md`. The model of the operations follows the manual, but its author had
read the contract's source, so a mistake common to both could pass. The benchmark's checker was not read.

## Design

`test/promises` records every SDK call of 30 closed-loop workers: three companies, two shards, six collections, 66 processes.

| Choice | Why |
|---|---|
| Replay by position, not a linearizability search such as porcupine | Receipts name the order, so one sort decides it. A search would also accept a wrong position |
| 19 keys per collection, 6 of them counters that nothing overwrites | A lost, repeated or half-applied write shows in every later read |
| One call in eight has a timeout below 30 ms | Calls end as unknown at every stage, not only during outages |
| Every unknown is resolved, and `not_sent` is not retried | The replay then knows every write, and any effect of the rest is a violation |
| Progress is required while a fault lasts | A stalled system breaks no safety property |
| Faults and variants are drawn without replacement | 60 of the 61 variants acted within four minutes |

Every node round has a faulty orderer, executor and filter in every cluster at once. The checker rejects each of 29
planted violations under the expected promise.

## Results

All runs, on a 32-core virtual machine that other work kept at a load average near 100.

| Run | Cores | Seconds | Rounds | Calls | Result |
|---|---|---|---|---|---|
| Seed 1, first version | 6 | about 140 | 8 | 7,876 | Failed: the two findings below |
| Seed 1 | 2 | 203 | 8 | 10,137 | No violation. Too slow, so the default got fewer rounds, and less load on small machines |
| Seed 1, the default | 2 | 68 | 4 | 1,797 | No violation |
| `-seed 2 -duration 4m` | 6 | 275 | 29 | 39,716 | No violation; 10 forged receipts discarded |
| `-seed 3 -duration 2m -companies 4` | 6 | 142 | 11 | 21,601 | No violation; 8 forged receipts discarded |

## Findings

**The manual did not define the replying shard**, on which the refusal of a reused idempotency key depends. The model
guessed the shard of the first write operation. The product takes the first key *named* among those written, so in
`get x, add y, put x` it is x. One unexpected refusal made the replay diverge, with 201 reports. The manual now has the
rule, and the model follows it.

**An orderer that lied about its progress stayed behind once it was honest again.** It was a follower, and ran
`false-progress`. A sender that gets an acknowledgement beyond its last block sends and probes no more until the
connection restarts, which fits the symptom. Only the liar is affected, and an honest node's progress decreases only across
a restart. The test was wrong to count the node as repaired: it now restarts every Byzantine node after its round, and
still requires all nodes to converge. `TestConsortiumToleratesEveryVariant` failed in the same way on 2 cores. It now
requires all other nodes to converge, restarts the orderers that forged acknowledgements, and requires all to converge.

**`cordon bench run` exited 0 after forged receipts**, which was known. The SDK now counts them, and the command fails after
it has written the history and the summary.

## Not covered

Network partitions other than pauses, loss of unsynced writes (a killed process keeps the page cache), Byzantine clients,
bounds above 1, the 24-hour retry window, the freshness of dependency positions, and confidentiality. `corrupt-transfer`
never acted, since it needs a recovering executor in its own cluster, which is a second fault at g=1.

## After the last fixes

At commit d11fd58, `-duration 5m -seed 7` made 85,353 calls while 58 Byzantine variants acted, and found no violation.

## Contracts, queries, the gateway and operations

A second independent, model-written check extended the record and the model, again from the manual. Its author read
product code only to explain a finding, and the JSON field names of the commands.

| Promise | How it is checked |
|---|---|
| A version runs from the last approval's position; a call applies once across upgrades | Each collection's contract is upgraded every few seconds. Each version has another first key, result and protected prefixes, and every third lacks a function |
| Results, messages, events, the caller, dependency reads and `key_protected` | The replay has the contract in Go, and calls are mixed with built-in operations |
| Reads at a position, scans, histories and outcomes | Exact items, authors and IDs at the answer's position; one position over pages that change clients; no older than earlier receipts |
| The feed | One follower per collection reconnects within 2 s to any member's client or gateway, directly or with `Via`. Each connection must equal the model's range |
| The gateway | A third of the workers share a credential between the SDK and HTTP, and retry across them. The outcome comes from the HTTP status alone |
| Scopes, expiry and revocation | No answer without the right, and no `unauthorized` with it |
| Offline receipts | The first and last file of each company and interface verify under the keys from before any operation, and show only the chosen parts |
| Audit | All members verify the same hash, at or after every receipt |
| Operations | Nine procedures are rounds of a long run, while a leader, an executor and a filter of every other company's clusters are down |

The checker rejects 48 more planted violations.

### Findings

| Finding | Cause | Fix |
|---|---|---|
| **A call was `refused`, although it had applied**: twice in 14,742 calls | Its function was removed, so the SDK searched the replaced versions. Meanwhile a new version restored the function and a second submitter applied it. The search returned its last refusal | It reads the versions again after any refusal that is newer than them |
| **An audit passed without the last block**, which had receipts; with `--height` it failed. It showed once the audits started in parallel, in 5 of 11 runs | An orderer buffers a commit before its store shows it. The audit waited for that only in dependencies | It reads the end of the log again 1.5 s after its start |
| After 12 upgrades a call with an idempotency key took 7 round trips | It asked the other shard once per replaced version | Once per shard |
| The gateway answered contract reads of an unauthorized credential with 503 | The SDK's error had the reason only as text | It is a `QueryError`, so 403 |
| Arguments of 300,000 `<` exceeded 1 MiB | `json.Marshal` escapes markup | No escapes |
| The manual gave no position for a call's value, and no order for `key_protected` | | Both are stated |

Three reports were the test's mistakes: an HTTP request that times out is unknown even if it is invalid, a feed with an
empty range needs no authorization, and a worker queried one collection at another's position.

As a user of a development deployment, no command, contract, `Via` query, cursor or error gave a rival's contents, or told
a rival's collection from an absent one. A client scoped to the supplier's private collection does see the names and
positions of all of its dependencies. Each limit of a contract that was tried gave a message that names it.

### A heavy neighbor: an open miss

No argument should stall executors, but one can. `BenchmarkHeavyNeighbor`, one run each, 66 nodes on 12 cores of a shared,
busy machine; median latency of a light client in the heavy client's collection, in one that reads it, and in a rival's:

| Heavy client | Same | Reader | Rival's | The same three, with 2,000,000 steps per section instead of 16,000,000 |
|---|---|---|---|---|
| None | 61 ms | 35 ms | 63 ms | 137, 75, 138 ms (a busier machine) |
| 1 scan of 200,000 records | 67 ms | 38 ms | 55 ms | |
| 64 scans | 178 ms | 44 ms | 71 ms | |
| 1 endless call | 273 ms | 82 ms | 89 ms | 350, 170, 278 ms |
| 64 endless calls | 2.3 s | 2.3 s | 130 ms | 1.7 s, 674 ms, 263 ms |
| 1,024, started 4 ms apart | 11 s | 12 s | 151 ms | 3.0 s, 3.4 s, 298 ms |

The 1,024 calls cost 3.7 s when they started at once, since they then share few blocks. So the size of one block's budget
was the wrong suspect: ordering does not wait for execution, and every block has a new budget. The rival pays only for the
longer block interval. No simple bound ends the backlog. A stored debt per client did, later; see [contracts.md](contracts.md).

| Option | Why not |
|---|---|
| A smaller budget, or one full call per client and block | The last column. A block that admits one full call takes longer to execute than to order |
| Steps in proportion to the time since the parent block | A large call then never fits into a busy collection |
| A bucket that fills with block time | It bounds the backlog, but no shard knows the steps that a cross section used, so it must charge what it grants. Calls would have to declare their steps, and each client needs a stored bucket, or one starves the others. [contracts.md](contracts.md#the-steps-of-a-client) has what was built |

### Runs

With every operation on the main branch, on 10 to 12 cores of a 32-core virtual machine at a load average of 130 to 300:

| Flags | Calls | Queries | Violations |
|---|---|---|---|
| `-seed 5 -duration 330s` | 14,558 | 3,438 | 0 |
| `-seed 6 -duration 300s -companies 4`, mostly operations | 15,336 | 3,655 | 0 |
| `-seed 7 -duration 330s`: all nine procedures, 55 Byzantine variants | 23,711 | 4,765 | 0 |
| `-seed 8 -duration 330s`, mostly operations | 24,003 | 4,737 | 0 |
| `-seed 9 -duration 70s`, after the audit's fix | 7,226 | 1,092 | 0 |

The default run took 24 s before and 26 to 30 s after the extension at a load average near 30. Near 200 it took 22 to
30 s longer than the old one beside it: 110 s against 88 s on 2 cores. Not covered: admitting a company, reads of a new
collection, a gateway's restart, and writes of a client that is then revoked.

## Format 2

A third independent, model-written check followed the rebuild of the orderer, the filter, the executor, the store, the
submission format and the keys. The promises are those of `docs/internals/guarantees.md`. The table has the ones that the rebuild put at
risk and that the record did not reach.

| Promise | Addition |
|---|---|
| A saved write survives a power loss of all machines | `-discard-unsynced` runs on an ext4 image, which it shuts down without a flush. A build without `diskFile.Sync` failed at the first power loss |
| At most once per client name | A third of the workers retry, also concurrently, through a profile with the same name and another key |
| Results are exact, whatever their reservation | Values near 16, 32 and 48 KiB, and bursts of eight requests that mix small and large results |
| Two executors suffice to decrypt and sign | In every cluster one executor is down while a second restarts. Then the third stops, and the first returns |
| Batches and records survive the loss of one disk at a time | All orderers, or all executors, lose their disks in turn. During the former, the executors of a non-voting cluster are down |
| Reads and queries are exact across index merges | Transactions of up to 256 rows, and 25,600 writes of 1 KB keys. The run waits until a merge has deleted a table |

The earlier load wrote one index table in about a minute at the executor that was inspected. A hundred values of 256 KiB
were the wrong remedy: a memtable is charged an eighth of a value's size, so the first merge still took a minute. Keys count in full.

### Runs

The machine had 32 cores and a load average of 55 to 400. The additions grew between the runs, and only the last two have all of them.

| Seed | Commit | Rounds | Calls | Queries | Result |
|---|---|---|---|---|---|
| 90417 | 05810a6 | The earlier default | 2,866 | 369 | 223 reports: the first finding below |
| 90418 | fce0320 | 7, with unsynced writes discarded once | 8,760 | 1,254 | No violation |
| 90419 | fce0320 | 10, discarded four times | 13,772 | 2,062 | No violation |
| 90420 | ca9d113 | Mostly operations | | | Stopped in round 25: the second finding |
| 90420 | 8f44f97 | 21, with 58 Byzantine variants | 31,848 | 4,137 | No violation |
| 90421 | 5801288 | 7, discarded twice | 10,147 | 1,452 | No violation |
| 90422 | d6dd937 | 10, discarded four times | 8,335 | 1,187 | No violation |
| 1 | d6dd937 | The default, on 2 of those busy cores | | | All rounds ended, but the final checks exceeded a `-timeout` of 200 s |

Three failures are attributed to the test.

- The model installed a contract that the product did not. It lacked the new rule that a write under a newly protected prefix
  outdates an approval. With that rule no run has such a report. The model now accepts any delay of those upgrades.
- The revocation round submitted with a profile that lacked a newer collection, which the manual rules out. It now issues a
  current one. The repeated run was slower, and ended before a revocation that follows the new collection.
- In a separate run, two gateway requests timed out, and every retry was `not_sent`. That history was not kept. A call of a
  function that was never installed produces the same report, which `TestGatewayRefusesUncallableRequestAfterTimeout` shows
  with a real gateway. The first exemption trusted the model alone, so it also excused a gateway that hung. The checker now
  needs proof in each history: after the last timeout, the gateway must refuse the request with the code of a missing function.

### Overload

`workloads/overload` ran at reduced rates and durations on one or two shards, with all nodes on 2 to 6 cores. A light client
with its own profile ran `cordon add` in a loop. The times say little on that machine.

| Shape | History | Largest node | Light client's calls; the slowest |
|---|---|---|---|
| Small | Passed | 376 MiB | 66 of 66; 1.2 s |
| 256 keys | Passed | 586 MiB | 85 of 85; 1.9 s |
| Values of 256 KiB | Passed | 437 MiB | 63 of 63; 1.2 s |
| Reads of 256 KiB | Interrupted during the drain, to save disk space | 530 MiB | 119 of 119; 1.0 s |
| The same as a ramp and one burst | Passed | 529 MiB | 148 of 148; 1.8 s |
| That ramp at 5801288 | **Failed**: 103 unknown after the drain's 120 s | 574 MiB | 131 of 131; 3.5 s |
| A shorter burst of those reads | Passed | 452 MiB | 73 of 73; 3.2 s |
| That burst on v0.1.0 | Passed | 2,562 MiB | 8 of 11; timeouts at 15 s |

**Large reads were executed 2.6 times per receipt, and up to 8 times early in a burst.** A `result_too_large` reply enlarged the
SDK's window like any answer, and a result above its reservation used the block's budget. With both fixed the ratio is 1.56,
nearly all of which is the second round trip of a large read. In that run the three executors together got about one core,
at a load average of 250, so it does not show whether the new window costs throughput.

Checkpoints count request bytes and blocks, not replies, so the bundles of large reads reached 1 GB per executor.

### As a user

The README's commands for a consortium and `cordon demo` worked as written. So did `docs/upgrade-v0.1.0.md`, for three separately provisioned
companies of v0.1.0. A private collection ran before the partners had upgraded. Old profiles, receipts, idempotency keys and a
backup stayed valid, and a reissued profile found an outcome from before the upgrade.

Not covered: partitions, confidentiality, clock errors, bounds above 1, and a missing sync of a directory, which ext4 hides.

## Repeat at b7accfc

A model that wrote neither the code nor the checker repeated the check, on 32 cores shared with other jobs. The load average
was 22 at the start of the first run and 165 at its end. Each command ran once.

| Arguments of `go test ./test/promises` | Rounds | Byzantine variants | Calls | Queries | Result |
|---|---|---|---|---|---|
| `-duration 2m -seed 8801` | 17 | 39 | 17,316 | 2,257 | No violation, in 152 s |
| `-run TestPromisesHoldUnderFaults -duration 70s -seed 8801 -rounds create-collection,revoke-client` | 10 | 4 | 10,343 | 1,321 | No violation, in 100 s |

The first run revoked a client only before it created the collection. The second drew three revocation rounds after the creation.
The log does not name their companies, so it does not prove that one was a member of the new collection. Neither run used
`-discard-unsynced`.

Concurrently, `taskset -c 30,31 go test -short -timeout 7m ./...` passed on 2 cores in about 4.5 minutes, including compilation.

## Format 3

A fourth independent, model-written check compared the requirements and the manual with the record. Its author wrote none of the features.

| Promise | Before | Now |
|---|---|---|
| The required ones: saved writes survive, one order, exact dependency reads, all or nothing | Checked | Unchanged |
| The required ones: contents stay with the members, and the tiers are separate | Clients cannot observe them | Still only `test/confidentiality` and `test/isolation` |
| At most once, true outcomes, authorization, revocation, proofs, contracts, queries and the feed | Checked | Also for users and purges |
| A transfer takes effect once, and a rejection is refunded | Three totals at each end | The contract counts each step of each message. The counts must match the sender's outcomes and verdicts. Half of the payments are repeated, beside two relays |
| A user has only its own roles, prefixes and idempotency keys, and at most its profile's rights | Only a profile with prefixes | Two users of the SDK at each company, and one of a gateway. They reuse each other's keys, and one claims more than the profile has. Events and histories show the roles |
| A scan has exactly its range, in either direction | No | Half of the scans are reversed, and half draw bounds |
| A purge hides earlier versions and their events | No | In one shared collection, also read through its dependents. A completed purge must hide, a later one must not, and a concurrent one may. Purges without the right must fail |
| A mirror holds one position, and resumes without gap or duplicate | No | One mirror runs through all faults, and is killed after each round. Its records then, and all tables at the end, must equal the model |
| An added member gets the state and no history. A removed one gets and writes nothing. The others lose nothing | No | `-member-changes`. Each company updates while every other cluster has three nodes down. Contracts need exactly the current members |
| A retention passes nothing younger than itself, and a late retry does not execute | No | The same run, with 30 s. Disks from before the addition and the retention return |
| Fair budgets, bounded work, the erasure of bytes, and closures | No | Still only their own tests |

An independent model-written review accepted the changes to the existing checks, and named one loss of coverage. With purges, the orderers of a and c copy no batch into their vote logs,
and `a+c` takes no ordinary snapshots. Only the other companies and collections still take those paths through the faults.

The checker rejects 45 more planted violations. The run with `-member-changes` takes about ten minutes on a busy machine.

| Finding | Entry |
|---|---|
| A purge followed by a write in one transaction left the purged values in a mirror. Writing the model showed it, and a test of the mirror confirmed it | [purge-operation.md](purge-operation.md) |
| No receipt of a purge showed its request | The same |
| With a profile from before an addition, the new member's writes had no company | [adding-a-member.md](adding-a-member.md) |
| An added member's history of a key that was deleted before it joined ends without `history_pruned`. It has only that key's digest | The manual now says so |
| A page of a history that reached a retention or an addition was only `history_pruned`. The gateway's default page thus never showed the retained versions of an old key | The SDK now returns them with a cursor, which leads to the error. `TestOperationsChangeMembers` fails without the fix |
| An executor with an old disk exited when it installed a base | [version-retention.md](version-retention.md) |

## The members' records after 26 hours

`-advance-clocks` restarts every node with a wall clock that the test sets, and advances it by 26 hours in about 170 steps with a block each. While the load's outcomes expire, their idempotency
keys are used for new records, and long keys cause merges of the index. Every member must then have the same records, with exactly the applied ones among them.

| Way to set the clock | Result |
|---|---|
| Replace `Env.Now` in a variant of the node | The clients need the same clock, and the monotonic reading would jump too |
| Preload a library that replaces the vDSO | It needs C, and depends on the kernel |
| **Build the command with an overlay of the package `time`** | Chosen. The product's code is unchanged, but every package is compiled again |

With one company's executors planted to expire records 10 minutes early, the check found different records in both of its shared collections. All nodes reported ready, and no earlier check noticed.
The fork of v0.3.0 was not reproduced this way; it needs a merge within a window of 10 minutes, and has [its own tests](bugs/store-layout/members-fork-after-key-expiry.md).

## Discovered keys, dry runs, files and loads

These run beside the main load, under a prefix that its model ignores. Extending that model would have tied four more features to its serial replay, and each has a simpler rule of its own:
a queue's calls replay in the order of their positions, and a dry run, a file or a scan at a position must show that state. Each write is interrupted, and repeated with its idempotency key.
The first runs had 59 and 462 queue calls, 48 and 334 dry runs, 11 and 77 changes of a file, and 8 and 55 loads, without a violation. The second run changes the members and passes a retention.

A model-written script also took these features through one deployment of 44 nodes: v0.4.0, one upgraded company, format 5 by pushed updates, a site restore, clock errors of 2 hours, emptied disks, a purge and a retention of 8 s.
Its model had written none of them.

| Finding | Now |
|---|---|
| `fleet push` delivered an update from a directory whose clock was 3 days ahead. The first executor of each cluster loaded it, and its operator host could then not reach it to push a corrected one | The update states its certificate's validity, and the push refuses it first. The executor cannot decide that, since it has no reliable clock |
| After a retention, a repeated `file put` or `file delete` failed on every attempt, and the gateway asked for another | It returns its result while the file is current, and otherwise the position at which it applied |
| A client whose clock was 2 hours behind reported only a timeout, as in v0.4.0 | The error names the offset |
| `bench run` exited with 0 after the deployment had stopped answering | It prints its summary, and fails |

The interpreter's direct calls gave the results, steps and error texts of v0.4.0 in 30,000 runs of 15,000 random programs. Half of those runs failed, 1,651 of them at the limit of nested calls.

A quarter of the simulator's seeds now have a retention of 1 to 4 s. Their first failures were all the simulator's: it awaited receipts that the retention had deleted, required quiescence although idle logs order probes,
and gave up on a rebuilt executor that awaited the next probe.
