# An audit accused an orderer that was pruning

**Found by** a model-run test of audits, once in 453 runs, and reproduced in a unit test.

**How it showed.** The audit named an honest orderer. In the unit test, the page fails with "this orderer was not on its committee", or ends early.

**Cause.** `ReadCertifiedHeaders` reads a block's commit and then its certificate, without a snapshot. A pruning in between deleted both.

**Fix.** It reads the lowest stored height again after the page, and starts again if that has passed the page's first block.

**Test.** `TestCertifiedHeadersAreWholeDuringPruning` prunes before each read in turn.
