# After `company recover`, survivors refused a new replacement as abandoned

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The directory was lost during a resharing. After the recovery, `node reshare` refused the next transcript.

**Cause.** The recovery restored the serial only from finished resharings, so the new request repeated that of the lost one.

**Fix.** `recover` raises the serial to the Unix time plus the revision. A constant would repeat after a second recovery from the same backup.

**Cost.** Executors' certificate generations have gaps, which show partners the time of a recovery.

**Test.** `TestReplacementStartsOverAfterRecovery`.
