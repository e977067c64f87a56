# Admission by the age of unanswered work

**Problem.** A 10 s burst of 256-key transactions could stop all receipts for two minutes. An orderer cannot see what a
transaction costs, and four rules let ordering run far ahead of execution:

- Overload needed 1,024 unanswered transactions, however expensive they were.
- The backlog forgot a block after 2 s.
- Under overload, every client below the average was admitted, and each could always have 16 transactions. Every admission
  raised the average, so many clients were never refused.
- A reply that came after 20 s was discarded, and its retry queued behind the same backlog.

**Choice.** The age of the oldest unanswered block alone defines overload. A client is then admitted only within *half* of
the average, which lets the backlog at most double for a fixed set of clients. No timeout removes a waiting client before
the executors have passed its block.

**Measurement.** `TestBurstOfExpensiveTransactionsKeepsOrderingNearExecution` runs four real orderers against a model
executor, in virtual time. For 10 s, 100 clients offer ten times its capacity in transactions of 5 ms.

| Rule | Most unexecuted work | Receipts in 10 s, of a capacity of 2,000 |
|---|---|---|
| Version 0.1.0 | 19.8 s | 1,993 |
| By age | 2.6 s | 1,999 |

The remaining 2.6 s is what ten times the capacity brings in the 250 ms before the first block is old enough. Only a cost
declared in the envelope could remove it, and that would tell orderers more about a transaction.

**What went wrong on the way.**

- Without the 2 s timeout, a block whose submissions do not decrypt is unanswered for good, since it has no bundle. An idle
  orderer therefore admits one submission of any size every 250 ms.
- Signature checks lengthened the path from admission to delivery. A flood then filled several windows before the first
  block was delivered, and the light client of `TestFloodingClientDoesNotStarveOtherClients` waited too long. Limiting an
  orderer to one whole window still failed one schedule of three. Its equal share of the window passed all of twelve.
- Verifying every bundle before it clears the backlog would cost a pairing per block while a filter is down. A bundle that
  no client awaits is now verified by the row's agreement, or else once in 50 ms.
