# A lost format marker hid the loss of a write-ahead log

**Found by** an independent model-run test.

**How it showed.** Without `CORDON-FORMAT-2` and the write-ahead log, a store opened with old values.

**Cause.** A store without a marker passed for an unfinished creation or a backup, so its synced prefixes were not verified.

**Fix.** They are verified whenever a table or a nonempty log exists. Only `OpenBackup` is exempt.

**Cost.** A store of v0.1.0 that has lost its marker is treated as corrupt.

**Not covered.** A store without its marker and without any table or log opens as an empty one, like a lost disk.

**Tests.** `TestLossOfFormatMarkerHidesNoOtherLoss`.
