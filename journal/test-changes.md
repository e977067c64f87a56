# Review of changed tests

An independent, model-written review of the changes to existing tests from e310716 to c5b1c1b. Its author wrote none of
them. Each verdict answers two questions: was the test wrong, and is the replacement as strict? It rests on reading,
except where it names a run. The damaged-table test is reviewed in [recovery.md](recovery.md).

## Less strict than before

**The fault budget of an executor with an old disk (c33661c): the change hides a limit of the product.** The budget
released such an executor once it was ready, and now also waits for a new block. A scripted run shows what that excludes:
isolate the orderers, restart the filters, and restore an old disk on each executor in turn, each after the previous one
is ready. All three report ready at height 0, with the stable checkpoint at 37, and the cluster never converges again.
This is bug 3 of [simulation.md](simulation.md) with old disks. `docs/consortium.md` has the safe procedure, but also says
that the node catches up before it reports ready. `docs/internals/guarantees.md` states the limit only for orderers, and both it and
`docs/internals/architecture.md` allow the next replacement once every node is ready. Remedy: an executor asks its peers for their
stable checkpoint at every start, and is not ready below a proved one. That need not wait for a silent peer. The remaining
limit belongs in all three pages, and the script in the regression tests.

**The memory measurement (d34bc0e): the test was wrong, and the replacement is weaker for peaks.** The ratio of peaks failed
without any fault, so it did not measure the fault. The ratios of the lowest resident size and of the live heap detect a
leak better. But the executor's peak may now exceed its lowest size by 512 MiB, where 69 and 93 were measured, so transient
buffers that a fault causes could grow fivefold and pass. The peaks were still rising when the recorded runs ended, the
default cache is no longer measured, and the killed case was not run again. Remedy: also bound each faulty run's peak by
`maxGrowthRatio` times the control's, and run all three cases for the default duration.

**Withdrawn height reports in `sim/fuzz` (b13da59): the test was wrong, and the exemption is too wide.** An empty disk and a
lying peer exceed g=1, so readiness is not promised. But the reports are withdrawn before `Finish`, so receipts and catching
up are no longer required while the lie stands, and the extra message could wake a stuck executor. Remedy: before the
withdrawal, call `AwaitReceipts` and wait until the target has its peers' positions. With that, all 12 seeds of
`FuzzExecutor` passed, two of them while the target was not ready. The comment on `recovery` says that a faulty peer cannot
withhold readiness forever. At g=1 it can, even by stopping, since g+1 peers are all of them.

**`TestFixedSeeds` runs 200 seeds instead of 500 (cbec50c): weaker, and no reason is recorded.** Nothing suggests that a
dropped seed failed, and this review did not run them. Remedy: restore 500, or run seeds 201 to 500 in CI.

## As strict as before

| Change | Verdict |
|---|---|
| The promise model's replying shard | The model was wrong: it guessed a rule that the manual lacked. It still predicts one exact result per call. The rule now comes from the product, so this one check is not independent |
| Restarting Byzantine nodes before convergence, in `test/promises` and f47a3de | The tests were wrong: nothing is promised to a node that lied. `stream.Sender` keeps the forged acknowledgement for that receiver alone, until it reconnects. In f47a3de all other nodes converge before the restart, and all converge after it. Logs are appended, so the restart erases no evidence |
| Moving a variant to the new leaders (b018382) | The test was wrong to assume that the sampled leaders stay. Every variant must still act within the same timeout, and the old orderer turns honest before the next is corrupted |
| `TestOverloadedClusterGetsBackoff` (cddce09) | The test was wrong: an unknown transaction may apply. The backoff limit and the other transaction's exact count are unchanged |
| `TestBudgetCountsByzantineNodesAndLostDisks` (a03cd85) | The test was wrong. Run without the added wait, it fails because the receipt arrives before the simulator's monitor records the block. The assertions are unchanged. It has no case for an executor's old disk |
| `minTimeout` becomes `initialTimeout` in the failover tests (2dde09d) | The limit is still 1 s |
| Batch sizes in `TestExecution14InvalidSignaturesWithValidSum` (e562f7c) | The tick merges two batches. Both exchanged signatures still share one, and are still rejected |
| A read of a non-dependency is `not_sent` (53dea8e) | The product changed on purpose. `sim/scenarios` still requires the executors' refusal |
| Smaller bounds for `-large-model` (f3a28b1) | An optional run, reduced for its duration. The default bounds are unchanged, and [leader-change.md](leader-change.md) claims only the new ones |
| One deployment at a time (1ff20d3) | No rate, timeout or seed changed; only unrelated CPU contention is gone |
| Processor counts (2cbdb2b) | The expected value follows a deliberate change, and a new row keeps the old case |
| The simulator's workload (2e65f39, 40cb23f) | More kinds of faults, and Byzantine nodes are idle less often |
| Shared error checks, renames and moves | A search of their diffs found no changed limit or comparison |

## What followed

The executor now asks its peers at every start (`TestExecutorWithOldDiskIsNotReadyBehindRestartedFilters`, which fails without
the change). The fuzz harness requires receipts and equal positions before it withdraws forged heights. `TestFixedSeeds` runs
500 seeds again. The memory measurement also bounds an executor's peak by 1.1 times the control's; its three cases have not
yet been run together for the full duration.

# Second review: from 5d78862 to 3afe439

An independent model-written check of every existing test that changed in this range. Its author wrote none of them. A verdict
rests on reading, except where it names a run.

## Less strict than before, and repaired

| Change | Verdict | Repair |
|---|---|---|
| `TestPartsShareOnePoolOfWrittenKeys` | The division of the readback moved from the pool to `Partition.OwnsItem`, and nothing checked any more that each key is read once | `TestEachItemOfEachCompanyHasOnePart` |
| Three new mutations | Run with the default packages, they survived: a merge that loses an attestation, an omitted page that does not wait for its dependency, and a restore that keeps its votes | One unit test each, which fails with its mutation |

## As strict as before, or following a documented change

| Change | Verdict |
|---|---|
| `TestStalledWindowRejectsEveryClient` | A stall now counts from when the window filled. The test adds admission before the timeout, and still fails when run without `isStalled` |
| `TestBloomFiltersServeAllButBottomLevel` | The bottom level's filters are unused on purpose. The test requires exact hit counts, 0 there and 1 above |
| `TestCollectionStaysAmongItsMembers` | A message of an unknown collection is dropped without a report, since the peer may be one update ahead. It must still not be delivered, the drops are counted exactly, and a known collection is still reported |
| The commit gap in `TestSummary`, 970 to 100 ms | The old figure was idle time. The documented new one is per collection, so other collections' receipts no longer hide a stall. A dropped arrival starts no gap, but still has infinite latency. Neither definition shows one stalled shard while the others reply |
| The rivals' tests | Unchanged. They vary the bytes of a put, and a simulated job's duration does not depend on its work. They cannot show that a costly call or query changes the supplier's pressure, and so its requested interval |
| The simulator's rule for `contract_upgraded` | It applies only after that refusal, which stores no outcome. A later copy must still not execute. Other receipts are compared as before |
| `TestEachReleaseIsVerifiedOnceWithoutUnanimity` | The same counts, now where pairings are needed. `TestHonestClusterNeedsFewPairings` keeps the quiescence check and the outer rows' exact count |
| The filter world's deliveries | Byte for byte without a grace period. With one, the valid attestations must be among those passed on. The random faults run in both modes |
| `ParseBatch` accepts a minimum of a non-dependency | A dependency can now be added, so the check moved to the intake, whose test still requires the rejection |
| The pacer's tests, and processor counts | New values for documented designs; each is still an exact comparison |
| The simulator's workload gains queries and contracts | 500 seeds, the same limits, and more required counters. The regression seeds run other events, as after any change; the scripted tests hold their causes |
| The query measurement's 11 runs instead of 21 | A median without a limit |
| Mutation patterns, renames and new parameters | Each pattern disables the same check as before. Of 77 mutations run in the executor, filter, queries, SDK and vectors, tests caught 76; that of the versioned dependency read did not compile |

The four repairs under "What followed" do what their remedies asked. The old-disk script covers one executor and not three in
turn, which suffices because it checks the readiness that the next step depends on. The peak's bound applies only if the control ran first.

## Faults that the check found

Each has a test that fails without the fix.

| Fault | Fix | Test |
|---|---|---|
| A restored orderer had its backup's checkpoint, so it asked no peer for the current one before it was ready. Restoring all in turn, with the peers' unrequested checkpoints lost, and then restarting row 0, stalled the collection for good | A restore deletes the checkpoint | `TestCheckpointSurvivesRestoredOrdererDisks` |
| Any bundle after `collection accept` or a key rotation could erase the new secret before every executor had it. Those executors then refused every update | No bundle until the update, and no acceptance while only some nodes are bundled | `TestBundlingLosesNoSecretOfLaterCollection`, `TestBundlingLosesNoRotatedSecret` |
| From fcfb284, a filter's forged header with an added dependency made an executor panic before it verified the header | 3afe439 had already added the check | `TestForgedHeaderWithAddedDependencyIsDropped` |
| An import with `--encoding`, even `utf-8`, stored U+FFFD for invalid bytes | It names the line instead | `TestWrongEncodingIsRefused` |

The simulator reaches neither agreement between filters nor a restore, so each ran once in a temporary build, with no failure.
Seeds 7,700,000 to 7,701,199 had trusted rows and a fixed grace period of 6 ms, at f, g and h from 0 to 2. Seeds 8,800,000 to
8,801,199 restored 957 orderer disks, without the exemption that an old disk gets from the check for double votes.

# Third review: from 834a111 to 653bfe1

An independent, model-written review of the existing tests that changed in this range. Its author wrote none of them. The
verdicts rest on reading. The mutation patterns, the benchmarks and `experiments/` were not reviewed.

## Less strict than before

| Change | Verdict | Remedy |
|---|---|---|
| `TestRevocationRacesWithRandomFaults` skips `expired` copies | The test was wrong under the new clock fault, but the exemption is too wide. `unauthorized` is excused only in a block stamped an hour off, and `expired` in any block, so a wrongly expired payment passes | Done: `expired` is excused only if the block's time or clock era explains it |
| `TestBudgetsLeaveHalfOfTheMemory` loses its cache term | Pebble's cache is gone, but the store's limits replace it, and the test omits them. They are 328 MiB per executor with up to 64 nodes, whatever the machine's memory | Done: the store's limits follow the machine's memory, and the test counts them |
| The reply's ciphertext as a control, per tier instead of per node | The test was wrong, since a node may now get no body. The control is necessarily weaker. The control on the collection's ID and every absence check are still per node | None |
| The simulator's contract model follows the receipt for some dropped approvals | It requires every drop that a write causes. It accepts an unjustified one unless the approval is first in its block | Done: a drop needs a declared write that the same section orders between the two approvals |
| `TestLeaderChangesBackOffWhenLeadingMakesNodesSlow` becomes two tests | The rule changed on purpose, and the limit of 6 changes stands. But the delays are now 15 ms and twice `slowNodeDelay`, so the original workload no longer runs | Done: both delays run, with the same limits |

## As strict as before, or following a documented change

| Change | Verdict |
|---|---|
| The admission tests | The rule changed. Timeouts that cleared a quota or the backlog became assertions that nothing clears them for a minute. Light clients have a lower and an upper bound |
| The pacer's tests; the grace period, agreement and merged attestations; Pebble's `Load`, `Iterate` and Bloom filters; `TestPartsDivideNoSubmission` | The tested code is gone. The filters' random faults keep their seeds and conditions |
| The firewall's byte-for-byte checks | A body may be absent only below a height that the outer side sent, and all other bytes are compared. Both checks now accept any `OmitBatches` and `Repeat` flag; `TestExecution03RequestsFromInsideChangeNoOutwardMessage` compares those, for one kind of faulty traffic |
| `TestRestartedFiltersSkipBodiesThatNoOrdererNeeds` counts one collection | Judged from its author's description: the limit concerns declined bodies, and is unchanged |
| `TestExhaustedLimitsRejectAndRecover`, the JSON Lines schema, the backup's version, the precise timer | The same assertions, on the input or name that the product now has |
| `TestMessageCountOfNormalBlock` | Exact counts for all-to-all voting. The count for eight clusters is unchanged, and one case is new |
| Executions 2, 3 and 15 | Signing the relabeled copy, using Z's shard and forging a consistent log time keep the original checks reachable |
| Execution 7, `TestOneDamagedBlockIsDetectedWhenRead`, the fuzzer's damage and the marker search | They follow the data into the new files. The assertions are unchanged |
| `TestLeaderThatHoldsBatchesIsReplaced` | Z also delays availability votes, which is the same fault in the new protocol |
| `TestLostValuesAreRequestedAgain` | It drops every message between shards as before, and spares only the new ones inside a cluster |
| The resharing scenario, and the searches for secrets | The added steps are the operator's. The searches now cover the share, the MAC key and the whole key |
| `TestNodesRejoinWithDamagedDisk` kills one follower instead of two | Progress still needs the damaged node. Two exceeded f, but v0.1.0 tolerated that in a following cluster, and this version does not |
| `TestNodesSurviveDamageToEveryKindOfFile` deletes quarantined stores | The test was wrong: it has more rounds than the documented limit of quarantines. `TestNodeStopsInsteadOfKeepingNinthCorruptStore` now tests that limit |
| `TestRecoveredExecutorSignsReleasesThatItMissed`, `TestOmittedPagesAreComputedAgain` | They asked for bundles that are now deleted by design. A resent release must now equal its first copy. The second test moved to a fixture without checkpoints, so it no longer includes a state transfer |
| The record store's unit tests | Stricter: a model with a power loss before every write, concurrent reads, and damage to every file. They passed with `-race -short` |
| `TestLoadBudgetIsAgreedAcrossShardsAndCompanies`, and 240 documents instead of 200 | The budget grew. It must still be exceeded, and exactly two blocks must suffice |
| `TestModifiedCopyIsNotAdmitted`, `FuzzOpen`, `TestUndecryptableSubmissionOnlyConsumesPositions` | The signature moved outside the ciphertext, and its checks moved with it |
| The orderer fixture's checkpoint interval of 16 MiB, and its wait for signature checks | The default interval keeps the outbox limit the first one reached. The expected verdicts are unchanged |
| `TestLateRelayOfLargeBatchesCostsLittle` writes 12 KiB instead of 4 | The limit is unchanged, and a new control requires that the late node was a relay |
| `TestChunkListOfAnotherShardIsInvalid` | Stricter: it requires recovery, and a report of only the faulty peer |
| The simulator | It gains a clock fault, Byzantine variants and the readiness monitor. No timeout, seed or seed count changed |
| The vaccine contracts' heartbeat | Judged from its author's description: the rules now require that record |

# Fourth review: from dc23bf3 to d6dd937

An independent, model-written review of the existing tests that changed in this range. Its author wrote only the two repairs
named below. A verdict rests on reading, except where it names a run.

## Two seeds that were declared false alarms (92a7193)

Both were reproduced, and both are false alarms. The history checker did not change.

| Seed | Cause | Replacement |
|---|---|---|
| 91210035 | The faulty client's put had expired by its own clock, but every orderer's clock was 21 hours behind. An instrumented run showed executors admitting that very expiry, as `docs/internals/protocol.md` allows | As strict: the put expires before the last block's time, and must still never write the guarded record. The seed now draws other events, so it is a weak regression test |
| 530568 | At b09a792, the final read of 32 keys was refused as `result_too_large`, a documented limit | As strict: every member still reads every key. The seed passes with only this change |

## Less strict than before

| Change | Verdict | Remedy |
|---|---|---|
| The promise model of approvals that protect new keys of a shared collection | The model was wrong, and now also rejects an installation over an unreviewed write. But it accepts any `condition_failed` and any delay, even without an attempted write | Done: they need a recorded request that declared such a write, and of which a copy could still be admitted. The load nearly always has one, so every second generation now adds a prefix that nobody writes, and must install at once |
| The mutation of the replying company moved to the certification | No test reached the check that format 1 still needs | Done: `TestFormat1RepliesAreUnchanged` fails without that check, and the mutation is back |
| The third review's remedies for the revocation races and the simulator's contract model | Neither had been applied | The first is done, and passes with the same seeds. The second is done too |

## As strict as before, or following a documented change

| Change | Verdict |
|---|---|
| Slow tests skip under `-short` (8612cbd) | The full run keeps its seeds and cases, and CI does not use `-short`. Mutations run both tiers |
| The simulator's client retries a replayed read at once | It follows the SDK. No check or timeout changed |
| The scrub test's values of 16 KiB | The same bytes, damage and timeout. A damaged Pebble block of 512 KiB, which takes over 10 s to reject, is no longer run |
| `TestServingPeersStaysWithinBudget` | The rule changed. The limit on busy time is gone with it; the rate keeps its upper bound and gains a lower one |
| `TestWrongGenesisAffectsOnlyItsCollection` | The test required the fault. It now forbids the wrong history, and its old assertions moved to `TestDamagedGenesisKeepsItsBlocks` |
| `TestInnerNeighborDoesNotMoveRequestedBody` declines the body earlier | Only the setup changed. The three times must still be equal |
| `TestExecution01SourceSendsOtherBytesOrNone` | It keeps its 276 blocks, although the constant that gave that number shrank |
| The availability vote's power loss, the latent damage, the memory budget, the forbidden imports, the tentative approval and the reader of the same keys | Stricter: each gains an assertion |
| The store's tests without `GetMany`, and the tests of repeated Ed25519 keys | The tested code is gone |
| The compatibility subtests, the harness's backoff and renamed types | The same checks and timeouts |
| Mutation patterns, and any panic but a timeout counting as a catch | Each pattern disables the same check. A mutation that panics by accident would now count as caught |

# Fifth review: from 8f44f97 to b7accfc

An independent, model-written review of the existing tests and checkers that changed in this range, including the fourth review's
own repairs. Its author wrote none of them and changed no code. The verdicts rest on reading and on the two runs of seed 8801 in
`promise-check.md`. No mutation was run.

## Less strict than before

| Change | Verdict | Remedy |
|---|---|---|
| The promise checker excuses an unresolved gateway request that calls a function that was never installed | Justified: no client can encode that call, so no receipt can exist. Every attempt must be `no_response` or `not_sent`, and no installed generation may have had the function. The planted cases cover another reason and another operation, but neither an installed function nor `optional`. That this caused the CI failure is still an inference | Done: both are planted, and the checker also needs the gateway's own refusal |
| The mutation runner counts any panic except the test timeout as a detection | Weaker: a mutation that panics by accident counts as detected. | Done: see [panics](mutation-tests.md#panics-are-not-detections) |
| CI's race step skips the store's crash model and damaged file tests, and its timeout is 60 minutes instead of the default 10 | Acceptable: both tests still run without the detector. A race that only they reach would be missed | None |
| The tests and three mutations of repeated Ed25519 keys are deleted | Justified: that verifier is deleted too, and the library verifies every batch. The cases of a noncanonical S and of errors that cancel were not ported to `VerifyBatch` | None |

## As strict as before, or stricter

| Change | Verdict |
|---|---|
| The revocation round submits with a newly issued read-only profile | The test was wrong: `docs/operations.md` requires a profile with all of the company's collections, and allows a read-only one. Every collection must still return a receipt, with the same faults and timeout |
| The promise model of approvals | Stricter: a refusal or a delay needs a declared write, and every other complete set of approvals must install. The window is wide: 2 minutes after any request that declares such a write. Under this load it excuses nearly every delay of an odd generation, so the gain lies mostly in the `unwritten/` prefix of the even ones |
| The simulator's model of approvals | Stricter: every drop after a write is still required. Any other drop needs a declared write between the two approvals and in the later one's section. Before, any approval that was not first in its block could cause one |
| The revocation races | Stricter: `expired` is excused only by the block's time or clock era. The bound of one hour for `unauthorized` is unchanged |
| The promise workload and rounds | They gain rows, bursts, a reissued profile and three rounds. Existing cases are drawn somewhat less often, and a seed now draws other events. No timeout or required outcome changed |
| The tentative approval, the reader of the same keys and the replies of format 1 | Stricter: each gains an assertion |
| The mutation overlay reaches the binaries that process tests build | A correction: those binaries had no mutation |
| Two updated mutation patterns, `runSeed` and the budget tests' literals | The same checks |

# Review of the store's and the executor's tests: from cc35e6f to ecfae1d

An independent model-written review of the tests that changed with snapshots, outcome expiry and the executor's pipeline. Its
author wrote none of them. The verdicts rest on reading. None is less strict than before.

| Change | Verdict |
|---|---|
| `TestFiltersRuleOutAbsentKeys` | Stricter: the same limits now apply to both prefix lengths |
| `TestNewOutcomesAndCachedRecordsNeedNoRead` uses the new layout of outcome keys | The same limits. The layout of format 1 is now checked only by the test above |
| `TestScrubFindsDamageThatNothingReads` has values of 512 KiB again | Stricter: it restores a case, with the same timeout |
| `BenchmarkTransactionMix` includes prefetches and outcome lookups | It is no test. Its earlier figures are not comparable |
| `readDurableHeight` decodes the progress record itself | The same height from the same crashed copy |
| The session tests compare a derived salt seed instead of the salt key | As strict: the seed is an AES block under that key, and the reference uses the standard library |
| `TestAddedDependencyMatchesSerialModel` first writes the source of its copy | The test was wrong, since its random blocks may delete the source. No assertion or seed changed |
| `TestTransferStartsAfterExecutedBlocksAreStored` has 17 requests in place of a removed constant | The same workload, and it still fails unless a block is unstored |
| The mutation "Wait until a dependency is stored" replaces that of a feed's wait | It covers more: every read of a dependency now passes the mutated condition |

# Review of the loosened tests, and of the changes from b3c7aec to 630d327

An independent model-written review. Its author wrote none of the reviewed changes, and wrote the repairs named below. A verdict
rests on reading, except where it names a run.

## Tests that were loosened before v0.1.0

| Change | Verdict |
|---|---|
| The fault budget of an executor's old disk (c33661c) | Restored up to the promise, with [its fix](bugs/disk-damage/known-j2-old-executor-disk-loses-state.md): the next disk may go once the whole tier is ready. The original form needed only that executor to be ready. A temporary build with it passed seeds 66,100,000 to 66,100,299, with 193 old executor disks. It is not kept, since `TestLastExecutorWithCheckpointIsNotReady` has a state in which it would allow a replacement that the manual forbids |
| Old disks in the check for double votes | Restored with [its fix](bugs/lost-votes/old-disk-votes-twice.md). The exemptions that remain, of the first two blocks and of a forgotten finalize vote, are known issues. The first covers every old disk, although only one from before the first vote needs it |
| Restarting the forgers of acknowledgements (f47a3de) | The test had been right, and the first review was wrong. Restored with [its fix](bugs/unverified-peer/acknowledgement-too-high.md). The promise check still restarts its Byzantine nodes, so only `TestConsortiumToleratesEveryVariant` checks this on real processes |
| Withdrawn height reports (b13da59) | Justified: an empty disk and a lying peer exceed g. Receipts and equal positions are required while the lie stands, and only readiness is excused |
| The shorter promise check (37ec822) | No check changed, but feeds paused 8 times as long between connections. Restored for 4 or more cores. The default run and `-all-rounds` each passed once |
| The memory bound (d34bc0e) | **Not restored, and the looser form fails too**; see below. Its allowance of 512 MiB was for Pebble's compactions of records, which no longer occur |

`BenchmarkMemory` ran for its default 8 minutes without a fault and with paused nodes, on 32 cores with a load average of 100 to 230.
Both failed the limit of 1.1. The executor's live heap grew 1.22 and 1.18 times, to 50 MiB, and the orderer's 1.21 and 1.24 times, to 28 and 29 MiB.
Other ratios failed as well, and the original bound on the executor's peak would have, at 1.18 and 1.16. The fault added almost nothing: the executor's peaks were 139 and 140 MiB.
Two heap profiles attribute most of an executor's growth to the cache of 16,384 sessions and the memtables, which are bounded.

A fault-free run of 16 minutes followed. Orderers and filters passed, and the orderer's heap fell back to 23 MiB. **The executor failed again:**
its live heap rose steadily to 75 MiB, by 6 MiB in the last 2 minutes. That run was not profiled. A smaller deployment under more load later
[reached a plateau at 80 MiB](bugs/unbounded-work/memory-benchmark-fails.md).

## Less strict than before

| Change | Verdict | Repair |
|---|---|---|
| The promise check sets `IsFirstAttempt` | It did so for repeats too, against that field's contract, so the SDK workers' repeats skipped the default search | Only a request's first submission sets it. `-all-rounds` passed, with 43,347 calls |
| The upgrade during a search accepts a final `contract_upgraded` | The test was wrong, since the fence may come first, and equal receipts are stricter. But nothing had to apply any more | After a refusal, a new key must apply. The counter must be 1 in both cases |
| A reproducer without a verdict was skipped | A broken script would have passed CI | It fails |

## As strict as before, or following a documented change

| Change | Verdict |
|---|---|
| `TestExecutorCannotSkipUpdateWithKey` removes the issued keys | Skipping is now allowed when the next update carries the key. The same refusal is required when it does not |
| The promise checker accepts `idempotency_key_reused` for an owner on another shard | The model required the bug. Another request must still own the key. It does not require the new refusal, which depends on that shard's answer; `TestSDK` does |
| `TestCallHasOneFinalOutcomeAcrossUpgrades` | The call still never executes, and the final refusal is still required, of the unbound encoding |
| `TestDirectoryCopyDecryptsNoRotatedKeyWithoutUpdateKeys` | Stricter for secrecy. It no longer requires that a lost first update's key survives, which is that fix's [recorded cost](bugs/retired-keys/rotation-undone-by-two-directory-backups.md) |
| The two tests of seats with retired keys, and `TestCompanyApprovesOneKeyPerEpoch` | The setup bypasses a new mechanism to reach the same refusal |
| `TestAcceptedCollectionKeepsQuorumUntilItStarts` | It checks the quorum itself instead of a precondition, in one more case |
| `TestBrokenChainBecomesSalvage` | The test required the bug. The broken chain is still not installed, and every other block is compared |
| The dropped finalize votes of a seat move; the rotating origin of recovery batches | The same assertions. One origin's limit has its own test |
| `TestExhaustedLimitsRejectAndRecover` | It exhausts the new reserve too, and expects the same statuses |
| The vaccine contracts' tests | They supply the new digest and receivers. The half of the double stock that remains is still an expected failure |
| Expected failures that became plain tests: votes, line tables, salvage, replays, the load budget, uploads, the silent offerer, pacing, restored orderers, certificates and future timestamps | Each keeps its trigger and asserts the correct result. The certificate of generation 0 is now tested through the upgrade, which retires it |
| Mutation patterns, signatures of functions, and the protocol's name in TLS | The same checks |

# Later changes

An independent model-written review, by reading, found the first as strict as before. It found the second weaker: that test shows
the cause, but could not prove a fix.

| Change | Reason |
|---|---|
| `TestReplacedCertificateIsRefused` ignores filters' events | A failed dial to a filter that was reported late made it time out. It now also waits for the refusal; before, it passed once with the check removed |
| `TestKnownBugFeedPagesCountAgainstNoBudget` replaces a script that measured memory | It is deterministic. That was the last script, so their runner is deleted |

## Tests that depend on their seeds

| Test | Finding |
|---|---|
| The two `TestRivalsOrderVolumeChangesNo` tests, unchanged | With other simulated keys they failed: a sync of one collection queued behind another's in the same virtual instant, which reordered simultaneous votes. That is the documented effect of load |

# Review of the changes after 2b731e0

An independent model-written review. Its author wrote none of the reviewed changes, and wrote the repairs. A verdict rests on
reading, except where it names a run.

## Less strict, or a bug that remains

| Change | Verdict |
|---|---|
| `TestHandoverWaitsForNoTimeout` timed only the handover (9e538c0) | It had been narrowed after a failure. Restored, with [a fix of the pacer](bugs/timer-guesses/shared-interval-overshoots.md) |
| The uplink test lost its new case of 32 KiB (f606274) | That case failed because the bug remains for small puts, which is now a known issue with a test. The remaining cases passed if no put was sent, and now need a receipt |
| `TestOrdererWithAnotherKeyDoesNotVote` allows a written record | Every start now writes one. The test now also checks the sent votes |
| The simulator's readiness check exempts an unstarted collection | It follows a deliberate change of readiness, and still checks the heights of 2f+1 of the seat. It skips the check of the orderer's key there: readiness no longer guards against `TestKnownBugTwoReplacementsAfterUpdateKeepCollectionFromStarting`. [Restored since](bugs/readiness/replacement-ready-before-collection-starts.md) |
| `BenchmarkMemory` fills the session cache first, and starts one interval later | The heap's ratio excludes the cache, and allows about the same growth. The resident ratios excluded only its live size, and so allowed more. [Both were corrected](bugs/unbounded-work/memory-benchmark-fails.md) |
| `TestKnownBugAcceptedCollectionCannotBeWithdrawn` was deleted | There is still no withdrawal. Its effects on readiness and on later agreements are fixed and tested |
| The two expected failures of lost first updates were replaced | A routine update is still refused after the loss. The keys are no longer lost, but restoring them takes `--from`, and two further cases are known issues |
| The expected failure of a mistyped key was replaced | The file is still written. The command reports an unknown outcome instead of success, which the new test requires |

## As strict as before

| Change | Verdict |
|---|---|
| The revocation race reads bundles without a body (4a94ae7) | The test was wrong: it missed the first revocation, and took a later copy for it. The original fails on seed 0. The same assertions now cover more replies; a body that the executors omit too is still missed |
| The twins hide each other's incarnations | Needed for the same attack: in a run without it, they did not equivocate. `TestTwinsVariantEquivocates` now checks that for the variant of the random runs |
| `TestFeedPagesCountAgainstBudget` | Stricter, since it bounds the held pages. It failed in a run without the budget |
| Tests of revocations remove the notice to the orderers | They keep testing the executors' check, and hide no failure. With the notice, the three process tests and the promise check's round `revoke-client` each passed once. `TestOperationsInRandomOrder` was not run |
| The wildcard test uses issued credentials | The old one used a development credential, for which the manual of v0.1.0 promised that access |
| The kept corrupt store is tested on a full disk | That was the known issue's trigger |
| The tests of provisioned disks and incarnations | A provisioned disk is now detected, which replaces both tests. Abstention is checked with a record of the same run |
| An outcome's lookup outside the scope is refused | The reason is the same, and the verdict follows a fix |
| The other expected failures that became plain tests: recalls, false positions, seat moves, the member without votes, pauses, undecryptable submissions and damaged chunks | Each keeps its trigger, and asserts the correct result |
| The test of a damaged log flips a synced byte (ca7414c) | The test was wrong: its byte could be unsynced, where damage is a torn write. It now trusts the store's own synced length. `TestDamageToLastSyncedBatchIsDetectedAfterPowerLoss` covers that, and failed in a run with a stale length |
| The format check's argument, the revocation notice's directory, and the name of `TestKnownBugStoreWithoutBlockFitsAnyShard` | The same assertions |
| The check for double votes | Stricter: it lost its exemption |

Ten mutations failed no assertion, or only caused panics. Each was seen to fail one of `TestAnswerFromSupersededDiskCompletesNoQuorum`,
`TestRecoveryIgnoresInsufficientAnswer`, `TestInboxBuffersNoBlockThatNeedsUpdate`, `TestCheckpointOfUnknownKeyEpochStartsNoTransfer`,
`TestRestoreDiscardsEveryStableCheckpoint`, `TestDialerMustBeListedAndAdjacent` and `TestReplacedCertificateIsRefused`.
The dial of the last had been refused for its older greeting.

# Review of the changes from 4c5ab8e to f2b600e

An independent model-written review. Its author wrote none of the reviewed changes, and wrote the two tests that it adds. A verdict rests on
reading, except where it names a run.

## Less strict, or a bug that remains

| Change | Verdict |
|---|---|
| `TestSnapshotsOfSeveralCollectionsFitFreeSpace` lowers the free space by a fetched history | The test was wrong, since its disk never filled. In a run with the fix, the original still shows its violation, with one snapshot. The new one has the same limit, and failed without the fix. One faulty peer restores the whole bug, which was unlisted: `TestKnownBugUnderstatedStoreCostOverfillsDisk` is new |
| The expected failure of an orderer's kept segments was replaced | It required the deletion of possible last copies. The new test requires their reuse, on the same full disk. The kept key-value store is a known issue |
| The two expected failures of the conversion became plain tests | The same triggers. Two narrower cases are known issues |
| The expected failure of a lost orderer now loses the executors' updates too | With the original trigger, a routine update is still refused. `TestUpdatedExecutorsMakeEscrowSecretUnnecessary` requires that the error's remedy works |
| The expected failure of a later escrow secret was replaced | The update that lost the keys is now refused. The new test requires that, and the same restoration, in four cases |
| A CSV case expects its error at line 1 instead of 4 | The file is still refused, and a new case reaches the former check |
| The mutation "Approval: writes of the shard section" quotes more | It changes the same call. Removing the second, new call of `includeWrites` failed no test of that fix, and now fails `TestFirstBlockOfFormat2FindsOutcomeOfSiblingProfile` |

## Restored checks

| Check | Verdict |
|---|---|
| The simulator's readiness | The orderer's key is checked as at 2b731e0, except in an unstarted collection that is listed as abandoned. Catching up is still not required in an unstarted collection, by design; the heights of 2f+1 of its seat are checked instead |
| `runSlowDownlinkScenario` | It ends with 100 Mbit/s, as when f0e70bd added it |
| `BenchmarkMemory` | It has the limits and the minutes of load of 834a111, and the same ratios for orderers and filters. An executor's exclude its full cache of sessions, whose 40 and 80 MiB are estimates. All nodes have first served the reads that fill it. It still fails, which is a known issue |

## As strict as before

| Change | Verdict |
|---|---|
| The other expected failures that became plain tests: two of a member's catch-up, two of reused keys, and the sibling profile | Each keeps its trigger, seed and limit, and asserts the correct result. A larger load, one on several collections, a larger block and a profile without a write are known issues |
| Extracted helpers, the pointer in `smallDisk`, and the mutation "Outcome: belongs to the company" | The same assertions |
| `TestOnlyIntactAdoptedBodiesAreReused` expects the reuse of a body after the damage | The test required the bug. A damaged or changed body must still be written again |
| `TestDialWithoutRouteIsUnreachable` | Two more errors, and the same control |

## Key ownership

Independent model-written reviews checked the first four rows.

| Change | Reason |
|---|---|
| The promise checker reports any second execution under a key. It accepts a refusal only if another request can hold the key, and no other executes | It accepted both a refusal and a second execution on another shard |
| An approval may be refused or delayed only after a write during its review, or a declared write earlier in its cross section | Any declared write of the last two minutes excused it. The sections now come from the log's headers |
| The promise check's load has generated and tagged keys, and twice as many concurrent submissions, half of them with different operations. The revocation round also runs with the unedited file | `IsFirstAttempt` and the edited file skipped the default paths. The added submissions replace 5 of 100 steps that sent one new request |
| The SDK's outage test uses tagged keys, and requires that a key of the stopped shard is not sent | It required that such a key executes, which was the bug |
| `TestRejectionByAnotherShardIsNoUseOfAKey` expects `unauthorized` for a key that the rejecting shard owns, and that a reissued profile can then use that key for other operations. A tagged key still applies | It required a write without its key's shard. `TestSearchCountsOnlyRefusedQueryAsUse` covers the search of format 2 |
| `TestFirstBlockOfFormat2FindsOutcomeOfSiblingProfile` sends a transaction that checks every shard | Without `IsFirstAttempt`, only that reaches the first block with no earlier query. It now covers the cross section instead of a shard section |

## The promise check's approvals during a long outage

The round `orderer-disks` stops all executors of one shard until every orderer's disk is replaced. On four busy cores that took 129 s, and two approvals,
which need every shard, used up their one attempt and their one `Resolve` of 60 s each within it. The check reported them as unresolved, although no
progress was promised. That company's `Resolve` now starts after the outage. Its timeout and the number of attempts are unchanged, as are all other rounds.
An independent model-written review narrowed the wait to that company.

## The gateway's limits

[gateway-preemption.md](gateway-preemption.md) lists those changes. One test became weaker: an upload beside a silent collection may now wait for an eviction.

## Ported reproducers

These model-written scripts run on real processes. Each stopped before its verdict, because an interface changed.
An independent model-written review read the four changes, and found each as strict as its original. For v0.1.0, a wrapper translated `contract retire`.

| Scenario | Change | Result |
|---|---|---|
| Three members upgrade from v0.1.0 after the fourth has left | A refused `company update` passes if it names the collection and the member, writes no update, and every collection still commits, also after an update and a restart with v0.1.0. Otherwise every collection must commit after the upgrade | With v0.2.0 the shared collection stops. This version refuses. With all four members it completes the upgrade |
| 64 contracts are retired, and another is installed | `cordon contract retire` replaces the approval of an empty source | The unchanged verdict fails with v0.1.0, and passes with this version |
| A withdrawn proposal is read by its digest | The same | The unchanged verdict fails with v0.1.0, and passes with this version |
| Writes share a gateway with reads that wait for a dependency, in a partitioned cluster | The idempotency keys have their records' `{tag}`, since an untagged key may wait for the partitioned shard | The unchanged verdict fails with v0.1.0, and passes with this version |

[release-checks.md](release-checks.md) has the later ports.

## The source of a state transfer

`TestOneDamagedBlockIsDetectedWhenRead/state_transfer` assumed that an emptied executor copies from executor 0 first. The fetcher uses both peers,
so in one run the damaged record came from the intact one, and the damage was never read. The test now pauses the intact executor until the
damage is detected. Its assertions and limits are unchanged.

## Two false alarms of the simulator under format 3

| Seed | Cause | Change |
|---|---|---|
| 910347 | A receipt lists dependencies in its credential's order, and a query page in the header's. The check compared them by index; the SDK uses their IDs | It compares every position by its collection's ID |
| 920018 | The run stopped after one of two members had approved the format. Its orderers repeat the offer every 16 s, so quiescence was impossible | In a run that requires quiescence, the remaining companies then upgrade and approve too |

## The promise check took an unexecuted call for a read

One run reported that a transaction, refused with `idempotency_key_reused`, had the entry `all:998` after its client had seen 999. The log did not show its operations.
By the code, only one encoding lacks the minimum: that of a removed function or a fenced call, which declares no keys. Since format 3, an entry that nobody reads
does not advance. The check now omits calls that are refused with that reason or with `contract_upgraded`, since neither executes. It still covers every
other operation of such a transaction, and every call that executes.
An independent model-written review reproduced the symptom with a removed function, found fresh entries in all 16 controls, and accepted the change.

## The snapshot space tests' model of the disk

Their free space now also falls by the records that a transfer has written, and the limit is unchanged. An independent model-written check removed the fix of the estimate, and both tests failed.

## The retention's fault test and the block interval's tests

An independent model-written review checked both changes after they were merged.

| Change | Verdict |
|---|---|
| `TestBasesRaceWithOutagesAndStateTransfers` got a retention of 16 s and 7 s of faults, in place of 4 s and 15 s | **Milder, but it hid no bug that we could find.** The harsher version timed out in 4 of 16 seeds, each with retries that ended as `history_pruned`. That is documented behavior, which the simulator's client repeats forever. With a client that accepts it, all 16 passed. Such a run compared the replicas but not the history, whose checker needs every outcome. The test [has its 4 s and 15 s again](test-changes-format-4.md#the-race-of-bases) |
| `TestLeaderMayFollowRequestedIntervalButNotExceedIt` injects a request for 62.5 ms, where a slow firewall had caused one for 80 ms | **As strict for the leader and the voters.** The bounds are unchanged, and the last request outlasts the slow leader's 3 s. It no longer covers the path from a firewall's latency to the request, which only the unit test `TestSlowFirewallIsAnOverload` does |
| The budget's unit tests were rewritten with its controller | They keep the thresholds of f+1 and 2f+1 requests, their expiry and the refusal of invalid messages. The deleted tests belong to deleted mechanisms. No unit test now bounds what one flooded collection takes from the others |

## The simulator took a correct refusal for a failure

Seed 379 removed b from `a+b+c+d`, and then added c to `a+b+d`. That would give the second collection a quorum without b, which could read the first, so b's directory refused.
The simulator already skipped the changes that the first approver refuses.

A first change skipped an addition whenever any approver returned `ErrOpenDependent`. An independent model-written review confirmed the refusal, but **rejected that change as less strict**:
a later approver's refusal hid an earlier approver's other error, and a spurious refusal passed too.

The simulator now asks every approver, and each error is a violation, with one exception: `ErrOpenDependent` from a company that the monitor's own record excludes from
a dependency of the collection. `TestRefusedAdditionIsViolationUnlessApproverLeftDependency` has the valid refusal and both gaps. The two gaps fail with the rejected change.
A second independent model-written review accepted this one.

## The simulator's wait for quiescence ended before a timed checkpoint could occur

In seed 95001334 all orderers' clocks were 57 s ahead for one block. That is less than `MinClockStepBack`, so by [design](block-time.md) the log time did not advance until the clocks
reached that timestamp. A timed checkpoint was scheduled, and the leader proposed an empty block every 11 s until it was due, 66 s after the last receipt. The limit was 60 s.

The limit remains 60 s, except while a checkpoint is scheduled and the last timestamp is ahead of the slowest valid clock. The wait then lasts until 30 s after that clock reaches the timestamp,
at most 104 s in all, and is computed once. `TestTimedCheckpointFollowsCorrectedClocks` scripts the case, requires the checkpoint, and fails with the old limit.
An independent model-written review accepted the change.

## The simulator invited a company that must refuse

With more frequent changes of members, one run removed c from `a+b+c+d`, and then added c to `a+b+d`. A company that has left a collection [can join no such dependent](../docs/internals/membership.md#leaving-a-collection),
so c refused the invitation, and the run failed. The simulator now omits an addition if its own record excludes the company from a dependency, and both collections have a quorum without one member.
It decides that without the product's answer, so every refused invitation still fails a run. `TestAdditionIsSkippedOnlyIfInvitationMustBeRefused` compares the rule with the product's.
An independent model-written review accepted the change.

## A faulty client asked for a change notice in wire version 2

In seed 97000628 a faulty client's mutated message happened to be a `ChangeNotice`. An orderer that stood for v0.2.0 answered it, since the simulator runs today's code for that version too,
and the check of wire version 2 reported the answer. A real v0.2.0 cannot answer, and the SDK asks only in version 3. The check now permits this one message type to a faulty client.
`TestOnlyFaultyClientMayGetChangeNoticeInWireVersion2` requires that a notice to an honest client is still a violation.
An independent model-written review accepted the change.
