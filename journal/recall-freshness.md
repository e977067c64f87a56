# A recent view of the recalls

A hospital that was disconnected from `all` dispensed a recalled lot, because a dependency read has no bound on its lag.

| Option | Assessment |
|---|---|
| The client asks `all` for its position before each step | Partners would see when each dose is dispensed, and a direct contract call would skip the check |
| The ledger gives contracts each dependency's block time | It changes the block format, and an idle collection would still need periodic blocks |
| A periodic heartbeat record in `all`, which the rule reads | Chosen, and the only one built. The contract enforces it, and its timing is independent of private activity |

The limit is 60 s, twice the 30 s by which a faulty leader can advance a block's time. The interval is 10 s, so a few
failed heartbeats stop nothing. The cost is a process that must keep running, and a recall of the last minute can still be missed.

On the demo's 88 nodes, with all other companies' orderers stopped and a heartbeat 74 s old, dispensing was refused with
exit code 3. The same call with `override_reason` applied, and emitted the reason.
