# One client's retries starved another's large call

- **Found by:** a model-written review of the code.
- **Symptom:** Behind 100 retries of a client in debt, another client's large cross-shard call did not execute.
- **Cause:** The nth retry of a section got 1/n of the step limit, whoever sent the earlier ones. The suspected variant
  with forged retries does not occur in format 2, which counts only admitted transactions.
- **Fix:** From format 2, each client's first retry ranks before all others, and the first rank rotates by height.
  [Related bugs](step-rate-gaps.md) stay open.
- **Cost:** None measured; the sum of a section's steps is the same.
- **Tests:** `TestRetriesOfOneClientDoNotStarveAnother`, `TestForgedRetriesTakeNoShareOfTheSteps`.
  `TestReplaysOfAnExecutedCallAddNoDebt` shows that format 2's read markers ended the replay of read-only calls.
