# Review of the tests that changed after v0.3.0

A model that wrote none of the changes compared the tests of 3ec671c9 with those of v0.3.0 (1c64d1d2). A verdict comes from reading, unless it names a run.

| Change | Verdict and reason |
|---|---|
| `TestInvalidMessagesAreRefused` allows slowdown step 8 instead of 4 | **Weaker without justification.** Its share lacks `HasByteSlowdowns`, so it hides that formats 2 and 3 obey the steps of format 4. In a run, the vote delay rose from 128 ms to 2,048 ms without that rule |
| Replacement of `TestKnownBugConstantLagOfShardStarvesReads` | Stricter in its lags, and checks writes too, but has another topology and a limit that follows the measured lag. In a run, the original workload met its 5 s at both lags |
| Raw submissions live 29 minutes, not an hour or two years (clock, bandwidth and replay scenarios) | Changed workload, justified: orderers now reject later expiries. The assertions are the same |
| `TestRemovedMemberGetsNothingLater` | Weaker, justified: a removed member now gets the blocks before its removal. Only those and their status are exempt |
| The simulator's seeds and the default format | Changed workload, justified by format 4. The same third of the seeds starts in format 2, and a sixth now in format 3. Scenarios that name no format no longer run in format 3 |
| The simulator's log monitor and wire check | Stricter: any logged changed chunk or inconsistent store is a violation, and wire version 3 is checked |
| The promise check's feed resumes after `history_pruned` | Weaker, justified: a follower may fall behind the retention. Each such error must be due, and the earliest position that it names is now bounded |
| Rolling upgrade, retention and disaster tests | As strict, with a second release. The old program's refusal of a store no longer has to name the version |
| A write whose key claim was sent is `unknown`, not `not_sent` | Deliberate. The client's test is as strict. `testKeyReuseDuringOutage` accepts either status, but now requires the cause |
| Readiness in the process, host and reload tests | Weaker, justified: a node needs its neighbors to be ready. With one of six nodes stopped, the others' readiness is no longer checked |
| `TestFailDiscardsUnflushedOutput` has another trigger | As strict. A message to a non-member is now dropped, which a new test checks |
| `TestClosedCollectionRejectsOnlyUndecidedMessages` pins its source to format 3 | Justified: a closed source refunds in format 4 |
| Expected failures that now must pass (erasure of an outcome, timeout computation); skips that fail in CI | Stricter |
| Format and protocol numbers, signatures, fixtures, added cases and mutation patterns | As strict. The store marker's unit tests cover only format 4 |
| The argument that no rule by shape covers the remaining CSV footers | **Holds only for a footer with the records' shape.** In a run, `Page 1 of 1,Ann` below `L-7`, `L-8`, `L-9` and `Approved by,Ann` below `USD`, `EUR`, `GBP` were imported, although only the last key has a space. These cases are open, and have no expected failure |

Not reviewed: new test files, the recorded fixtures and golden logs, and most of the product's changes. No mutation was run.

## What followed

- A voter refuses a slowdown above 32 before format 4, and `TestInvalidMessagesAreRefused` has its earlier bound again.
- `cordon import` refuses a last row of two cells whose key alone has a space.
- The lagging executor's delay stays an open bug.

## The later changes

Another model compared the tests that were modified or deleted after 98c05a55, through 085d4d0f, and three earlier changes. It wrote only those under [its own changes](#the-race-of-bases).

| Change | Verdict and reason |
|---|---|
| `TestOperationsRetention` expects an orderer to continue at an anchor | Stricter, for the new behavior: only that orderer may do so, and none may discard its store |
| The log monitor exempts a faulty node from its check for inconsistent stores | Justified: such a node forges its records. v0.3.0 had no such check. A changed chunk is a violation at every node |
| `TestRandomMembershipSequences` removes the send observers | Slightly weaker, justified. The only observer recorded one chain per collection, and checked that each vector resolves. The monitor and the wire check are no observers, and still run |
| The same test runs 32 seeds, with transfers from seed 17 on | Stricter. The first 16 get no channels |
| `TestRejectedCallIsFinalOnlyIfNoEncodingExecutes` skipped the sequences with false keys in format 4 | **Weaker without need.** They run again, and a false encoding must be provisional and change no other's result |
| `TestAppliedTransactionHasNoProofOfRefusal`, and the executors' model | As strict: a provisional refusal must have no proof at all, and is not stored |
| `TestClosedSourceSendsNoMessageThatNeedsAnotherSigner` is deleted | Justified: its case now applies. `TestClosedSourceReturnsGoodsThroughAnotherSigner` requires the refusal where it remains |
| Expected failures that now must pass: departures, false bindings, identity files, additions, idle erasure, rebuilt executors, forged blocks, snapshots' space, free steps, the filters' pool, long lags, isolation, a removed member's blocks | Stricter. Several have more variants. The idle erasure has a larger topology and stopped orderers, with the same 5 minutes |
| The expected failure of a restored shard now requires the stall | No longer marks a bug. [The argument](argument-reviews.md) covers less than the test's case, a read |
| `TestLaggingExecutorIsNotReady` costs 6 ms per event instead of 3, and checks each second | Changed workload. Stricter in time, since readiness must end within 11 s of each missed checkpoint. It no longer requires that in the 17th second, or at 3 ms |
| `TestOutageOfAnyClustersMatchesModel` | Stricter for freshness: no stale read is permitted. Weaker for availability, as a recorded cost: reads must wait where a company cannot tell an outage from a partition |
| The unit tests of the work throttle | Rewritten with the controller. They keep the stall timeout, the sharing between collections, growth only on a release, and the limit of 32 before format 4 |
| `TestAnnouncementsRecheckBacklogOfReadsAtBoundedRate` counts passes | As strict with 1,000 batches, and stricter with 4 |
| The simulator's quiescence ignores periodic timers | Weaker, justified. Only the probes of a retention have one, and `TestOnlyRetentionOfVersionsCausesProbes` bounds them |
| `harness.HideCopy` writes an identity file; a plan for two members no longer pauses; the retry of staged values; the submissions' cache | As strict or stricter, for the new behavior |
| The check of lots in `TestRandomMembershipSequences` reads both ends in both orders | As strict: each doubled or lost lot fails one order. It permits only a transfer that advances between two reads |
| The same test gives up a change after 100,000 draws | Justified: it looped for ever once every shared collection was closed |
| `TestCopyWrittenBackAfterKillIsDetected` has more tools and ages | Stricter. The copy from the last second was an expected failure, and is now detected |
| Fixtures, shared helpers and added assertions | As strict |

## Ports of reproducers

A port is a copy of a reproducer on real processes whose trigger or last step the fix has made impossible. These verdicts come from comparing the scripts.

| Reproducer | The port's difference | Verdict |
|---|---|---|
| The audit accuses orderers after a clock correction | It writes six times as many early blocks in the same time and ends later, so that the retention still deletes some. A variant audits format 3 | The same verdict |
| The audit rejects a pruned log with a long vector | It writes 220 early blocks instead of 40, and waits 12 s for the horizon to stop | The same verdict. It fails on v0.3.0, and passed once on the new code. Two runs on busy cores were too slow for a verdict |
| A restore readmits a revoked client | If the plan asks for it, the operator repeats the revocation and resumes the clients. The revoked profile must read nothing before or after that | As strict, with the documented step |
| A restore undoes a purge | The operator repeats the purges that the plan lists, and those that only the lost shard knew. An earlier profile must read nothing meanwhile | Weaker, justified: no node knows the latter. A surviving purge that the plan omits still fails it |
| A lagging executor after a peer's crash | The executor must be reported as not ready before the crash, and a write must get its receipt within 600 s instead of 15 s | Much weaker in time, as was decided. A first limit of 240 s was raised after a failed run, so it shows that receipts resume, and no bound |
| A restored shard stops the healthy ones | If the intact shard is silent, its later write must be exported, and both shards must work after the company's restore | Weaker, as was decided. The trigger is the same |

## The race of bases

`TestBasesRaceWithOutagesAndStateTransfers` has its retention of 4 s and its 15 s of faults again. A retry may then get `history_pruned`, so the simulator reads the outcomes of pending transactions from
the executors' disks. It requires that such an outcome exists and has left the retention, and checks it in the history like a receipt.
Seeds 0, 5, 8 and 10 pass, with 22 such outcomes. Earlier versions of that reading ran about 19 seeds and showed no bug of the system, but missed some outcomes: they read periodically, or only those of old requests.
Seed 1 ends without both a refused and an answered query, which the test requires of its own seed.

The reviewer's other changes have had no second reader. `TestOldCopyNamesItsRecoveryAndRefusesOtherSteps` now expects an open step where it expected none.
`TestShareOfAnotherKeyOrDamagedShareConfirmsNothing` expects that the other copy's states are refused, and repeats its earlier check without revision tags.

## Mutations

The 71 mutations that were added or changed between v0.3.0 and 085d4d0f were run, most against only the tests of their subject. A test catches each. Two needed a new one:

| Mutation | Why it survived those tests | New test |
|---|---|---|
| Executors check the versions first | The confirmation of a refusal's keys hides it from the SDK | `TestCallOfUninstalledVersionGetsNoRefusalThatItsKeysCause` |
| An old client is not executed | No unit test had one. The slow tests that expect `client_too_old` were not run | `TestSubmissionForFormat2IsNotAdmittedFromFormat3` |

## The simulator's check of closed vectors

Seed 3094 of `TestRandomMembershipSequences` failed at 68cee9de, because a vector was lower than that of a block which it names. One of the collection's members lacked that block, which format 4 and the audit exempt.
The monitor now has the same exemption. A model-written review accepted that, with one caveat: on a block that adds a member, the monitor and the audit exempt more than the voters do.

## The fuzzers' bound on allocations

`FuzzVoter` failed once in CI, because a message of 23 bytes seemed to allocate 2.3 MB; 24 repetitions passed. The test read package `metrics`, which counts small objects only when a processor's cache is flushed.
With a garbage collection forced after some handlers, it charged those with up to 1.4 MB. `runtime.ReadMemStats`, which flushes first, gave at most 79 kB for the same seeds. The test now uses that, with the same limit.
That a collection caused the failure in CI is an inference. A model-written review of the runtime's source found the replacement at least as strict.

## The scrub's test

A start now verifies the newest 128 MiB of the database, and so would find the damage that `TestScrubFindsDamageThatNothingReads` leaves to the scrub.
That test's nodes start with a limit of zero, as if the damaged table were an older one of a large database. Its assertions are unchanged.

## Calls whose keys have moved

Format 4 makes such a call [check its earlier shard](bugs/retry-identity/modified-client-executes-call-again.md) for 25 hours, which three tests had ruled out.

| Test | Change |
|---|---|
| `TestCallAppliesWhileTheOtherShardIsPaused` | It pauses the earlier shard after those 25 hours, and a third shard during them |
| `TestSearchEndsWithTheOutcomesOfFormat2` | It counts the same positions before its upgrade, instead of after it |
| `TestModifiedClientExecutesCallOncePerVersion` | It is now `TestModifiedClientExecutesCallOnceFromFormat4`, and requires one execution in format 4, and the former two in format 3 |

## Clients' files during a power loss

With `-discard-unsynced`, the gateways and the mirror kept running while the image with their files was unmounted. In one run, two gateways saw that their token files were missing, and replaced the tokens as documented.
The checker then reported 401 as a violation. The mirror's open database would have prevented the unmount, had the mirror opened it before the first round killed the nodes.
Their files are now outside the image. No check or fault of a node has changed.

## Closures in a cycle, and the hold of a closed copy

`TestRandomMembershipSequences` let a removed company close one collection of a cycle and keep the other, which the command [now refuses](bugs/membership-source/closure-waits-for-cycle.md). It now closes all or none of a cycle.
Its seeds from 33 on also submit departures, and every fifth of those deletes blocks. `TestClosedCopyKeepsItsHoldForTheJoinWindow` required that a hold end after 30 days, [which lost data](bugs/membership-source/closure-ends-hold-of-late-member.md).
Its replacement requires that the hold outlast 60 days, and that the company's approval lead to the erasure.

## Stalled reads and repeated offers

| Test | Change | Reason |
|---|---|---|
| `TestIsolatedMemberReadsNoStalePosition` | No longer runs in format 3, for which `TestIsolatedMemberReadsItsOwnPositionInFormat3` asserts the opposite | The wait [broke a promise of v0.3.0](bugs/stalled-reads/isolation-blocks-override.md) |
| `TestVotersOfIsolatedMemberAcceptNoStaleRead` | Its faulty leader ignores `deferral_height` instead of `required_height` | The bound has moved to that field. The test still requires the proposal |
| `TestKnownBugLongLagStarvesReads` | Another shard also reads, and the test asserts that its reads and the writes do not wait. It waits for the lag and 30 s, instead of three lags and 30 s. At a lag of 60 s, the dependency gets a write every 400 ms instead of 100 | A lone read of format 4 no longer starves. With more writes, the follower's window made the lag grow |
| `TestRepeatedMessagesDoNotProlongOrdererOverload` | Requires all receipts within the same 6 s, instead of as many as under the load | It was an expected failure, and is fixed |

## Attestations and forwarded verdicts

| Test | Change |
|---|---|
| `TestAttestationInTheBlockOfTheDeparturePreventsRefund` | The signer ships the lot, since another member's message now takes [two queries](bugs/stale-copies/removed-signer-strands-transfers.md). Its assertions are unchanged |
| `TestClosedCopySendsNoMessageWhoseDataMayDifferInAnotherSignersCopy` | It forwards both signers' verdicts, which the handler [now needs](bugs/stale-copies/same-verdict-files-give-different-orders.md), and expects the same results |
| The simulator's relay | It asks again for a missing attestation of a sent message, as the SDK does. It also announces removed signers |

## A second review

A model that wrote none of the changes from "The scrub's test" to here has compared each changed test with its earlier text. It found no changed seed, and no raised limit. Two tests require less than before:

| Test | Verdict |
|---|---|
| `TestKnownBugLongLagStarvesReads` | **Its workload has changed, and the former one still shows the bug.** In one run of format 4 with a delay of 60 s and a write every 100 ms, a lone read had no receipt after 210 s. The lag had grown from 70 to 126 s. `TestLoneReadIsAnsweredUnderGrowingLag` has that workload, and passes since a later fix, whereas `TestReadWaitsForLagOfOverOneMinute` covers only a steady lag. The tests with lags of up to 15 s keep their interval |
| `TestIsolatedMemberReadsNoStalePosition` | **Weaker, since the fix was undone in format 3,** where an isolated company reads stale data as in v0.3.0. It is unchanged in format 4 |

Three others follow a recorded cost of a fix. `TestCallAppliesWhileTheOtherShardIsPaused` and `TestSearchEndsWithTheOutcomesOfFormat2` no longer require that a moved call is independent of its earlier shard for 25 hours.
`TestRandomMembershipSequences` no longer closes part of a cycle, whose refusal has its own test. The other changes above are at least as strict, and so are these, which had no record:

| Test | Change |
|---|---|
| `TestDependentPassesABaseOnlyByTheSameClock` | Its rows and results are unchanged. The dependent's header now has its log's clock era, which the function reads. A deletion no longer relies on that function |
| `TestKnownBugLastingStepBackReleasesVersionsOfLaggingDependent` | It became the case "lasting step" of `TestClockThatIsBehindReleasesNoVersionThatADependentReads`, on whole nodes |
| `TestKnownBugRemovedMemberCannotCloseCollectionInCycleWithItsOwn` | It became `TestClosureInCycleIsRefusedWithoutTheOtherCollection`, which requires the refusal, the status and both closures |
| `TestKnownBugRsyncOfCopyFromLastSecondBeforeKillIsUndetected` | Two rows of `TestCopyWrittenBackAfterKillIsDetected` now require that detection. The imitated votes are in `LOG-TAIL`, and another test shows that a real store's syncs change the checked files |
| `TestKnownBugModifiedClientExecutesCallAgainAfterUpgrade` | It runs in format 3, the last with the bug |
| `TestOperationsBackUpAndRestore` | It repeats each backup until one counts in the metrics. A failed backup still fails the test at once |
| `TestRepeatedRestoreListsThePurgeThatStoppedTheExecutors`, `TestSuspensionRejectsEarlierCertificatesUntilItIsLifted` | The first no longer waits for the next second, and the second has a clock that is an hour behind |
| `TestRequestInProgressEndsOnlyWithItsToken` | Its imitated reload also keeps the users' file |
| `TestKnownBugOrdererWithSlowDiskIsReadyButStopsItsCluster` | It became `TestClusterCommitsAtPaceOfRequiredOrdererWithSlowDisk`, with the same fault and limit, for four writes |
| The simulator's monitor | It checks a vector against the members before the block, as voters do |
| The simulator's transfers | They accept two more refusals, which only a departure or its announcement can cause. Seeds below 33 submit neither |

`.ci/run` runs every command that it ran before, with the same timeouts. Its two filters of the scenarios are complementary. A job's file stays unless that job has passed, and any such file fails the run.

## A pruned outcome at the gateway, and an invented dependency

The promise check with a retention failed once: a query of an outcome through the gateway got `receipt_pruned`, which is the documented answer. The check knew that error only from the SDK.
It now gives both to `checkPrunedQuery`, which still requires that the retention was due.

After other changes had shifted the random draws, no leader in `TestFixedSeeds` acted as `invented-dependencies`, which fails that test. The variant now also invents an entry in a collection that has no dependency. It acted 52 times in the same 500 seeds.

`TestSuspensionRejectsEarlierCertificatesUntilItIsLifted` issues its earlier certificate an hour after the suspension's time, and its later one under the suspension. `TestRepeatedRestoreListsThePurgeThatStoppedTheExecutors` no longer waits for the next second.

## The coverage of the fixed seeds

At ca8fc56d, `TestFixedSeeds` failed although every seed passed, because the variant `invented-dependencies` had acted in none. It acts only while its orderer leads a collection with dependencies.
It had acted in 3 of the 500 seeds at d74d6d2a, and acts in 9 of the seeds from 501 to 1,300, so it still works.
Adding seeds until every counter is covered, up to 1,000, was tried and undone, since it raised the test's limit.

## A review of the last two sections

The same model has read these changes too.

| Change | Verdict |
|---|---|
| `TestFixedSeeds` | `invented-dependencies` can now count by a simpler forgery. The limit of 1,000 seeds was weaker too, and has been undone. `TestLeaderWithInvalidVectorIsReplaced` still requires the earlier forgery |
| The promise check's reading of the gateway | As strict as for the SDK. It now treats status 422 as an unknown outcome, and keeps the last item of an aborted history |
| `TestClosedSourceReturnsGoodsAfterItsCopiesHaveSentDifferentData` | Stricter: its handler reads a record, so that both rejections must be forwarded. Its expected results are unchanged |

## The port of `pruned-retry-reported-not-sent`

Its call returns nothing, so a base now keeps its receipt, and the script ends without a verdict. In the port the call returns its amount, and nothing else differs.
It passes, and shows the bug at 1c64d1d2. The model that ported it had not written the fix.

## The port of `removed-member-cannot-close`

That reproducer closes two collections of a cycle one after the other, which the command now refuses. The port repeats a refused closure with `--together` if the error says so, and has the same verdict.
It passes at 74ed165b, and shows the bug at 1c64d1d2. The model that ported it had not written the fix.

## Lost requests for a base

`TestLostPartRequestsMakeTransferSkipNoNeededVersion` replaces an expected failure, which lost every request for the oldest base and still required the transfer to end. Only a transfer that skips the needed versions can do that.
The losses now end after the same 10 minutes. The test then requires the transfer and the same receipt. It fails without the fix.

## A review of the test of lost requests

A model that had not written it read `TestLostPartRequestsMakeTransferSkipNoNeededVersion`. It has the former expected failure's workload and final check. It also allows the transfer to wait until the losses end, which a permanent loss of the only useful requests requires.

## A faulty peer that reports needed records as deleted

`TestFaultyPeerMakesTransferSkipNoNeededVersion` replaces an expected failure, which required the transfer to end while the only honest peer was down. Only a transfer that skips the needed versions can do that.
That peer now returns after a minute. The test then requires the transfer and the same receipt, also with two shards. It fails without the fix.

## Receipts that a base keeps

Format 4 now returns a receipt without erasable data after the retention has passed it. Tests that expected `history_pruned` for such a receipt changed:

| Test | Change |
|---|---|
| `TestRetryOfPrunedOutcomeIsUnknown`, `TestPrunedRetryLearnsItsStatusAfterDependencyHasClosed` | In format 4, the call that returned nothing now has an `add` beside it. The expected results are unchanged |
| `TestRetryAfterShortRetentionLearnsItsStatus` | Likewise. Its failed condition moved to `TestReceiptWithoutErasableDataOutlastsShortRetention`, and it gained an event, a return value and a refusal's message |
| `TestOperationsPurge` | The retry of the purged `put` must get its first ID, instead of `history_pruned` |
| The expected failure of a retry without a receipt | Its transaction returned a value, which is now the asserted boundary |

## Splits and slowdowns

| Test | Change |
|---|---|
| `TestVersionsThatRemovedMembersCanReadAreKept` | In format 4 a split would end the read that it requires. The test now drops the offers of the split, and has the same workload and checks |
| `TestKnownBugRemovedMembersInDependentBlockErasure` | Runs in format 3. `TestRemovedMembersInDependentDelayNoErasure` requires the erasure in format 4, also after the closure |
| `TestBackloggedCollectionsShareTheExecutors` | It required that a slowdown show the number of other backlogged collections, which was the leak. It now requires a bounded lag of eight such collections, and `TestSlowdownDependsOnlyOnItsOwnBacklog` has its former input |

## The step after a lost update at one node

`TestNextUpdateSkipsRevisionOfLostUpdateAtOneNode` and `TestStateOfLostUpdateConfirmsNoUpdateWithItsRevision` expected `company status` to ask for an update, which a node with a lost change refuses.
They now expect the step that names that node and its recovery. Their other checks are unchanged.

## Readiness, copies and memory

| Test | Change |
|---|---|
| `BenchmarkMemory` | Its resident floors [omit the runtime's free pages](bugs/unbounded-work/memory-benchmark-fails.md#the-executors-resident-memory). The limits are the same, and apply to smaller figures |
| `TestNodeThatCouldReplaceNoPeerIsNotReady` | Its cases with a wrong clock add a real process's [periodic checks](bugs/readiness/idle-node-hides-disk-and-clock-faults.md), which replace the comparison of clocks after a refused proposal. Its assertions are the same |
| `TestKnownBugInPlaceWriteBackWithoutTimesIsUndetected` | Its former case is fixed, and is now `TestInPlaceWriteBackWithoutTimesIsDetected`, on a real store. It keeps the case after a power loss |

## Random queries beside bases

`TestBasesRaceWithOutagesAndStateTransfers` ends by requiring an answered scan among its random queries. A change to the installation of bases altered the random draws: 15 queries were refused, and the answered ones were no scans.
The test then started further queries until one scan was answered. It passes without those again, so they are gone.

## A marker for each message

| Test | Change |
|---|---|
| `TestAttestationInTheBlockOfTheDeparturePreventsRefund` | Stricter. A trace showed its query in the block before the departure. It now shares that block, as do a refund and a refund's query. Disabling either rule for that block fails it |
| `TestRemovalCountsAsRejectionOnlyOfTheRemovedSigner` | A removal no longer names the removed members, so the refused call has a wrong shard count instead |
| `TestRandomMembershipSequences` | Its requests for refunds declare the markers of all companies. It no longer allows the refusal of an overtaken removal |

## A third review

A model that wrote none of the changes has compared each test that changed from d19ce6fa to c7e7ac5f with its earlier text. It found no changed seed, and no raised limit. It read no new test file, and ran no mutation.
Three tests were weaker without need. It has restored them, and each passed five times:

| Test | How it was weaker |
|---|---|
| `TestRetryOfPrunedOutcomeIsUnknown` | Its call returned a value in format 3 too, so it no longer showed that this format withholds the receipt of one that returns nothing |
| `TestNodeThatCouldReplaceNoPeerIsNotReady` | Every case had the disk probe, which would have hidden a failure of the checks of flushes and releases |
| `TestBasesRaceWithOutagesAndStateTransfers` | Its required scan could follow all faults and erasures, in added queries |

| Other change | Verdict |
|---|---|
| `BenchmarkMemory` | Justified. It no longer sees a growth of free pages in a floor. A leak of the same size raises the smaller floors' ratio more, and the excess of a peak is stricter. It was not run |
| `TestBackloggedCollectionsShareTheExecutors` | Justified, since its former steps were the leak. Its limit of 15 s is loose: the lag is 8.3 s, and was 6.4 s |
| `TestFaultyPeerMakesTransferSkipNoNeededVersion` | Justified, and stricter otherwise: the transfer must not end before the honest peer returns, also with two shards |
| `TestVersionsThatRemovedMembersCanReadAreKept`, and the expected failures of an erasure and a write-back | As strict. Each former case is required to pass in another test, or still runs |
| The promise check's HTTP status | Stricter, except that 403 and 500 may now be `unknown`, as the manual says |
| `TestAttestationInTheBlockOfTheDeparturePreventsRefund` | Stricter. It passed 20 times, but still does not assert that its submissions share a block |
| `TestOperationsPurge`, `TestRetryAfterShortRetentionLearnsItsStatus`, `TestPrunedRetryLearnsItsStatusAfterDependencyHasClosed` | As strict, for the kept receipts. They run only in format 4 |
| `TestRemovalCountsAsRejectionOnlyOfTheRemovedSigner`, and the two tests of a lost update's step | As strict, for the new option and the new text |
| The lone read, the rival's volume, the commands on a stopped store, and the refund after a later delivery | Stricter |

It also compared the seven ports with their reproducers, and ran none:

| Port | Verdict |
|---|---|
| The audit after a clock correction | The same verdict, which still requires a deleted block |
| The audit of a long vector | The same verdict. Its wait avoids a deletion during the audit, which was [another bug](bugs/misread-evidence/audit-accuses-orderer-that-prunes-between-pages.md) and has its own test |
| A removed member cannot close | The same verdict. It uses `--together` only if the refusal names it |
| A restore readmits a revoked client | As strict, before and after the confirmation |
| A restore undoes a purge | Weaker only for purges that no surviving node knows |
| A lagging executor | As strict as was decided: not ready before the crash, and a receipt afterwards, with the CPU limit kept throughout |
| A restored shard | As strict as was decided: the later write is exported, and both shards take writes and reads after the restore |
