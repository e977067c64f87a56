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
- Later changes have had no such review: the retention test expects an orderer to continue at a recent block instead of discarding its store, and the log monitor exempts faulty nodes from its check for inconsistent stores.
