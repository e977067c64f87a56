# A valid source took over 500 MiB to compile

- **Found by:** an independent model-run test of contracts.
- **Symptom:** An assignment with 9,300 targets and 66,000 blank lines before its `=` retained 160 MiB, and 12 of them
  crashed the executors.
- **Cause:** The rewriter gave temporaries the position of `=`, and the compiler's line table grows with each distance
  between consecutive instructions.
- **Fix:** Temporaries have no position, in both formats, since no message depends on it. That was not enough: the
  compiler itself returns to the `=` or `for` at each nested target, as in `([a[0]], [a[0]], ...) = a`. From format 2, a
  source whose estimated table exceeds 131,072 extra entries is refused.
  Format 1 accepted such a source, so there it is compiled with its distinct positions numbered in rows of 512. An instruction then
  takes at most about 18 entries, and messages translate the positions back.
- **Cost:** One more walk of the syntax tree. Such a source of format 1 is parsed twice.
- **Tests:** `TestDistantAssignmentTargetsCostNoExtraMemory` (429 MB allocated before, against 21 MB without the gap),
  `TestLineTableIsBounded`, `TestLineTableOfFormat1IsBounded`, `TestCompactPositionsChangeNoMessage`.
