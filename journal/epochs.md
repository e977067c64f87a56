# Configuration changes and epochs

[docs/internals/protocol.md](../docs/internals/epochs.md#configuration-changes) has the rules. The options below were compared by argument, and
only the chosen ones were built.

## Collecting approvals

**Problem.** A change needs several companies' signatures, which arrive days apart, and must not take effect before each
company's nodes can handle it.

| Option | Verdict |
|---|---|
| Commit each approval, and keep the pending ones in every header | Rejected: headers need a bound per member and a rule for superseding, and carry that state while a partner is slow |
| Commit on a company's first offer | Rejected: the first updated orderer would trigger it, and the other three would stall on a dependency that they do not know |
| Voters count offers in memory, and one header carries all signatures | Chosen. The log has no pending state. The cost is an offer every 16 s while a partner has not approved |

Parsing a batch used to refuse a minimum for an unknown dependency. Validity cannot depend on what one node has been given,
so that check moved to admission, and a minimum without a vector entry has no effect.

## Finalizing the last block of an epoch

A voter finalizes only blocks of its own term. After a leader change, the block that replaces a seat needs help.

| Option | Verdict |
|---|---|
| Vote for the same block again in a later term | Rejected: a certificate's round would differ from its header's, which changes the voting rules and their proof |
| Keep empty descendants in the log | Unsafe: orderers see different descendants finalized first, and start the next epoch from different blocks. The search finds that |
| Start the next epoch at the notarization | Unsafe: a later term may finalize a conflicting block. The search finds that too |
| Joint quorums of both committees | Rejected: it needs a new quorum predicate, and a second change to leave it |
| Empty descendants that only prove the commit | Chosen. `Rules` is unchanged within an epoch |

The epoch is the high part of the term. Ballots, reports, headers and the voting record therefore name it without a new field,
and until the first change no message grows. The exhaustive search covers one epoch and the agreement on its end, with the
same 517 and 4,207 global states as before. The step from one epoch to the next is an argument, and is tested in the simulation.

## Retired keys

Filters have no disk, and executors skip blocks, so neither can follow keys through the log.

| Option | Verdict |
|---|---|
| Accept only the configuration's current keys | No long-range assumption. Rejected: every stored attestation and checkpoint would need a protocol to sign it again, and nodes disagree during a rolling update |
| Accept a checkpoint by a retired key if it has the threshold signature | Rejected: it is a second rule, and the key could still make a later checkpoint stable |
| Generations in headers and checkpoints, and retired keys in the configuration | Chosen. Stored signatures stay valid. It keeps the long-range assumption, and replacing any orderer ends an epoch in each of the company's collections |

Writing the argument showed two gaps before any code did. An orderer without its update would have stored attestations by the
retired key for the new generation, which its updated filters refuse for good, so it now waits. And a restarted filter knows the
generation only from a checkpoint, so every change causes one.

## What the simulation found

Half of the seeds move seats and replace orderers during their faults.

| Finding | Cause |
|---|---|
| A panic at the end of an epoch | The write of the epoch's proof had failed, and the orderer read it back within the same event |
| A log that grew by a block each second, for good | An emptied follower that could not receive blocks, outdated or faulty, kept offering recovery batches. It now stops or backs off |
| A report below a finalized round, in 5 of 200 seeds | The monitor was wrong: the finalized block was a closing block, and the report was in the next epoch. It now compares within an epoch |

Then 4,000 fresh seeds passed, with 3,769 moves, 7,380 replacements and 14,006 epochs. Orderers stored 5,352 proofs with a closing block.

## Readiness before the key change was durable

Seed 94350570 stalled permanently, without data loss. An orderer with a new key and its old disk reported ready once the
epoch's last block had committed in memory. The next disk was erased, and a power loss then undid that commit on every
orderer. In the old epoch one orderer had no key and one no voting record, which left 2 voters of 4.

Readiness now waits for a sync after the block that commits the orderer's key. One durable copy suffices, since its archive
announces the epoch's end to the others. An emptied voter was not affected: it already syncs the end of its recovery.

## Gaps

| Measurement | Move | Replacement |
|---|---|---|
| Simulation, longest time without a receipt, 6 runs each | 20 to 220 ms | 20 to 460 ms |
| Real processes under load, slowest transaction, on a shared, busy machine | 240 and 338 ms | 264, 458 and 469 ms |

Both include the rolling update, and the second row emptied disks too. A message for an epoch that its receiver has not
entered is dropped, and repeated after a timeout of about 200 ms. Buffering it was not tried.

The first version of the simulated measurement showed 1.9 s. That was the simulated client's own retry timeout, after its
orderer had restarted, so the test now keeps submitting and measures the time between receipts.
