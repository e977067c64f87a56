# Replacing an executor: resharing the threshold key

**Problem.** A stolen share stayed valid for good, and with one more the thief signs receipts. A lost share could not be
reissued, because the whole key exists nowhere. A new key would invalidate every client profile and partner's key file.

## The arithmetic

g+1 survivors each share their own share, with Feldman commitments in G2, and each recipient interpolates its sub-shares.
The first commitment must equal the dealer's share key, which anyone can check; a recipient checks its sub-share against the
commitments. circl's `secretsharing` package does not cover BLS12-381, so this uses its scalars and G2 points directly.

A signed wrong commitment proves its dealer's fault. A wrong sub-share is only its recipient's claim, and the two dealers'
different collection secrets at g=1 name both.

## Whom to encrypt to

All options but the last were rejected on paper.

| Option | Why not |
|---|---|
| The nodes' TLS keys | The company directory generates them and the operator carries them |
| ElGamal to the share keys | Saves one visit, but is a construction of our own, and uses one key for two purposes |
| A permanent key per executor | A later theft would decrypt every old transcript, and so join shares of different generations |
| The replacement's key in its bundle | Bundle and transcript together would hold the collection secrets |
| **A key per resharing, generated on each machine and erased with the old share** | Chosen |

**Confirmations** were not in the first design, which checked sub-shares when the update was applied. At g=2 a faulty dealer
could then cheat two recipients after the other two had erased their old shares, and leave neither generation with three
honest holders. Now every executor signs with its new share before the directory adopts it. The price at g=1 is 6 visits
to machines instead of 4.

## The switch

The first idea was that survivors sign with both shares for a while. That is unnecessary: once the replacement runs, one of
two generations always has g+1 of the 2g+1 executors. A share carries its generation's number, zero at first, which costs no
byte. Trying both key sets instead would have made an honest executor look faulty in the batch verification.

Filters must learn the new keys before an executor uses them, but updates go to executors first. So there are two updates:
one for the last row alone, and then an ordinary one. If the operator skips the first, replies stall until the second reaches the filters.

While one survivor reloads, the other two executors are in different generations, so replies wait for that reload. Under
load on a shared, busy 32-core virtual machine the slowest transaction of a whole replacement took 228 ms (one run). In the
simulator none took a second at any step, over 150 seeds at g=1 and g=2.

## What remains

Filters refuse an old generation, but clients cannot: the signature is the same. From format 3, a resharing therefore
[replaces the release key](release-key-replacement.md). Erasing replaces `config.json` and does not scrub the disk.
