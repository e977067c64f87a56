# A backward clock step kept an idle filter's ticks running

**Found by** simulator seed 95001004, which never became quiescent. No release had the bug.

**Cause.** A filter runs [periodic ticks](../../filter-stalls.md) until its last deadline has passed, and it kept that deadline afterwards. It detected a backward
step of its clock only at a tick. After a step while no tick was scheduled, the old deadline was in the future again, so the next block started ticks that lasted
as long as the step, here 37 minutes. That cost CPU time only.

**Fix.** The tick that passes the last deadline forgets it. `TestPeriodicTicksEndAfterIdleClockStepsBack` fails without that.

**Safety.** Without a backward step the ticks are the same as before. Whether one runs still depends only on the local clock and the accepted blocks, so no inner neighbor gains a channel.
An independent model-written review accepted the change.
