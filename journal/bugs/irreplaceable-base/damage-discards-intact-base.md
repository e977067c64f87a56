# A quarantine discarded the only copy of the old records

- **Found by:** a model-run test of disk faults with a retention.
- **Symptom:** Two executors had one changed byte in Pebble's manifest, and the third an empty disk. The collection never answered again.
- **Cause:** The salvage kept the value log and the genesis, but not the base that had replaced both. An executor could also serve a base only while it had the computed chunk list.
- **Fix:** A repair keeps a base's tables as salvage. An executor serves the installed or a salvaged base from its tables, and the receiver
  verifies it against the root in a certified block record. Copies of a table with different damage are combined, as for the genesis.
- **Rejected:** Installing the salvaged base directly. Its description was in the damaged database, and a restore may have abandoned its blocks.
- **Cost:** One more file for each base, with 32 bytes per chunk. A base of v0.3.0 lacks it, so one executor needs all of that base's tables intact.
- **Test:** `TestClusterRecoversFromDamageWithEveryOrigin`.
