# An orderer with a complete reserve could not repair several segments

- **Found by:** a model-run test of repairs on a small disk.
- **Symptom:** With four damaged segments, every start ended with `no space left on device`.
- **Cause:** The kept copy of the store linked each damaged segment, so each rewritten one took its space twice. The reserve covers one.
- **Fix:** If space is short, a repair deletes those links to the segment before it rewrites that. The data directory's own link stays until the replacement is complete.
- **Cost:** On such a disk, the damaged file is not kept for inspection.
- **Test:** `TestRepairedSegmentsAreKeptTwiceOnlyIfSpaceAllows`.
