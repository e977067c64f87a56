# A slice was built before it was charged

- **Found by:** a model-written review of the code.
- **Symptom:** With 4,000 steps, reversing a global string of 1 MB allocated 6 MB before the call ran out of steps. A
  client in debt could repeat that freely.
- **Cause:** The charge assumed that the call had paid for the operand, which is not so for a global.
- **Fix:** The interpreter checks the indexes on a wrapper, and the slice is built after its charge. Charges and results
  are the same in both formats. The first version of this fix [moved the position of an error](../contract-rules/slice-error-diverges-on-replay.md).
- **Cost:** One more call and allocation per slice; not measured.
- **Tests:** `TestSliceIsChargedBeforeItIsBuilt`.
