# Adding a member to a running collection

**Problem.** A company that joined late could not enter `all`. The members had to close it and import its records into a new collection, which lost
its name, contracts, positions, feeds and idempotency keys.

**Decision.** Like a [removal](membership.md), an addition ends an epoch of the same log. [protocol.md](../docs/internals/membership.md#adding-a-member) has the rules.

| Option | Result |
|---|---|
| A successor collection | Rejected on paper: writes wait while the state is copied, and every profile, contract and feed needs an alias |
| The new member replays the old log | Rejected on paper: it would get the history |
| **The join block is the new member's genesis** | Chosen. Its nodes start as for a new collection, at another height and epoch |

## Safety argument

1. **One log.** The old committee commits the join block under the ordinary rules, and the next committee is a function of that block. Its voters check the seats that it lists,
   so the new member derives the same committee without earlier blocks. It has cast no earlier vote, so its empty voting record is true.
2. **No overtaking.** An addition applies only if its approvers are exactly the current members. A removal that was approved before it has a lower key epoch, and is void after it.
3. **One state.** Execution reads records with their positions, deletions, outcomes, revocations and installed or proposed sources. The export has each of those, and an outcome's size,
   which counts against a block's budget. It omits a result, which only the submitter's own company releases. Staged values are void for all.
4. **A false state** needs all senders of invitations to lie, or more than g executors at each. It would harm only the new member, whose executors answer only its own clients.
5. **Confidentiality.** Every earlier ciphertext is under a key that the new member never gets. Archives and batch servers also refuse it everything up to the join block.

## Wrong guesses

- Merges drop expired outcomes, so two exports of the same block differed with their time. Executors now keep the outcomes of a join block for 30 days.
- `cordon dev change-members` first finished the members' updates before the export. With two members it waited forever, since a restarted orderer needs the third for a quorum.
- The random simulator found that an executor served a genesis chunk without its first record if that had a position, and then stopped (seeds 1170 and 1183).
- It also found an older stall (seed 1172). A read of a large dependency waited for the partners' progress in a collection that the dependency names, which they no longer announce once that is closed.
- A removed company's orderer with an empty disk waited 4 s for each former partner between two responses of its own cluster (seed 378). It now asks only the approvers
  of its term. That changes no check of a fetched block.

**Limits.** That pause of a collection of two [ends with format 4](bugs/membership-source/addition-pauses-two-members.md). The new member's nodes count messages from before their update as misbehavior.
No test combines an addition with a restore or a recovered company directory.

**Review.** An independent model-written review read the changes to consensus and the orderer, and found no fault in the safety argument. It found [two bugs with a retention](version-retention.md#review).
Its tests let the new member's orderer ask for every earlier block and batch, stop an approver that lacks the join block, and remove a member that never approves.
That removal takes two changes, since a directory counts an approved newcomer as a member. Fetching only from a term's approvers loses no block: they share an honest voter
with every ordinary quorum, or else they already exchange nothing with the others.
It found one race between those two changes, which was [fixed later](bugs/membership-source/late-approval-prevents-removal.md).

**Tests.** `TestOperationsChangeMembers`, `TestOperationsRehearseAdmission` and `TestRandomMembershipChangesKeepHistoryValid`. A quarter of the random simulator's seeds
end with up to three additions, removals and closures under load and faults, and compare the exports of all honest executors.

## An older profile showed no company for the new member's writes

The promise check found that histories, feeds and mirrors had an empty company for each write of the added member. A page had only the company's number, and a profile from
before the addition lacks the name unless the two companies share another collection. `TestOperationsChangeMembers` fails without the fix.

| Option | Verdict |
|---|---|
| Fail the query, or show the number | Every feed would stop at the addition, or a mirror would keep the number for good |
| Ask the contract registry, which has the names | Partners would see a query that uses `Via` |
| **A page names each author's company if that was added** (chosen) | Every other page keeps its bytes, so no released format changes |

The executors of a cluster still build equal pages. One that has a block with such an author has that block's key epoch, and so the update with the addition. A directory keeps
an added member, also after its removal.
