# `cordon status` exited with 0 while a collection gave no receipts

**Found by** the independent model-run tests of v0.1.0, several of whose cases stalled with every node ready.

**Symptom.** An operator host sees one tier. In the simulator, no orderer reported a stall while the filters, the executors or
another shard's executors were silent, and no filter did either. Nor did an orderer outside the seat while a partner was silent.

**Cause.** A node named a wait only if its own height could not advance. Orderers and filters keep advancing until a window is full.
The command also took the empty block of a leader change for progress.

**Fix.** Orderers and filters report the oldest block whose replies they lack, and an orderer outside the seat reports its unordered
batches, as `pending_work`. The same value in both samples is a stall, and so is a wait at an unchanged position. The field is separate
from `waiting_for`, on which `cordon node apply` waits. Executors already named their waits, also that for imported records.

**Cost.** Outside the executors, a block that executes for over a second looks like a stall.

**A false alarm.** So did a faulty client's submission that does not decrypt, because executors released nothing for its block. From
format 2 they release a bundle with one empty reply, which no receipt or proof can match. It costs a threshold signature, like any
other block of that client. `TestUndecryptableSubmissionShowsNoStall` fails without it.

**Test.** `TestStatusShowsStallInEveryTierThatHoldsTheTransaction`, all four cases of which fail without the fix. In 150 random seeds,
no honest node was left with pending work at the end.
