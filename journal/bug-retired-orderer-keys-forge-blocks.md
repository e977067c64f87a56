# Retired orderer keys can forge earlier blocks

**Found by** a model-written review of the journal. **Still open**, apart from anchors.

**Symptom.** f+1 keys of one earlier generation attest a block that never committed. A node that has not passed their replacement accepts
it from a faulty peer (`TestKnownBugRetiredOrdererKeysForgeEarlierBlocks`).

**Cause.** A signature does not show when it was made, and the stored blocks of a generation have no other proof than those keys' signatures.

**Fixed part.** An emptied orderer took the highest anchor, so a forged one displaced an honest peer's anchor of the current generation.
It now prefers the later generation, and the backfill checks all earlier blocks by their hashes. This costs nothing.
`TestRetiredKeysDoNotDisplaceAnchorOfLaterGeneration` fails without it.

**The rest.** The forged block and a genuine one of that height differ in nothing that a verifier of one block can check. So no rule on
signatures closes this, and each remaining option needs a new protocol. Only the first below was tried.

| Option | Obstacle |
|---|---|
| Accept only current keys | Genuine blocks become unverifiable too: in `TestEmptiedNodesAcceptWhatRetiredKeysAttested`, filters refused block 1 |
| Sign the stored attestations again with the current keys | Every replacement would rewrite the whole log before the next one may start, and the partners' certificates stay as they are |
| Put the hash of the generation's last block in the configuration | That block commits after the update, so it takes a second one. A filter has no disk, and receives blocks in ascending order, so it cannot follow the hashes down from there |
| Require such a block from f+1 current orderers | It could protect followers, voters and the audit, which now take the first valid copy. It cannot protect an executor, since the only honest row of filters may be an inner one, which hears no orderer |
| Forward-secure signatures | They do not help with a key that is stolen while it is in use, which is why an orderer is replaced |
