# What the slowest certifications wait for

## Question

A filter's deadline sits near the p99 of certification, so each millisecond of that tail costs every reply a millisecond. The stage
percentiles cannot say what one slow block waited for, and one machine has neither the stalls nor the links of separate ones.
Which waits make up the slowest 1% on separate machines, and how far apart do a block's deliveries reach a company's shards?

## Method

Every node traces the messages and stages of each block for 3.5 s. `experiments/trial/explain_tail.py` estimates the clocks' offsets
from the fastest message of each link, and follows each certification's critical path backward from the second share at a filter of row 1.
A message's time runs from the sender's `Send` to the receiver's handler, so it includes both event loops' queues and any stall of either machine.
