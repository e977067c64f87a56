# A later export's changed header became a record after an empty row

- **Found by:** an independent model-run test of the importer.
- **Symptom:** The second of two concatenated exports had a byte-order mark, an empty row, and `person,badge` for `name,badge`.
  The import succeeded with a record `person`.
- **Cause:** Only the row with the mark was checked for a single column name.
- **Fix:** The first nonempty row since the mark is checked.
- **Cost:** A true record there with a cell that equals a column name is refused as ambiguous.
- **Test:** `TestChangedHeaderAfterByteOrderMarkAndEmptyRowsIsRefused`. The original script passes.
