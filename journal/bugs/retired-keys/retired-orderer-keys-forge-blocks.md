# Retired orderer keys can forge earlier blocks

**Found by** a model-written review of the journal. Fixed for nodes that have the update which refuses the keys.

**Symptom.** f+1 keys of one earlier generation attest a block that never committed. A node that has not passed their replacement accepts
it from a faulty peer (`TestRefusedKeysForgeNothingForEmptyNodes`).

**Cause.** A signature does not show when it was made, and the stored blocks of a generation have no other proof than those keys' signatures.

**Anchors and audits.** An emptied orderer took the highest anchor, so a forged one displaced an honest peer's anchor of the current generation.
It now prefers the later generation, and the backfill checks all earlier blocks by their hashes. This costs nothing.
`TestRetiredKeysDoNotDisplaceAnchorOfLaterGeneration` fails without it.

An audit followed the first orderer's fork, and passed with findings against the honest orderers. If a member has retired a key, it now requires that f+1 orderers
hold its last block and that of each dependency (`TestForkOfRetiredKeysFailsTheAudit`). That costs f+1 requests per chain, and fails with fewer orderers.
An independent model-written review asked whether retired machines could give those answers. They could, so the operator's client now refuses their certificates.

**Blocks and checkpoints.** The forged block and a genuine one of that height differ in nothing that a verifier of one block can check. So no rule on
signatures closes this, and each remaining option needs a new protocol.

| Option | Obstacle |
|---|---|
| Accept only current keys | Genuine blocks become unverifiable too: in `TestEmptiedNodesAcceptWhatRetiredKeysAttested`, filters refused block 1 |
| Sign the stored attestations again with the current keys | Every replacement would rewrite the whole log before the next one may start, and the partners' certificates stay as they are |
| Put the hash of the generation's last block in the configuration | That block commits after the update, so it takes a second one. A filter has no disk, and receives blocks in ascending order, so it cannot follow the hashes down from there |
| Require such a block from f+1 current orderers | It could protect followers and voters, which now take the first valid copy. It cannot protect an executor, since the only honest row of filters may be an inner one, which hears no orderer |
| Accept only current keys, and attest an old block again when it is served | Updates reach the inner tiers first. A filter would refuse its checkpoint, and stop its cluster, until the operator has reached the orderers |
| Tolerate only each cluster's last retired key | It needs no further step, but that key and one faulty orderer are the likeliest f+1 |
| **Attest again when served, and refuse a key only in a later update** | Chosen. It costs the operator one node state and one update. The state of the running replacement shows that the other nodes know its key |
| Forward-secure signatures | They do not help with a key that is stolen while it is in use, which is why an orderer is replaced |

**The renewal** is one query of the fetcher for up to 32 blocks, so it adds no timer. Renewed attestations of blocks stay in memory; that of the
stable checkpoint is stored. It needs f+1 orderers of the cluster with the block. A cluster with fewer cannot serve such blocks until it has recovered.

**Certificates.** A whole quorum of retired keys could still finalize a fork for a voter that catches up. If its own seat has a refused key in that epoch, the voter
now asks its cluster for the hash at the height that it would commit, and needs 2f answers that do not conflict (`TestQuorumOfRefusedKeysCommitsNoEarlierBlock`).
At most f peers lie and at most f orderers lag, and the voter is itself one of either, so 2f answers include an honest one from after the epoch's end.
Requiring f+1 peers that *have* the block was rejected on paper: nobody has it yet in a live epoch, or after the loss of a site.
It costs one round trip in the cluster for each commit in such an epoch.

**What remains.** `TestRetiredKeysAttestEarlierBlocksUntilTheyAreRefused` tests the first boundary.

- A node whose configuration predates the refusal has the same inputs in an execution in which the keys are still current and honest.
- A voter accepts an earlier epoch's certificates. After a company has lost its whole seat, those are the only evidence that its new voters can get,
  and a company is not told which of its partners' keys are retired. Forging one takes a quorum of keys, and not f+1.
- A forged certificate of a higher round than the genuine ones can stall a voter that catches up. It commits nothing wrong. That was not fixed.

An independent model-written review, by reading only, accepted the renewal and the first argument. A second one accepted the confirmation's
count and the second argument. It found that the confirmed chain included the dropped blocks after an epoch's end, which stalled
an honest voter (`TestEmptiedVoterPassesRefusedEpochWithClosingBlock`).
