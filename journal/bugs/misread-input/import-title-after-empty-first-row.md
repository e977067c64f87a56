# A later export's title became a record if an empty row preceded it

- **Found by:** an independent model-run test of the [fix for titles after a byte-order mark](import-title-or-footer-becomes-record.md).
- **Symptom:** `Lyon Staff,` in row 2 of the second of two concatenated exports was imported.
- **Cause:** Only the row with the mark counted as the start of an export, even if it was empty.
- **Fix:** The first nonempty row since the mark counts.
- **Cost:** That of the earlier fix, now also for exports that start with empty rows.
- **Test:** `TestTitleAfterByteOrderMarkAndEmptyRowsIsRefused`.
