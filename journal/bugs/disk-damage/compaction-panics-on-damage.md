# A compaction that met a damaged blob file panicked

**Found by** a model-written reading of [the journal](../../recovery.md).

**Symptom.** The node crashed at every start, until an operator emptied its data directory.

**Cause.** Pebble panics while it reports a blob file with an invalid footer. Reads recovered from that, but a compaction has its own goroutine.

**Fix.** The rebuilt store already checks the footers before a compaction starts (`checkCompactionInputs`), and reports corruption.
That costs one read per blob file and compaction.

**Test.** `TestCompactionOfDamagedBlobFileReportsCorruption`.
