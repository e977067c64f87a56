# A segment from before a restart counted as full, and kept erased ciphertext

- **Found by:** the model-written test that searches all of a node's files at each report, on a store of v0.3.0.
- **Symptom:** An orderer reported an erasure while a segment and its database had the purged write's ciphertext.
- **Cause:** A restart leaves a segment's last small bodies only in the database. A sweep counted those of other collections against the length of the file, so the segment seemed to have no unused byte.
- **Fix:** A sweep takes a segment's length through its last body in the database.
- **Cost:** A sweep reads those copies, at most 256 KiB for each earlier start.
- **Tests:** `TestOrdererErasesSegmentWhoseLaterBodiesAreOnlyInItsDatabase` and `TestNoNodeReportsAnErasureWhileItHasTheValue`.
