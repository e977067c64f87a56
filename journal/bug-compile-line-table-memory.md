# A valid source took over 500 MiB to compile

- **Found by:** an independent model-run test of contracts.
- **Symptom:** An assignment with 9,300 targets and 66,000 blank lines before its `=` retained 160 MiB, and 12 of them
  crashed the executors.
- **Cause:** The rewriter gave temporaries the position of `=`, and the compiler's line table grows with each distance
  between consecutive instructions.
- **Fix:** Temporaries have no position, in both formats, since no message depends on it. That was not enough: the
  compiler itself returns to the `=` or `for` at each nested target, as in `([a[0]], [a[0]], ...) = a`. From format 2, a
  source whose estimated table exceeds 131,072 extra entries is refused. Replaying such an approval from format 1, or
  loading its version, still costs what it did, because error messages depend on those positions.
- **Cost:** One more walk of the syntax tree.
- **Tests:** `TestDistantAssignmentTargetsCostNoExtraMemory` (429 MB allocated before, against 21 MB without the gap),
  `TestLineTableIsBounded`.
