# Retired orderer keys can forge earlier blocks

**Found by** a model-written review of the journal. **Still open**, apart from anchors and audits.

**Symptom.** f+1 keys of one earlier generation attest a block that never committed. A node that has not passed their replacement accepts
it from a faulty peer (`TestKnownBugRetiredOrdererKeysForgeEarlierBlocks`).

**Cause.** A signature does not show when it was made, and the stored blocks of a generation have no other proof than those keys' signatures.

**Fixed part.** An emptied orderer took the highest anchor, so a forged one displaced an honest peer's anchor of the current generation.
It now prefers the later generation, and the backfill checks all earlier blocks by their hashes. This costs nothing.
`TestRetiredKeysDoNotDisplaceAnchorOfLaterGeneration` fails without it.

An audit followed the first orderer's fork, and passed with findings against the honest orderers. If a member has retired a key, it now requires that f+1 orderers
hold its last block and that of each dependency (`TestForkOfRetiredKeysFailsTheAudit`). That costs f+1 requests per chain, and fails with fewer orderers.
An independent model-written review asked whether retired machines could give those answers. They could, so the operator's client now refuses their certificates.

**The rest.** The forged block and a genuine one of that height differ in nothing that a verifier of one block can check. So no rule on
signatures closes this, and each remaining option needs a new protocol. Only the first below was tried.

| Option | Obstacle |
|---|---|
| Accept only current keys | Genuine blocks become unverifiable too: in `TestEmptiedNodesAcceptWhatRetiredKeysAttested`, filters refused block 1 |
| Sign the stored attestations again with the current keys | Every replacement would rewrite the whole log before the next one may start, and the partners' certificates stay as they are |
| Put the hash of the generation's last block in the configuration | That block commits after the update, so it takes a second one. A filter has no disk, and receives blocks in ascending order, so it cannot follow the hashes down from there |
| Require such a block from f+1 current orderers | It could protect followers and voters, which now take the first valid copy. It cannot protect an executor, since the only honest row of filters may be an inner one, which hears no orderer |
| Accept only current keys, and attest an old block again when it is served | It would work for nodes whose configuration has the replacement. The serving orderer must collect f more signatures per block, the tiers get their updates at different times, and orderers of v0.2.0 do not do it. Not built |
| Forward-secure signatures | They do not help with a key that is stolen while it is in use, which is why an orderer is replaced |
