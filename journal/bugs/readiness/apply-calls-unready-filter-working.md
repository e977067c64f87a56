# `node apply` called a node working that lacked its links before and after

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A filter of the last row was cut off from the executors, and answered `/readyz` with 503. `apply` printed "working again".

**Cause.** `apply` does not wait for peers that had failed before the update, so that an outage blocks no update. It then treated the end of its wait as proof that the node works.

**Fix.** It still does not wait, but says that the node is not ready, and names the connections that its last status lacks.

**Cost.** None known.

**Test.** `TestNodeThatStillLacksItsLinksIsNotReportedAsWorking`.
