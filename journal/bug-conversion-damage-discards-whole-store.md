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
  After 1,024 damaged ranges in a genesis it again skips to each chunk's last one, to bound the time.
- **An unreadable key range:** The whole chunk was dropped. The conversion now reads the genesis once more, finds the intact chunks by their
  hashes, and gives the others the keys between them (`TestConversionKeepsChunkWithDamagedKeyRange`, `TestConversionWithoutKeyRangesKeepsEveryTable`).
  That hashes 1 MiB for each record of a damaged chunk. If the chunks on both sides of a table's boundary lack records and ranges, the later
  table's copy lacks its first records too. Neither fix was run on real processes. The conversion keeps a copy of each old store.
- **Still open:** `TestKnownBugConversionDropsRecordsAfterManyDamagedRanges` and `TestKnownBugConversionAssignsRecordToEarlierTable` show those
  two limits. No fix was tried: the first bounds the time of the conversion, and the second needs copies of tables that overlap.
- **Tests:** `TestSalvageOfDamagedBlocksSurvivesPowerLossAtEveryStep` and `TestDamagedGenesisKeepsItsIntactChunks`.
  `TestBrokenChainBecomesSalvage` replaces a test that expected the quarantine. The original script passes.
