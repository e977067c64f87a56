# The import refused valid records, and accepted footers

- **Found by:** an independent model-run test of the fixes to the import. No release had the refusals.
- **Symptom:** `500,ID,Boise,City` below `id,state,city,type` counted as a header, a record with an empty value above a repeated
  header as a title, and a first record `sum` as a total. A total above `Confidential,,` and a last row `Page 2 of 2,` were
  imported, and a ditto mark with a trailing space hid a record.
- **Cause:** Each row was judged without the records above it. CR CR LF counted as a row and an empty row.
- **Fix:** A row is compared with the last ordinary record. It is no header if their keys differ only in numbers, and no new
  title if it has that key's format, or no more words. A sparser row with another key format continues a footer. Common English
  page footers are errors. CR CR LF is one line ending. Four errors that had no remedy for a true record now name one.
- **Cost:** A title that only a later export has, and a changed header, become records if they resemble the last key in these ways.
  A record `sum` above only sparser records with other key formats must be moved up.
- **Still open:** [Any other title or footer](import-title-or-footer-becomes-record.md) that fits the header is a record.
- **Tests:** `TestRecordsThatResembleEarlierOnesAreImported`, `TestRowsThatDifferFromEarlierRecordsAreRefused` and
  `TestRefusalOfAmbiguousRecordNamesWorkingRemedy`.
