# A false size report admits a snapshot that does not fit

**Found** with [the repair's space](../../repair-space.md), and reproduced in the simulator.

**Symptom.** One peer reports an empty store to an emptied executor, while another collection's checkpoint record is 6 s late. The executor fetches a snapshot that leaves too little space for the histories.

**Cause.** After 4 s, only that report stands for the size of the late collection. The same held for a genesis, a base and the replies of format 1, and one fitting report was enough.

**Fix.** While any collection may lack data that no checkpoint has sized, the reports of g+1 distinct peers must fit. Otherwise the certified costs bound the data, and one report suffices as before.

**Cost.** In those cases one silent or lying peer makes the executor skip the snapshot, so it signs only once it has fetched every record. It also fetches the checkpoint's record from g more peers.

**Test.** `TestUnderstatedStoreCostDoesNotOverfillDiskIfCollectionIsLate`. No test covers the cases of a base and of format 1.
