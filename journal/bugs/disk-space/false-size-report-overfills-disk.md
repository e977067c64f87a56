# A false size report admits a snapshot that does not fit

**Open.** Recorded with [the repair's space](../../repair-space.md), and reproduced in the simulator.

**Symptom.** One peer reports an empty store to an emptied executor, while another collection's checkpoint record is 6 s late. The executor fetches a snapshot that leaves too little space for the histories.

**Cause.** After 4 s, only that report stands for the size of the late collection.

**Test.** `TestKnownBugUnderstatedStoreCostOverfillsDiskIfCollectionIsLate`.
