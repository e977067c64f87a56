# A trace took cubic time in repeated scans

**Found by** an independent model-run test of the vaccine example.

**How it showed.** The trace of 8,000 scans of two containers printed nothing in 45 s.

**Cause.** Each scan opened an interval, which visited all later events, and counted against the limit of 10,000 containers.

**Fix.** A scan within a known period opens none; see [the containers' fix](../example-model/trace-wrong-containers.md). The limit counts
identifiers. The whole case, with its capture, then took 7 s.

**Cost.** None measured.

**Tests.** `TestRepeatedScansAreOneContainment`.
