# One damaged block record made the conversion from v0.1.0 discard a store

- **Found by:** an independent model-run test of the operator's tools. No release had the bug.
- **Symptom:** Two executors had one flipped bit each, in different records, and the third was behind. After the upgrade the
  collection answered nothing.
- **Cause:** The conversion stopped at the first damage, and the quarantine kept only what had been converted.
- **Fix:** That collection returns to its genesis, its readable block records become salvage, and the other collections are
  converted. The readable chunks of damaged imported records become salvage too.
- **Cost:** The executor fetches that collection's whole history.
- **Still open:** Copies of one imported chunk that v0.1.0's stores hold with different damage are not combined
  (`TestKnownBugConvertedCopiesOfDamagedChunkAreNotCombined`). No fix was tried. A scan would have to resume after the damage at
  an unknown key, and the executors would have to combine records instead of frames. The conversion keeps a copy of each old store.
- **Tests:** `TestSalvageOfDamagedBlocksSurvivesPowerLossAtEveryStep` and `TestDamagedGenesisKeepsItsIntactChunks`.
  `TestBrokenChainBecomesSalvage` replaces a test that expected the quarantine. The original script passes.
