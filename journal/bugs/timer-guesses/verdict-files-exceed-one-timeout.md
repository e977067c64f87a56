# A long export or import of verdicts never finished

**Found by** a model-written review.

**How it showed.** Each verdict takes a round trip, and the whole command had one `--timeout`. A repetition began at the first verdict, and ended at about the same one.

**Cause.** The commands used the timeout of a single request.

**Fix.** The timeout applies to each message. An import stops at the first verdict that exceeds it.

**Test.** `TestTimeoutOfExportAppliesToEachMessage`, `TestTimeoutOfImportAppliesToEachVerdict`.
