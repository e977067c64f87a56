# An update without `--inventory` blocked all later ones

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** With a new partner, orderers refused the update for its missing wiring, and the next one because it
skipped the new collection.

**Cause.** Only the inventory gives an orderer's wiring, and only the first update asserts that it has not voted.

**Fix.** The company directory keeps its last inventory, and plans the orderers' updates with it. A directory of v0.1.0
has none until a command is given one; there, `node apply --after-loss` takes the second update.

**Cost.** An update without `--inventory` now overwrites manual changes of an orderer's addresses.

**Tests.** `TestUpdateWithoutInventoryHasNewPartner`, `TestUpdateWithNewCollectionIsSkippedOnlyAfterLoss`.
