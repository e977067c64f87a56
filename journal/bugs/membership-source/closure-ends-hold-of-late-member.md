# A closure ended the hold at the member that it protected

**Found by** a model that examined a suspicion about holds at a closure, and reproduced in the simulator. No release had holds, but v0.3.0 deleted nothing in a closed collection.

**Symptom.** `orders` read `all` while a company had yet to join `orders`. The members then closed `all`. That company's closed copy deleted the versions, and it never executed `orders`.

**Cause.** After a closure each member has its own log, and ignores the others' requests. The late member does not know the dependent, so its copy ended the hold at once.
The other members kept theirs until the late one started, although their copies no longer mattered to it.

**Fix.** A hold that is active at the closure lasts in every copy until that copy's company approves its end, with `cordon collection retain --end-hold`. No new hold starts in a closed copy.
Only the company knows whether it has a collection left to start.

**Failed attempt.** The hold first lasted for 30 days, as long as an export is available. A founder that started later, or a clock that was 30 days ahead, still lost the dependent, and every other member's erasure waited for those 30 days.
The late member's orderers had also released the hold before the closure, and those messages still counted until their next ones.

**Reads before the hold.** A read did not wait for the hold. If the dependency could not commit the hold and was then closed, the late member's copy had none. A voter that knows of a late member now orders no read before the hold.
The request therefore starts as soon as the started members are a quorum, since the first block can be a read.

**Rejected.** Telling the late member that the hold is for it fails if it is offline until the closure. Naming it in the log tells the other members who shares a collection. Accepting requests from former members lets one of them prevent erasure for good.
Refusing the closure while a join is unfinished has no way forward if the addition is abandoned.

**Cost.** After a closure during a hold, each member runs one command before it erases again, and `cordon status` names it. While a member is late, reads of a dependency wait until that has committed the hold.

**A needless hold.** A seat that moves during a partner's outage has never heard from that partner, and requests a hold. That is safe, delays deletion only in a collection of the absent member, as the log retention does,
and ends with the outage. It is unchanged (`TestSeatMoveDuringAnOutageHoldsVersionsUntilItEnds`).

**Tests.** `TestClosedCopyKeepsItsHoldUntilItsCompanyEndsIt`, `TestHoldEndNeedsClosureAndKeepsTheRetention`, `TestReadWaitsForTheHoldOfAnAddedMember` and `TestReadWaitsForTheHoldOfAFounder`.
