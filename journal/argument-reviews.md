# Reviews of safety and impossibility arguments

This is a model-written review, by a model that wrote none of the arguments or their code. Each verdict comes from reading the code and searching for a counterexample
or, for a claim that no fix exists, for a fix. None is a proof, and the first two reviews ran no counterexample.

## Safety

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [No refund after a departure doubles goods](bugs/stale-copies/removed-signer-strands-transfers.md) | **Holds**, after a correction. If the signer also closes the source alone, its copy can attest a query whose marker the others drop. That is safe only because the delivery then follows its closure of the destination | Every attestation passes `AdmitAttestations`; a query and a departure in one block or section; uninstalled ends; messages of format 3; restores; several signers; closed copies | The SDK's batching, and the markers in an added member's export |
| [Quorums intersect while a third member joins](bugs/membership-source/addition-pauses-two-members.md) | **Holds** | The ordinary quorum against each removal and closure, including the new member's alone; a second addition; the mark across epochs; the frozen vector; the horizon; every use of `CountQuorumClusters` | Liveness under faults |
| [Detection of copied files](bugs/lost-votes/identity-file-misses-two-copies.md) | **The detection holds. Its list of what remains did not:** a tool that compares only content and keeps no times, such as `rsync -rc`, skipped both files for a copy of any age. The heartbeat now holds its time, and a [sync marker](#a-third-review) covers the rest, except after a power loss | Each kind of write-back against both files; stores without an identity file; a stale heartbeat after a rollback | That later change, real tools, power losses, and file systems other than by their documented times |
| [An intact voter continues at an anchor with its votes](../docs/internals/catch-up.md#continuing-at-an-anchor) | **Holds.** Its record still bounds its votes and reports. It lacks the window of earlier batches only at heights that are already final | `Replica.restore` with a record below the anchor or of an earlier epoch; `canBeOnLog`; the threshold of the horizon | A crash at each write of the deletion |
| [A recovering voter talks to omitted members](../docs/internals/membership.md#changes-of-membership) | **Holds.** They are no quorum unless the company leaves, and then it ignores them. Their tiers' certificates do not verify. The blocks that it serves are of their epoch | `isWithheld`, `isFormerMember`, and each message that has batches | "Its cluster has not ended the epoch" rests on one honest orderer, which may lag. That orderer would send the same messages itself |
| [The thresholds of a hold](../docs/internals/membership.md#late-members) | **Holds.** f orderers can neither start a hold, nor keep or end one, nor make a member count as started | All four thresholds; stale releases from an earlier hold; restarts; a retention that starts later | Reads do not wait for the hold, so it must commit within one retention. The hold of a closed copy |
| [A company that is cut off reads no stale position](../docs/internals/dependencies.md#a-company-that-is-cut-off) | **Did not hold for a joining member,** which the two others can commit without, although the rule counted three members. It now asks the committee. It holds otherwise, within its stated limits | The count of unreachable members, and partial partitions | The standby's estimate of a partner's latest block |

## Claims that no fix exists

| Argument | Verdict |
|---|---|
| [A modified client executes a call again](bugs/retry-identity/modified-client-executes-call-again.md) | **Does not hold.** Its steps follow from its three assumptions, but the third, that clients of v0.3.0 work in format 4, is a choice of an unreleased format. Signed evidence of the claim and of the fences is a fix, at a cost in speed. The author withdrew the conclusion. That the client gains no new state holds: no contract can read an idempotency key |
| [A restored shard stops the others](bugs/coupled-progress/restored-shard-stops-healthy-shards.md) | **Holds for the keys that a cross-shard write makes depend on the lost shard.** That the other keys stop too, and after a mere read, follows from executing in order, and is no impossibility |
| [A member outside the quorum waits on an ordered read](bugs/stalled-reads/shard-waits-on-ordered-read.md) | **Holds** for the transactions that depend on the read, which is all that it claims |
| [Release times carry data](bugs/leaks/release-times-carry-data.md) | **Holds** while honest executors are slow or down. The leak of a healthy cluster has a fix, as the file says |
| [The requested interval shows a rival's volume](bugs/leaks/requested-interval-reveals-rivals-volume.md) | **Holds only for the fact of an overload,** and as a conflict with the required throughput: fixed shares would hide it. The argument about the request's value [came later](#a-third-review) |
| [Removed members block an erasure](bugs/membership-source/removed-members-block-erasure.md) | **Holds for executors.** A change of the dependent's protocol is a fix, which format 4 [now has](#a-third-review) |
| [A foreign position passes a condition](bugs/misread-input/foreign-position-passes-condition.md) | **Holds for a bare number.** Positions that name their collection are a fix, which changes three interfaces |
| [A short retention leaves a retry without a receipt](bugs/retry-identity/short-retention-hides-status.md) | **Holds for a receipt with a value that may be purged.** Format 4 now keeps one without values, and [the rest](#a-third-review) was reviewed again |

The measurements in those files were not repeated. The hold of 30 days after a closure, and the approvals and forwarded verdicts of a closed copy, have had no second reader.

## A second review

Another model, which also wrote none of the code, has read the later changes. It looked for a changed replay of formats 1 to 3, a broken node or client of v0.3.0, results that differ between members,
a stop that one faulty node can cause, and a discarded store without damage. It ran no counterexample, no released program and no replay.

| Change | Verdict | Checked | Not checked |
|---|---|---|---|
| [Checkpoint tags](bugs/coupled-progress/slow-clock-releases-needed-versions.md) | **Holds.** A missing, repeated or forged tag can only delay a deletion, as do orderers of v0.3.0, which send none | That a tag follows its checkpoint; the limits of both lists; that no result depends on a tag | The cost of the probes |
| [A transfer fetches the oldest base](bugs/irreplaceable-base/transfer-skips-needed-versions.md) | **Held within two stated limits,** which [a later fix](#a-third-review) has removed: a faulty peer beside a stopped one, and three abandoned fetches | Each end of the survey; that a fetched base is certified | Restores from salvaged records |
| [A later retention withdraws an earlier one](bugs/directory-state/replaced-retention-still-applies.md) | **Holds for up to three members,** as it states. It changes only offers and votes, and no rule of validity | Each use of `IsWithdrawn`; the limit of an offer; that no leader can add `ends_hold` to a header | A leader of v0.3.0 |
| [A call checks its earlier shard](bugs/retry-identity/modified-client-executes-call-again.md) | **Holds.** All members compute the same shards, since the last join's position hides the sources that an added member lacks. Format 3 ignores the request's new field | Restarts; joins; the ninth upgrade; several contracts; unbound calls, which check all shards; that no scratch value outlives a transaction | Staged values |
| [One verdict for all variants](bugs/stale-copies/variants-of-returned-goods-never-settle.md) | **Holds in format 4.** A variant that the destination accepted in format 3 may have no record of its nonce, so a restored copy's other variant can still arrive after the upgrade | That executors of format 3 use no delivery option, and send no follow-up; that only a forwarded verdict can name another variant; one faulty signer, which can only cause a rejection | The order of forwarded verdicts |
| [Refunds after a signer's removal from the source](bugs/stale-copies/removed-signer-strands-transfers.md) | **Holds.** An attested message has a later marker in the parent's state, now its own, or a removed sender, and either prevents its refund | Messages of format 3; the list of removed members; that the SDK of v0.3.0 repeats a query without a path | That the other members always keep that parent |
| [Reads that allow stale data](bugs/stalled-reads/isolation-blocks-override.md) | **Holds.** A faulty origin that sets the flag in format 3 splits only the votes for its own batch, since a certificate keeps its summary's bytes | Blocks with both kinds of read; malformed extensions; the summary's size limit | Liveness in a mixed cluster |
| [A copy from the last second](bugs/lost-votes/identity-file-misses-two-copies.md) | **Holds, after two corrections.** This review at first missed that the commands for a stopped node opened its store without the check. A false detection costs a recovery of the votes, and discards no store | Each place that opens a node's store; that an absent file counts as unchanged | Real tools and power losses |
| [A start verifies the database](bugs/disk-damage/ready-node-lacks-blob-file.md) | **Holds.** An error counts only if the file is still in use afterwards. A lack of descriptors or permissions is no corruption | Concurrent compactions; excised tables; a backup's check of a manifest that Pebble is removing | The time of a start on a slow disk |

| Claim that no fix exists | Verdict |
|---|---|
| [A call whose keys have moved must give up a property](bugs/retry-identity/modified-client-executes-call-again.md#what-a-fix-must-give-up) | **Holds,** now that it names compatibility as a choice |
| [An attested message stays open](bugs/stale-copies/removed-signer-strands-transfers.md#what-stays-open) | **Holds if the signer never returns, or has left the source.** Otherwise it rests on the choice to tell a removed company nothing: a destination could give that company the verdicts of its own deliveries |
| [A transaction that writes cannot wait for a lag above a minute](bugs/coupled-progress/lagging-shard-starves-reads.md#a-lag-above-50-s) | **Holds as a conflict of its three promises,** of which the lifetime of one minute is a choice. It does not cover a read without writes, which is [now answered](bugs/stalled-reads/brief-stall-drops-answer.md) under a growing lag |
| [A read behind an unobserved outage stalls its shard](bugs/stalled-reads/shard-waits-on-ordered-read.md) | **Holds while the firewall's output is unchanged,** and for the transactions that depend on the read. That the shard's others wait too follows from executing in order |

## A replaced retention

A model that had not written it checked [the argument](bugs/directory-state/replaced-retention-still-applies.md) that a signed retention cannot be withdrawn. It holds while a quorum of four or more members must progress without one of them, since the others cannot tell a withdrawal from a delay.

## A third review

This model-written review covers d19ce6fa to c7e7ac5f, none of which its model wrote. It looked for the faults of the second review, and for doubled or lost goods, values that outlive their erasure report, and leaks.
It ran two counterexamples in the simulator, and no released program, replay or real process.

| Change | Verdict | Checked | Not checked |
|---|---|---|---|
| [Kept receipts](bugs/retry-identity/short-retention-hides-status.md) | **Holds.** A kept result has no record's data. Before the earliest position, a reply depends only on unexpired records, so no merge or base changes it | Each field of a result; that format 3 sets no bit and writes no vector; fences; deltas after an empty base block; extended outcomes; the lengths of expiring keys; an added member's export | The cost; the scan inside a history gap |
| [Splits](bugs/membership-source/removed-members-block-erasure.md) | **No fork and no veto, but two costs.** A split needs only the signatures, not the commit. A faulty member that has an honest one's approval can therefore split a dependent while the dependency continues. In a run, another member then erased nothing there, and its status named only a checkpoint. Also, v0.3.0 promised a removed company nothing later, and a split tells it of removals and of a retention | That a split's block has no read; removals and additions after a split; nested evidence; the offers to v0.3.0; `canRemovedMembersRead` | A faulty approver that varies its signature; a voter without the past epochs |
| [A marker for each message](bugs/stale-copies/later-delivery-prevents-refund.md) | **Holds, except for a restored copy's follow-up,** which this review missed and [a test found](bugs/stale-copies/restored-copy-refunds-accepted-follow-up.md). Markers only rise, and a rejection that declares too few counts no departure | Reused names; queries of earlier positions; a query, a departure and a refund in one block; restarts; messages and deliveries of format 3; the batch size of v0.3.0; each index into the declared keys | The markers in an added member's export |
| [One route for a verdict's goods](bugs/stale-copies/versions-of-closed-copies-send-goods-twice.md) | **Holds if the copies have a last version in common,** as it states. It rules out two arrivals. One copy's version can still keep goods that another copy sends on a channel which its owner signs alone | Equal channel lines; a reload against an installation; the step limit; that a common signer needs no route | Restores of one copy |
| [The client's check of a route](bugs/stale-copies/versions-of-closed-copies-send-goods-twice.md#an-upgrade-in-flight) | **Partial,** as it states. In a run, a client also skipped the check because its cached version had a common signer, although the installed one had none | Which versions it compares; that format 3 skips it | Its probe of the closure |
| [A base on one peer's word](bugs/irreplaceable-base/transfer-skips-needed-versions.md) | **Holds within its stated limit** | Each way to reach unanimity; that the headers are certified; that no request is new | Liveness with many readers |
| [Timestamps in a restore](bugs/irreplaceable-base/backup-of-rebuilt-executor-cannot-restore.md) | **Holds within its stated limit.** No deletion relies on them | The conditions on both clock eras; the omission from a backup | Real restores |
| [The wait after a late dependent](bugs/irreplaceable-base/late-dependent-shortens-backup-window.md) | **Safe, and partial.** It only delays a deletion. It ensures a sixteenth of the retention between backups, and 10 s after a restart, whereas the manual names an eighth | The order of the readers; restarts | |
| [A dependent that can never start](bugs/coupled-progress/unstartable-dependent-stops-erasure.md) | **Holds while its quorum needs this company.** From four members on, the partners can start it. Its reads are then lost only to an executor that hears nothing of it for a retention, in a collection that its company is closing | Retired and delegated keys | That case was not run |
| [Idle checks](bugs/readiness/idle-node-hides-disk-and-clock-faults.md) and [cut-off voters](bugs/readiness/orderer-cut-off-from-partners-stays-ready.md) | **Holds.** They change only readiness, and f peers cannot. A partner that the quorum needs can make up to 2f voters unready, not just one | The handlers of v0.3.0; that a probe waits for no other job | Orderers of v0.2.0 |
| [The sync marker](bugs/lost-votes/identity-file-misses-two-copies.md) | **Holds.** A false detection costs a recovery of the votes, and discards no store | That it follows the sync; replaced stores; rollbacks | Pebble's sequence numbers after a real power loss |
| The company directory's serials, revision tags and hard links | **Holds** | A crash between the truncation and the rename; that the serial only rises | A clock that is years ahead |

The other commits of that range were read once, without a finding. Refusing the gateway's token while a user has its file is right, since the alternative gives that user the profile's rights.

| Claim that no fix exists | Verdict |
|---|---|
| [A foreign position passes a condition](bugs/misread-input/foreign-position-passes-condition.md) | **Holds while every collection counts from 1.** A range for each collection is a compatible fix for positions from format 4 on. The file rejects it for its size and for the earlier positions, which is a choice |
| [A receipt with data cannot return](bugs/retry-identity/short-retention-hides-status.md) | **Holds for data that has been replaced or purged.** Dropping every event, message and value that is still current is a choice, since executors do not track where bytes come from |
| [The size of an overload shows](bugs/leaks/requested-interval-reveals-rivals-volume.md#why-the-size-of-the-overload-shows) | **Holds in that latency shows some of it,** unless shares are fixed. That a coarser request removes no information is not shown: the evidence is one topology, and the request's upper limit shows the number of collections |
| [An old client is refused for days](bugs/retry-identity/old-client-refused-beyond-25-hours.md) | **Holds for a rule of the executors,** if timestamps may jump. Blocks from an upgraded client are a fix, which the file leaves to the operator |
| [A variant of format 3 arrives again](bugs/stale-copies/variants-of-returned-goods-never-settle.md) | **Holds for a rule that reads only the two states.** The destination's log has the first delivery's nonce, but a member with a retention or a later join lacks that block |
| [A base of v0.3.0 after a step back](bugs/coupled-progress/slow-clock-releases-needed-versions.md) | **Holds** for the store alone |

A write-back after a power loss, and an upgrade in flight at two closures, each have a known fix that is not built. Their files claim no impossibility.

## Lanes, the timing limit and the credit window

This model-written review covers the three mechanisms as they first landed. Its model wrote none of them, but wrote the fixes of the first two findings, which nobody else has reviewed.

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [Lanes](../docs/internals/lanes.md#safety-argument) | **Holds.** The restore plan did not account for its stated price, and one quota was too large | Exemptions in both clusters; each way to void a report; stored heights of empty, old and damaged disks; backfills; seat changes; summaries against bodies; that format 4 sends no lane message | Cross-shard lanes were read once. No run had more than four members or two shards, or a load that makes a collection busy by itself |
| [The timing limit](../docs/internals/guarantees.md#proof) | **Holds.** One collection could hold the others, which the limit does not cover | Every read of a certification, a body or an age; inner acknowledgements, probes and link events; the predicted releases against the executors' rule, across restarts, preemptions and skipped checkpoints | The transport and the event loop, which the limit omits |
| [The credit window](../docs/internals/flow-control.md#admission) | **No leak found,** by reading only | Each transition of a ticket, with retries, stalled reads and submissions that do not decrypt; a missed release; the SDK's shares; that no input comes from another collection | Clients of v0.4.0 under an overload, whose timeouts may repeat a held submission |

| Finding | Evidence | Now |
|---|---|---|
| A company that closed a collection alone after a restore restarted at its seat's last block. A shard with an earlier backup then waited for ever for batches that the seat had only as digests. The report had the needed heights, and a test asserted them, but the plan never read them | Real processes | Fixed: `TestSoleClosureAfterRestoreEndsAtLastCompleteBlock`. The copy ends at the last block that every shard has, so it can lack large writes that format 4 would have kept |
| A faulty relay had a quota for each origin that it named | 264 MiB at a peer with four members, and 4 GiB by calculation with 45 | Fixed: `TestRelayCannotMultiplyItsQuotaByTheOrigins` |
| A collection whose latency grew by 10 ms a second raised the shared delay with it | Other collections waited for 1 s instead of 10 ms, in the policy alone | Fixed |
| Four of 21 collections with one block of 300 ms every 5 to 15 s drained the bucket | The others waited for up to 518 ms instead of 28 | Fixed. Several collections that are late together still raise the [shared delay](../docs/internals/firewall.md#the-budget) |

The load of `test/promises` is too light to make a collection busy, so three of each cluster's four orderers are now made to use lanes.
The orderers counted 248 lane messages in one run without that, and 34,000 to 68,000 in four longer runs with it. With a build that always uses them, the tests of the rolling upgrade from v0.4.0,
a purge, a retention, a site restore, backups, a closure, an addition and a removal passed once each on real processes with two shards.

These replaced tests are less strict than before, because the behavior has changed.

| Test | Before | Now |
|---|---|---|
| One client's endless calls | The executors lag by at most two calls at the 90th percentile | By the target latency of 800 ms |
| Unanswered reservations of one client | Another client's large read is admitted at once | It is held until a release, and then goes first |
| The SDK against orderers that state no share | Within 111% of the least time | Within 120% |

## Delays by regret, requested intervals and authority keys

This model-written review covers these mechanisms as they first landed. Its model wrote none of them, but wrote the fixes of all findings but the first.

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [The timing limit](../docs/internals/guarantees.md#proof), with delays by regret and joint polls | **Holds,** by reading | That certifications, ages and regrets reach a send time only through `reveal`; that the ceiling, the reviews' times and the choice of their questions follow from public values; the answers of an empty bucket | The leak through the machine's load, which the limit omits, was not measured again |
| [Authority keys](../docs/internals/keys.md#authority-keys) | **Holds** in two scripts on real processes | Transfers during both companies' rotations; retries, old receipts and emptied disks; a restore from earlier stores; collections that were closed together or alone, also by v0.4.0; a partner that never accepts the key | A thief, beyond the project's tests. One check of the promises with two adoptions, old and empty disks and power losses had no violation in 8,691 calls, but the committed random runs rotate no authority key |

| Finding | Evidence | Now |
|---|---|---|
| A review of the delays ran before its tick's messages were written, for a time that depended on the certifications | 4 or 97 µs with 21 collections, and 38 or 1,512 µs with 450 | It has its own timer after the writes |
| A partner that wrote once in 6 s learned the private collection's latency from the requested interval | The budget alone | Fixed: `TestRequestForLateCollectionRevealsNoOtherActivity` |
| A repeated `file put` stored its chunks again if the first attempt committed and was purged just after the lookup | Real processes | Fixed: `TestLoadsAndFiles` |
| Honest executors stored a block's encapsulations in different orders, depending on which batches were streamed. A lagging peer then found no g+1 equal digests for that block, or reported an honest executor | The report in 1 of 1,200 fresh seeds. In 25 other seeds, 104 of 17,176 stored copies differed, and none after the fix | Fixed by sorting: `TestStoredEncapsulationsDoNotDependOnTheirOrder` |

## Lane fetches, deferred deliveries and ranges of records

This model-written review covers these mechanisms as they first landed. Its model wrote none of them, but wrote the fix below. It found no loss and no wrong answer.
All runs were simulated, and only the first finding's became a test.

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [Lanes](../docs/internals/lanes.md#safety-argument), with the lane's fetch and one shard | **Safety holds.** The replacement of relays had regressed | By reading: a fetched batch passes the same sync, exemption and report as a relayed one; no follower stores one in its own name; a forged one accuses nobody. In 18 seeds no relay got a batch, and a follower was killed, emptied or cut off: every write took under 60 ms, and the lane then caught up without the partner | Batches in phase were only read. No run had a faulty leader |
| [One copy of a large batch](../docs/internals/firewall.md#rules) | **Holds** | By reading: a repetition omits no large batch, acceptance is unchanged, and an inner request changes only inward messages. In 12 seeds a filter dropped half or all of its deliveries, with a retention, an emptied executor and then a killed one. Only the first write after the retention's update took over 100 ms, up to 1.8 s, while the next took under 30 ms; its cause was not traced | Nodes of v0.4.0, and a change of keys, were only read |
| [Deferred deliveries](deferred-blocks.md), blocks with their attestations, and relays for two members | **No stall found** | In 8 seeds with a retention, a voter withheld its votes, attestations, deliveries and announcements under a partner's load, in four of them beside a dead follower. Writes and reads took at most 57 ms. By reading: a probe flushes the link, a new connection discards it, and v0.4.0 already counts the relayed votes of two members | A restore and a change of members, beyond the existing scenarios. A sparse collection with a withholding voter |
| Announcements per read | **No new signal found** | The dependency probe also passes if the rival's orders read the probed collection | An orderer has one `meanHeightGap` for all readers of a dependency in its own company, so a rival's reads can decide whether another's read waits for a round trip within the supplier. That was already so for 300 ms, and now lasts for about 16 reads. The probe may not have put both readers on one leader |
| [The step list and the ranges of records](../docs/internals/state-transfer.md) | **Holds.** g faulty peers can only cause the survey, or a retry | By reading: a list needs one equal answer from each peer; an honest peer's installed base justifies the skip; the last step must lead to the checkpoint before anything commits; an unrecorded refusal of a later range only makes a survey less unanimous. In 15 seeds at g=2, a peer claimed pruning, or sent empty, altered, short or shifted pages, and the emptied executor caught up | Records of many MiB. Two faulty peers at once |

| Finding | Evidence | Now |
|---|---|---|
| Voters no longer notified the origins of other shards, and a lane fetches neither over 256 KiB nor a batch that the leader lacks. A faulty relay outside the seat was then never replaced | After 4 s, the median write still took 180 to 600 ms, against 11 to 15 before the lane's fetch | Fixed: `TestRelayIsReplacedIfOnlyVotersFetchItsBatches`. The same writes take 13 to 15 ms |
| A relay that omits one follower and its own reports causes one notice where two are needed | In the leader's company each write took 200 to 400 ms, and restoring the voters' notices did not help: only the leader fetched | Fixed there by a notice for an overdue offer without reports. In another company, by [a notice that names the reporters](lane-relays.md#faulty-relays) |
| Followers relay what they fetch before they verify it. A faulty leader can so charge forged batches to an honest relay and origin, and an exempt follower keeps them until they expire | By reading only | Open. The voters' fetch replaces a full lane, so it costs time only |

## Debts, announced sessions, limits per shard and queued blocks

This model-written review covers these mechanisms as they first landed. Its model wrote none of them. It found no loss and no wrong answer.

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [The timing limit](../docs/internals/guarantees.md#proof), with delays priced by their margin, ceilings, and the partners' debts | **Holds,** by reading every line of `filter/deadline` | Debts, required balances, ceilings, `HoldsWindow` and a debtor's raised delay follow from public values. Ages, costs and the omitted wait for the last share reach only `reveal`. A change of a level cannot run out of bits halfway | The leak through the machine's load, which the limit omits |
| [Authority keys](../docs/internals/keys.md#authority-keys) at executors with different configurations | **Holds,** by reading | `ApplyAuthorities` clears every field that a forged credential lacks and a result uses. The credential cache holds the lowest signing epoch, and no verdict. Revocations, attestations and shown credentials use the header's epoch, and a block waits for an adopted key | A removed member's later key |
| [Announced sessions](announced-sessions.md) | **Holds,** by reading | Repeated and invalid encapsulations, a prefetch that never completes, the size limit of a submission, and that no result uses an announcement | How much the announcement's 34 bytes help an orderer to link submissions |
| Limits per shard, compact staging, and certified cross-shard batches | **Holds** | Blocks of 15 MiB in one and two companies, with withheld batches, reports or finalizations, a killed leader, a power loss and a moved seat. Staged transactions under random faults, in 100 seeds. Retries across the two staged forms, by reading | More than four shards |
| Queued blocks in one job, and scans that skip deleted ranges | **Holds,** by reading | That no repeatable error follows a stored block of the same job, and that the ranges stop at every key of a memtable | Nothing beyond their own tests and fresh seeds was run |
| Deferred deliveries and values, lanes with one shard, and the timer for a missed batch | **No stall found** | `TestLatencyRecoversAfterEachEvent` with `-every-combination`: 12 events in 4 layouts, including format 4 with the earlier wire version. No latency exceeded 60 ms from 8 s after an event | Real nodes of v0.4.0, except in the history check below |
| Shared discoveries | **Holds,** by reading | An evaluation fixes every collection's position before its concurrent reads, and a discovery only lists keys | |

| Finding | Evidence | Now |
|---|---|---|
| The first debts let questions at deadlines use up the refill that a poll needed, and a rival's slow blocks in a common collection were its victim's debt too | In the policy's model, a collection waited for up to 289 s instead of 14, and one without the rival 68 s instead of 7 | Fixed before it landed. The waits are at most 14 s and 0.11 s. A rival that aims at its own delay makes its own collections wait for up to 38 s |
| Full checkpoint windows drain the timing budget | Seed 5006220 | [Reduced, and open](bugs/overload/full-windows-drain-the-timing-budget.md) |
| An orderer panicked if its seat moved while it read batches for a peer. v0.4.0 has the same code | Seed 5000056 | Fixed |
| A rebuild that is slower than the bases never ends | Seed 5001565 | [Open](bugs/coupled-progress/rebuild-slower-than-bases.md) |
| A closure after a clock error delays a rebuilt executor | Seeds 534156 and 5011519 | [Open](bugs/coupled-progress/closed-collection-delays-rebuild.md) |
| With a retention, four companies and two shards, the simulator finds no quiescent moment | Seed 5010001. Its last 44 s have 180 blocks, about as many as the orderers' probes with tags would cause | Open, and probably a false alarm. The check should require an idle moment of each node instead of one of all |
| The receipt verifier of v0.4.0 does not know the compact staged form, and rejects such a proof with its request | By reading | It needs an upgrade before format 5 |

**Histories of real processes.** A checker outside this repository compared every reply, read and feed of two companies on 32 nodes, at h=0, with one serial history.
Five runs on successive commits, with 20,711 applied transactions, had no violation. They included outages, emptied disks, replacements, a retention, purges and large values.
Two began with v0.4.0, and upgraded the nodes while its clients kept running.

`TestApplicationsUnderRandomFaults` fails with its default seeds if a file's put or a load ignores its idempotency key, or if an evaluation ignores its position.

## Cross-shard certificates, the lanes' backlog, deleted ranges and large mirror batches

This model-written review covers these mechanisms as they first landed. Its model wrote none of them, but wrote the fixes below. It found no loss and no wrong answer.
Unless a row names a test, its runs used one seed and were not kept.

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [Lanes](../docs/internals/lanes.md#safety-argument), with the backlog's fetch and the notices about relays | **Safety holds** | By reading: a batch of the backlog passes the same sync, exemption and report as a relayed one. Its report counts only under the three conditions, and only once the parent is linked. A report cannot name the cross section. Notices and relay numbers only choose a route. 19 simulated catch-ups over 25 MiB ended, with moved seats, a removal, a replaced orderer, a retention, a restore, a power loss, emptied disks, clock errors of an hour, format 4, and lying orderers | A backlog of more than a batch's lifetime, or beyond the partners' retention |
| The clients' record beside faulty lanes | **No violation** | `TestPromisesHoldUnderFaults` on real processes, seed 41: 19,696 calls and 4,476 queries, while an orderer of each cluster was killed, paused, emptied, or lied about lanes and availability, and seats moved | Pauses stood for cut links. That load is too light for a delegated backlog |
| [Cross-shard certificates](../docs/internals/batches.md#cross-shard-batches) | **Safety holds.** Liveness did not | By reading: the origin is never exempt, so 2f+1 votes include an honest check. A postponed batch counts as verified only with a complete certificate, and a voter still checks everything but the signatures and the batch's reservation. Simulated bursts with a faulty leader and origin of each variant, and with an origin that forges a signature: no forgery was delivered. The 12 events of `TestLatencyRecoversAfterEachEvent` in both formats | f above 1 |
| Limits per shard, also of staged values | **Holds,** by reading | Each use of a block's limits: a cluster's deliveries, bundles and load lists keep their sizes, and a proposal's bodies stay within 4 MiB. No client parses a header | An audit of a block of 16 MiB |
| Blocks of 96 ms during a shard's backlog | **Holds,** by reading | It changes only when a private collection's leader proposes. Voters allow for that wait from an age that is 96 ms lower | No run. A voter that has just restarted knows no backlog |
| The compact staged form | **Holds** | By reading: its digest binds the shard count, the lengths and the values. Before format 5 it is malformed before anything uses it. The guard against staging purged values again is unchanged. The rolling upgrade from v0.4.0 passed on real processes with staged transactions added to its load | |
| [Deleted ranges](deleted-keys.md) | **Holds** | By reading: each version enters the tables through a memtable or a base, and a tombstone that is not sampled stays so. The differential test under 40 further seeds, half of them beside a concurrent maintenance, and two under the race detector. `TestDeletedRangesHideNoRecordOfFetchedBase` | A fetched snapshot that is no base was only read. A restore restarts the executor, which drops the ranges |
| A mirror's large batches | **Holds** | `TestLargeBatchIsAppliedWholeOrNotAtAll`: purges, deletes, binary values and a failure in the middle, in both databases | A kill during a batch of 128 MiB |
| The snapshot's reserve, and tables without value blocks | **Holds,** by reading | Neither changes a result. v0.4.0 opened the new tables in that upgrade's rollback | A restart during a real snapshot |

| Finding | Evidence | Now |
|---|---|---|
| A leader awaited the certificate of a batch that the voters had forwarded and timed it on. One faulty origin could so end an honest leader's term | Within 4 s in format 5, and never in format 4 | Fixed: `TestOriginThatWithholdsCrossBatchesEndsNoTerm` |
| A voter with a certificate timed the leader on a cross-shard batch of any size, although the leader may have to verify it | A batch of 129 KiB, against a limit of 64 | Fixed: `TestLeaderIsNotTimedOnLargeCertifiedCrossBatch` |
| A voter kept every complete certificate, since the signers' quotas bound those. They do not bound cross-shard ones, so a faulty origin and a faulty voter could fill the memory of an idle collection | By reading. The test shows one kept certificate | Fixed: `TestVoterKeepsNoForwardedCrossCertificate` |
| A faulty origin can delay blocks through f+1 relays of the leader's company. The leader then distrusts none of them, so a faulty relay there can keep inventing batches of that origin's cluster | By reading only | A suspicion. It would cost each block the wait for a fetch |
