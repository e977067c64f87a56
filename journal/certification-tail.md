# What the slowest certifications wait for

## Question

A filter's deadline sits near the p99 of certification, so each millisecond of that tail costs every reply a millisecond. The stage
percentiles cannot say what one slow block waited for, and one machine has neither the stalls nor the links of separate ones.
Which waits make up the slowest 1% on separate machines, and how far apart do a block's deliveries reach a company's shards?

## Method

Every node traces the messages and stages of each block for 3.5 s. `experiments/trial/explain_tail.py` estimates the clocks' offsets
from the fastest message of each link, and follows each certification's critical path backward from the second share at a filter of row 1.
A message's time runs from the sender's `Send` to the receiver's handler, so it includes both event loops' queues and any stall of either machine.

## Three companies

The maker, a distributor and a hospital of `pinegate` ran with their part of its load, 21,900 tx/s, on 132 virtual machines. Those had two cores, except that the filters outside
the maker had one. A bare round trip took 2.7 ms at the median and 15 at the p99 of the median machine. A tenth of the machines lost about half of their CPU time to other tenants, and
which ones did so changed between runs. The subset has three shared collections, so it lacks most of the small collections' blocks. Both histories passed the check.

Cells are the mean ms of the certifications between the 40th and the 60th percentile of their filter / of its slowest 1%.

| Wait | v0.4.0 with the trace | With an early credit window, in a noisier minute |
|---|---|---|
| Another shard gets the block: its orderers lack it | 0.0 / 0.2 | 0.0 / 0.2 |
| Another shard gets the block: through its filters, to its executors | 1.2 / **10.9** | 1.3 / 7.7 |
| This shard's executors get it | 0.7 / 0.1 | 0.9 / 0.5 |
| Session keys | 0.3 / 1.5 | 0.6 / 2.3 |
| Executing and signing, with the executor's stalls | 1.4 / 2.0 | 1.7 / **28.8** |
| Messages with values | 0.9 / 2.4 | 1.4 / **17.7** |
| The message with the share, with the filter's own stalls | 1.6 / **5.4** | 2.4 / 11.8 |
| Dependencies and storage | 0.0 / 0.0 | 0.0 / 1.0 |
| Total | 6.0 / 22.9 | 8.3 / 69.3 |
| Of which in earlier blocks | 0.2 / 1.0 | 0.7 / 42.4 |

- **The tail is one stalled machine, not work.** In five of the six traces of a company, a slow certification involved one block, and its longest step was 40 to 80% of it. The node that held most of the time was a filter in all five.
- **A filter is a single source.** A block passes the stalled filter of another shard, although the other filter of that row is idle. That is about half of the first column's tail.
- **Two slow executors of one shard hold all shards.** That was the sixth trace: two executors of one shard each lost one of their two cores, and a slow certification then waited through 9 blocks on average. Each block needs its own exchange.
- **The orderers' skew does not matter.** Deliveries reach row 0 of a company's shards within 2.6 ms at the median and 19 to 26 at the p99, but almost none of the critical path lies before the orderers' `Send`.
  Starting a block's clock once all shards have it would therefore gain nothing here. We had expected dependencies and session keys to matter more.
- **A slow filter is hidden until its peer dies.** Two filters of row 0 had a third of their one core. With the other filter of their row killed, they certified after 175 ms at the median,
  while their deadlines stood at 540 to 590. Those two clusters had a p99 of 1.5 and 3.0 s, and the others 0.4 to 0.8.
