# Under overload, almost no large cross-shard transaction is sent

**Open.** Found by a model-run test of overload, on v0.3.0.

**Symptom.** A client offered 20 transactions per second on an uplink that carries 9. Usually under one per second got a receipt.

**Cause.** The staged values have the transaction's whole deadline, and the window sends the oldest that still fit it. Too little time then remains for the transaction itself.

**Test.** `TestKnownBugOverloadedUplinkStarvesStagedTransactions`.
