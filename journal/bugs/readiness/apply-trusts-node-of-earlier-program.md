# `apply` called a node of v0.3.0 working without checking a link

**Found by** a model's reading, and reproduced in a unit test.

**How it showed.** With the new program installed and the old process still running, `cordon node apply` printed "working again" whatever the node's links.

**Cause.** `apply` waits while the status lists missing links, and that of v0.3.0 has no such list.

**Fix.** For such a node, `apply` says that the links are unknown, and asks for the restart with the new program, whose readiness covers them.

**Rejected.** Deriving the links from the old status. It shows no outer neighbor that has yet to connect. Refusing the update would delay a revocation.

**Test.** `TestNodeOfEarlierProgramIsNotReportedAsWorking`.
