# Intervals by delay, shared writes and delays by regret on 352 machines

## Question

Since [the first trial](flow-lanes-trial.md), the block interval follows the delay, nodes share socket writes, lanes fetch what their voters miss, and the filters choose their delay by regret.
All four were tuned in [a model](full-size-model.md) whose latencies are about half of the real ones. Do T6, T4, T2, T1 and T15 now hold on separate machines, in three runs that alternate with v0.4.0?
What are T3, T13 and the latency after the timing reserve is spent, and where does the time go?
