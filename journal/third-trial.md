# Eight shards, three sites and 45 companies on separate machines

## Questions

1. Do eight shards complete five times the rate of one (T8), and what saturates first? One machine cannot run 88 busy nodes.
2. Since [the second trial](second-trial.md), the pacer, the filters' delay and the cost of a block have changed, all tuned in [a model](full-size-model.md). Do T6, T2 and T1 now hold on 352 machines?
3. Is the consortium no slower than v0.4.0 in three sites (T5), and do 45 companies meet T14?
