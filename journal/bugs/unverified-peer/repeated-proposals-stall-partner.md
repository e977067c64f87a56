# Repeated proposals within the step rate stalled a partner

- **Found by:** an independent model-run test of contracts.
- **Symptom:** 2.7 proposals per second made most of a partner's puts time out.
- **Cause:** [The line table](../unbounded-work/compile-line-table-memory.md). Dense sources of 128 KiB also took 0.1 to 0.5 s to
  check and compile on a loaded machine, for about 1,050,000 steps.
- **Fix:** That of the line table. From format 2, an approval also adds 24 steps per source byte to its client's debt. A
  higher charge against the step limit would have refused sources that v0.1.0 accepts.
- **Cost:** One key can approve about one source of 128 KiB per second, after a burst of two.
- **Tests:** `TestLargeProposalsAreChargedForTheirCompilation`.
