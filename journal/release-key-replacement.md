# A new release key at each replacement of an executor

**Problem.** A [resharing](resharing.md) kept the release key. g+1 old shares, such as a stolen one and a survivor's backup, therefore
signed receipts that every orderer and client accepted. A BLS signature is unique, so no check could tell theirs from the cluster's.

**Decision.** From format 3, each of the g+1 dealers shares a random secret instead of its share. One dealer is honest, and the others
must know their secrets, because g+1 honest recipients check their sub-shares. The authority certifies the resulting key, and each receipt carries
the certificate, about 205 bytes. Manifests omit it: a partner's v0.2.0 would refuse the unknown field.

## How the firewall switches

Survivors sign with both keys for a while. If a filter passed whichever signature came first, an executor could send a bit with each release.
All options but the last were rejected on paper.

| Option | Why not |
|---|---|
| Each log fixes the block at which the key changes | A stalled collection would never switch. A replay would need shares of every earlier key, for good |
| A filter requires both signatures | The replacement has only the new share, so the cluster would tolerate no fault until the last update |
| Each filter switches at its own update | Updating a whole row stops all receipts until the operator reaches the next row |
| The last row switches, and outer rows follow it | A faulty inner filter would choose the moment, which is visible outside |
| **The orderers announce the key in their probes, and a filter restarts with it** | Chosen |

A filter has one key for as long as its machine runs, and only its configuration or an outer neighbor changes that. Nodes outside the honest
row know no secrets, so the choice carries nothing. A restart reuses the recovery that every fault test covers. Resetting only the release cache
would have released old blocks against expired deadlines, and so reported the executors as late.

Under load, the slowest transaction of a whole replacement took 413 ms (one run of 22 processes on 4 cores).

A faulty orderer that is updated first, and a faulty filter, can announce the key to the inner rows alone. Receipts then wait for an honest orderer's update.

**Cost.** If over g survivors are restored from their earlier backups after the switch, receipts pause until they apply an update. In v0.2.0 those
backups still signed, which is the very problem. The reproducer of that restoration expected a receipt meanwhile, so
`TestOperationsRestoreBothSurvivorsDuringReplacement` ports it, and expects none.

## What has no fix

The first plan was to put each key's last positions into the certificate. It gains nothing: the forger writes the statement, and so chooses an early
position. It would also show every receipt's holder the collections of the company.

1. Let P be a proof that the cluster could have signed before the replacement. The run in which it did, and the run in which retired shares
   sign P afterwards, give an offline verifier the same bytes. It must accept P in the first run. Only a commitment to all earlier statements would
   separate them, and every old proof would then need a path from the company, which ends offline verification.
2. A verifier that has seen no later certificate has the same view as in a run without the replacement.

Both are assumptions in [keys.md](../docs/internals/keys.md#release-keys). `TestProofUnderRetiredReleaseKeyVerifiesAndIsMarked` tests that boundary.

An independent model-written review confirmed both arguments by reading. It found that a newly started client could accept a receipt before any honest
orderer had reported the new key. The client now waits for f+1 reports (`TestClientAwaitsKeyReportOfHonestOrderer`).

**Tests.** `TestRetiredSharesDoNotSignForNewReleaseKey`, `TestFiltersRefuseRetiredReleaseKey`, `TestOrderersRefuseRetiredReleaseKey`,
`TestClientRefusesNewReceiptUnderRetiredReleaseKey`, `TestFilterIgnoresReleaseKeyOfInnerNeighbor`, `TestOperationsReplaceExecutor`.
