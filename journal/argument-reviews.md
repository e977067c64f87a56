# Reviews of safety and impossibility arguments

This is a model-written review, by a model that wrote none of the arguments or their code. Each verdict comes from reading the code and searching for a counterexample
or, for a claim that no fix exists, for a fix. None is a proof, and the review ran no counterexample.

## Safety

| Argument | Verdict | Checked | Not checked |
|---|---|---|---|
| [No refund after a departure doubles goods](bugs/stale-copies/removed-signer-strands-transfers.md) | **Holds**, after a correction. If the signer also closes the source alone, its copy can attest a query whose marker the others drop. That is safe only because the delivery then follows its closure of the destination | Every attestation passes `AdmitAttestations`; a query and a departure in one block or section; uninstalled ends; messages of format 3; restores; several signers; closed copies | The SDK's batching, and the markers in an added member's export |
| [Quorums intersect while a third member joins](bugs/membership-source/addition-pauses-two-members.md) | **Holds** | The ordinary quorum against each removal and closure, including the new member's alone; a second addition; the mark across epochs; the frozen vector; the horizon; every use of `CountQuorumClusters` | Liveness under faults |
| [Detection of copied files](bugs/lost-votes/identity-file-misses-two-copies.md) | **The detection holds. Its list of what remains did not:** a tool that compares only content and keeps no times, such as `rsync -rc`, skipped both files for a copy of any age. The heartbeat now holds its time, and the list is longer | Each kind of write-back against both files; stores without an identity file; a stale heartbeat after a rollback | That later change, real tools, power losses, and file systems other than by their documented times |
| [An intact voter continues at an anchor with its votes](../docs/internals/catch-up.md#continuing-at-an-anchor) | **Holds.** Its record still bounds its votes and reports. It lacks the window of earlier batches only at heights that are already final | `Replica.restore` with a record below the anchor or of an earlier epoch; `canBeOnLog`; the threshold of the horizon | A crash at each write of the deletion |
| [A recovering voter talks to omitted members](../docs/internals/membership.md#changes-of-membership) | **Holds.** They are no quorum unless the company leaves, and then it ignores them. Their tiers' certificates do not verify. The blocks that it serves are of their epoch | `isWithheld`, `isFormerMember`, and each message that has batches | "Its cluster has not ended the epoch" rests on one honest orderer, which may lag. That orderer would send the same messages itself |
| [The thresholds of a hold](../docs/internals/membership.md#late-members) | **Holds.** f orderers can neither start a hold, nor keep or end one, nor make a member count as started | All four thresholds; stale releases from an earlier hold; restarts; a retention that starts later | Reads do not wait for the hold, so it must commit within one retention. The hold of a closed copy |
| [A company that is cut off reads no stale position](../docs/internals/dependencies.md#a-company-that-is-cut-off) | **Did not hold for a joining member,** which the two others can commit without, although the rule counted three members. It now asks the committee. It holds otherwise, within its stated limits | The count of unreachable members, and partial partitions | The standby's estimate of a partner's latest block |

## Claims that no fix exists

| Argument | Verdict |
|---|---|
| [A modified client executes a call again](bugs/retry-identity/modified-client-executes-call-again.md) | **Does not hold.** Its steps follow from its three assumptions, but the third, that clients of v0.3.0 work in format 4, is a choice of an unreleased format. Signed evidence of the claim and of the fences is a fix, at a cost in speed. The author withdrew the conclusion. That the client gains no new state holds: no contract can read an idempotency key |
| [A restored shard stops the others](bugs/coupled-progress/restored-shard-stops-healthy-shards.md) | **Holds for the keys that a cross-shard write makes depend on the lost shard.** That the other keys stop too, and after a mere read, follows from executing in order, and is no impossibility |
| [A member outside the quorum waits on an ordered read](bugs/stalled-reads/shard-waits-on-ordered-read.md) | **Holds** for the transactions that depend on the read, which is all that it claims |
| [Release times carry data](bugs/leaks/release-times-carry-data.md) | **Holds** while honest executors are slow or down. The leak of a healthy cluster has a fix, as the file says |
| [The requested interval shows a rival's volume](bugs/leaks/requested-interval-reveals-rivals-volume.md) | **Holds only for the fact of an overload,** and as a conflict with the required throughput: fixed shares would hide it. It does not cover the request's value |
| [Removed members block an erasure](bugs/membership-source/removed-members-block-erasure.md) | **Holds for executors.** A change of the dependent's protocol is a fix, as the file says |
| [A foreign position passes a condition](bugs/misread-input/foreign-position-passes-condition.md) | **Holds for a bare number.** Positions that name their collection are a fix, which changes three interfaces |
| [A short retention leaves a retry without a receipt](bugs/retry-identity/short-retention-hides-status.md) | **Holds for a receipt with a value that may be purged.** It does not cover one without values, or a collection that allows no purges |

The measurements in those files were not repeated. The hold of 30 days after a closure, and the approvals and forwarded verdicts of a closed copy, have had no second reader.
