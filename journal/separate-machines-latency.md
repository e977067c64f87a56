# What sets the latency on separate machines

## The pacer's rules, on 66 machines

**Question.** On one machine every node competes for the same cores, so a shorter block interval only adds queueing. Which rule of the pacer sets
the 54 ms of ordering when each node has two cores of its own, and what CPU time does each rule save?
