# Existing tests that changed with format 5

This review is model-written, by a model that wrote none of the changes. It compares tests with v0.4.0 (35dbc484), or with their first version if they are newer.
Where a fault or workload had changed, the old one was run against the new program. The other verdicts come from reading the diffs.

## Regressions that a changed test hid

**`TestReadWaitsForLagOfExecutorsAndDelaysNoWrite`** stopped delaying the filters' probes, on the ground that they made the lag longer than the limits assume. But v0.4.0 meets the limits under both faults.
Cells are the median read in s, from one deterministic run. The limit is 8.5.

| Delayed by 7 s | v0.4.0 | Format 5 |
|---|---|---|
| Blocks | 7.94 | 8.19 |
| Blocks and probes | 7.94 | **8.65** |

The old fault is back with the old limits, as `TestKnownBugDelayedProbesLengthenReadsOfLaggingExecutor`. The program is not fixed. A stream pauses while its probe is unanswered, so the median depends on the phase of the probes, and about a third of the seeds exceed the limit.
No seed of 16 exceeded the limit once [origins probed later under overload](orderer-writes.md#announcements-under-overload), so the test now asserts the limits, as `TestDelayedProbesDoNotLengthenReadsOfLaggingExecutor`.

**`TestWindowResumesAfterOverload`** became `TestWindowFollowsTheExecutors`. Its case for orderers of v0.4.0 had half the transactions, a backlog age of 500 ms instead of 300, and a limit of 120% of the least time instead of 111%.
Under the old workload, the old SDK takes 107 to 108% (3 runs), and the new one 112 to 115% (7 runs). That workload is restored. The limit of 111% is back too: an estimated share now grows by an eighth per round trip after its first rejection, which takes 107 to 108% (6 runs).
With stated shares, the old workload takes 102%, but causes 10 to 13 rejections. The test's "no rejection" therefore holds at 500 ms and not at 300.

## Restored

`runFlood` ended its job delay with the flood, because one seed had failed to become quiescent. All 12 runs of its three tests pass with the lasting delay, which is back.

## As strict, or stricter

| Test | Change |
|---|---|
| `TestLaggingExecutorAnswersSoonAfterPeerCrash` | A known bug became an assertion, with the same load and limit |
| `TestPrefetchedPagesGiveTheSameAnswers` | Same assertions, with pages ordered at random |
| `TestPrefetchedPageAnswersOnlyAQueryWithItsStart` and four more | They check the pages' contents. They use feeds, so only the test above covers scans |
| `TestSnapshotResumesAfterPowerLossAtEveryStep`, the mempool's upload and seat tests, `outdated_log_test.go`, `SetCPU`, `MarkQuery` | Names, signatures, headers or destinations |
| Backlog and uplink scenarios, largest messages, golden logs, Byzantine executors | More cases. `IntervalRequest` left the protocol |
| Mutations of the mempool and the prefetcher | The same checks in moved code |
| The OpenAPI validator | Status 431 must still have its specified media type |

## Different or looser, with a reason

| Test | Change | Reason, and what remains |
|---|---|---|
| `TestSpeedTableMarksOnlyLastingOutliers` | Two stalling peers are now slow | The rule changed. The old result holds if the measuring node stalls too |
| `TestServingPeersStaysWithinBudget` | 256 MiB/s instead of 64 | The budget changed. Both tolerances are the same |
| `TestGenesisComesFromEveryPeerThatAnswers` | A silent peer loses at least 2 parts instead of 8 | It loses 3 in the shorter transfer. The count only shows that the fault occurred. Answering peers still need 8 |
| The simulator's query model | An absent key may have a later position, and a history may end at a tombstone | Format 5 expires tombstones. Both need that format and a position outside the retention. The model accepts any such position, and so misses an inconsistent one |
| The promise checker | The same rule | It requires one earliest position per transaction, which never decreases. Nine planted violations cover it. Existing records are checked as before |
| `testDamagedFileIsDetected` | A change of the same size may be written in part before `ErrDamaged` | The check by position refused loaded exports. The error, the incomplete output and the unchanged output file are still required |
| The simulator's check of wire versions | It allows lane messages to a receiver that runs the current program | An old program still may not get one |
| `TestRouteHasHysteresis` | Cross-shard bytes count | The rule changed. Both thresholds are still crossed |
| `runFlood`, `TestBacklogOfFullBlocksCausesNoLeaderChange` | Overload is shown by unordered transactions or latency | Orderers now hold what they rejected. Only the preconditions changed |
| `TestRequestedIntervalShowsOnlyOverloadThatLatencyShows` | It tries periods of 35 to 41 ms instead of 40 | The search is for a moderate step. The assertion on latency does not select the load |
| Scan bounds in `test/queries` and `test/promises` | They have the prefix | Other bounds are now invalid |
| Tests of wire versions 2 and 3, and of rollbacks to them | Removed, or moved to version 4 | The code is gone. No process test now sees a released client refused as too old |

## Lost guarantees

These follow replaced mechanisms, and the new tests promise less.

- Endless calls may make execution lag by 800 ms at the 90th percentile, instead of 200. They must use three quarters of the capacity instead of half.
- `TestSlowScansBarelyDelaySmallWrites` is gone. Only other collections are protected from a slow scan.
- The filter's tests of single copies use large batches only.

## Skips and seeds

No existing test gained a skip. The new test of the Debian package skips without systemd. No fixed seed was changed, but new variants, lanes and format 4 change what each random seed draws.

## The release scheduler and admission

A second model compared these with v0.4.0, by reading.

| Test | Change | Verdict |
|---|---|---|
| The scheduler's tests of stalled and slow collections, one stall, idle time, late ticks and a corrected clock | Another driver, and up to 450 collections | As strict, or stricter |
| `TestCertificationTimeAffectsOnlyMissCount`, `TestEntropyOfMissesStaysWithinBudget`, `TestDelaysPastLimitCauseFewMisses` | Replaced by the tests of the bucket, which charge every difference in the output | They bounded an average. The limit is now enforced |
| `TestDelayRecoversWithinSeconds` | 10 s for one collection as before; 12 and 15 s for the new cases | As strict |
| `TestLateReleaseHasFewPermittedTimes` | A late release may wait for half of its latency instead of three eighths | Looser |
| `TestOverloadKeepsExecutorsBusy` | It no longer counts late releases | Looser; the bucket bounds their cost |
| `TestOnlyLastingQueueingLengthensTheInterval` | Queueing starts at 500 ms instead of 80 | The threshold changed with the filters' delay |
| `TestKnownBugManyShortCallsCauseNoPause` | Removed with the pauses | Credits count the steps of every call |
| The other tests of the pacer, the phase and stalled reads | Names and constructors | As strict |

## Ports of reproducers

These six had stopped running, because a fix had changed their trigger.

| Reproducer | Test |
|---|---|
| The audit accuses orderers after a clock correction | `TestAuditAccusesNoOrdererAfterClockCorrection`. Only format 3 still has the trigger |
| The audit rejects a pruned log with a long vector | `TestAuditAcceptsPrunedLogWithLongVector` |
| A restore readmits a revoked client | `TestSiteRestoreReadmitsNoRevokedClient` |
| A restore undoes a purge | `TestClusterRestoreRevealsNoPurgedRecord` |
| A pruned retry is reported as not sent | `TestRetryOfPrunedOutcomeIsUnknown` and the gateway's tests of permanent reasons already had its steps |
| A removed member cannot close | `TestRemovedMemberClosesCollectionsThatReadEachOther`, `TestClosureInCycleIsRefusedWithoutTheOtherCollection` and `TestClosureIncludesOtherCollections` already had its steps |

The reproducer of [separate closures](transfers.md) found its trigger in only half of its runs. It cuts a link at the first delivery of a lot. A new process first declares too few steps, and the executors
do not execute that attempt, so the copies differed only if the relay came before the command. With the relays paused, 0 of 8 runs had the trigger. With a command that may not deliver, 7 of 7 had it and doubled nothing,
and v0.4.0 doubled the lot in 3 of 3.

## Lane fetches, shared writes and large states

A model that wrote none of these changes compared them with the commits, and ran the old faults where a row says so. None hid a regression.

| Test | Change | Verdict |
|---|---|---|
| `TestBurstOfLargeValuesIsNotLimitedByBlockInterval` | 130 ms from filters to executors, instead of 90 ms on all links to executors. It asserts the period | As strict for its purpose. The old fault passes 6 of 6 seeds now, and passed 4 of them before |
| `TestBacklogOfReadsDrainsAtOverloadedVoters` | 4 ms per event instead of 3 | Stricter. The old cost fails only the check that there is an overload |
| `TestDelayedProbesDoNotLengthenReadsOfLaggingExecutor` | Asserts the old limits in four seeds | Stricter |
| `TestExecution07LostCheckpointReopensFullWindow` | Waits up to 20 s for the full window | As strict: that is its precondition, which it still asserts before the power loss |
| `TestEachRowGetsOneCopyOfEachLargeBatch`, `TestFloodingOriginFillsOnlyItsOwnQuota` | One copy instead of two; the receiver that this filter serves | As strict. `TestBatchOfSmallSubmissionsComesFromEveryFilter` covers two copies |
| The scenarios of limited bandwidth with one shard | Unchanged, but they now use lanes | **Less coverage** of the route of format 4. All 24 passed once in that format, but only `TestLaneBatchesCrossEachSlowLinkOnce` keeps running in it |
| `TestRecordsComeFromAllPeersWithoutRoundTripPerPage` | Three quarters of a round trip per page instead of two thirds, and an eighth from each peer instead of a quarter. Pages no longer count second copies | **Looser** than its first version. It still refuses one sender, and a round trip per page |
| `TestEachFilterGetsAwaitedBlockAtOnceFromTwoOrderers` | Counts after 20 further blocks | Same count, but it no longer covers the blocks just after the loss of a source |
| `TestTemporaryFilesStayBesideTheDatabase` | Sets `temp_store = FILE` itself | As strict about the directory. Nothing checks that an erasure sets it, without which VACUUM copies the database in memory |
| `TestKnownBugCompactionBufferGrowsWithLogHeight` | 1,024 blocks instead of 4,096 | It shows the growth only below the new table size |
| `TestCacheKeepsNoPartOfReleasedTable`, `TestConditionSeesDeletionWhoseTombstoneIsGone`, `TestFollowerFetchesWhatEnoughVotersRequest`, two tests that also run in format 4 | A fixed bug, and further cases | Stricter |
| The fixtures of consensus, delivery and filters, and the simulator's `TrackTransmission` | New methods; blocks 1 s apart; a message that waits for a first connection is pending | No assertion changed |

## Intervals, delays by regret, applications and authority keys

A model that wrote none of these changes read every existing test that changed after f8efb0db, and ran those that a row says. None hid a regression.

| Test | Change | Verdict |
|---|---|---|
| The simulator's seeds with a retention | No check of quiescence, and 60 s more to converge | **Restored.** 87 of 90 sampled waits ended in quiescence. The others had checkpoints of 1 MiB, where a timed checkpoint follows each probe, and only those stay exempt. Only an executor's readiness gets the further 60 s. A fresh seed then found [a bug](bugs/coupled-progress/rebuild-slower-than-bases.md) |
| `TestRecordsComeFromAllPeersWithoutRoundTripPerPage` | Three quarters of a round trip per page, and an eighth from each peer | **Restored** to two thirds and a quarter. It takes 0.48 round trips, and the peers send 37 and 12 of 39 MiB |
| The simulator's check of wire versions | A lane's status may answer a Byzantine node of an earlier version | As strict for every honest receiver. No released program requests that status |
| `selectCheckedEntries` | It drops a learned collection by its name | As strict: only for an unscoped client of a member, and planted violations cover the others |
| `newSettledDriver` | 12 s of warm-up instead of 20, which no report listed | As strict. Its tests pass with 20 s too |
| The Kraft cases, `TestSenderWithoutNoise`, the other tests of the delay | Levels instead of durations, a driver that reviews, two more cases | Same limits. `minDelay` was `Resolution` |
| `TestKnownBugFaultyExecutorLeaksThroughReleaseTimes` | A stronger sender, with an executor down | It still shows the leak |
| `TestOnlyStallsInMostSamplesAreADelay`, and three more tests of the budget | Other samples and expected steps | **Different:** they assert the retuned rule exactly. Two of them now disconnect a peer, so they no longer show a request while all peers are up |
| `TestProfileLearnsMovedOrderer` | A moved address is added, and replaces none | It follows the new rule. It counts the earlier addresses, and no longer compares an edited one |
| `TestSlowTransfersBlockNoOtherUserOrCollection` | A user's second collection is refused | It follows the new limit, so only other users are protected |
| The vaccine example, purges of files, processor counts, sorted sets' prefixes, fixtures and signatures | Further cases or new interfaces | As strict, or stricter |

The same model read these later changes.

| Test | Change | Verdict |
|---|---|---|
| The simulator's check of wire versions | Once a collection is in format 5, any message may reach an upgraded receiver on an earlier connection. That held only for lanes | **Looser,** by this reviewer: a collection's interval caused a false alarm in 3 of 400 seeds. An old program still may get no new field |
| The end of a random run with a retention | Delays are at most 5 ms | **Looser,** by this reviewer, because of an open bug that has its own test |
| `TestBasesRaceWithOutagesAndStateTransfers` | It queries again until one query is a scan | Same assertion, which only shows coverage |
| `TestBacklogOfFullBlocksCausesNoLeaderChange` | In format 5 the backlog must last 0.75 s instead of 3 | As strict in format 4, which it still runs. Format 5 has no backlog of seconds under that load |
| `TestWaitForSnapshotDoesNotGrowWithItsCost` | The allowed work per block is half as large again | **Looser:** the snapshot now ends after two thirds of its schedule |
| `TestIntervalFollowsLateReleasesIfItSavesBlocks`, `TestStoppedExecutorsWithdrawTheInterval`, the budget's tests of a late firewall | Other steps; an interval lasts up to 4 s longer, and stopped executors first raise it | They assert the new rule exactly |
| `TestKeysAreDiscoveredWithoutADiscoveryFunction`, `testEvaluationResults` | A key from the position is refused, and a past dry run has a default time | They follow the new behavior, which has its own tests |
| `TestValuesOfStreamedBatchesShareWritesUntilTheCommit` | Removed with that deferral | |
| `TestRivalsRareSlowBlocksDelayNoOtherPartner`, `TestCompactionBufferDoesNotGrowWithLogHeight`, `TestRecoveredDirectoryWithFollowersAsksForResumeClients` | Known bugs became assertions | Stricter |
| `TestDeadlinesCutTimingChannel` | With a faulty row 0, the sender may get 5 bit/s instead of 2 | **Looser.** It gets 2.9, since the filters now spend their budget. The proved limit is unchanged |
| `TestLastRowWaitsForLastShareBeforeDeadline`, the Kraft case of reviews, the noiseless sender | Other latencies | Same assertions |
| The mirror's temporary file, staging in both forms, the rotation's steps, the exchange's fixtures | Further cases or new interfaces | As strict, or stricter |

Two scenarios had failed for rare seeds: `TestExecution06AlteredStateIsRejected` (2 of 2,000 at 515b5fd7) and `TestStarvedVoterEndsNoTermAndLeadsNone` (1 of 1,000).
They pass 10,000 and 5,000 runs now. In the first, a transfer could finish without asking the faulty peer, and it now asks all peers. The second has since taken the SDK's retries. Neither cause was bisected.

## Faster discovery

A model that wrote none of these changes read their diffs. None hid a regression.

| Test | Change | Verdict |
|---|---|---|
| `TestKeysAreDiscoveredWithoutADiscoveryFunction` | A key from the position is no longer `unknown` | It follows the new rule, which `TestUndiscoverableKeysAreAFinalRefusal` asserts. But it was the only test of the limit of 32 attempts. **Restored** as `TestCallThatMissesInEveryAttemptIsUnknown` |
| The evaluation's "also needs a time" | It applies to a profile with prefixes. A full profile gets the exact block time | Stricter |
| The simulator's pool contract and its model | They also keep a sorted set in a library | Stricter. The set has no pages |
| `submitConcurrently` | It delegates to `submitRounds` | The same 16 clients, 4 calls and 1.2 attempts |
| `TestSixteenClientsReceiveAndAllocate` | One early lot in 128 calls, instead of evenly spread expiries | **Looser** than its unpublished first version, which exceeded 1.2 attempts in one of 12 runs. The known issues state that limit. The tests of allocations alone are unchanged |

## Shorter procedures and the gaps around a rotation

A model that wrote none of these changes read the difference of every existing test that they changed.

| Test | Change | Verdict |
|---|---|---|
| `TestReissueAfterRotationTrustsOnlyTheRecord`, `TestReissueFromCopyReportsOmittedCollections` | They retired the old key first, to pass the new check of the adoption | **Restored.** The assertions were the same, but operators reissue before the retirement, while a thief's credentials are still valid. They now confirm the adoption instead |
| `TestAuthorityKeyRotation` | The last update ends the rotation and writes the manifest | Same assertions, and one more. Nothing checked the content of that manifest, which `TestRotationEndsWithFirstWrittenUpdate` now does |
| `TestRecoveredDirectoryWithFollowersAsksForResumeClients` | A known bug became an assertion, and the step must disappear | Stricter |
| `TestRetirementWaitsForCollectionWithoutBlocks` | It keeps the stale states | Stricter |
| `TestCompaniesProvisionSeparatelyAndGetReceipts` | Nodes start from `node install --root`, and each key backup is decrypted | Stricter. Other tests still run `backup create-key` |
| `TestPushedUpdatesUnderLoad` | No `fleet states` after a filter's replacement | Stricter: the push alone must yield 11 states |
| `TestReplacementIsOpenUntilTheNewOrdererHasBeenReady`, `TestNextRecoveryKeyAloneOpensRotatedDirectory`, the fixtures of the scenarios and the promises | A further assertion, or extracted helpers | As strict, or stricter |

## Limits per shard, relays, snapshots and mirrors

A second model that wrote none of these changes read them, and planted a fault where a row says so. None hid a regression.

| Test | Change | Verdict |
|---|---|---|
| `TestBacklogOfFullBlocksCausesNoLeaderChange` | In format 5, a backlog of 0.75 s | **Restored.** Without the extension of timeouts, only its run in format 4 failed. It now runs only in that format, and `TestBacklogOfFullShardSectionsCausesNoLeaderChange` fails for that fault in format 5 |
| `TestWaitForSnapshotDoesNotGrowWithItsCost` | Three times a block's cost instead of two, from the product's constant | **Looser by necessity:** twice the cost ends exactly at the checkpoint, and leaves no reserve. The bounds are literals now, and the test requires the end after two thirds |
| `TestCompactionBufferDoesNotGrowWithLogHeight` | An expected failure became an assertion | Same limit |
| `TestCheckBackupFindsChangedByteInOlderVersion` | It writes the tables of v0.4.0 | As strict: only those have value blocks |
| `TestErasureKeepsItsTemporaryFileBesideTheDatabase` | It runs the real erasure | Stricter |
| `TestStagedTransactionsMatchSerialExecution`, `TestStagedTransactionNeedsExactlyItsValues` | Either staged form at random; both forms | Same assertions. The first draws the earlier form half as often |
| The scenarios of limited bandwidth | They run in both formats | Stricter |
| `TestScanWorkDoesNotGrowWithTombstonesOfHeldBackBases`, `BenchmarkRandomInserts` | This reviewer moved their setup to helpers | Same limits |
| The routers' tests, the list of sizing constants, the fixtures of queries and of the mempool, `workloads/large-state-inserts.json` | New parameters; `SkipKey` counts as a move; a load of 460 s instead of 420 | As strict, or stricter |

## Not reviewed

The rewritten tests of the timing channel's model, of transfers between closed collections, and of encrypted updates. The narrower mutation of contract queries was not run.
