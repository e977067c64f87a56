# A full disk during a segment's repair cost an orderer its votes

**Found by** an independent model-run test, by reading the code.

**How it showed.** In Go tests with `ENOSPC`, the repair lost the intact bodies of the segment, and the daemon quarantined
the store.

**Cause.** The repair deleted the segment before it wrote the new one, so a crash had the same effect. Every failed repair
led to a quarantine.

**Fix.** The new segment is written under another name and then renamed. A full disk stops the node, which repeats the repair
at its next start. The same holds for an executor, and for the salvage of voting records.

**Cost.** A repair needs free space for one segment, up to 256 MiB.

**Tests.** `TestRepairOnFullDiskKeepsIntactBodies`, `TestFullDiskDuringRepairKeepsStore`.
