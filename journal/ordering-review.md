# Review of the changes to ordering

This is an independent model-written review of the orderer, consensus, the vote log and the transport from cc35e6f through b077de1.
It compared the safety arguments of docs/internals/protocol.md with the code, and wrote a failing test for each defect before its fix.

## Defects

Both left a stable checkpoint with too few holders. Further disk replacements could then lose it, and filters cannot resume from an
earlier one. Both need selective message loss, and neither affects a committed block.

| Defect | Test | Fix |
|---|---|---|
| A peer kept a checkpoint vote after its voter had lost its disk and recovered. At f=1 the checkpoint became stable with one holder | `TestVoteFromLostDiskMakesNoCheckpointStable` | Votes are discarded with their connection |
| The rule for a cluster that has lost too many disks combined answers of peers that were empty in turn. At f=2 an orderer was ready at checkpoint 0 instead of 18 | `TestEmptyOrdererDoesNotCombineAnswersOfPeersThatWereEmptyInTurn` | Two rounds of answers must name the same start of each recovering peer. A second round alone fails the test |

The first fix is complete at f=1. At f >= 2, a peer that a recovery omits keeps the vote until it notices the broken connection.
Removing that timing assumption needs each vote to name the starts of the other orderers that its voter knows of, which is not built.

Executors had the second defect too (`TestEmptyExecutorDoesNotCombineReportsOfPeersThatWereEmptyInTurn`, at g=2). Both roles now use
`catchup.RoundTracker`.

The manual omitted the copies of small bodies, and said that an availability vote needs readiness, which the backfill no longer delays.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| A forged origin exempts an extra orderer from verifying a batch | Each cluster has exactly f exempt orderers for any origin, and only the sender's identity skips a check |
| A restart signs a reserved vote whose check never passed | The record marks the vote as unchecked, and a saved block has no proposal to vote for |
| A power loss or a backup keeps a record without its body | The deletion of the copies and the segment's new length are one atomic write, after the segment's sync |
| An orderer at an anchor accepts a repeated batch or a void availability vote | Its recovery batch commits more than 1,024 blocks above the anchor |
| Reads off the event loop race with it | No process test reached an anchor. `TestEmptiedOrderersStartAtAnchorsUnderLoad` now does, and passed one run under the race detector |

## Changed tests

| Test | Verdict |
|---|---|
| `TestBatchWithForgedClientSignatureIsNotOrdered` | As strict as the new rule allows. It takes the exempt set from `IsExempt`, so it relies on `TestExactlyFOrderersOfEachClusterAreExempt`. The faulty origin's own vote makes it stronger |
| `TestForgedBatchDoesNotDeleteValidStoredBatches` | As strict: only the choice of batches changed |
| `TestFollowerDoesNotWaitForPrimarySourceThatLags` | Stricter: 10 ms instead of 20 |
| `TestCheckerExcusesOnlyProvedUncallableRequest` | Stricter: it keeps both rejected cases, and an excuse now needs the gateway's refusal |
| The mutation runner | Stricter: a panic no longer counts, except that of `require.Value` |
| `TestPowerLossIsNeverReportedAsCorruption` | As strict: the same seed and crash points |
| Ten SDK tests in simulated time | As strict: the assertions are the same. `TestFailoverFromBrokenConnection` no longer closes a real socket |
| The tests of bundled ceremonies | As strict in the full tier, and skipped under `-short` |
| `TestOneDamagedBlockIsDetectedWhenRead` | As strict: the workload changed only to keep the damaged value unread until the test reads it |
| `TestLargeTransactionsApplyBehindAGreedyClient` | Stricter: no unused share helps the large transaction any more |
| `TestDamagedFileGivesNoWrongValueAndFailsScrub` | As strict: the same assertions, in subtests |
| `TestLeaderThatIsFastUntilItLeadsIsVotedOut`, and the helpers of test/measure | As strict: code moved into helpers |
