# A closure ended the hold at the member that it protected

**Found by** a model that examined a suspicion about holds at a closure, and reproduced in the simulator. No release had holds, but v0.3.0 deleted nothing in a closed collection.

**Symptom.** `orders` read `all` while a company had yet to join `orders`. The members then closed `all`. That company's closed copy deleted the versions, and it never executed `orders`.

**Cause.** After a closure each member has its own log, and ignores the others' requests. The late member does not know the dependent, so its copy ended the hold at once.
The other members kept theirs until the late one started, although their copies no longer mattered to it.

**Fix.** A hold that is active at the closure lasts for 30 days in every copy, which is as long as an export is available. No new hold starts in a closed copy.

**Rejected.** Telling the late member that the hold is for it fails if it is offline until the closure. Accepting requests from former members lets one of them prevent erasure for good.
Refusing the closure while a join is unfinished has no way forward if the addition is abandoned.

**Cost.** Closing a collection during a hold delays its erasure by up to 30 days, also at the members that were not late. `cordon status` shows the date. A founder that starts a dependent later than that can still lose it.

**A needless hold.** A seat that moves during a partner's outage has never heard from that partner, and requests a hold. That is safe, delays deletion only in a collection of the absent member, as the log retention does,
and ends with the outage. It is unchanged (`TestSeatMoveDuringAnOutageHoldsVersionsUntilItEnds`).

**Test.** `TestClosedCopyKeepsItsHoldForTheJoinWindow`.
