# Past its limit, a trace printed nothing

**Found by** a model-run test of the example.

**How it showed.** With 10,050 inputs of a recalled lot, the trace failed after three minutes, without the recall.

**Cause.** The limit was an error, and it came before the lots' statuses.

**Fix.** The trace follows raw materials last, 64 at a time. At the limit it stops following, applies the statuses, and returns its events with `ErrIncompleteTrace`.

**Cost.** None known.

**Test.** `TestRawMaterialsPastTheLimitHideNoOtherEvent`.
