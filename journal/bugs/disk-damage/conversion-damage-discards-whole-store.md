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
- **Several damaged ranges in a chunk:** Bisection found only the last one's end, and dropped the records between them. It now compares the
  errors, which name a file and an offset (`TestConversionKeepsRecordsBetweenDamagedOnes`, `TestPebbleStoresWithAlternatingDamageAreCombined`).
- **Worse damage:** To bound its time, the conversion skipped readable records after 1,024 damaged ranges. For an unreadable key range it
  estimated the chunk's boundaries from its neighbors, which could assign a record to the wrong table, and without the chunk list it kept nothing. Each
  dropped records that could be the last copies. The conversion now stops in those three cases, before it deletes anything, and continues once it is given the import's files
  (`TestConversionThatWouldDropRecordsWaitsForImport`). That deleted the estimation and its two tests. The cost is that such an executor needs its operator.
- **Tests:** `TestSalvageOfDamagedBlocksSurvivesPowerLossAtEveryStep` and `TestDamagedGenesisKeepsItsIntactChunks`.
  `TestBrokenChainBecomesSalvage` replaces a test that expected the quarantine. The original script passes.
