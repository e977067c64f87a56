# A killed quarantine left a directory that made a restore run out of space

- **Found by:** an independent model-run test of the [installation of a successor](killed-quarantine-drops-successor.md), which caused it.
- **Symptom:** A disk stayed 60% full after `DATA` was emptied. A restore or an empty start failed with `no space left on device`.
- **Cause:** The staging directory has hard links to the segments. Under its new name, `DATA.successor.partial`, only the next quarantine deleted it.
- **Fix:** A start deletes it. A restore into an empty `DATA` deletes it and `DATA.successor`. A quarantine deletes a killed restore's `DATA.partial` again.
- **Cost:** One `lstat` per start.
- **Test:** `TestAbandonedStoresAreDeleted`. The three original scripts pass.
