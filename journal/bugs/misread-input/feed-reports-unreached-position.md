# A feed with an empty range reported a position that was never reached

**Found by** an independent model-run test of the clients.

**Symptom.** `/changes?after=5000&until=5000` answered with position 5000 in a collection below 100.

**Cause.** The reader was complete before its first query, so nothing checked `after`.

**Fix.** Such a reader first asks for the position. If `after` was reached, the answer is still empty, also above
`until`, so that a resumed feed ends normally.

**Cost.** One query for an empty range.

**Test.** `TestFeedWithAnEmptyRangeChecksItsStart`. The original script passes.
