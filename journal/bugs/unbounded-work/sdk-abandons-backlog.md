# The SDK abandoned a transaction that waited 90 s for steps or a budget

- **Found by:** a model-written comparison of the manual's pages.
- **Symptom:** `Submit` returned `unknown` without any fault while its context was live, against the promise of progress.
  It was shown against simulated orderers, not on real processes.
- **Cause:** The SDK retried `block_steps_exhausted` and `result_too_large` at most 64 times. Only queries then started over.
- **Fix:** It retries both until the context or `RetryWindow` ends.
- **Cost:** A caller without a deadline waits as long as the backlog lasts, and each retry, 1 to 2 s apart, takes a position.
- **Test:** `TestBudgetShortageIsRetriedUntilTheContextEnds` fails without the fix.
