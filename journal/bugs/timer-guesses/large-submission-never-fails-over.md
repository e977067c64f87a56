# Large submissions kept going to a cut-off orderer

**Found by** an independent model-run test of the fixes for slow links. No release had the bug.

**How it showed.** With a deadline of 7 s, every put of 1.75 MiB ended as unknown while the client's orderer was cut off from its peers.

**Cause.** A large submission's timeout grows by 1 s per 256 KiB. If the caller's deadline came first, the client recorded no timeout,
and chose the same orderer again.

**Fix.** A large request that its callers abandon after the ordinary timeout counts as a timeout of its orderer.

**Cost.** The first such submission still waits for its deadline, or for up to 8 s more than a small one.

**Test.** `TestOrdererIsAvoidedAfterLargeSubmissionEndsWithoutAnswer` fails without the fix.
