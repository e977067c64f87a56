# An update after a clock correction cut off its node

**Found by** a model-run test with advanced clocks.

**How it showed.** The company directory's machine was 8 hours ahead for one update. After the next, the first executor's neighbors refused it.

**Cause.** Nodes ordered a peer's certificates by `NotBefore`, so the later one looked replaced.

**Fix.** A certificate's serial number has the directory's revision, and nodes order by that. Time decides only within a revision, or if an earlier release issued one of the two.

**Rejected.** Never lowering `NotBefore` would make every later certificate invalid for the orderers after an error of over a day.

**Failed attempt.** The first version ignored the generation, so partners refused a site that was restored from a directory with an earlier revision. A model-run test of the change found that.
The generation now comes first (`TestLaterGenerationOutranksLaterRevision`).

**Cost.** None known.

**Test.** `TestLaterUpdateHasLaterCertificateAfterClockCorrection`.
