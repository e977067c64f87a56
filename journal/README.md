# Journal

Each entry records one design decision or bug: the problem, the options with their measurements, and the wrong guesses.
An entry describes the program at the time of its writing. [The manual](../README.md#manual) describes today's.

## Ordering

- [Ordering digests](availability.md)
- [Lanes for shared collections](lanes.md)
- [Slow relays, and the messages of lanes](lane-relays.md)
- [Limits that did not grow with the shards](limits-per-shard.md)
- [Leader change](leader-change.md)
- [Leaders and relays by measured speed](leader-speed.md)
- [Orderers that lack CPU time](slow-orderers.md)
- [Fewer blocks for a slow node that every quorum needs](slow-survivors.md)
- [An interval for each collection whose releases are late](collection-intervals.md)
- [How a commit reaches the rest of a company](commit-attestations.md)
- [Shortening the commit path](commit-path.md)
- [One sync for a vote](vote-log.md)
- [Block time after a clock error](block-time.md)
- [Configuration changes and epochs](epochs.md)
- [Voting again after the loss of a disk](orderer-rejoin.md)
- [Recovery on real processes](recovery.md)
- [One fetcher](fetcher.md)
- [One catch-up rule](catch-up.md)
- [Advance only the dependencies that are read](dependency-reads.md)
- [Dependency vectors of a hub](long-vectors.md)
- [Checkpoints of idle collections](idle-checkpoints.md)

## Load

- [Where the main job's time goes](where-time-goes.md)
- [What the slowest certifications wait for](certification-tail.md)
- [The credit window, lanes and the hard timing limit on 352 machines](flow-lanes-trial.md)
- [The full topology in virtual time](full-size-model.md)
- [Intervals by delay, shared writes and delays by regret on 352 machines](second-trial.md)
- [Eight shards, three sites and 45 companies on separate machines](third-trial.md)
- [Block pacing](pacing.md)
- [One block budget per cluster](block-budget.md)
- [Admission by the age of unanswered work](admission.md)
- [Sharing a block's budgets among clients](fair-budgets.md). For contract steps in format 3, it is **superseded** by [Contract steps are declared](declared-steps.md).
- [Contract steps are declared](declared-steps.md)
- [Calls run in parallel](parallel-calls.md)
- [Evaluating a call in the client](evaluation.md)
- [Keys that depend on records](discovered-keys.md)
- [Sorted sets and libraries](sorted-sets.md)
- [Discovery under contention](discovery-speed.md)
- [A cheaper call](cheaper-calls.md)
- [Loads and files](bulk-data.md)
- [Predicting the size of a result](result-reservations.md)
- [One rule for flow control](flow-control.md)
- [Congestion control in the SDK](client-congestion.md). Its window of transactions is **superseded** by [One rule for flow control](flow-control.md).
- [Congestion collapse with large values](large-value-overload.md)
- [A node with a thousand collections](many-collections.md)
- [Unusual shapes of load](width.md)

## Firewall

- [The filter: batching, faulty neighbors and bounds](firewall.md)
- [Streaming batches through the firewall](firewall-streaming.md)
- [One copy of a large batch in the firewall](large-batches.md)
- [Bounding a filter's memory](firewall-memory.md)
- [A filter's memory with a thousand collections](filter-memory.md)
- [A filter's heap under a data limit](filter-heap.md)
- [The timing channel through the firewall](timing-channel.md)
- [A budget for the release deadlines](release-budget.md). It is **superseded** by the next entry.
- [A hard limit on the timing channel](release-limit.md)
- [Choosing the release delay by regret](release-delay.md), which replaces that entry's rules for delays and polls
- [Pricing the release delay by its margin](release-margin.md), on replayed traces, and a limit for each partner
- [Fewer writes between executors](deferred-values.md)
- [Sessions that are derived before a block needs them](announced-sessions.md)
- [A starved node that every quorum needs: its own work](queued-blocks.md)
- [Priority, leaders and idle shards: three bounds on the latency at the peak](awaited-work.md)
- [Waits inside the firewall](small-blocks.md)
- [Deferring the blocks that no local client awaits](deferred-blocks.md)
- [An orderer's socket writes at the peak](orderer-writes.md)
- [A filter's own stalls](filter-stalls.md)
- [Checking and rehearsing the network separation](network-separation.md)

## Keys

- [Cryptography: libraries and unit costs](cryptography.md)
- [Agreement instead of signature checks](agreement.md)
- [Signing with a share](share-signing.md)
- [Threshold decryption](threshold-decryption.md)
- [The cost of key shares](key-share-cost.md)
- [Added dependencies and key rotation](key-rotation.md)
- [Replacing an executor: resharing the threshold key](resharing.md). In format 3, it is **superseded** by [A new release key at each replacement of an executor](release-key-replacement.md).
- [A new release key at each replacement of an executor](release-key-replacement.md)
- [Where client signatures are verified](client-signatures.md)
- [Revoking clients](revocation.md)

## Execution

- [Execution: budgets, exchange and recovery](execution.md)
- [The executor as stages, and preparation before the commit](executor-stages.md)
- [The executor's pipeline and compactions](executor-pipeline.md)
- [An executor's serial path, its handoffs and its CPU time](executor-serial-path.md)
- [Executor speed](executor-speed.md)
- [A lagging executor copies recent blocks](lagging-executors.md)
- [Large values are staged on their shards](staged-values.md)
- [Contracts](contracts.md)
- [Approving a contract together with its records](reviewed-approvals.md)
- [One shard owns each idempotency key](key-ownership.md)
- [An idempotency key belongs to the client's name](named-outcomes.md)
- [Outcomes that are compact and expire](outcome-expiry.md)
- [An outcome of format 1 cannot prove that a transaction is another one](format1-outcome-mismatch.md)

## Storage

- [The executor's store: a value log, a hash index and sorted runs](record-store.md)
- [Storage: one Pebble-backed store for orderers and executors](storage.md). For executors, it is **superseded** by [The executor's store: a value log, a hash index and sorted runs](record-store.md).
- [Less CPU time and fewer waits in the record store](store-speed.md)
- [Snapshots that are hashed but not written](snapshots.md)
- [Disk space for repairs](repair-space.md)
- [A returning executor copies block records](returning-executors.md)
- [Where a rebuild's time goes](rebuild-speed.md)
- [A state larger than memory, on separate machines](large-state-trial.md)
- [What an orderer writes to its disk](orderer-disk.md)
- [Deleting old blocks at the orderers](log-retention.md)
- [Deleting old versions at the executors, and erasure](version-retention.md)
- [Deleted keys end with the retention](deleted-keys.md)
- [The purge operation](purge-operation.md)
- [Old disks and a member's false data: what can be fixed](old-disks-and-false-data.md)

## Applications

- [Receipts and the SDK](receipts.md)
- [Reply nonces, reservations and decoding limits](submission-format.md)
- [How the SDK chooses an orderer](client-orderer-choice.md)
- [Queries and the change feed](queries.md)
- [Reading several pages per round trip](read-ahead.md)
- [Reverse scans](reverse-scans.md)
- [Feeds wait for notices](change-notices.md)
- [The HTTP gateway](gateway.md)
- [The gateway ends waits instead of keeping reserves](gateway-preemption.md)
- [Many users, and prefixes that executors enforce](users-and-prefixes.md)
- [Exactly-once transfer between collections](transfers.md)
- [The SQL mirror](mirror.md)
- [Reading users' files and uploads](user-input.md)
- [Input is used exactly as given, or rejected](strict-input.md)
- [The import decides by a row's shape](import-row-shape.md)
- [The vaccine example on the ledger](vaccine-example.md)
- [Reading EPCIS events and returning them intact](epcis.md)
- [A recent view of the recalls](recall-freshness.md)

## Operations

- [Provisioning for distrustful companies and separate machines](provisioning.md)
- [Updates, backups and monitoring](operations.md)
- [Nodes report their state to the company directory](signed-node-state.md)
- [Signed updates, pushed by operator hosts](pushed-updates.md)
- [Profiles that learn collections](supplements.md)
- [Encrypting and rotating a company's keys](authority-keys.md)
- [Shorter procedures](shorter-procedures.md)
- [Steps that the company directory refuses](step-order.md)
- [Upgrading one node at a time](rolling-upgrade.md)
- [Freezing a format, and dropping old peers](frozen-formats.md)
- [One format change, as a key rotation](format-change.md). From format 2 on, it is **superseded** by [Upgrading one node at a time](rolling-upgrade.md).
- [Backups that restore a cluster or a site](disaster-recovery.md)
- [Closing a collection and removing a member](membership.md)
- [Adding a member to a running collection](adding-a-member.md)
- [Silent connections and unread logs](silent-connections-and-logs.md)

## Speed

- [What a block costs](block-cost.md)
- [What a block costs a shard that it does not concern](empty-blocks.md)
- [What limits eight shards](shard-scaling.md)
- [What an orderer costs per block and per transaction](orderer-cost.md)
- [The SDK's latency and CPU time](client-cost.md)
- [The waits on a transaction's path](waits.md)
- [Transport and event loop](transport.md)
- [Process tuning on separate machines](process-tuning.md)
- [The critical path on separate machines](critical-path.md)
- [The tail under slow, killed and returning nodes](fault-tail.md)
- [What sets the latency on separate machines](separate-machines-latency.md)
- [The cost of the load generator](load-generator.md)
- [The second data path, timed against the first](interface-speed.md)

## Measurements

- [The release runs](release-runs.md)
- [What the fixes after v0.3.0 cost without faults](format-4-cost.md)
- [Runs of earlier commits](earlier-runs.md)
- [The first version](first-version.md)
- [Every run of v0.1.0](v0.1.0-runs.md)
- [v0.2.0 against v0.1.0](v0.2.0-runs.md)
- [The second data path on separate machines](second-data-path.md)
- [Runs on 352 machines](full-topology.md)
- [352 nodes on one machine](one-machine.md)
- [The coordinator-based and flattened protocols, measured](baselines.md)
- [Prior work](prior-work.md)

## Tests

- [Existing tests that changed with format 5](test-changes-format-5.md)
- [Deterministic simulation](simulation.md)
- [Byzantine testing](byzantine-testing.md)
- [The promise check](promise-check.md)
- [The reproducers, and the checks of the release](release-checks.md)
- [Mutation tests and fuzzing](mutation-tests.md)
- [The process tests on 2 cores](test-suite.md)
- [Review of changed tests](test-changes.md)
- [Review of the tests that changed after v0.3.0](test-changes-format-4.md)
- [Reviews of arguments about safety, and about bugs without a fix](argument-reviews.md)
- [The executions that the second data path must survive](data-path-executions.md)
- [Review of configuration changes](change-review.md)
- [Review of the keys, the firewall and the SDK](key-review.md)
- [Review of the changes to ordering](ordering-review.md)
- [Review of the format-2 redesign](redesign-review.md)
- [Review of snapshots, expiry, the read path and the executor's pipeline](store-review.md)
- [Suspicions that no test has decided](open-suspicions.md)
- [Contradictions in the manual of v0.1.0](manual-contradictions.md)

## Bugs, by cause

The grouping is model-labelled. The [known issues](../README.md#known-issues) list the open bugs.

| Directory | Cause |
|---|---|
| [retry-identity](bugs/retry-identity) | A retry was not recognized as the same transaction, across shards, profiles, versions or formats |
| [unverified-peer](bugs/unverified-peer) | A node or client trusted, or spent unbounded resources on, a faulty party's message |
| [leaks](bugs/leaks) | Data or metadata reached a party that may not see it |
| [retired-keys](bugs/retired-keys) | A replaced key or certificate stayed valid, or its replacement left a gap |
| [lost-votes](bugs/lost-votes) | An orderer with an empty or old disk could not tell what it had signed |
| [timer-guesses](bugs/timer-guesses) | A timeout or retransmission guessed at a link's speed, and made congestion worse |
| [unbounded-work](bugs/unbounded-work) | Work, memory or a message had no bound, or shared one with unrelated work |
| [coupled-progress](bugs/coupled-progress) | One collection, shard or request waited for another that it did not need |
| [disk-damage](bugs/disk-damage) | Damage went unnoticed, or its repair discarded intact data |
| [disk-space](bugs/disk-space) | A repair or transfer misjudged the free space |
| [interrupted-commands](bugs/interrupted-commands) | A killed or repeated command left a state that it could not resume |
| [directory-state](bugs/directory-state) | The offline company directory guessed the state of its nodes or partners |
| [readiness](bugs/readiness) | Readiness or status did not distinguish a node's own fault from a peer's |
| [misread-input](bugs/misread-input) | A file, argument or position was guessed at, changed or ignored |
| [contract-rules](bugs/contract-rules) | Approval, versions or the interpreter differed from what members had reviewed |
| [library-assumptions](bugs/library-assumptions) | The code assumed something false about a library or the kernel |
| [example-model](bugs/example-model) | The vaccine example's model of stock and events was incomplete |
| [store-layout](bugs/store-layout) | A result depended on when an executor merged, or installed a snapshot or base |
| [absent-records](bugs/absent-records) | A missing record or a bad input counted as disk damage, or stopped a node |
| [irreplaceable-base](bugs/irreplaceable-base) | A repair treated the only copy of old records as replaceable |
| [membership-source](bugs/membership-source) | Membership was read from the directory instead of the log |
| [stale-copies](bugs/stale-copies) | A closed or stale copy of a collection spoke for it, or could not |
| [unchecked-restore](bugs/unchecked-restore) | A restore relied on what its plan had not checked |
| [inferred-erasure](bugs/inferred-erasure) | Erasure was inferred from counters about one kind of file |
| [remaining-copies](bugs/remaining-copies) | A purge did not reach another copy of the value |
| [withdrawn-access](bugs/withdrawn-access) | The gateway served a token or key outside its validity |
| [misread-evidence](bugs/misread-evidence) | A client or the gateway drew a wrong conclusion from an answer, or from its cache |
| [stalled-reads](bugs/stalled-reads) | A read of a dependency waited for a moving target, or held up other transactions |
| [overload](bugs/overload) | Overload ended a service instead of slowing it |
