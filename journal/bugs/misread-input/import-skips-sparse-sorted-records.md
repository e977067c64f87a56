# The import skipped sparse records above a sorted header, and took a changed header for a record

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A file that was sorted with its header, and had an unused column, gave 1 of its 4 records. Separately, a later export with
  a byte-order mark, another title and a renamed key column gave two extra records. Both imports exited with 0.
- **Cause:** A row above the header counted as a record only if it filled every column. Only the first row after a mark was checked for column names.
- **Fix:** A row above the header is also refused if it fills the same columns as one of the first 100 records and its first cell has no more words,
  if its key has a number and such a record's format, or if no record follows the header. The check for column names continues past an export's titles.
- **Failed attempt:** The first fix also refused a title such as `Q3,,` above keys like `A1`. A row with only a key now resembles only another such row.
- **Failed attempt:** A row counted as a recurring title if only the first column of its key recurred
  (`TestSparseRecordWithCompositeKeyAboveSortedHeaderIsRefused`).
- **Cost:** A title such as `Stock,2026,` directly above the header is refused if a record fills the same columns. The error names `--header-line`.
- **What has no fix:** A sparse record above the header that resembles no record below it, such as `Stock,,`, has the bytes of a title, and is skipped
  (`TestKnownBugUnrecognizedRecordAboveHeaderIsSkipped`). Refusing it would refuse every file with a title.
- **Tests:** `TestSparseRecordAboveSortedHeaderIsRefused`, `TestChangedHeaderAfterChangedTitleIsRefused`.
