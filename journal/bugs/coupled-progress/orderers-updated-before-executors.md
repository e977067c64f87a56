# An update that reaches the orderers first stalls the private collection

**Open.** Found by a model that followed the manual in the wrong order.

**How it shows.** The orderers get the update with a new collection before the executors. Writes to the private collection then end as `unknown`, until the executors have the update.
With one node per tier, v0.4.0 did the same under `node apply`: three of three writes timed out, and none in the manual's order.

**Cause.** The private collection's log adopts the new collection as a dependency, which the executors do not know.

**Why `fleet push` does not refuse it.** Each operator host reaches one tier, so the orderers' host cannot ask the executors. A copy of their states would bring bytes that an executor has chosen to the outermost tier.

**Test.** `TestKnownBugUpdateOfOrderersBeforeExecutorsStallsPrivateCollection`.
