# Totals and titles became records, and ditto marks hid records

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A total above a footer, and a title that only the second export had, were imported. The rows between two
  cells that were only `"` became part of one value.
- **Cause:** Any later row cleared the suspicion of a total, only a first title made later ones suspect, and the ditto
  marks are a valid quoted cell.
- **Fix:** A *note* is a row that starts with a label, or has only a first cell of several words. A total above final notes
  is an error, as is a note above a repeated header. So is a quoted cell that starts and ends with a delimiter, if each
  of its row's lines has all columns.
- **Cost:** Records of these forms are refused too. For a footer without a total, see
  [the later rules](import-refuses-record-that-names-columns.md).
- **Test:** `TestExportsThatDifferAreRefused`.
