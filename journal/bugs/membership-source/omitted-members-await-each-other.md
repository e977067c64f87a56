# Members that had omitted each other deleted no further block

**Found by** a model's reading of [the wait for former members](log-retention-deletes-removed-members-blocks.md), and reproduced in the simulator.

**Symptom.** Two halves of a collection closed it separately, and still shared a dependent of four members. The second half lacked the finalization of the last block. The first half's log retention then waited for it for good.

**Cause.** An archive waits until a former member states the height of its last finalization. The other side's archive stated its own, lower one, and an archive fetches nothing.

**Fix.** The request that only an archive sends shows that its sender has ended the epoch. An archive answers a longer prefix with that request, if the two share a dependent. It sends such a member that request anyway, so nobody learns more.

**Cost.** One message.

**Test.** `TestMembersThatOmitEachOtherAwaitNoBlock`.
