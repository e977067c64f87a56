# Closing a collection and removing a member

**Problem.** A partner that had gone for good froze its collections. The survivor could not even read them, because a read is ordered like a write, and its
orderers never became ready again. Nobody could be expelled, and a new collection lost the contracts, positions and outcomes of the old one.

**Decision.** Both operations end an epoch of the same log, with fewer seats in the next. [protocol.md](../docs/internals/membership.md#changes-of-membership) has the rules and the safety argument.

## In place, or through a successor

The first plan was to seal the collection, and to start a successor with a new ID from its state. It was dropped on paper.

- A sealed collection must still answer reads, so each member needs a log of its own for it. That is already a committee with fewer seats, which is all that a removal needs too.
- A successor would have to move contracts, revocations and outcomes, join the feeds of two IDs, alias the name in every contract and profile, and copy the
  state while writes wait. In place, none of these has any code.
- The objection to a change in place was that it alters which collections are supersets. That relation now stays the descriptors'. A dependent that has the removed
  member merely stops reading, and one with exactly the remaining members goes on.

## Ordering the change without a quorum

| Option | Result |
|---|---|
| An ordinary block if there is a quorum, and a separate protocol otherwise | Rejected on paper: two mechanisms, and an unwilling member can force the second one anyway |
| The operators sign the last height | Rejected on paper: a second round of offline steps, during which writes wait |
| Voters stop when they get the approval | Rejected on paper: writes would wait from the first member's update to the last one's |
| **Terms in which only the approvers count** | Chosen. It is a leader change, so it reuses the voting record, the reports and their safety argument |

## Wrong guesses

- Voters first jumped straight to a term with reports. A voter could then lose its disk, recover in an ordinary term, and finalize a block above its forgotten report. Hence the entry term.
- A removed member was to learn the last block from the others' certificate. That block has a key that its executors lack. It now closes its own log instead.
- A company that leaves first needed all of its voters for every certificate. In the simulator, one lost disk then halted it for good. Now only the reports need all, and a recovering voter gives one.
- An orderer with an empty disk passes through the earlier epoch, and sent the removed member status requests and recovery batches. It now omits that member.
- A removal first required a key epoch above the log's. The removed member could have voided it by signing a later rotation, which would then commit first.

An independent model-written review found two more problems on paper. A company that left could commit a notarized block that the others had dropped, and a large dependent
could then read the wrong records at the same position. Executors had only refused later positions; now the dependent must close first. The argument also
assumed honest approvers without saying so, which `docs/internals/guarantees.md` now does.

Under load on real processes, the slowest write to the collection took 2.0 s during a closure and 1.9 s during a removal, including the updates of all nodes (one run each, 33 processes on 4 cores).

**Tests.** `TestOperationsCloseCollection`, `TestOperationsChangeMembers`, and `internal/sim/scenarios/membership_test.go`.

## Random sequences

`TestRandomMembershipSequences` makes six random changes per seed, with reads, outages and staggered updates, and in half of the seeds a retention of versions. From seed 17 on, two channels also move lots during the changes.
Their relay acts like a modified client, and delivers whatever a stale copy attests. Every copy of both ends must conserve each lot, and all lots must settle unless a signer was removed.
The relay submits no departure, and no seed has a log retention, which needs 1,300 blocks. With the guard against a repeated delivery removed, both tried seeds fail.

A run of 70 seeds once did not end within 150 s. Load can explain that: seeds 1 to 70 of that version passed in 131 s. The test also had a hang, which our first 289 seeds did not show, so we first blamed load alone.
Seed 2015 closes every shared collection, and the search for a further change never ended. It is now bounded. No node was involved.

On four cores that other tests shared, those 289 seeds with transfers took 6.7 s in the median, 10.6 s on average and at most 63 s, and every one ended.
One of them failed because the check read a lot's source before its shipment and its destination after the delivery. The check now reads both ends twice, and compares both orders.
