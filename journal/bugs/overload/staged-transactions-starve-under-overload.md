# Under overload, almost no large cross-shard transaction is sent

**Found** by a model-run test of overload, on v0.3.0.

**Symptom.** A client offered 20 transactions per second on an uplink that carries 9. Usually under one per second got a receipt.

**Cause.** The staged values have the transaction's whole deadline, and the window sends the oldest that still fit it. Too little time then remains for the transaction itself. Each shard's window also chose its parts independently.

**Fix.** Only the first part competes with other calls, and it needs time for three rounds. The other parts start once it is admitted. They and the transaction have queue classes with a larger share.
Strict priority was dropped, since a slow shard's parts could then starve its other calls.

In the simulator, time for two rounds gave 43 to 93 receipts of a possible 150, and time for three gave 153 to 171, with the queue's remainder. Before, there were 7 to 43.

**Cost.** Under overload, a staged transaction is sent only while six times the queue's delay remains of its timeout.

**Test.** `TestOverloadedUplinkAnswersStagedTransactions`.
