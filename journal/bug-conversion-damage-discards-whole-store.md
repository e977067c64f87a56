# One damaged block record made the conversion from v0.1.0 discard a store

- **Found by:** an independent model-run test of the operator's tools. No release had the bug.
- **Symptom:** Two executors had one flipped bit each, in different records, and the third was behind. After the upgrade the
  collection answered nothing.
- **Cause:** The conversion stopped at the first damage, and the quarantine kept only what had been converted.
- **Fix:** That collection returns to its genesis, its readable block records become salvage, and the other collections are
  converted. The readable chunks of damaged imported records become salvage too.
- **Cost:** The executor fetches that collection's whole history.
- **Damage in the same chunk:** The salvage also has a damaged chunk's records before and after the damage, whose end the conversion
  finds by bisecting the key space. Executors merge their copies by key, and verify the chunk's hash
  (`TestConvertedCopiesOfDamagedChunkAreCombined`, `TestPebbleStoresWithFlippedBitsInOneChunkAreCombined`). This was not run on real processes.
- **Still open:** A store with two damaged ranges in one chunk does not contribute the records between them
  (`TestKnownBugConversionDropsRecordsBetweenDamagedOnes`), nor those of a chunk whose key range it cannot read
  (`TestKnownBugConversionDropsChunkWithDamagedKeyRange`). A failed scan does not
  tell which range it hit, so bisection finds only the last one's end. The conversion keeps a copy of each old store.
- **Tests:** `TestSalvageOfDamagedBlocksSurvivesPowerLossAtEveryStep` and `TestDamagedGenesisKeepsItsIntactChunks`.
  `TestBrokenChainBecomesSalvage` replaces a test that expected the quarantine. The original script passes.
