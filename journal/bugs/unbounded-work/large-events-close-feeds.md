# Ten large events closed half of 250 feeds

**Found by** an independent model-run test of the clients.

**Symptom.** With events of 2 MB, 126 of 250 feeds closed with a timeout, and a read of one byte could get 503.

**Cause.** One such page exhausts a block's query work, so every later query of the block got none. The page timeout
covered all retries, although the ledger kept answering. Retries also kept their rank in the client's queue, ahead of
every newer request.

**Fix.** The page timeout restarts at each certified answer of the shard that a query got no work. Such a query is
retried at the end of the queue. From format 2, a block has a reserve of 128 KiB for queries other than feeds.

**Cost.** A page can wait longer than `PageTimeout` while its shard is overloaded. A block's query work can be 128 KiB
and one record higher.

**Test.** `TestPageTimeoutStartsAtTheLastBudgetShortage`, `TestLargeChangeLeavesWorkForSmallReads`.

The original script gave no verdict: it stops after 150 s, and the 5 GB of events took 204 s at a load average above 150 on 32
cores. A copy with the same workload and verdict, which instead stops 60 s after the last event, fails without the fix and passes
with it (one run each). All 250 feeds completed. Reads through the same gateway meanwhile took up to 10.1 s.

**Failed attempt.** The first fix did not restart the timeout of a page whose last answer was `overloaded`, and 77 feeds closed.
