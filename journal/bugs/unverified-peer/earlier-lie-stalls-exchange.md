# A sibling's earlier lie stalled the exchange between shards

**Found by** the promise check with `-all-rounds`.

**Symptom.** About 10 s after a round with lying nodes, one executor of each cluster was killed. One other executor then waited for
the values of one block for 90 s, although two executors of the other shard had stored it. The company gave no receipt.

**Cause.** An executor kept a sibling's first values for a height, also for a future one, and never asked that sibling again. Wrong
values thus outlasted their sender's fault. That this caused the failed run is an inference: its files were not kept. A difference
between honest pushed and reloaded values would look the same; reading found none.

**Fix.** If g+1 siblings have sent values and they disagree, each timeout asks them again. Values for the current block replace earlier ones.

**Cost.** Repeated values while a liar runs and another executor is down. Not measured.

**Test.** `TestEarlierLieOfSiblingDoesNotStallExchange`.
